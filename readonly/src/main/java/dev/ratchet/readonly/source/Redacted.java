package dev.ratchet.readonly.source;

import dev.ratchet.model.Change;
import dev.ratchet.schema.Schema;
import dev.ratchet.state.change.Op;
import dev.ratchet.state.change.Payload;
import dev.ratchet.store.Database;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * A change as followers get it. It has lost its provenance, and a control record all its content.
 *
 * @param blanked see {@link Redaction#takeBlanked}
 */
public record Redacted(Change change, List<Op> ops, Set<String> blanked) {
  static Redacted of(Change whole, Redaction redaction) {
    List<Op> ops =
        whole.control()
            ? List.of()
            : Payload.decode(whole.payload()).stream().map(redaction::of).toList();
    byte[] payload = whole.control() ? Database.NONE : Payload.encode(ops);
    return new Redacted(
        new Change(whole.stamp(), whole.previousUsn(), whole.control(), payload),
        ops,
        redaction.takeBlanked());
  }

  /** The attributes that the schema withholds, of each change that still has a value of one. */
  public static Set<String> withheldYetShown(List<Change> changes, Schema schema) {
    Redaction redaction = Redaction.leavingPasswords(schema);
    Set<String> names = new HashSet<>();
    for (Change change : changes) {
      Redacted again = of(change, redaction);
      if (!again.blanked.isEmpty()
          && !Arrays.equals(
              again.change.payload(), Payload.encode(Payload.decode(change.payload())))) {
        names.addAll(again.blanked);
      }
    }
    return names;
  }
}
