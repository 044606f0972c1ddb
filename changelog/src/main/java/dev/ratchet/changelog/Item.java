package dev.ratchet.changelog;

import dev.ratchet.history.Event;
import dev.ratchet.history.ValueChange;
import dev.ratchet.model.ByteReader;
import dev.ratchet.model.ByteWriter;
import dev.ratchet.model.RunId;
import java.util.ArrayList;
import java.util.List;

/**
 * A {@link LogRecord} as a {@link Cut} stores it.
 *
 * @param record has only the edits that name entries, if the history has the others
 * @param usn of the change whose event has the other edits, or 0
 */
record Item(LogRecord record, RunId origin, long usn) {
  static Item whole(LogRecord record) {
    return new Item(record, RunId.IMPORT, 0);
  }

  Item under(long scopes) {
    return new Item(record.under(scopes), origin, usn);
  }

  /** Adds the event's edits of the attributes that the item lacks. */
  LogRecord completedBy(Event event) {
    List<LogEdit> edits = new ArrayList<>();
    for (ValueChange change : event.values()) {
      if (record.edits().stream().noneMatch(own -> own.attribute().equals(change.attribute()))) {
        edits.addAll(LogEdit.of(change, LogEdit.Value::plain));
      }
    }
    edits.addAll(record.edits());
    return record.with(edits);
  }

  static Item read(ByteReader in) {
    return new Item(LogRecord.read(in), RunId.read(in), in.varLong());
  }

  void write(ByteWriter out) {
    record.write(out);
    origin.write(out);
    out.varLong(usn);
  }
}
