package dev.ratchet.write;

import dev.ratchet.model.Change;
import dev.ratchet.model.Write;
import dev.ratchet.state.change.ChangeSize;
import dev.ratchet.state.change.Edit;
import dev.ratchet.state.change.Op;
import java.util.List;
import java.util.SequencedCollection;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * What one check must take into account beyond the entries that its write has read: the journal's
 * tail, and at the owner the changes that are only intended so far.
 */
final class Unshown {
  /** The owner's open intents, as a tail whose USNs lie beyond any journal. */
  static final class Intended {
    private static final long BEYOND = 1L << 62;

    private final Tail tail = new Tail();
    private long closedUsn;
    private long lastUsn;

    private void follow(SequencedCollection<Change> open) {
      close(BEYOND + open.getFirst().originUsn() - 1);
      List<Change> fresh =
          open.reversed().stream().takeWhile(it -> BEYOND + it.originUsn() > lastUsn).toList();
      for (Change change : fresh.reversed()) {
        lastUsn = BEYOND + change.originUsn();
        tail.add(lastUsn, change);
      }
    }

    /** See {@link Tail#touch}. */
    void touch(ReadKey key, long originUsn) {
      tail.touch(key, BEYOND + originUsn);
    }

    /** The intents up to here have entered the journal, or are void. */
    private void close(long usn) {
      closedUsn = usn;
      tail.trim(usn);
    }
  }

  /** The changes of a tail after a USN. */
  private record Part(Tail tail, long afterUsn) {}

  private final List<Part> parts;

  Unshown(Tail tail, long basisUsn, Intended intended, Write.Draft draft) {
    Part journaled = new Part(tail, basisUsn);
    SequencedCollection<Change> open = draft.intended();
    if (!draft.defers()) {
      // Its draft names no intents, even while some are open.
      parts = List.of(journaled);
    } else if (open.isEmpty()) {
      intended.close(intended.lastUsn);
      parts = List.of(journaled);
    } else {
      intended.follow(open);
      parts = List.of(journaled, new Part(intended.tail, intended.closedUsn));
    }
    parts.forEach(part -> part.tail.catchUp());
  }

  /** A bound on the last change that has touched any of the keys, or 0 if none has. */
  long lastTouched(List<ReadKey> keys) {
    long last = 0;
    for (Part part : parts) {
      long touched = part.tail.lastTouched(keys);
      last = touched > part.afterUsn ? touched : last;
    }
    return last;
  }

  /** The last change that has such an operation, or 0. */
  long lastWith(Predicate<Op> sought) {
    long last = 0;
    for (Part part : parts) {
      last = Math.max(last, part.tail.lastWith(sought, part.afterUsn));
    }
    return last;
  }

  /** The last change that has put the entry into a group or taken it out of one, or 0. */
  long lastRegrouping(long id) {
    return lastWith(op ->
        ChangeSize.editsOf(op).stream()
            .anyMatch(edit -> edit instanceof Edit.Member link && link.target() == id));
  }

  /** Null unless the entry has been modified. */
  @Nullable PendingEntry modified(long id) {
    PendingEntry all = null;
    for (Part part : parts) {
      if (part.tail.modifiedSince(id, part.afterUsn) instanceof PendingEntry pending) {
        all = all == null ? pending : all.then(pending);
      }
    }
    return all;
  }
}
