package dev.ratchet.bench.load;

import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;

/**
 * What a load asks of the servers.
 *
 * @param uneven whether keys follow Zipf's law, so that a few are far busier than the rest
 * @param recorded whether sessions carry tokens, change server now and then, and keep a history
 */
public record Workload(List<Stream> streams, boolean uneven, boolean recorded) {
  public static final int READS_PER_WRITE = 67;

  /** Says what the mixes below amount to. */
  public static final String SHIFT_CHANGE =
      "1 read in 10 is a sign-in (search, bind, groups); writes are 50% password resets, 25% group"
          + " edits, 15% new devices and 10% deletes";

  public static final Map<Job, Double> WRITES =
      Map.of(
          Job.RESET_PASSWORD, 0.4995,
          Job.RESET_PASSWORD_IN_CLEAR, 0.0005,
          Job.EDIT_GROUP, 0.25,
          Job.ADD_DEVICE, 0.15,
          Job.DELETE_DEVICE, 0.10);

  private static final Map<Job, Double> READS =
      Map.of(Job.FIND_BY_UID, 0.7, Job.FIND_BY_MAIL, 0.1, Job.READ_DEVICE, 0.1, Job.SIGN_IN, 0.1);

  private static final double WATCHES_PER_WRITE = 1;
  private static final int FEED_DEPTH = 512;

  /** Plain requests on uniform keys, for measuring speed. */
  public static Workload of(Stream... streams) {
    return new Workload(List.of(streams), false, false);
  }

  /** Readers and writers have a pool each, so that a slow write holds up no sign-in. */
  public static Workload shiftChange(double writesPerSecond, double readsPerSecond, int sessions) {
    List<Stream> streams = new ArrayList<>();
    if (readsPerSecond > 0) {
      streams.add(new Stream(READS, readsPerSecond, sessions));
    }
    if (writesPerSecond > 0) {
      streams.add(new Stream(watched(), writesPerSecond * (1 + WATCHES_PER_WRITE), sessions));
    }
    return new Workload(streams, true, true);
  }

  /**
   * The same writes as provisioning jobs send them: down a few connections, with no reading back.
   */
  public static Workload fedShiftChange(
      double writesPerSecond, int feeds, double readsPerSecond, int sessions) {
    List<Stream> streams = new ArrayList<>(shiftChange(0, readsPerSecond, sessions).streams);
    streams.add(new Stream(WRITES, writesPerSecond, feeds).pipelined(FEED_DEPTH));
    return new Workload(streams, true, true);
  }

  /** One pool, so that the ratio holds whichever of reads and writes is the limit. */
  public static Workload shiftChangeFlatOut(double readsPerWrite, int sessions) {
    Map<Job, Double> weights = watched();
    READS.forEach((job, weight) -> weights.put(job, weight * readsPerWrite));
    return new Workload(List.of(new Stream(weights, Stream.FLAT_OUT, sessions)), true, true);
  }

  public Workload withUnevenKeys(boolean wanted) {
    return new Workload(streams, wanted, recorded);
  }

  private static Map<Job, Double> watched() {
    Map<Job, Double> weights = new EnumMap<>(WRITES);
    weights.put(Job.WATCH, WATCHES_PER_WRITE);
    return weights;
  }
}
