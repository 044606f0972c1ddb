package dev.ratchet.bench.load;

import com.unboundid.ldap.sdk.LDAPURL;
import dev.ratchet.bench.hospital.Entries;
import dev.ratchet.bench.result.Kind;
import dev.ratchet.bench.result.Recording;
import dev.ratchet.bench.wire.Link;
import dev.ratchet.bench.wire.ResponseView;
import dev.ratchet.client.Outcome;
import org.jspecify.annotations.Nullable;

/** One job under way: one or more requests, begun afresh on another server if need be. */
abstract class Task implements Link.Reply {
  static final int SUCCESS = 0;
  static final int NO_SUCH_OBJECT = 32;

  final Session session;
  final Worker worker;
  final Entries entries;
  long dueMicros;
  boolean firstOnServer;

  /** When the latest result arrived. */
  long answeredMicros;

  private final Kind kind;
  private final LDAPURL firstServer;

  Task(Session session, Kind kind) {
    this.session = session;
    this.kind = kind;
    firstServer = session.url();
    worker = session.worker;
    entries = worker.entries;
  }

  /** Sends the first request. */
  abstract void start();

  /** Takes a result that another server would not improve on. */
  abstract void decided(ResponseView result, int code);

  /** The server said that it did nothing. The task will start again elsewhere. */
  void turnedAway() {}

  boolean endsIfTurnedAway() {
    return false;
  }

  /** The connection is gone. Unless the task ends now, it will start again elsewhere. */
  void interrupted() {}

  void time(long endMicros, boolean succeeded) {
    worker.time(kind, dueMicros, endMicros, succeeded);
    if (worker.recorded && Recording.BY_SERVER.contains(kind)) {
      worker.timeOn(firstServer, kind, dueMicros, endMicros, succeeded);
    }
  }

  @Override
  public final void done(ResponseView result) {
    int code = result.resultCode();
    Outcome outcome = Outcome.of(code);
    answeredMicros = worker.now();
    if (outcome == Outcome.DECIDED || endsIfTurnedAway()) {
      session.answered(result, answeredMicros);
      decided(result, code);
      return;
    }
    if (outcome == Outcome.TRY_ELSEWHERE) {
      turnedAway();
    }
    session.failOver(result.describe());
  }

  final void succeed(@Nullable Task next) {
    worker.succeeded++;
    time(answeredMicros, true);
    session.finished(this, next);
  }

  final void fail(String why) {
    worker.recording.note(kind.label() + " failed: " + why, 1);
    worker.failed++;
    time(worker.now(), false);
    session.finished(this, null);
  }

  final void wrong(String what) {
    worker.recording.countWrongAnswers(1);
    fail("WRONG ANSWER, " + what);
  }
}
