package dev.ratchet.bench.load;

import dev.ratchet.bench.result.Kind;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;

/**
 * One loop's share of a stream. Jobs fall due on a schedule that no server can slow, wait for a
 * free session, and are timed from when they were due.
 */
final class Pool {
  /** Timers cost a system call, so jobs due within this long of each other start together. */
  private static final long TICK_MICROS = 100;

  /** A client that pipelines sends its requests in bursts. */
  private static final long PIPELINED_TICK_MICROS = 2000;

  private final Worker worker;
  private final Stream stream;
  private final Job[] jobs;
  private final double[] cumulativeWeights;
  private final double meanGapMicros;
  private final List<Session> sessions = new ArrayList<>();

  /** A session is here once for each further job that it can take. */
  private final Queue<Session> free = new ArrayDeque<>();

  private long jobsLeft;
  private double dueMicros;

  /** When the pool last went from no free session to one. */
  private long starvedUntilMicros;

  Pool(Worker worker, Stream stream, int index, int workers) {
    this.worker = worker;
    this.stream = stream;
    jobs = stream.weights().keySet().toArray(Job[]::new);
    cumulativeWeights = stream.weights().values().stream().mapToDouble(w -> w).toArray();
    for (int i = 1; i < jobs.length; i++) {
      cumulativeWeights[i] += cumulativeWeights[i - 1];
    }
    meanGapMicros = workers * (double) Worker.SECOND / stream.perSecond();
    jobsLeft = Math.ceilDiv(stream.limit() - index, workers);
    for (int position = index; position < stream.sessions(); position += workers) {
      int share = stream.writes() ? worker.keys.claimShare() : 0;
      sessions.add(new Session(worker, this, position + worker.target.shard(), share));
    }
  }

  Stream stream() {
    return stream;
  }

  void start(long startMicros) {
    dueMicros = startMicros;
    sessions.forEach(Session::connect);
    tick();
  }

  void offer(Session session) {
    long now = worker.now();
    if (free.isEmpty()) {
      starvedUntilMicros = now;
    }
    free.add(session);
    dispatch(now);
  }

  void withdraw(Session session) {
    free.removeIf(session::equals);
  }

  /** Applies the time limits, and says whether the pool has finished. */
  boolean inspect(long now) {
    while (!stream.flatOut() && hasMore(now) && now - dueMicros > worker.patienceMicros()) {
      long due = takeDue(now);
      worker.time(draw().kind(), due, now, false);
      worker.recording.note("gave up waiting for a free session", 1);
    }
    boolean idle = true;
    for (Session session : sessions) {
      idle &= session.inspect(now);
    }
    return idle && !hasMore(now);
  }

  void close() {
    sessions.forEach(Session::close);
  }

  private void tick() {
    long now = worker.now();
    dispatch(now);
    if (!stream.flatOut() || now < dueMicros) {
      long tick = stream.depth() > 1 ? PIPELINED_TICK_MICROS : TICK_MICROS;
      worker.after(Math.max(tick, (long) dueMicros - now), this::tick);
    }
  }

  private void dispatch(long now) {
    while (dueMicros <= now && !free.isEmpty() && hasMore(now)) {
      long due = takeDue(now);
      if (!stream.flatOut()) {
        timeStart(due, now);
      }
      free.remove().begin(draw(), due);
    }
  }

  private void timeStart(long due, long now) {
    if (starvedUntilMicros > due) {
      worker.time(Kind.SESSION_WAIT, due, starvedUntilMicros, true);
    }
    worker.time(Kind.GENERATOR_LAG, Math.max(due, starvedUntilMicros), now, true);
  }

  private boolean hasMore(long now) {
    return jobsLeft > 0 && (stream.flatOut() ? now : dueMicros) < worker.endMicros();
  }

  private long takeDue(long now) {
    jobsLeft--;
    if (stream.flatOut()) {
      return now;
    }
    long due = (long) dueMicros;
    dueMicros += meanGapMicros * worker.random.nextExponential();
    return due;
  }

  private Job draw() {
    double point = worker.random.nextDouble(cumulativeWeights[jobs.length - 1]);
    int index = 0;
    while (cumulativeWeights[index] <= point) {
      index++;
    }
    return jobs[index];
  }
}
