package dev.ratchet.write;

import dev.ratchet.state.change.Edit;
import dev.ratchet.write.request.Refusal;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** Turns the edits of an attribute whose values are not stored as they are shown. */
abstract class ValueBinder {
  /** The form in which a replace stores a value. */
  abstract byte[] replaced(byte[] value) throws Refusal;

  /** The edits of stored forms that one edit of a shown value stands for. */
  abstract List<Edit.Value> forms(Edit.Value edit) throws Refusal;

  /** The first edit of each form counts, so the additions must come before the removals. */
  List<Edit> bind(List<Edit> edits) throws Refusal {
    List<Edit> bound = new ArrayList<>(edits.size());
    Set<ByteBuffer> settled = new HashSet<>();
    for (Edit edit : edits) {
      switch (edit) {
        case Edit.Replace replace -> {
          List<byte[]> values = new ArrayList<>();
          for (byte[] value : replace.values()) {
            values.add(replaced(value));
          }
          values.removeIf(value -> !settled.add(ByteBuffer.wrap(value)));
          bound.add(new Edit.Replace(replace.attribute(), values));
        }
        case Edit.Value value -> {
          for (Edit.Value form : forms(value)) {
            if (settled.add(ByteBuffer.wrap(form.value()))) {
              bound.add(form);
            }
          }
        }
        default -> bound.add(edit);
      }
    }
    return bound;
  }
}
