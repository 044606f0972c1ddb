package dev.ratchet.bench.load;

import com.unboundid.ldap.sdk.LDAPURL;
import dev.ratchet.bench.history.Event;
import dev.ratchet.bench.history.Key;
import dev.ratchet.bench.hospital.Utf8Buffer;
import dev.ratchet.bench.result.Kind;
import dev.ratchet.bench.wire.Link;
import dev.ratchet.bench.wire.RequestEncoder;
import dev.ratchet.bench.wire.ResponseView;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * One client: a connection bound as the service account, and one to the same server on which users
 * bind. When either fails, both move to the next server, and the unfinished tasks move with them.
 */
final class Session {
  /** How long a recorded session stays on one server, on average. */
  private static final long STAY_MICROS = 10 * Worker.SECOND;

  final Worker worker;
  final Tasks tasks;

  private final Pool pool;
  private final long id;
  private final @Nullable Utf8Buffer token;
  private final List<Task> unfinished = new ArrayList<>();
  private int position;
  private int failures;
  private LDAPURL url;
  private @Nullable Link service;
  private @Nullable Link binds;
  private boolean ready;
  private boolean justMoved;
  private long lastHeardMicros;
  private long moveOnMicros;

  Session(Worker worker, Pool pool, int position, int share) {
    this.worker = worker;
    this.pool = pool;
    this.position = position;
    id = worker.random.nextLong();
    token = worker.recorded ? new Utf8Buffer() : null;
    url = worker.target.servers().pick(position, 0);
    tasks = new Tasks(worker, share);
  }

  void connect() {
    url = worker.target.servers().pick(position, failures);
    lastHeardMicros = worker.now();
    service = worker.open(url, this::bindService, this::failOver);
  }

  void begin(Job job, long dueMicros) {
    begin(tasks.create(this, job), dueMicros);
  }

  /** The finished task's place goes to {@code next}, or else back to the pool. */
  void finished(Task task, @Nullable Task next) {
    unfinished.remove(task);
    if (ready && next != null) {
      begin(next, worker.now());
    } else if (hasStayedEnough(worker.now())) {
      moveOn();
    } else if (ready) {
      pool.offer(this);
    }
  }

  /** Begins a request on the service connection, for {@link #send}. */
  RequestEncoder request() {
    return Objects.requireNonNull(service).next();
  }

  void send(Task task) {
    Objects.requireNonNull(service).send(task, token);
  }

  LDAPURL url() {
    return url;
  }

  int depth() {
    return pool.stream().depth();
  }

  boolean pipelines() {
    return depth() > 1;
  }

  Link binds() {
    return Objects.requireNonNull(binds);
  }

  void openBinds(Runnable onReady) {
    binds = worker.open(url, onReady, this::failOver);
  }

  void closeBinds() {
    if (binds != null) {
      binds.close();
      binds = null;
    }
  }

  void answered(ResponseView result, long now) {
    failures = 0;
    lastHeardMicros = now;
    if (token != null) {
      result.copyToken(token);
    }
  }

  void record(Key key, Event.Type type, long value, long micros) {
    if (worker.recorded) {
      worker.recording.history().events().add(new Event(id, key, type, value, micros));
    }
  }

  void failOver(String why) {
    worker.recording.note((ready ? "failed over: " : "could not connect: ") + brief(why), 1);
    boolean wasReady = ready;
    close();
    if (wasReady) {
      List.copyOf(unfinished).forEach(Task::interrupted);
    }
    failures++;
    long pauseMillis = worker.target.servers().pauseMillis(failures);
    worker.after(TimeUnit.MILLISECONDS.toMicros(pauseMillis), this::connect);
  }

  /** Applies the time limits, and says whether the session is idle. */
  boolean inspect(long now) {
    boolean waiting = ready ? !unfinished.isEmpty() : service != null;
    if (waiting && now - lastHeardMicros > worker.timeoutMicros()) {
      failOver("no answer in time");
    } else if (hasStayedEnough(now)) {
      moveOn();
    }
    if (!ready) {
      for (Task task : List.copyOf(unfinished)) {
        if (now - task.dueMicros > worker.patienceMicros()) {
          task.fail("no server answered");
        }
      }
    }
    return unfinished.isEmpty();
  }

  void close() {
    ready = false;
    pool.withdraw(this);
    closeBinds();
    if (service != null) {
      service.close();
      service = null;
    }
  }

  /**
   * Asked between two jobs as well, because a session of a busy pool is never idle for long.
   * Pipelines stay, or all would end up on the first server that is too busy to empty them.
   */
  private boolean hasStayedEnough(long now) {
    return ready && unfinished.isEmpty() && worker.recorded && !pipelines() && now > moveOnMicros;
  }

  private void moveOn() {
    close();
    position++;
    connect();
  }

  private void begin(Task task, long dueMicros) {
    if (unfinished.isEmpty()) {
      lastHeardMicros = worker.now();
    }
    task.dueMicros = dueMicros;
    task.firstOnServer = justMoved;
    justMoved = false;
    unfinished.add(task);
    task.start();
  }

  private void bindService() {
    Link link = service;
    if (link == null) {
      return;
    }
    long now = worker.now();
    link.roundTripMicros().ifPresent(took -> worker.time(Kind.ROUND_TRIP, now - took, now, true));
    var dialer = worker.target.dialer();
    link.next().bind(Utf8Buffer.of(dialer.bindDn())).password(Utf8Buffer.of(dialer.password()));
    link.send(
        result -> {
          if (result.resultCode() != 0) {
            failOver("bind as " + dialer.bindDn() + ", " + result.describe());
          } else if (pool.stream().bindsOnStandingConnection()) {
            openBinds(this::resume);
          } else {
            resume();
          }
        },
        null);
  }

  private void resume() {
    ready = true;
    justMoved = unfinished.isEmpty();
    lastHeardMicros = worker.now();
    moveOnMicros = lastHeardMicros + worker.random.nextLong(STAY_MICROS / 2, STAY_MICROS * 3 / 2);
    int room = pool.stream().depth() - unfinished.size();
    List.copyOf(unfinished).forEach(Task::start);
    for (; room > 0; room--) {
      pool.offer(this);
    }
  }

  /** Leaves out addresses and system calls, so that like failures are counted together. */
  private static String brief(String why) {
    return why.replaceFirst("^[\\w.$]+Exception: (.* failed with error\\S* )?", "")
        .replaceFirst(": \\S*/\\S+:\\d+$", "");
  }
}
