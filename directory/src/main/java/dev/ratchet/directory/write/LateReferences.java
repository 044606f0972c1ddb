package dev.ratchet.directory.write;

import dev.ratchet.directory.Directory;
import dev.ratchet.directory.change.Op;
import dev.ratchet.directory.change.Reference;
import dev.ratchet.directory.entry.Entry;
import dev.ratchet.directory.request.ParsedWrite;
import dev.ratchet.directory.request.WriteGuard;
import dev.ratchet.directory.request.WriteOptions;
import dev.ratchet.directory.storage.StoreClosedException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;

/**
 * Puts right the DN values that a rename or a delete missed, because its server had not received
 * them. That server, at least, receives them afterwards, and finds that their entry has another
 * name. In the same way it finds a removed value that it has given a new name. Several servers may
 * make the same repair, so each looks at its own time and in its own order.
 */
final class LateReferences implements AutoCloseable {
  private static final System.Logger LOG = System.getLogger(LateReferences.class.getName());
  private static final long LEAST_PAUSE_MILLIS = 500;
  private static final long MOST_PAUSE_MILLIS = 2_000;

  /** A rename that was under way here when the value came has been applied by then. */
  private static final Duration SECOND_LOOK = Duration.ofMinutes(1);

  /** For each of the two lists, at about 64 bytes a reference. */
  private static final int MAX_KEPT = 1 << 17;

  private record Sound(Reference reference, long checkedNanos) {}

  private final Directory directory;
  private final Writer writer;
  private final Thread thread =
      Thread.ofPlatform().name("late-references").daemon().unstarted(this::run);
  private final Deque<Sound> awaitingSecondLook = new ArrayDeque<>();
  private final List<Reference> outdated = new ArrayList<>();

  LateReferences(Directory directory, Writer writer) {
    this.directory = directory;
    this.writer = writer;
  }

  void start() {
    thread.start();
  }

  /** One turn. It waits for its writes, and keeps for the next turn what cannot be written now. */
  void mend(long nowNanos) {
    while (awaitingSecondLook.peek() instanceof Sound(Reference reference, long checkedNanos)
        && (nowNanos - checkedNanos > SECOND_LOOK.toNanos()
            || awaitingSecondLook.size() > MAX_KEPT)) {
      awaitingSecondLook.remove();
      if ((isRemoval(reference) || outdatedIn(reference) != null) && outdated.size() < MAX_KEPT) {
        outdated.add(reference);
      }
    }
    List<Reference> arrived = new ArrayList<>();
    directory.published().newReferences.drainTo(arrived, MAX_KEPT - outdated.size());
    for (Reference reference : arrived) {
      boolean due = isRemoval(reference) || outdatedIn(reference) != null;
      if (due) {
        outdated.add(reference);
      }
      if (!due || isRemoval(reference)) {
        awaitingSecondLook.add(new Sound(reference, nowNanos));
      }
    }
    Collections.shuffle(outdated);
    // A removal finds a value only under its present name, so it has its turn after the others.
    outdated.sort(Comparator.comparing(reference -> !isRemoval(reference)));
    while (!outdated.isEmpty() && follow(outdated.getLast())) {
      outdated.removeLast();
    }
  }

  @Override
  public void close() {
    thread.interrupt();
  }

  private static boolean isRemoval(Reference reference) {
    return reference.op() instanceof Op.Unrefer;
  }

  /** The entry that holds the value, if there is something to put right. */
  private @Nullable Entry outdatedIn(Reference reference) {
    if (reference.op() instanceof Op.Refer written
        && directory.get(written.target()) instanceof Entry target
        && Referents.hash(target.dn()) == written.dnHash()) {
      return null;
    }
    if (!(directory.get(reference.op().id()) instanceof Entry referrer)) {
      return null;
    }
    ReferenceEdits edits = new ReferenceEdits(writer.newReads());
    edits.follow(referrer, reference);
    return edits.ops().isEmpty() ? null : referrer;
  }

  private boolean follow(Reference reference) {
    return !(outdatedIn(reference) instanceof Entry referrer)
        || writer
            .write(
                new ParsedWrite.Follow(referrer.dn(), reference),
                WriteOptions.ifUnchanged(List.of(referrer)),
                WriteGuard.NONE)
            .join()
            .saved();
  }

  private void run() {
    try {
      while (true) {
        Thread.sleep(ThreadLocalRandom.current().nextLong(LEAST_PAUSE_MILLIS, MOST_PAUSE_MILLIS));
        try {
          mend(System.nanoTime());
        } catch (StoreClosedException runEnded) {
          return;
        } catch (RuntimeException e) {
          LOG.log(
              System.Logger.Level.WARNING, "could not check the DN values that have arrived", e);
        }
      }
    } catch (InterruptedException runEnded) {
      Thread.currentThread().interrupt();
    }
  }
}
