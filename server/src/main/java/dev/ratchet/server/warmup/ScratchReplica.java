package dev.ratchet.server.warmup;

import dev.ratchet.directory.Directory;
import dev.ratchet.model.Change;
import dev.ratchet.model.PeerlessReplica;
import dev.ratchet.model.RunId;
import dev.ratchet.model.SessionToken;
import dev.ratchet.model.SessionWaiter;
import dev.ratchet.model.Stamp;
import dev.ratchet.model.Write;
import dev.ratchet.security.access.ReadAccess;
import dev.ratchet.write.Writer;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;

/** The scratch directory's replica. It has no journal and no peers, so nothing ever waits. */
final class ScratchReplica extends PeerlessReplica implements Write.Draft, AutoCloseable {
  static final RunId RUN = new RunId(1, 1);

  final Writer writer;
  private final Directory directory;
  private final ExecutorService thread =
      Executors.newSingleThreadExecutor(Thread.ofPlatform().name("warm-up").daemon().factory());

  /** Above every ID that the load gave out. */
  private long nextId = 100_000_000;

  ScratchReplica(Directory directory) {
    this.directory = directory;
    writer = new Writer(directory, this, ReadAccess::secret);
  }

  @Override
  public void submit(Write write) {
    thread.execute(() -> write.finish(apply(write)));
  }

  private Write.Outcome apply(Write write) {
    Write.Verdict verdict = write.check(this);
    while (verdict instanceof Write.Verdict.TooSoon) {
      verdict = write.check(this);
    }
    if (verdict instanceof Write.Verdict.Accept accepted) {
      Stamp stamp = new Stamp(accepted.version(), timeMillis(), RUN, usn());
      Change change = new Change(stamp, directory.appliedUsn(), false, accepted.payload());
      writer.journaled(usn(), change);
      directory.apply(usn(), List.of(change)).join();
      return Write.Outcome.SAVED;
    }
    return Write.Outcome.REFUSED;
  }

  @Override
  public void close() {
    thread.close();
    writer.close();
  }

  @Override
  public RunId run() {
    return RUN;
  }

  @Override
  public long usn() {
    return directory.appliedUsn() + 1;
  }

  @Override
  public long takeId() {
    return nextId++;
  }

  @Override
  public long timeMillis() {
    return System.currentTimeMillis();
  }

  @Override
  public UUID invocationId() {
    return new UUID(0, 0);
  }

  @Override
  public SessionToken sessionToken(long usn) {
    return new SessionToken(RUN, usn, 0);
  }

  @Override
  public long commonUsn() {
    // As in a real site, the newest change is not common yet.
    return Math.max(0, directory.appliedUsn() - 1);
  }

  @Override
  public boolean tokenUnchanged() {
    return true;
  }

  @Override
  public boolean covers(SessionToken token) {
    return true;
  }

  @Override
  public void await(SessionToken token, SessionWaiter waiter) {
    waiter.finish(true);
  }
}
