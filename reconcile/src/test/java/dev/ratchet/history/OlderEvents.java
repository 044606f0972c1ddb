package dev.ratchet.history;

import dev.ratchet.model.Change;
import dev.ratchet.model.Format;
import dev.ratchet.schema.Schema;
import java.util.List;

/**
 * Records changes as the keepers of a format did, since an upgraded one still reads those events.
 */
public final class OlderEvents {
  private OlderEvents() {}

  public static void record(
      HistoryStore store, List<Change> changes, long lastUsn, Schema schema, int format) {
    if (format >= Format.SIXTH) {
      store.record(changes, lastUsn, schema);
      return;
    }
    store.record(
        changes,
        lastUsn,
        (change, provenance) ->
            ChangeEvents.of(change, provenance, schema).stream()
                .filter(event -> event.kind() != Event.Kind.UNDO)
                .map(OlderEvents::withoutDetail)
                .filter(event -> event.kind() != Event.Kind.MODIFY || !event.values().isEmpty())
                .toList());
  }

  private static Event withoutDetail(Event event) {
    return new Event(
        event.entry(),
        event.stamp(),
        event.author(),
        event.server(),
        event.kind(),
        event.oldName(),
        event.newName(),
        event.values().stream()
            .filter(it ->
                it.form() != ValueChange.Form.EDITED
                    || !it.before().isEmpty()
                    || !it.after().isEmpty())
            .map(it -> new ValueChange(it.attribute(), it.form(), it.before(), it.after()))
            .toList());
  }
}
