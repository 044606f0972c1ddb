package dev.ratchet.history;

import dev.ratchet.model.RunId;
import java.nio.ByteBuffer;
import java.time.Duration;

/**
 * The keys of a {@link HistoryStore}. Each begins with the period of its change's time, so that a
 * period is one range, which is seldom compacted again and is dropped whole.
 *
 * <pre>
 * period, EVENTS, origin, USN, entry               a block of events, which ends with that one
 * period, OF_ENTRY, shard, time, origin, USN       a list of postings, of which that is the newest
 * period, OF_AUTHOR, account, time, origin, USN    the same
 * </pre>
 *
 * <p>RocksDB's work goes by the key, so no event has a key to itself when there are many. See
 * journal/history-in-blocks.md.
 */
final class EventKeys {
  static final long PERIOD_MILLIS = Duration.ofHours(6).toMillis();

  /** Above every time. The store's own records lie there. */
  static final int NO_PERIOD = Integer.MAX_VALUE;

  static final byte EVENTS = 0;
  static final byte OF_ENTRY = 1;
  static final byte OF_AUTHOR = 2;

  private static final int HEAD_BYTES = Integer.BYTES + 1;
  private static final int CHANGE_BYTES = 3 * Long.BYTES;
  private static final int LISTING_BYTES = HEAD_BYTES + Long.BYTES + Integer.BYTES;

  private EventKeys() {}

  static int period(long millis) {
    return Math.clamp(millis / PERIOD_MILLIS, 0, NO_PERIOD - 1);
  }

  static byte[] start(int period) {
    return ByteBuffer.allocate(Integer.BYTES).putInt(period).array();
  }

  /** With {@link EntryId#NONE} it lies before all of the change's events. */
  static byte[] event(int period, RunId origin, long usn, long entry) {
    return ByteBuffer.allocate(HEAD_BYTES + CHANGE_BYTES + Long.BYTES)
        .putInt(period)
        .put(EVENTS)
        .putLong(origin.high())
        .putLong(origin.low())
        .putLong(usn)
        .putLong(entry)
        .array();
  }

  static byte[] afterEvents(int period) {
    return ByteBuffer.allocate(HEAD_BYTES).putInt(period).put(OF_ENTRY).array();
  }

  static RunId originOfEvents(byte[] key) {
    ByteBuffer in = ByteBuffer.wrap(key);
    return new RunId(in.getLong(HEAD_BYTES), in.getLong(HEAD_BYTES + Long.BYTES));
  }

  static long lastUsnOfEvents(byte[] key) {
    return ByteBuffer.wrap(key).getLong(HEAD_BYTES + 2 * Long.BYTES);
  }

  /** It lies before the period's postings of that time, which is taken to be within the period. */
  static byte[] listing(int period, byte index, long id, long millis) {
    return ByteBuffer.allocate(LISTING_BYTES)
        .putInt(period)
        .put(index)
        .putLong(id)
        .putInt((int) Math.clamp(millis - period * PERIOD_MILLIS, 0, PERIOD_MILLIS))
        .array();
  }

  static byte[] list(byte index, long id, Posting newest) {
    return ByteBuffer.allocate(LISTING_BYTES + CHANGE_BYTES)
        .put(listing(period(newest.millis()), index, id, newest.millis()))
        .putLong(newest.origin().high())
        .putLong(newest.origin().low())
        .putLong(newest.usn())
        .array();
  }
}
