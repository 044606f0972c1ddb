package dev.ratchet.readonly.follower;

import dev.ratchet.model.SessionToken;
import dev.ratchet.readonly.link.Call;
import dev.ratchet.readonly.link.Messages;
import dev.ratchet.replication.record.Position;
import java.io.IOException;
import java.time.Duration;

/** Keeps a copy and its passwords up with one source after another. For one thread at a time. */
final class Puller {
  /** Between polls that no client waits for. It bounds what a follower costs its source. */
  private static final Duration REST = Duration.ofMillis(100);

  private static final Duration POLL_LIMIT = Duration.ofMinutes(10);
  private static final Duration SAVE_EVERY = Duration.ofSeconds(30);

  final Copy copy;
  final FollowerGate gate;
  final SessionPoints points;
  private final Vault vault;
  private final Uplink uplink;
  private final SourceClock clock;
  private long savedNanos = System.nanoTime();

  Puller(Copy copy, FollowerGate gate, Vault vault, Uplink uplink, SourceClock clock) {
    this.copy = copy;
    this.gate = gate;
    this.vault = vault;
    this.uplink = uplink;
    this.clock = clock;
    points = new SessionPoints(uplink, copy.mark);
  }

  /** The changes of one source, which has all that the copy has. */
  final class Pull {
    private final Contact source;
    private final long gateUsn;
    private long usn;
    private boolean begun;
    private boolean more;

    /** The source's journal up to {@code gateUsn} has all that this server may ever have shown. */
    Pull(Contact source, long gateUsn) {
      this.source = source;
      this.gateUsn = gateUsn;
      Position reached = copy.mark.reached;
      boolean resumes = reached.run().equals(source.comparison().now().run());
      usn = Math.max(source.comparison().afterUsn(), resumes ? reached.usn() : 0);
    }

    long usn() {
      return usn;
    }

    void next(String state) throws IOException {
      if (begun && !more && gate.hasPassed()) {
        uplink.rest(REST);
      }
      byte[] poll = new Messages.Poll(usn, state).encode();
      Messages.News news = Messages.News.read(source.link().call(Call.POLL, poll, POLL_LIMIT));
      uplink.set(
          new Uplink.Current(source.link(), source.address(), news.nanos() - System.nanoTime()));
      clock.set(news.timeMillis());
      // First, so that a crash leaves no password that the copy shows to be withdrawn.
      vault.take(news.passwords(), !begun);
      show(news);
      begun = true;
      more = news.more();
      if (!more && usn >= gateUsn && copy.fitsSchema()) {
        gate.caughtUp();
      }
      if (System.nanoTime() - savedNanos > SAVE_EVERY.toNanos()) {
        savedNanos = System.nanoTime();
        copy.save();
        gate.save();
      }
    }

    /** Until a new source has passed what the last one gave, no point so far includes both. */
    private void show(Messages.News news) {
      SessionToken end = news.end();
      SessionToken floor =
          points.issued().run().equals(end.run()) ? points.issued() : source.comparison().now();
      SessionToken issued = end.usn() >= floor.usn() ? end : floor;
      usn = end.usn();
      copy.take(
          new StepLog.Step(news.changes(), news.blanked(), new Position(end.run(), usn), issued),
          () -> points.issue(issued));
      points.reach(end.run(), usn);
    }
  }
}
