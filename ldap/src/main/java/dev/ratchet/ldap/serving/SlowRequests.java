package dev.ratchet.ldap.serving;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import com.unboundid.ldap.sdk.ResultCode;
import dev.ratchet.directory.search.SearchShape;
import dev.ratchet.ldap.message.LdapRequest;
import dev.ratchet.ldap.message.RequestControl;
import dev.ratchet.ldap.message.RequestKind;
import dev.ratchet.model.RequestStage;
import dev.ratchet.platform.CollectorPauses;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Where the time of slow requests went, for the metrics and the log. Safe for any thread. */
public final class SlowRequests {
  public static final long SLOW_NANOS = MILLISECONDS.toNanos(20);

  /**
   * Every write over a long line is slow, and so is every first Argon2id check. That is no news.
   */
  private static final int TIMES_USUAL_TO_LOG = 3;

  private static final long ALWAYS_LOGGED_NANOS = MILLISECONDS.toNanos(250);

  private static final int MAX_SHAPES = 100;

  /** An hour of them. */
  private static final int REPORTS_TO_TELL_AGAIN = 720;

  /** Sums over one operation's slow requests. The collector's pauses fall within the stages. */
  public record Totals(long count, Map<RequestStage, Long> stageNanos, long pausedNanos) {}

  private record Slowest(long nanos, Supplier<String> text) {}

  private static final class Tally {
    final Map<RequestStage, Long> stageNanos = new EnumMap<>(RequestStage.class);
    long count;
    long pausedNanos;
    long reported;
    @Nullable Slowest slowest;
  }

  private final Map<RequestKind, Tally> tallies = new EnumMap<>(RequestKind.class);
  private final Set<SearchShape> toldShapes = new HashSet<>();
  private final List<String> unindexed = new ArrayList<>();
  private long reports;
  private volatile CollectorPauses collector = new CollectorPauses(() -> 0);

  public void watch(CollectorPauses pauses) {
    collector = pauses;
  }

  /** Dates the collector's pauses. A network thread calls it as its turn begins. */
  public void look(long now) {
    collector.look(now);
  }

  /** Takes a request that has just been answered after {@link #SLOW_NANOS} or more. */
  public void note(LdapRequest request, ResultCode code, String client, long now) {
    // A feed lasts, and a wrong password is made to wait.
    if (request.has(RequestControl.SYNC) || code.equals(ResultCode.INVALID_CREDENTIALS)) {
      return;
    }
    long nanos = request.timeline.totalNanos(now);
    Map<RequestStage, Long> stages = request.timeline.stages(now);
    long paused = collector.nanosWithin(nanos, now);
    RequestKind operation = request.operation;
    Supplier<String> detail = request.detail;
    synchronized (this) {
      Tally tally = tally(operation);
      tally.count++;
      tally.pausedNanos += paused;
      stages.forEach((stage, spent) -> tally.stageNanos.merge(stage, spent, Long::sum));
      if (tally.slowest == null || nanos > tally.slowest.nanos) {
        tally.slowest =
            new Slowest(
                nanos,
                () ->
                    "%s from %s, result %d: %s%s%s"
                        .formatted(
                            label(operation),
                            client,
                            code.intValue(),
                            longestFirst(stages),
                            paused == 0 ? "" : "; paused by the collector for " + millis(paused),
                            detail == null ? "" : "; " + detail.get()));
      }
    }
  }

  /** However quick it was, each shape gets a line of its own now and then. */
  public synchronized void noteUnindexed(SearchDetail search, String client) {
    if (toldShapes.size() < MAX_SHAPES && toldShapes.add(search.shape())) {
      unindexed.add("unindexed search from " + client + ": " + search.text());
    }
  }

  public synchronized Totals totals(RequestKind operation) {
    Tally tally = tally(operation);
    return new Totals(tally.count, Map.copyOf(tally.stageNanos), tally.pausedNanos);
  }

  /**
   * A line on each operation's slowest request since the last call, if that stands out, and on each
   * new unindexed search.
   */
  public synchronized List<String> report(ToLongFunction<RequestKind> usualNanos) {
    List<String> lines = new ArrayList<>(unindexed);
    unindexed.clear();
    if (++reports % REPORTS_TO_TELL_AGAIN == 0) {
      toldShapes.clear();
    }
    tallies.forEach((operation, tally) -> {
      long bar =
          Math.min(ALWAYS_LOGGED_NANOS, TIMES_USUAL_TO_LOG * usualNanos.applyAsLong(operation));
      if (tally.slowest instanceof Slowest worst && worst.nanos >= bar) {
        lines.add(
            "slow request of %s, the worst of %d: %s"
                .formatted(millis(worst.nanos), tally.count - tally.reported, worst.text.get()));
      }
      tally.slowest = null;
      tally.reported = tally.count;
    });
    return lines;
  }

  /** An operation's or a stage's name in the metrics and the log. */
  public static String label(Enum<?> constant) {
    return constant.name().toLowerCase(Locale.ROOT);
  }

  private Tally tally(RequestKind operation) {
    return tallies.computeIfAbsent(operation, _ -> new Tally());
  }

  private static String longestFirst(Map<RequestStage, Long> stages) {
    return stages.entrySet().stream()
        .filter(stage -> NANOSECONDS.toMillis(stage.getValue()) > 0)
        .sorted(Map.Entry.<RequestStage, Long>comparingByValue().reversed())
        .map(stage -> label(stage.getKey()) + " " + millis(stage.getValue()))
        .collect(Collectors.joining(", "));
  }

  private static String millis(long nanos) {
    return NANOSECONDS.toMillis(nanos) + " ms";
  }
}
