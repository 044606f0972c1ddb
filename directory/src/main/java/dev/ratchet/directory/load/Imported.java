package dev.ratchet.directory.load;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import dev.ratchet.directory.entry.BoundName;
import dev.ratchet.directory.index.Catalog;
import dev.ratchet.model.ByteReader;
import dev.ratchet.model.ByteWriter;
import dev.ratchet.schema.Attr;
import dev.ratchet.schema.AttributeType;
import dev.ratchet.schema.Dn;
import dev.ratchet.schema.Types;
import dev.ratchet.state.Ber;
import dev.ratchet.state.EntryState;
import dev.ratchet.state.ImportedRecord;
import dev.ratchet.state.MemberEnd;
import dev.ratchet.state.change.Edit;
import dev.ratchet.state.change.EntryId;
import dev.ratchet.state.change.MemberKind;
import dev.ratchet.store.Keys;
import java.nio.ByteBuffer;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.random.RandomGenerator;
import java.util.random.RandomGeneratorFactory;
import java.util.stream.Stream;

/** Spools an imported entry's attributes, in the form in which they are stored. For one thread. */
@SuppressWarnings("BadInstanceof")
final class Imported {
  /** Active Directory keeps lower RIDs for its well-known accounts. */
  private static final long FIRST_RID = 1000;

  /** An attribute that is stored in the entry. */
  private static final class Column {
    final String name;
    final byte[] nameBytes;
    final boolean perValue;

    /** Its place among all the columns met so far, in the order of a record. */
    int rank;

    Column(String name) {
      this.name = name;
      nameBytes = name.getBytes(UTF_8);
      perValue = Edit.perValue(name);
    }
  }

  /** An entry's stored attributes, in the order of its record. */
  private static final class Held {
    private record Cell(Column column, List<byte[]> values) {}

    private final Cell[] cells;
    private int count;

    Held(int capacity) {
      cells = new Cell[capacity];
    }

    void add(Column column, List<byte[]> values) {
      int at = count++;
      for (; at > 0 && cells[at - 1].column.rank > column.rank; at--) {
        cells[at] = cells[at - 1];
      }
      cells[at] = new Cell(column, values);
    }
  }

  private final Map<Attr, Column> columns = new HashMap<>();
  private final List<Column> ranked = new ArrayList<>();
  private byte[] ber = new byte[0];
  private final Dn base;
  private final String domainSid;
  private final long nowSeconds;
  private final RandomGenerator random =
      RandomGeneratorFactory.of("L64X256MixRandom").create(seed());

  Imported(Dn base, String domainSid, long nowSeconds) {
    this.base = base;
    this.domainSid = domainSid;
    this.nowSeconds = nowSeconds;
  }

  /**
   * Member values go to {@code members}, to be resolved once every name is known. Those that an
   * export lists as unbound stay text, and so give no role.
   */
  void write(long id, Map<Attr, List<byte[]>> attributes, ByteWriter out, Spool members) {
    int memberKinds = 0;
    Held held = new Held(attributes.size() + 1);
    for (Map.Entry<Attr, List<byte[]>> attribute : attributes.entrySet()) {
      Attr attr = attribute.getKey();
      List<byte[]> values = attribute.getValue();
      if (values.isEmpty()) {
        continue;
      }
      if (attr.equals(Types.OWNER.attr())) {
        Set<ByteBuffer> unbound = unbound(attributes);
        held.add(column(attr), values.stream().map(value -> owner(value, unbound)).toList());
      } else if (attr.equals(Types.OBJECT_CLASS.attr())
          && attributes.containsKey(Types.MEMBER_END.attr())) {
        held.add(column(attr), withClassOfEnds(values));
      } else if (columns.get(attr) instanceof Column column) {
        held.add(column, values);
      } else if (MemberKind.of(attr.type().name()) instanceof MemberKind kind) {
        memberKinds |= 1 << kind.code();
        Set<ByteBuffer> unbound = unbound(attributes);
        for (byte[] value : values) {
          boolean mayRefer = unbound.isEmpty() || !unbound.contains(ByteBuffer.wrap(value));
          members.record().varLong(id).unsignedByte(kind.code()).flag(mayRefer).bytes(value);
        }
      } else if (!Catalog.COMPUTED.contains(attr.type())
          && !attr.type().equals(Types.UNBOUND_MEMBER)) {
        held.add(column(attr), values);
      }
    }
    if (attributes.getOrDefault(Types.OBJECT_SID.attr(), List.of()).isEmpty()) {
      held.add(
          column(Types.OBJECT_SID.attr()),
          List.of((domainSid + "-" + (FIRST_RID + id)).getBytes(ISO_8859_1)));
    }
    long modified =
        seconds(
            attributes,
            Types.MODIFY_TIMESTAMP,
            seconds(attributes, Types.CREATE_TIMESTAMP, nowSeconds));
    UUID uuid = uuid(attributes);
    out.fixed64(uuid.getMostSignificantBits()).fixed64(uuid.getLeastSignificantBits());
    out.varLong(seconds(attributes, Types.CREATE_TIMESTAMP, modified)).varLong(modified);
    out.unsignedByte(memberKinds);
    write(held, out);
  }

  /** Ends are found by it. */
  private static List<byte[]> withClassOfEnds(List<byte[]> classes) {
    return classes.stream()
            .anyMatch(name -> MemberEnd.CLASS.equalsIgnoreCase(new String(name, UTF_8)))
        ? classes
        : Stream.concat(classes.stream(), Stream.of(MemberEnd.CLASS.getBytes(UTF_8))).toList();
  }

  private static Set<ByteBuffer> unbound(Map<Attr, List<byte[]>> attributes) {
    Set<ByteBuffer> notes = new HashSet<>();
    attributes
        .getOrDefault(Types.UNBOUND_MEMBER.attr(), List.of())
        .forEach(value -> notes.add(ByteBuffer.wrap(value)));
    return notes;
  }

  /** Plain text is bound to an entry of the same import, so an unbound owner waits for its name. */
  private byte[] owner(byte[] value, Set<ByteBuffer> unbound) {
    if (!unbound.contains(ByteBuffer.wrap(Keys.join(Loader.UNBOUND_OWNER.getBytes(UTF_8), value)))
        || !(Dn.parseOrNull(value) instanceof Dn dn)) {
      return value;
    }
    boolean inBase = dn.isWithin(base);
    Dn top = inBase ? base : BulkLoad.CONFIG;
    return dn.isWithin(top)
        ? new BoundName(
                inBase ? EntryId.BASE : EntryId.CONFIG,
                dn.rdns().subList(0, dn.size() - top.size()),
                0)
            .bytes()
        : value;
  }

  private void write(Held held, ByteWriter out) {
    int stamps = 0;
    int length = 0;
    for (int i = 0; i < held.count; i++) {
      Column column = held.cells[i].column;
      List<byte[]> values = held.cells[i].values;
      int end = length + Ber.length(column.nameBytes, values);
      if (end > ber.length) {
        ber = Arrays.copyOf(ber, 2 * end);
      }
      length = Ber.write(column.nameBytes, values, ber, length);
      stamps += column.perValue ? values.size() : 1;
    }
    out.varLong(stamps).varLong(length).raw(ber, 0, length);
  }

  /** What {@link #write} wrote. The state lacks the attributes, which lie from start to end. */
  record Spooled(EntryState state, int stamps, int start, int end) {
    static Spooled read(ByteReader in) {
      EntryState state = new EntryState();
      UUID uuid = new UUID(in.fixed64(), in.fixed64());
      long created = in.varLong();
      state.create(uuid, created);
      state.modified(in.varLong());
      state.arrived(0, created);
      for (int kinds = in.unsignedByte(); kinds != 0; kinds &= kinds - 1) {
        state.hasMembers(MemberKind.ofCode(Integer.numberOfTrailingZeros(kinds)));
      }
      return new Spooled(state, in.varInt(), in.skip(in.varInt()), in.position());
    }
  }

  private Column column(Attr attr) {
    return columns.computeIfAbsent(
        attr,
        _ -> {
          Column column = new Column(attr.name());
          ranked.add(column);
          ranked.sort(Comparator.comparing(each -> each.name, ImportedRecord.ORDER));
          for (int i = 0; i < ranked.size(); i++) {
            ranked.get(i).rank = i;
          }
          return column;
        });
  }

  private UUID uuid(Map<Attr, List<byte[]>> attributes) {
    for (byte[] value : attributes.getOrDefault(Types.ENTRY_UUID.attr(), List.of())) {
      if (Types.ENTRY_UUID.rule().normalize(value) instanceof byte[] text) {
        return UUID.fromString(new String(text, ISO_8859_1));
      }
    }
    // Version 4, variant 2 (RFC 9562).
    return new UUID(
        (random.nextLong() & ~0xF000L) | 0x4000L, (random.nextLong() >>> 2) | Long.MIN_VALUE);
  }

  private static long seconds(
      Map<Attr, List<byte[]>> attributes, AttributeType type, long otherwise) {
    for (byte[] value : attributes.getOrDefault(type.attr(), List.of())) {
      if (type.rule().normalize(value) instanceof byte[] time) {
        return Math.max(0, Keys.numberAt(time, 0) ^ Long.MIN_VALUE);
      }
    }
    return otherwise;
  }

  private static byte[] seed() {
    byte[] seed = new byte[48];
    new SecureRandom().nextBytes(seed);
    return seed;
  }
}
