package dev.ratchet.bench.backlog;

import dev.ratchet.bench.history.Key;
import dev.ratchet.bench.hospital.Hospital;
import dev.ratchet.model.RunId;
import dev.ratchet.model.Stamp;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Which server made each write of a backlog, under which stamp, and what it found there. */
final class BacklogPast {
  private static final int WRITERS = 320;

  /** No faster than they are made, so that no stamp lies in the future. */
  private static final int CHANGES_A_MILLISECOND = 10_000;

  private static final int NONE = -1;

  private final Hospital hospital;
  private final Backlog backlog;
  private final BacklogWrites writes;
  private final RunId[] runs = new RunId[WRITERS];

  /** For each reset, the index of the same user's one before it. */
  private final int[] earlierResets;

  BacklogPast(Hospital hospital, Backlog backlog, BacklogWrites writes) {
    this.hospital = hospital;
    this.backlog = backlog;
    this.writes = writes;
    Arrays.setAll(
        runs, i -> new RunId(writes.draw(Long.MIN_VALUE + i), writes.draw(Long.MAX_VALUE - i)));
    earlierResets = new int[Math.toIntExact(backlog.changes())];
    int[] latest = new int[hospital.users()];
    Arrays.fill(latest, NONE);
    for (int index = 0; index < earlierResets.length; index++) {
      BacklogWrites.Write write = writes.at(index);
      if (write.key().kind() == Key.Kind.PASSWORD) {
        earlierResets[index] = latest[(int) write.owner()];
        latest[(int) write.owner()] = index;
      }
    }
  }

  /** Each key has one writer, whose later change wins even within a millisecond. */
  static int writerOf(BacklogWrites.Write write) {
    return (int) (write.owner() % WRITERS);
  }

  static String serverOf(BacklogWrites.Write write) {
    int writer = writerOf(write);
    return "site" + writer % Hospital.SITES + "-" + writer / Hospital.SITES;
  }

  /** Real servers count the same changes, each from a start of its own. */
  Stamp stampOf(BacklogWrites.Write write) {
    RunId run = runs[writerOf(write)];
    long millis =
        hospital.realistic()
            ? write.micros() / 1000
            : backlog.madeMicros() / 1000 + write.index() / CHANGES_A_MILLISECOND;
    return new Stamp(millis, millis, run, write.index() + 1 + (run.high() >>> 34));
  }

  /** Null if the reset is the user's first in the backlog. */
  BacklogWrites.@Nullable Write resetBefore(BacklogWrites.Write reset) {
    int index = earlierResets[(int) reset.index()];
    return index == NONE ? null : writes.at(index);
  }

  /** By writer, or 0 for one that has written nothing yet. */
  long[] lastUsnsBefore(long index) {
    long[] usns = new long[WRITERS];
    for (long earlier = index - 1, unknown = WRITERS; earlier >= 0 && unknown > 0; earlier--) {
      BacklogWrites.Write write = writes.at(earlier);
      if (usns[writerOf(write)] == 0) {
        usns[writerOf(write)] = stampOf(write).originUsn();
        unknown--;
      }
    }
    return usns;
  }
}
