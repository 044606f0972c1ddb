package dev.ratchet.bench.load;

import dev.ratchet.bench.result.Kind;
import java.util.EnumMap;
import java.util.Map;

/**
 * Jobs that arrive at one pool of sessions.
 *
 * @param weights each job's relative frequency
 * @param perSecond the mean rate of Poisson arrivals, or infinity for flat out
 * @param depth jobs in flight on each session; above 1 only for plain lookups, or for writes alone
 * @param limit the stream ends after this many jobs
 */
public record Stream(
    Map<Job, Double> weights, double perSecond, int sessions, int depth, long limit) {
  public static final double FLAT_OUT = Double.POSITIVE_INFINITY;

  public Stream {
    if (!(perSecond > 0) || sessions < 1 || depth < 1) {
      throw new IllegalArgumentException("rates and numbers of sessions must be above zero");
    }
    weights = new EnumMap<>(weights);
  }

  public Stream(Map<Job, Double> weights, double perSecond, int sessions) {
    this(weights, perSecond, sessions, 1, Long.MAX_VALUE);
  }

  public static Stream of(Job job, double perSecond, int sessions) {
    return new Stream(Map.of(job, 1.0), perSecond, sessions);
  }

  public Stream pipelined(int inFlight) {
    return new Stream(weights, perSecond, sessions, inFlight, limit);
  }

  public Stream endingAfter(long jobs) {
    return new Stream(weights, perSecond, sessions, depth, jobs);
  }

  boolean flatOut() {
    return perSecond == FLAT_OUT;
  }

  boolean bindsOnStandingConnection() {
    return weights.containsKey(Job.SIGN_IN)
        || weights.containsKey(Job.AUTHENTICATE)
        || weights.containsKey(Job.AUTHENTICATE_BY_NAME);
  }

  boolean writes() {
    return weights.keySet().stream().anyMatch(job -> job.kind() == Kind.WRITE);
  }
}
