package dev.ratchet.write;

import dev.ratchet.model.Change;
import dev.ratchet.model.Stamp;
import dev.ratchet.schema.AttributeType;
import dev.ratchet.schema.Schema;
import dev.ratchet.state.change.ChangeSize;
import dev.ratchet.state.change.Edit;
import dev.ratchet.state.change.EntryId;
import dev.ratchet.state.change.Name;
import dev.ratchet.state.change.Op;
import dev.ratchet.state.change.Payload;
import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The journal's recent changes: all that are unapplied, and all since the oldest write in
 * preparation read the directory. Used on the replica's thread only.
 *
 * <p>Changes are decoded when a check first needs them, so a server that takes no writes pays only
 * for a queue.
 *
 * <p>What would take too much heap is not kept, and counts as having touched everything. A write
 * that meets it starts again.
 */
final class Tail {
  /** About what is kept of one operation or edit once it is decoded. */
  private static final int PART_BYTES = 300;

  private static final int MOST_INDEXED_PARTS = 1 << 15;

  /** About how much heap a change takes here. */
  private static final class Cost {
    final long usn;
    long bytes;

    Cost(long usn) {
      this.usn = usn;
    }
  }

  private record Item(Cost cost, Change change) {}

  private record Decoded(long usn, List<Op> ops) {}

  private final ArrayDeque<Decoded> decoded = new ArrayDeque<>();
  private final ArrayDeque<Cost> costs = new ArrayDeque<>();

  private final ArrayDeque<Item> undecoded = new ArrayDeque<>();

  // Linked, so that a trim does not pass over the empty table that a huge change left.
  private final Map<ReadKey, Long> lastTouched = new LinkedHashMap<>();
  private final Map<Long, PendingEntry> modified = new LinkedHashMap<>();
  private long trimmedUsn;
  private long bulkUsn;
  private long bytes;
  private byte @Nullable [] ownPayload;
  private List<Op> ownOps = List.of();

  /** Saves decoding a payload that this server has just encoded. */
  void expect(byte[] payload, List<Op> ops) {
    ownPayload = payload;
    ownOps = ops;
  }

  /** Whether it is the change that this server has just made. */
  @SuppressWarnings("ReferenceEquality")
  boolean expects(Change change) {
    return change.payload() == ownPayload;
  }

  void add(long usn, Change change) {
    if (change.payload().length > ChangeSize.MAX_BYTES) {
      addInBulk(usn);
    } else {
      Item item = new Item(new Cost(usn), change);
      costs.add(item.cost);
      charge(item.cost, change.weight());
      if (expects(change) && undecoded.isEmpty()) {
        index(item, ownOps);
      } else {
        undecoded.add(item);
      }
    }
    ownPayload = null;
    ownOps = List.of();
  }

  /** For what only the server that makes a change knows of it. */
  void touch(ReadKey key, long usn) {
    lastTouched.put(key, usn);
  }

  /** The changes up to this USN count as having touched everything. */
  void addInBulk(long lastUsn) {
    bulkUsn = Math.max(bulkUsn, lastUsn);
  }

  long bytes() {
    return bytes;
  }

  /** Must come before the questions of each check. */
  void catchUp() {
    for (Item item = undecoded.poll(); item != null; item = undecoded.poll()) {
      index(item, Payload.decode(item.change.payload()));
    }
  }

  /**
   * No change after the USN that this returns has touched any of the keys, apart from trimmed ones.
   * It is a bound, and no proof that anything was touched.
   */
  long lastTouched(List<ReadKey> keys) {
    long last = bulkUsn;
    for (ReadKey key : keys) {
      last = Math.max(last, lastTouched.getOrDefault(key, 0L));
    }
    return last;
  }

  /** The last change after {@code usn} that has such an operation, or 0. */
  long lastWith(Predicate<Op> sought, long usn) {
    return decoded.reversed().stream()
        .takeWhile(change -> change.usn > usn)
        .filter(change -> change.ops.stream().anyMatch(sought))
        .mapToLong(Decoded::usn)
        .findFirst()
        .orElse(0);
  }

  /** Null unless the entry was modified after {@code usn}. */
  @Nullable PendingEntry modifiedSince(long id, long usn) {
    PendingEntry entry = modified.get(id);
    return entry != null && entry.lastUsn() > usn ? entry : null;
  }

  void trim(long throughUsn) {
    if (throughUsn <= trimmedUsn) {
      return;
    }
    trimmedUsn = throughUsn;
    while (!undecoded.isEmpty() && undecoded.getFirst().cost.usn <= throughUsn) {
      undecoded.removeFirst();
    }
    while (!costs.isEmpty() && costs.getFirst().usn <= throughUsn) {
      bytes -= costs.removeFirst().bytes;
    }
    while (!decoded.isEmpty() && decoded.getFirst().usn <= throughUsn) {
      decoded.removeFirst();
    }
    lastTouched.values().removeIf(usn -> usn <= throughUsn);
    modified.values().removeIf(entry -> entry.trim(throughUsn));
  }

  private void charge(Cost cost, long more) {
    cost.bytes += more;
    bytes += more;
  }

  private void index(Item item, List<Op> ops) {
    int parts = ChangeSize.parts(ops);
    if (parts > MOST_INDEXED_PARTS) {
      addInBulk(item.cost.usn);
    } else {
      charge(item.cost, (long) PART_BYTES * parts);
      index(item.cost.usn, item.change.stamp(), ops);
    }
  }

  private void index(long usn, Stamp stamp, List<Op> ops) {
    decoded.add(new Decoded(usn, ops));
    for (Op op : ops) {
      switch (op) {
        case Op.Modify modify -> {
          modified.computeIfAbsent(op.id(), _ -> new PendingEntry()).add(usn, stamp, modify);
          touchValues(usn, modify.edits(), true);
          if (op.id() == EntryId.SCHEMA) {
            lastTouched.put(ReadKey.DEFINITIONS, usn);
          }
        }
        case Op.Add add -> {
          touchName(usn, add.name());
          touchValues(usn, add.edits(), PosixNumber.namesGroupClass(add.edits()));
        }
        case Op.Rename rename -> {
          lastTouched.put(ReadKey.place(op.id()), usn);
          touchName(usn, rename.name());
          touchValues(usn, rename.edits(), true);
        }
        case Op.Delete _, Op.Undelete _, Op.Mark _ -> lastTouched.put(ReadKey.place(op.id()), usn);
        case Op.HideTree _ -> addInBulk(usn);
        case Op.Vacate _, Op.HeldName _, Op.Merge _ -> {}
      }
    }
  }

  private void touchName(long usn, Name name) {
    lastTouched.put(ReadKey.name(name), usn);
    lastTouched.put(ReadKey.children(name.parent()), usn);
  }

  private void touchIfCustom(long usn, String attribute) {
    AttributeType type = Schema.standard().attr(attribute).type();
    if (!type.known()) {
      lastTouched.put(ReadKey.customValues(type), usn);
    }
  }

  /** A new user's gidNumber refers to a group and claims nothing. */
  private void touchValues(long usn, List<Edit> edits, boolean mayBeGroup) {
    for (Edit edit : edits) {
      if (edit instanceof Edit.Value value) {
        touchIfCustom(usn, value.attribute());
      } else if (edit instanceof Edit.Replace replace) {
        touchWhole(usn, replace.attribute(), replace.values(), mayBeGroup);
      } else if (edit instanceof Edit.Restate restate) {
        touchWhole(usn, restate.attribute(), restate.values(), mayBeGroup);
      }
    }
  }

  private void touchWhole(long usn, String attribute, List<byte[]> values, boolean mayBeGroup) {
    touchIfCustom(usn, attribute);
    PosixNumber number = PosixNumber.of(attribute);
    if (number == PosixNumber.UID || (number != null && mayBeGroup)) {
      for (byte[] value : values) {
        lastTouched.put(ReadKey.number(number.type(), value), usn);
      }
    }
  }
}
