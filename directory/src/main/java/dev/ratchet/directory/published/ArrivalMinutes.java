package dev.ratchet.directory.published;

import dev.ratchet.store.Database;
import dev.ratchet.store.Family;
import dev.ratchet.store.KeyValueBatch;
import dev.ratchet.store.Keys;

/**
 * What this server's clock said as each stretch of the journal arrived, to the minute. It turns a
 * USN into a bound for the indexes of times, however the clock has been set. A key is a stretch's
 * last USN, and the stretch that has not ended has the highest number.
 */
public final class ArrivalMinutes {
  private static final long MINUTE = 60;
  private static final byte[] OPEN = key(Long.MAX_VALUE);

  private final Database database;

  /** It is 0 for what an earlier release applied. */
  private long openSeconds;

  ArrivalMinutes(Database database) {
    this.database = database;
    byte[] stored = database.get(Family.META, OPEN);
    openSeconds = stored.length == 0 ? 0 : Keys.lastNumber(stored);
  }

  /** For the writer, with the batch that follows that USN. */
  public void note(long appliedUsn, long nowSeconds, KeyValueBatch batch) {
    long seconds = nowSeconds - nowSeconds % MINUTE;
    if (seconds != openSeconds) {
      batch.put(Family.META, key(appliedUsn), Keys.number(openSeconds));
      batch.put(Family.META, OPEN, Keys.number(seconds));
      openSeconds = seconds;
    }
  }

  /** No change at or after this USN arrived before this second. */
  public long earliestSeconds(long usn) {
    long[] earliest = {Long.MAX_VALUE};
    database.scan(
        Family.META,
        key(usn),
        Keys.after(Keys.Meta.ARRIVAL_MINUTES.key()),
        at -> {
          earliest[0] = Math.min(earliest[0], Keys.lastNumber(at.value()));
          return true;
        });
    return earliest[0] == Long.MAX_VALUE ? 0 : earliest[0];
  }

  private static byte[] key(long lastUsn) {
    return Keys.Meta.ARRIVAL_MINUTES.key(Keys.number(lastUsn));
  }
}
