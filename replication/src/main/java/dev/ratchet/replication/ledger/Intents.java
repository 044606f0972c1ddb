package dev.ratchet.replication.ledger;

import dev.ratchet.model.ByteReader;
import dev.ratchet.model.ByteWriter;
import dev.ratchet.model.Change;
import dev.ratchet.model.Stamp;
import dev.ratchet.replication.record.ChangeCodec;
import dev.ratchet.replication.record.Control;
import java.util.ArrayDeque;
import java.util.Collections;
import java.util.Deque;
import java.util.List;
import java.util.SequencedCollection;
import org.jspecify.annotations.Nullable;

/**
 * The changes that are intended under the highest claim with a succession, and that the journal
 * lacks. No store sees them. Any other intent is either void, or was committed and so repeated.
 */
public final class Intents {
  private final Vector vector;
  private final Deque<Change> open = new ArrayDeque<>();
  private @Nullable Stamp claim;

  Intents(Vector vector) {
    this.vector = vector;
  }

  /** In the order in which they were checked, which is the one in which they enter a journal. */
  public SequencedCollection<Change> open() {
    dropEnacted();
    return Collections.unmodifiableSequencedCollection(open);
  }

  void add(Control.Succession succession) {
    // Safety rule: owner-succeeds.
    if (claim == null || succession.claim().beats(claim)) {
      claim = succession.claim();
      open.clear();
      open.addAll(succession.changes());
    }
  }

  void add(Control.Intent intent) {
    if (intent.claim().equals(claim)) {
      dropEnacted();
      open.add(intent.change());
    }
  }

  private void dropEnacted() {
    while (open.peek() instanceof Change first
        && first.originUsn() <= vector.head(first.origin())) {
      open.remove();
    }
  }

  void clear() {
    claim = null;
    open.clear();
  }

  void write(ByteWriter out) {
    out.flag(claim != null);
    if (claim != null) {
      claim.write(out);
      ChangeCodec.write(List.copyOf(open()), out);
    }
  }

  void read(ByteReader in) {
    if (in.flag()) {
      add(new Control.Succession(Stamp.read(in), ChangeCodec.read(in)));
    }
  }
}
