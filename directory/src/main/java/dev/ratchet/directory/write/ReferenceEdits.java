package dev.ratchet.directory.write;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.ratchet.directory.Directory;
import dev.ratchet.directory.change.Edit;
import dev.ratchet.directory.change.Op;
import dev.ratchet.directory.entry.BoundName;
import dev.ratchet.directory.entry.Entry;
import dev.ratchet.directory.index.Catalog;
import dev.ratchet.directory.recycle.Tombstone;
import dev.ratchet.directory.request.RdnRules;
import dev.ratchet.directory.state.AttributeState;
import dev.ratchet.directory.state.EntryState;
import dev.ratchet.directory.state.StampedValues;
import dev.ratchet.model.Stamp;
import dev.ratchet.schema.AttributeType;
import dev.ratchet.schema.Dn;
import dev.ratchet.schema.Types;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * What a rename or a delete does under format 2 to the managers, owners and other DN values that
 * name its entry: it edits their text. An undelete at any later time gives back what it took.
 */
final class ReferenceEdits {
  /** Each value is the ID of an entry, a space, and the attribute that lost this entry's DN. */
  private static final String LOST = Types.FORMER_REFERENCE.name();

  private final Reads reads;
  private final Directory directory;
  private final List<Op> ops = new ArrayList<>(0);
  private long seenVersion;

  ReferenceEdits(Reads reads) {
    this.reads = reads;
    directory = reads.directory();
  }

  List<Op> ops() {
    return ops;
  }

  long seenVersion() {
    return seenVersion;
  }

  /** Moves one entry's values that lie at or below {@code from}. */
  void move(long id, Dn from, Dn to) {
    if (!(directory.get(id) instanceof Entry referrer)) {
      return;
    }
    List<Edit> edits = new ArrayList<>();
    for (AttributeState held : following(referrer)) {
      List<byte[]> values = held.values();
      for (byte[] value : values) {
        if (Dn.parseOrNull(value) instanceof Dn dn && dn.isWithin(from)) {
          byte[] moved = RdnRules.moved(dn, from, to).toString().getBytes(UTF_8);
          if (values.size() == 1 && (held instanceof AttributeState.Whole || single(held.name()))) {
            // Just above the old version, so that a new manager who is set elsewhere wins.
            edits.add(new Edit.Restate(held.name(), held.version() + 1, List.of(moved)));
          } else {
            edits.add(new Edit.Value(held.name(), value, false));
            edits.add(
                values.size() == 1 && held instanceof StampedValues set
                    ? successor(set, moved)
                    : new Edit.Value(held.name(), moved, true));
          }
          seenVersion = Math.max(seenVersion, held.version() + 1);
        }
      }
    }
    add(id, edits);
  }

  /**
   * Removes the values that name a deleted entry, and notes them in its tombstone. Entries that are
   * deleted with it, below {@code top}, keep theirs.
   */
  void drop(Entry gone, Entry top) {
    List<Edit> notes = new ArrayList<>(0);
    for (long id : Referrers.of(directory, gone)) {
      if (!(directory.get(id) instanceof Entry referrer) || referrer.isWithin(top.id())) {
        continue;
      }
      List<Edit> edits = new ArrayList<>();
      for (AttributeState held : following(referrer)) {
        int before = edits.size();
        for (byte[] value : held.values()) {
          if (Dn.parseOrNull(value) instanceof Dn dn && dn.equals(gone.dn())) {
            edits.add(new Edit.Value(held.name(), value, false));
          }
        }
        if (edits.size() > before) {
          notes.add(new Edit.Value(LOST, (id + " " + held.name()).getBytes(UTF_8), true));
          seenVersion = Math.max(seenVersion, Math.max(held.version(), gone.version(LOST)));
        }
      }
      add(id, edits);
    }
    if (!notes.isEmpty()) {
      ops.add(new Op.Modify(gone.id(), notes));
    }
  }

  /** Gives back what {@link #drop} took, unless the attribute has been replaced since. */
  void restore(Entry back) {
    if (!(back.state().attribute(LOST) instanceof StampedValues notes)
        || notes.values().isEmpty()) {
      return;
    }
    byte[] value = reads.stamping().bindsNames() ? BoundName.of(back.id()).bytes() : back.dnBytes();
    for (StampedValues.Element note : notes.elements()) {
      String[] parts = new String(note.value(), UTF_8).split(" ", 2);
      long id = Long.parseLong(parts[0]);
      EntryState state =
          directory.get(id) instanceof Entry live
              ? live.state()
              : Tombstone.of(directory, id) instanceof Tombstone kept ? kept.state() : null;
      if (note.present()
          && state != null
          && state.attribute(parts[1]) instanceof StampedValues held
          && !(held.replaced() instanceof Stamp replaced && replaced.beats(note.stamp()))) {
        add(id, List.of(new Edit.Value(held.name(), value, true)));
        seenVersion = Math.max(seenVersion, held.version());
      }
    }
    ops.add(new Op.Modify(back.id(), List.of(new Edit.Replace(LOST, List.of()))));
  }

  /** An added value's successor goes below every add, unless a removal could cover it there. */
  private static Edit successor(StampedValues set, byte[] moved) {
    boolean removedOnce =
        set.condensed().size() > 0
            || set.elements().stream().anyMatch(element -> Arrays.equals(element.value(), moved));
    long floor = set.replaced() instanceof Stamp replaced ? replaced.version() : 0;
    return removedOnce
        ? new Edit.Value(set.name(), moved, true)
        : new Edit.Restate(set.name(), floor + 1, List.of(moved));
  }

  private void add(long id, List<Edit> edits) {
    if (!edits.isEmpty()) {
      reads.dependOn(ReadKey.references(id));
      ops.add(new Op.Modify(id, edits));
    }
  }

  /** An attribute that is a part of the entry's own name stays as it is. */
  private List<AttributeState> following(Entry referrer) {
    List<AttributeState> following = new ArrayList<>(1);
    for (AttributeState held : referrer.state().attributes()) {
      AttributeType type = directory.schema().attr(held.name()).type();
      if (Catalog.tracksReferrers(type)
          && referrer.dn().rdn().avas().stream()
              .noneMatch(ava -> directory.schema().type(ava.type().name()).equals(type))) {
        following.add(held);
      }
    }
    return following;
  }

  private boolean single(String attribute) {
    return directory.schema().attr(attribute).type().singleValued();
  }
}
