package dev.ratchet.write;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.ratchet.directory.Directory;
import dev.ratchet.directory.entry.BoundName;
import dev.ratchet.directory.entry.Entry;
import dev.ratchet.directory.recycle.Tombstone;
import dev.ratchet.model.Stamp;
import dev.ratchet.schema.Types;
import dev.ratchet.state.EntryState;
import dev.ratchet.state.StampedValues;
import dev.ratchet.state.change.Edit;
import dev.ratchet.state.change.Op;
import java.util.ArrayList;
import java.util.List;

/**
 * A delete of format 2 removed the values that named its entry, and noted them in the tombstone. An
 * undelete gives them back, unless their attribute has been replaced since.
 */
final class FormerReferences {
  /** Each value is the ID of an entry, a space, and the attribute that lost this entry's DN. */
  private static final String NOTES = Types.FORMER_REFERENCE.name();

  private final List<Op> ops = new ArrayList<>(0);
  private long seenVersion;

  FormerReferences(Entry back, Directory directory) {
    if (!(back.state().attribute(NOTES) instanceof StampedValues notes)
        || notes.values().isEmpty()) {
      return;
    }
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
        Edit value = new Edit.Value(held.name(), BoundName.of(back.id()).bytes(), true);
        ops.add(new Op.Modify(id, List.of(value)));
        seenVersion = Math.max(seenVersion, held.version());
      }
    }
    ops.add(new Op.Modify(back.id(), List.of(new Edit.Replace(NOTES, List.of()))));
  }

  List<Op> ops() {
    return ops;
  }

  long seenVersion() {
    return seenVersion;
  }
}
