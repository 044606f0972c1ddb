package dev.ratchet.directory.tree;

import dev.ratchet.state.AttributeState;
import dev.ratchet.state.RemovedValues;
import dev.ratchet.state.Row;
import dev.ratchet.state.StampedValues;
import dev.ratchet.state.change.Edit;
import dev.ratchet.store.CachedStore;
import dev.ratchet.store.Keys;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/**
 * An attribute that has forgotten its removed values without waiting for the servers that had left.
 * Their edits of it up to that version are lost if they return.
 */
public record EarlyForgetting(long entry, String attribute, long version) {
  /** The index key of an edit, if it has one. */
  public static void keysOf(long entry, Edit.Condense edit, Consumer<byte[]> keys) {
    if (RemovedValues.forgottenEarly(edit.removals()) >= 0) {
      keys.accept(Keys.posting(FormerNames.term(FormerNames.FORGOTTEN_EARLY), entry));
    }
  }

  /** One that has since been replaced is left out, since a replace ends those edits anyway. */
  public static List<EarlyForgetting> all(CachedStore store) {
    List<EarlyForgetting> all = new ArrayList<>();
    for (long id : store.term(FormerNames.term(FormerNames.FORGOTTEN_EARLY))) {
      for (AttributeState attribute :
          store.row(id) instanceof Row row ? row.state().attributes() : List.<AttributeState>of()) {
        long version =
            attribute instanceof StampedValues set
                ? RemovedValues.forgottenEarly(set.condensed())
                : -1;
        if (version >= 0) {
          all.add(new EarlyForgetting(id, attribute.name(), version));
        }
      }
    }
    return all;
  }
}
