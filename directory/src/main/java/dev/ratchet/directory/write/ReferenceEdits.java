package dev.ratchet.directory.write;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.ratchet.directory.Directory;
import dev.ratchet.directory.change.Edit;
import dev.ratchet.directory.change.Op;
import dev.ratchet.directory.change.Reference;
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
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;

/**
 * What a rename, a delete or an undelete does to the managers, owners and other DN values that name
 * its entry. Unlike members they are stored as text, so the change itself edits them.
 */
final class ReferenceEdits {
  /**
   * A rename raises a value's version by one. A client's edit raises it by at least this, so that
   * it beats the renames that it has not seen even if the clock is behind the value.
   */
  static final int CLIENT_LEAD = 16;

  /**
   * A tombstone's notes. {@code ID ATTRIBUTE} is an entry that lost this one's DN, and {@code > ID
   * HASH} is an entry that this one named, with the hash of the name.
   */
  private static final String NOTES = Types.FORMER_REFERENCE.name();

  private static final String NAMED = ">";

  /** One DN value, which is {@code alone} if its attribute has no other. */
  @SuppressWarnings("ArrayRecordComponent") // Values are never compared.
  private record Value(AttributeState attribute, byte[] bytes, Dn dn, boolean alone) {
    long version() {
      return attribute instanceof StampedValues set ? set.versionOf(bytes) : attribute.version();
    }
  }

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

  /**
   * Moves one entry's values that lie at or below {@code from}.
   *
   * @param renames whether this change also makes the rename, so that the new names are true
   */
  void move(long id, Dn from, Dn to, boolean renames) {
    if (!(directory.get(id) instanceof Entry referrer)) {
      return;
    }
    List<Edit> edits = new ArrayList<>();
    List<Op> references = new ArrayList<>(1);
    for (Value value : values(referrer)) {
      if (value.dn.isWithin(from)) {
        Dn moved = RdnRules.moved(value.dn, from, to);
        respell(value, moved, edits);
        if (renames && directory.get(value.dn) instanceof Entry named) {
          references.add(new Op.Refer(id, named.id(), Referents.hash(moved)));
        }
      }
    }
    add(id, edits);
    ops.addAll(references);
  }

  /** Does what was missed because the change that made the reference had not seen another. */
  void follow(Entry referrer, Reference reference) {
    reads.dependOn(ReadKey.place(reference.op().target()));
    switch (reference.op()) {
      case Op.Refer written -> follow(referrer, written, reference.version());
      case Op.Unrefer removal ->
          removeAgain(
              referrer,
              removal,
              Objects.requireNonNullElse(removal.version(), reference.version()));
    }
  }

  /** Gives a value its entry's present name, or removes it if that entry is deleted. */
  private void follow(Entry referrer, Op.Refer written, long version) {
    long target = written.target();
    List<Value> outdated =
        values(referrer).stream()
            .filter(value -> Referents.hash(value.dn) == written.dnHash())
            .filter(value -> value.version() <= version)
            .toList();
    if (directory.get(target) instanceof Entry named) {
      List<Edit> edits = new ArrayList<>();
      for (Value value : outdated) {
        if (value.dn.equals(named.dn())) {
          continue;
        }
        if (editedSince(value, named)) {
          edits.add(withdraw(value));
        } else {
          respell(value, named.dn(), edits);
        }
      }
      if (add(referrer.id(), edits)) {
        ops.add(new Op.Refer(referrer.id(), target, Referents.hash(named.dn())));
      }
    } else if (Tombstone.of(directory, target) instanceof Tombstone kept) {
      note(target, kept.state(), remove(referrer, outdated));
    }
  }

  /** Whether a later edit has added or removed the value under its entry's present name. */
  private boolean editedSince(Value value, Entry named) {
    long since = value.version() + 1;
    for (Entry above = named; above != null; above = directory.get(above.parentId())) {
      since = Math.max(since, above.nameStamp().version());
    }
    return value.attribute instanceof StampedValues set && set.versionOf(named.dnBytes()) >= since;
  }

  /** Removes what renames have made of a removed value. Another may be under way, so it says so. */
  private void removeAgain(Entry referrer, Op.Unrefer removal, long version) {
    if (directory.get(removal.target()) instanceof Entry named) {
      List<Edit> edits = new ArrayList<>();
      for (Value value : values(referrer)) {
        if (value.attribute.name().equalsIgnoreCase(removal.attribute())
            && value.dn.equals(named.dn())
            && value.version() < version) {
          edits.add(withdraw(value));
        }
      }
      if (add(referrer.id(), edits)) {
        ops.add(new Op.Unrefer(referrer.id(), named.id(), removal.attribute(), version));
      }
    }
  }

  /**
   * Removes the values that name a deleted entry. Entries that are deleted with it, below {@code
   * top}, keep theirs. Its tombstone gets a note of those, and of whom its own values name.
   */
  void drop(Entry gone, Entry top) {
    List<String> notes = new ArrayList<>(0);
    for (long id : Referrers.of(directory, gone)) {
      if (directory.get(id) instanceof Entry referrer && !referrer.isWithin(top.id())) {
        notes.addAll(
            remove(
                referrer,
                values(referrer).stream().filter(value -> value.dn.equals(gone.dn())).toList()));
      }
    }
    for (Value own : values(gone)) {
      if (directory.get(own.dn) instanceof Entry named) {
        notes.add(NAMED + " " + named.id() + " " + Referents.hash(own.dn));
      }
    }
    note(gone.id(), gone.state(), notes);
  }

  /**
   * Gives back what {@link #drop} took, unless the attribute has been replaced since. The entry's
   * own values then follow the renames that they missed.
   */
  void restore(Entry back) {
    if (!(back.state().attribute(NOTES) instanceof StampedValues notes)) {
      return;
    }
    for (StampedValues.Element note : notes.elements()) {
      String[] words = new String(note.value(), UTF_8).split(" ", -1);
      if (!note.present()) {
        continue;
      }
      if (!words[0].equals(NAMED)) {
        giveBack(back, Long.parseLong(words[0]), words[1], note.stamp());
      } else if (directory.get(Long.parseLong(words[1])) instanceof Entry named) {
        // One that is deleted too may be the next to come back, so its name stays.
        ops.add(new Op.Refer(back.id(), named.id(), Long.parseLong(words[2])));
      }
    }
    ops.add(new Op.Modify(back.id(), List.of(new Edit.Replace(NOTES, List.of()))));
  }

  private void giveBack(Entry back, long id, String attribute, Stamp taken) {
    EntryState state =
        directory.get(id) instanceof Entry live
            ? live.state()
            : Tombstone.of(directory, id) instanceof Tombstone kept ? kept.state() : null;
    if (state != null
        && state.attribute(attribute) instanceof StampedValues held
        && !(held.replaced() instanceof Stamp replaced && replaced.beats(taken))) {
      add(id, List.of(new Edit.Value(held.name(), back.dnBytes(), true)));
      ops.add(new Op.Refer(id, back.id(), Referents.hash(back.dn())));
      seenVersion = Math.max(seenVersion, held.version());
    }
  }

  private void respell(Value value, Dn dn, List<Edit> edits) {
    AttributeState held = value.attribute;
    byte[] moved = dn.toString().getBytes(UTF_8);
    if (value.alone && (held instanceof AttributeState.Whole || single(held.name()))) {
      // Just above the old version, so that a new manager who is set elsewhere wins.
      edits.add(new Edit.Restate(held.name(), held.version() + 1, List.of(moved)));
    } else {
      long taken = held instanceof StampedValues set ? set.versionOf(moved) : 0;
      edits.add(withdraw(value));
      edits.add(new Edit.Value(held.name(), moved, true, Math.max(value.version(), taken) + 1));
    }
    seenVersion = Math.max(seenVersion, held.version() + 1);
  }

  /** Removes a value just above its own version, and so undoes no add that was made elsewhere. */
  private Edit withdraw(Value value) {
    long version = value.version() + 1;
    seenVersion = Math.max(seenVersion, version);
    return new Edit.Value(value.attribute.name(), value.bytes, false, version);
  }

  /** Returns the notes by which an undelete finds them again. */
  private List<String> remove(Entry referrer, List<Value> values) {
    List<Edit> edits = new ArrayList<>();
    List<String> notes = new ArrayList<>();
    for (Value value : values) {
      edits.add(new Edit.Value(value.attribute.name(), value.bytes, false));
      notes.add(referrer.id() + " " + value.attribute.name());
      seenVersion = Math.max(seenVersion, value.attribute.version());
    }
    add(referrer.id(), edits);
    return notes;
  }

  private void note(long id, EntryState tombstone, List<String> notes) {
    if (!notes.isEmpty()) {
      Stream<Edit> edits =
          notes.stream().distinct().map(note -> new Edit.Value(NOTES, note.getBytes(UTF_8), true));
      ops.add(new Op.Modify(id, edits.toList()));
      if (tombstone.attribute(NOTES) instanceof AttributeState earlier) {
        seenVersion = Math.max(seenVersion, earlier.version());
      }
    }
  }

  private boolean add(long id, List<Edit> edits) {
    if (!edits.isEmpty()) {
      reads.dependOn(ReadKey.references(id));
      ops.add(new Op.Modify(id, edits));
    }
    return !edits.isEmpty();
  }

  /** An attribute that is a part of the entry's own name stays as it is. */
  private List<Value> values(Entry referrer) {
    List<Value> found = new ArrayList<>(1);
    for (AttributeState held : referrer.state().attributes()) {
      AttributeType type = directory.schema().attr(held.name()).type();
      if (Catalog.followsNames(type)
          && referrer.dn().rdn().avas().stream()
              .noneMatch(ava -> directory.schema().type(ava.type().name()).equals(type))) {
        List<byte[]> values = held.values();
        for (byte[] value : values) {
          if (Dn.parseOrNull(value) instanceof Dn dn) {
            found.add(new Value(held, value, dn, values.size() == 1));
          }
        }
      }
    }
    return found;
  }

  private boolean single(String attribute) {
    return directory.schema().attr(attribute).type().singleValued();
  }
}
