package dev.ratchet.directory.load;

import dev.ratchet.directory.index.Catalog;
import dev.ratchet.directory.index.Grams;
import dev.ratchet.directory.index.Index;
import dev.ratchet.directory.index.Postings;
import dev.ratchet.directory.index.UpperRdns;
import dev.ratchet.model.ByteReader;
import dev.ratchet.model.ByteWriter;
import dev.ratchet.schema.Dn;
import dev.ratchet.schema.Types;
import dev.ratchet.state.Ber;
import dev.ratchet.state.EntryState;
import dev.ratchet.state.ImportedRecord;
import dev.ratchet.state.NamedMember;
import dev.ratchet.state.change.EntryId;
import dev.ratchet.state.change.MemberKind;
import dev.ratchet.state.change.Name;
import dev.ratchet.state.change.Op;
import dev.ratchet.store.Database;
import dev.ratchet.store.Family;
import dev.ratchet.store.Ids;
import dev.ratchet.store.IndexedValue;
import dev.ratchet.store.Keys;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;
import org.rocksdb.Range;

/**
 * The four passes that turn spooled segments into table files. Each call may have its own thread.
 */
@SuppressWarnings("BadInstanceof")
final class Assembly {
  final LongAdder danglingMembers = new LongAdder();
  volatile boolean anyOrphan;

  /**
   * A table has room for only one claim to a name's key. These are the others: of conflicts'
   * losers, and of names that only their attribute's own rule tells apart.
   */
  final Map<Long, byte[]> furtherClaims = new ConcurrentHashMap<>();

  private final List<ImportSegment> segments;
  private final NameTable names;
  private final TreeOrder order;
  private final Catalog catalog;
  private final KeySorter sorter;
  private final ThreadLocal<KeySorter.Buffer> buffers;
  private final Tables tables;
  private final Problems problems;
  private final int sidIndex;

  Assembly(
      List<ImportSegment> segments,
      NameTable names,
      TreeOrder order,
      Catalog catalog,
      KeySorter sorter,
      Tables tables,
      Problems problems) {
    this.segments = segments;
    this.names = names;
    this.order = order;
    this.catalog = catalog;
    this.sorter = sorter;
    buffers = ThreadLocal.withInitial(() -> sorter.new Buffer());
    this.tables = tables;
    this.problems = problems;
    Index sids = Objects.requireNonNull(catalog.ready(Types.OBJECT_SID, false));
    sidIndex = sids.number();
  }

  /** Hands each entry to the segment of its final ID. */
  void moveEntries(ImportSegment segment) {
    while (segment.entries.next() instanceof ByteReader in) {
      long id = order.finalId(in.varLong());
      int length = in.varInt();
      segmentOf(id).receive(id, in.array(), in.skip(length), length);
    }
  }

  private ImportSegment segmentOf(long id) {
    return segments.get((int) (id >>> ImportSegment.BITS));
  }

  private long idOf(Dn dn) {
    return order.finalId(names.get(dn));
  }

  /** Hands each member value to its target's segment, or keeps it as a name. */
  void resolveMembers(ImportSegment segment) {
    KeySorter.Buffer keys = buffers.get();
    while (segment.members.next() instanceof ByteReader in) {
      long group = order.finalId(in.varLong());
      MemberKind kind = MemberKind.ofCode(in.unsignedByte());
      boolean mayRefer = in.flag() && kind.namesEntries();
      byte[] value = in.bytes();
      Dn dn = mayRefer ? Dn.parseOrNull(value) : null;
      long target = dn == null || dn.isRoot() ? EntryId.NONE : idOf(dn);
      if (target != EntryId.NONE && target != EntryId.LOST_AND_FOUND) {
        segmentOf(target).link(target, group, kind);
      } else {
        byte[] key = catalog.schema().type(kind.attribute()).normalize(value);
        keys.name(
            Keys.namedMember(group, kind, key),
            new NamedMember(value, true, EntryState.IMPORTED, 0).encode());
        keys.index(Keys.posting(Keys.memberNameTerm(kind, key), group), Database.NONE);
        UpperRdns.keys(kind, key, group, above -> keys.index(above, Database.NONE));
        danglingMembers.add(kind.namesEntries() ? 1 : 0);
      }
    }
    keys.flush();
  }

  /** Writes the segment's entries, with their parents and links, and sorts their keys. */
  void writeEntries(ImportSegment segment, Path scratch) {
    KeySorter.Buffer keys = buffers.get();
    try (Tables.Range table = tables.new Range(Family.ENTRIES)) {
      Writing writing = new Writing(segment, keys, table);
      segment.drainInOrder(scratch, (record, id) -> writing.entry(id, new ByteReader(record)));
      writing.grams.drain(keys::index);
    }
    keys.flush();
  }

  /** The pass over one segment's entries, which come in the order of their IDs. */
  private final class Writing {
    private final ByteWriter record = new ByteWriter();
    private final KeySorter.Buffer keys;
    private final Tables.Range table;
    private final Grams grams = new Grams();
    private final Map<String, Long> parents = new HashMap<>();
    private final Consumer<byte[]> addKey = this::addKey;
    private final Consumer<IndexedValue> addGrams = grams::add;

    private final long[] links;

    private int nextLink;
    private long id;
    private long line;

    Writing(ImportSegment segment, KeySorter.Buffer keys, Tables.Range table) {
      this.keys = keys;
      this.table = table;
      links = segment.sortedLinks();
    }

    void entry(long finalId, ByteReader in) {
      id = finalId;
      line = in.varLong();
      Name name = name(in);
      boolean lostName = in.flag();
      Imported.Spooled entry = Imported.Spooled.read(in);
      EntryState state = entry.state();
      state.rename(name, EntryState.IMPORTED);
      for (; nextLink < links.length && ImportSegment.isLinkOf(links[nextLink], id); nextLink++) {
        state.put(ImportSegment.linkIn(links[nextLink]));
      }
      byte[] nameKey = Keys.name(name.parent(), name.normalizedRdn());
      if (lostName) {
        state.apply(new Op.Mark(id, EntryState.IMPORTED), EntryState.IMPORTED);
        furtherClaims.put(id, nameKey);
      } else {
        keys.name(nameKey, Ids.encode(new long[] {id}));
      }
      state.setTidy();
      Postings.ofStructure(id, state, addKey);
      Postings.ofTimes(id, state, addKey);
      byte[] ber = in.array();
      addAttributeKeys(ber, entry.start(), entry.end());
      ImportedRecord.write(state, ber, entry.start(), entry.end(), entry.stamps(), record.clear());
      table.put(Keys.number(id), record.toArray());
    }

    private Name name(ByteReader in) {
      String parentDn = in.text();
      long parent =
          parentDn.isEmpty()
              ? EntryId.NONE
              : parents.computeIfAbsent(parentDn, text -> idOf(Dn.of(text)));
      Name name = new Name(parent, in.text(), in.text());
      if (parent == EntryId.NONE && !parentDn.isEmpty()) {
        problems.add(line, name.rdn() + "," + parentDn + " has no parent entry");
      } else if (parent == EntryId.LOST_AND_FOUND) {
        anyOrphan = true;
      }
      return name;
    }

    private void addAttributeKeys(byte[] ber, int start, int end) {
      for (int at = start; at < end; at = Ber.end(ber, at)) {
        Postings.ofEncoded(catalog, id, ber, at, addKey, addGrams);
      }
    }

    private void addKey(byte[] key) {
      if (unique(Keys.indexOf(key))) {
        keys.index(key, new ByteWriter(10).varLong(line).toArray());
      } else {
        keys.index(key, Database.NONE);
      }
    }
  }

  /** Such an index's keys are sorted with their lines, so that a repeat can be reported. */
  private boolean unique(int index) {
    return index == Keys.UUID_INDEX || index == sidIndex;
  }

  /** The keys of named members, which repeat if a value does, have the sign bit set. */
  private void noteRepeat(byte[] key, byte[] value) {
    if (Keys.numberAt(key, 0) >= 0) {
      furtherClaims.put(Ids.decode(value)[0], key);
    }
  }

  void writeKeys(int part) {
    try (Tables.Range table =
        tables.new Range(part == KeySorter.NAMES ? Family.NAMES : Family.INDEX)) {
      if (part == KeySorter.NAMES) {
        sorter.merge(part, table::put, this::noteRepeat);
        return;
      } else if (!unique(part)) {
        sorter.merge(part, table::put);
        return;
      }
      byte[][] previous = {Database.NONE, Database.NONE};
      sorter.merge(
          part,
          (key, line) -> {
            byte[] term = Keys.termOf(key);
            if (Arrays.equals(term, previous[0])) {
              long a = new ByteReader(line).varLong();
              long b = new ByteReader(previous[1]).varLong();
              problems.add(
                  Math.max(a, b),
                  "the entry at line "
                      + Math.min(a, b)
                      + " has the same "
                      + (part == sidIndex ? "objectSid" : "entryUUID"));
            }
            previous[0] = term;
            previous[1] = line;
            table.put(key, Database.NONE);
          });
    }
  }
}
