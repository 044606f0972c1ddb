package dev.ratchet.bench.result;

import dev.ratchet.bench.history.History;
import java.util.Collection;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;

/** All that one thread, process or set of processes measured. Recordings add up. */
public final class Recording {
  private static final int MAX_DISTINCT_NOTES = 40;

  /** Those that are also timed for each server. */
  public static final List<Kind> BY_SERVER = List.of(Kind.SIGN_IN, Kind.WRITE);

  /** The work of one kind that began on one server. */
  record Share(Kind kind, String server) {}

  private final Map<Share, Series> shares = new HashMap<>();
  private final Map<Kind, Series> series = new EnumMap<>(Kind.class);
  private final History history = new History();
  private final Map<String, Long> notes = new TreeMap<>();
  private boolean inWindows;
  private long wrongAnswers;
  private long savedAlone;
  private long fromSecond = Long.MAX_VALUE;
  private long toSecond;

  public Recording() {
    for (Kind kind : Kind.values()) {
      series.put(kind, new Series());
    }
  }

  public Series series(Kind kind) {
    return Objects.requireNonNull(series.get(kind));
  }

  public Series series(Kind kind, String server) {
    return shares.computeIfAbsent(new Share(kind, server), _ -> new Series());
  }

  Map<Share, Series> shares() {
    return shares;
  }

  /** The timings of just the work that began on these servers. */
  public Recording timingsOn(Collection<String> servers) {
    Recording part = new Recording();
    part.inWindows = true;
    part.cover(fromSecond, toSecond);
    shares.forEach((share, own) -> {
      if (servers.contains(share.server)) {
        part.series(share.kind).addAll(own);
      }
    });
    return part;
  }

  /** The measured time, which leaves out the warm-up. */
  public Series.Span measured(Kind kind) {
    return series(kind).between(fromSecond, toSecond);
  }

  public double perSecond(Kind kind) {
    // A stream of work may end before the load does. The other kinds just come now and then.
    long length = Kind.MAIN.contains(kind) && !inWindows ? series(kind).length() : seconds();
    return (double) measured(kind).succeeded() / Math.max(1, length);
  }

  public History history() {
    return history;
  }

  /** Why work failed or sessions changed server, with how often. */
  public Map<String, Long> notes() {
    return notes;
  }

  public void note(String text, long times) {
    boolean room = notes.size() < MAX_DISTINCT_NOTES || notes.containsKey(text);
    notes.merge(room ? text : "(others)", times, Long::sum);
  }

  public long wrongAnswers() {
    return wrongAnswers;
  }

  public void countWrongAnswers(long count) {
    wrongAnswers += count;
  }

  /** Writes that were acknowledged without their copy in a second site. */
  public long savedAlone() {
    return savedAlone;
  }

  public void countSavedAlone(long count) {
    savedAlone += count;
  }

  public long fromSecond() {
    return fromSecond;
  }

  public long toSecond() {
    return toSecond;
  }

  public long seconds() {
    return Math.max(0, toSecond - fromSecond);
  }

  /** Widens the measured time to include this stretch. */
  public void cover(long from, long to) {
    fromSecond = Math.min(fromSecond, from);
    toSecond = Math.max(toSecond, to);
  }

  /** Sets the measured time, and drops the timings outside it so that no merge brings them in. */
  public void measureOnly(long from, long to) {
    fromSecond = from;
    toSecond = to;
    series.values().forEach(own -> own.keepOnly(from, to));
    shares.values().forEach(own -> own.keepOnly(from, to));
  }

  public Recording addAll(Recording other) {
    series.forEach((kind, own) -> own.addAll(other.series(kind)));
    other.shares.forEach((share, theirs) -> series(share.kind, share.server).addAll(theirs));
    history.addAll(other.history);
    other.notes.forEach(this::note);
    wrongAnswers += other.wrongAnswers;
    savedAlone += other.savedAlone;
    cover(other.fromSecond, other.toSecond);
    return this;
  }
}
