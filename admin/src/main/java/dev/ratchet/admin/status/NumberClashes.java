package dev.ratchet.admin.status;

import dev.ratchet.directory.Directory;
import dev.ratchet.directory.verify.ConflictReport;
import dev.ratchet.security.policy.Configuration;
import java.lang.System.Logger.Level;
import java.util.stream.Stream;

/**
 * Counts clashing numbers and unique values in the background, because that takes a pass over a
 * whole index.
 */
public final class NumberClashes {
  /** Counting takes one part in this many of the time. */
  private static final int TIME_SHARE = 200;

  /** Keeps the first count of a large directory away from its start: 400 s for 40M entries. */
  private static final long FIRST_DELAY_NANOS_PER_ENTRY = 10_000;

  private final long startNanos = System.nanoTime();
  private long dueNanos = startNanos;
  private long countedUsn = -1;
  private volatile long count;

  /** The entries whose number was also another's at the last count. */
  long count() {
    return count;
  }

  public void recountIfDue(Directory directory) {
    long began = System.nanoTime();
    try {
      long usn = directory.appliedUsn();
      if (usn != countedUsn
          && began - dueNanos > 0
          && began - startNanos > directory.size() * FIRST_DELAY_NANOS_PER_ENTRY) {
        count =
            Stream.concat(
                    ConflictReport.numberClashes(directory),
                    ConflictReport.uniqueClashes(
                        directory, new Configuration(directory).uniqueTypes()))
                .mapToLong(clash -> clash.entries().size() - 1)
                .sum();
        countedUsn = usn;
        dueNanos = began + (System.nanoTime() - began) * TIME_SHARE;
      }
    } catch (RuntimeException e) {
      System.getLogger(NumberClashes.class.getName())
          .log(Level.DEBUG, "the count of clashing numbers skipped a turn", e);
    }
  }
}
