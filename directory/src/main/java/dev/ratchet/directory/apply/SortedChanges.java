package dev.ratchet.directory.apply;

import dev.ratchet.directory.change.MemberKind;
import dev.ratchet.directory.change.Op;
import dev.ratchet.directory.change.Payload;
import dev.ratchet.directory.change.PlainOp;
import dev.ratchet.directory.state.EntryState;
import dev.ratchet.directory.state.MemberLink;
import dev.ratchet.model.ByteReader;
import dev.ratchet.model.ByteWriter;
import dev.ratchet.model.ChangeBlock;
import dev.ratchet.model.RunId;
import dev.ratchet.model.Stamp;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.LongUnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Takes a bulk round's changes apart by entry. Each operation, and each membership that it edits,
 * becomes an item under its entry's ID, so that sorting brings together all that an entry gets.
 */
final class SortedChanges {
  private static final int PLAIN_OPERATION = 0;
  private static final int OPERATION = 1;
  private static final int LINK_PRESENT = 2;
  private static final int LINK_REMOVED = 3;

  private final long firstUsn;

  /** The USN that entries get for the change at each place in the round. */
  private final LongUnaryOperator usnAt;

  /** Items name their origins by number. */
  private final List<RunId> origins = new CopyOnWriteArrayList<>();

  private final Map<RunId, Integer> originNumbers = new ConcurrentHashMap<>();

  private final SpareItems spare;
  private final RoundLoad load;

  SortedChanges(long firstUsn, LongUnaryOperator usnAt, SpareItems spare, RoundLoad load) {
    this.load = load;
    this.spare = spare;
    this.usnAt = usnAt;
    this.firstUsn = firstUsn;
  }

  /**
   * The items of consecutive blocks, in order of their entries. Safe on any thread. They are
   * incomplete once the load is too much.
   */
  EntryItems sort(long usn, List<ChangeBlock> blocks) {
    if (load.isTooMuch()) {
      return new EntryItems(0, 0);
    }
    int weight = blocks.stream().mapToInt(ChangeBlock::weight).sum();
    EntryItems items = spare.take(weight);
    Slice slice = new Slice(usn - firstUsn, items);
    blocks.forEach(block -> block.forEach(slice));
    EntryItems sorted = items.sortInto(spare.take(weight));
    spare.giveBack(items);
    return sorted;
  }

  /** Merges an item into its entry's state. */
  void read(long id, ByteReader item, EncodedChanges into, EntryState state) {
    int kind = item.unsignedByte();
    Stamp stamp = readStamp(item);
    if (kind <= OPERATION) {
      long usn = usnAt.applyAsLong(item.varLong());
      into.apply(Payload.readOp(id, item), stamp, usn, state);
    } else {
      long group = item.varLong();
      MemberKind member = MemberKind.ofCode(item.unsignedByte());
      into.link(id, new MemberLink(group, member, kind == LINK_PRESENT, stamp), state);
    }
  }

  /** Encodes an entry's only item if {@link EncodedChanges#encodeLone} can. */
  boolean encodeLone(long id, ByteReader item, EncodedChanges into, ByteWriter fragment) {
    if (item.unsignedByte() != PLAIN_OPERATION) {
      return false;
    }
    Stamp stamp = readStamp(item);
    long usn = usnAt.applyAsLong(item.varLong());
    return into.encodeLone(id, item, stamp, usn, fragment);
  }

  private Stamp readStamp(ByteReader item) {
    long version = item.fixed64();
    return new Stamp(
        version, version - item.signedVarLong(), origins.get(item.varInt()), item.varLong());
  }

  private int numberOf(RunId origin) {
    Integer known = originNumbers.get(origin);
    return known != null ? known : originNumbers.computeIfAbsent(origin, this::addOrigin);
  }

  private synchronized int addOrigin(RunId origin) {
    origins.add(origin);
    return origins.size() - 1;
  }

  private final class Slice
      implements ChangeBlock.Visitor, Payload.OpVisitor, EncodedChanges.Links {
    private final EntryItems items;
    private final PlainOp scratch = new PlainOp();

    // The change that is being taken apart.
    private long place;
    private Stamp stamp = EntryState.IMPORTED;
    private byte[] payload = {};

    Slice(long place, EntryItems items) {
      this.place = place;
      this.items = items;
    }

    @Override
    public void visit(
        Stamp of, long previousUsn, boolean control, byte[] bytes, int start, int end) {
      if (!control && !load.isTooMuch()) {
        stamp = of;
        payload = bytes;
        Payload.forEach(new ByteReader(bytes, start, end - start), scratch, this);
      }
      place++;
    }

    @Override
    public void visit(long id, int start, int end, @Nullable Op op) {
      begin(id, op == null ? PLAIN_OPERATION : OPERATION, stamp)
          .varLong(place)
          .raw(payload, start, end - start);
      if (op != null) {
        load.add(op);
        EncodedChanges.linksOf(op, stamp, this);
      }
    }

    @Override
    public void add(long member, MemberLink link) {
      begin(member, link.present() ? LINK_PRESENT : LINK_REMOVED, link.stamp())
          .varLong(link.group())
          .unsignedByte(link.kind().code());
    }

    private ByteWriter begin(long id, int kind, Stamp of) {
      return items
          .add(id)
          .unsignedByte(kind)
          .fixed64(of.version())
          .signedVarLong(of.version() - of.timeMillis())
          .varLong(numberOf(of.origin()))
          .varLong(of.originUsn());
    }
  }
}
