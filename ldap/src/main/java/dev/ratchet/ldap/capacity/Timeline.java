package dev.ratchet.ldap.capacity;

import dev.ratchet.model.RequestStage;
import java.util.EnumMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * How long one request has spent in each stage. It passes from thread to thread with its request. A
 * request that is answered as soon as it starts costs no look at the clock, and no table.
 */
@SuppressWarnings("EnumOrdinal") // The index never leaves the object.
public final class Timeline {
  private static final RequestStage[] STAGES = RequestStage.values();

  private RequestStage stage = RequestStage.NETWORK_QUEUE;
  private long arrivedNanos;
  private long sinceNanos;
  private long queuedNanos;
  private long @Nullable [] otherNanos;

  public Timeline(long receivedNanos) {
    arrivedNanos = receivedNanos;
    sinceNanos = receivedNanos;
  }

  /** The request lay in its socket for that long before it was received. */
  public void waitedInSocket(long nanos) {
    queuedNanos += nanos;
    arrivedNanos -= nanos;
  }

  public void enter(RequestStage next) {
    enter(next, System.nanoTime());
  }

  /** A time before that of the last call counts as that one. */
  public void enter(RequestStage next, long nanos) {
    long spent = Math.max(0, nanos - sinceNanos);
    if (stage == RequestStage.NETWORK_QUEUE) {
      queuedNanos += spent;
    } else {
      long[] table = otherNanos == null ? new long[STAGES.length] : otherNanos;
      table[stage.ordinal()] += spent;
      otherNanos = table;
    }
    sinceNanos += spent;
    stage = next;
  }

  public long totalNanos(long now) {
    return now - arrivedNanos;
  }

  /** The nanoseconds of each stage that has had any. */
  public Map<RequestStage, Long> stages(long now) {
    enter(stage, now);
    Map<RequestStage, Long> stages = new EnumMap<>(RequestStage.class);
    stages.put(RequestStage.NETWORK_QUEUE, queuedNanos);
    for (int i = 0; otherNanos != null && i < otherNanos.length; i++) {
      stages.merge(STAGES[i], otherNanos[i], Long::sum);
    }
    stages.values().removeIf(nanos -> nanos == 0);
    return stages;
  }
}
