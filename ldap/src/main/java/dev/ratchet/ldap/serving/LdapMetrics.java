package dev.ratchet.ldap.serving;

import dev.ratchet.ldap.message.RequestKind;
import java.util.Arrays;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.concurrent.atomic.LongAdder;

/** Counts since the process started. Safe to read from any thread. */
@SuppressWarnings("EnumOrdinal") // The index never leaves the process.
public final class LdapMetrics {
  /** The upper bounds of the latency buckets; one more bucket holds all that is slower. */
  public static final List<Long> BUCKET_MICROS =
      List.of(
          50L,
          100L,
          250L,
          500L,
          1_000L,
          2_000L,
          5_000L,
          10_000L,
          20_000L,
          50_000L,
          100_000L,
          250_000L,
          1_000_000L,
          5_000_000L);

  private static final long[] BUCKET_NANOS = bucketNanos();
  private static final int RESULT_CODES = 128;
  private static final int FIRST_BUCKET = RESULT_CODES;
  private static final int TOTAL_NANOS = FIRST_BUCKET + BUCKET_NANOS.length + 1;
  private static final int SLOTS = TOTAL_NANOS + 1;

  public final AtomicInteger open = new AtomicInteger();
  public final LongAdder accepted = new LongAdder();
  public final LongAdder refused = new LongAdder();
  public final LongAdder dropped = new LongAdder();
  public final SlowRequests slow = new SlowRequests();
  private final List<Recorder> recorders = new CopyOnWriteArrayList<>();

  /**
   * The time from reading requests to handing their results to the socket.
   *
   * @param buckets counts, not cumulative, in the order of {@link #BUCKET_MICROS}
   */
  public record Latency(long[] buckets, long count, long totalNanos) {
    public long meanNanos() {
      return totalNanos / Math.max(1, count);
    }
  }

  public int openConnections() {
    return open.get();
  }

  public long acceptedConnections() {
    return accepted.sum();
  }

  /** Turned away by the connection limit. */
  public long refusedConnections() {
    return refused.sum();
  }

  /** Closed for a malformed or oversized request, or for being idle. */
  public long droppedConnections() {
    return dropped.sum();
  }

  /** Answers by LDAP result code. */
  public SortedMap<Integer, Long> results(RequestKind operation) {
    SortedMap<Integer, Long> results = new TreeMap<>();
    for (int code = 0; code < RESULT_CODES; code++) {
      long count = sum(operation, code);
      if (count > 0) {
        results.put(code, count);
      }
    }
    return results;
  }

  public Latency latency(RequestKind operation) {
    long[] buckets = new long[BUCKET_NANOS.length + 1];
    Arrays.setAll(buckets, bucket -> sum(operation, FIRST_BUCKET + bucket));
    return new Latency(buckets, Arrays.stream(buckets).sum(), sum(operation, TOTAL_NANOS));
  }

  public Recorder newRecorder() {
    Recorder recorder = new Recorder();
    recorders.add(recorder);
    return recorder;
  }

  private long sum(RequestKind operation, int slot) {
    long sum = 0;
    for (Recorder recorder : recorders) {
      sum += recorder.counts.get(operation.ordinal() * SLOTS + slot);
    }
    return sum;
  }

  private static long[] bucketNanos() {
    long[] nanos = new long[BUCKET_MICROS.size()];
    for (int i = 0; i < nanos.length; i++) {
      nanos[i] = BUCKET_MICROS.get(i) * 1_000;
    }
    return nanos;
  }

  /** One network thread's counts. With a single writer they need no atomic instructions. */
  public static final class Recorder {
    private final AtomicLongArray counts = new AtomicLongArray(RequestKind.values().length * SLOTS);

    public void answered(RequestKind operation, int resultCode, long nanos) {
      int base = operation.ordinal() * SLOTS;
      int bucket = 0;
      while (bucket < BUCKET_NANOS.length && nanos > BUCKET_NANOS[bucket]) {
        bucket++;
      }
      add(base + Math.min(resultCode, RESULT_CODES - 1), 1);
      add(base + FIRST_BUCKET + bucket, 1);
      add(base + TOTAL_NANOS, nanos);
    }

    private void add(int slot, long amount) {
      counts.setOpaque(slot, counts.getPlain(slot) + amount);
    }
  }
}
