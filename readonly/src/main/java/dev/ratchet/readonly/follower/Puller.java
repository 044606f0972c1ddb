package dev.ratchet.readonly.follower;

import dev.ratchet.directory.Directory;
import dev.ratchet.directory.apply.LayerExchange;
import dev.ratchet.directory.entry.Entry;
import dev.ratchet.model.LayerHead;
import dev.ratchet.model.SessionToken;
import dev.ratchet.readonly.link.Call;
import dev.ratchet.readonly.link.Messages;
import dev.ratchet.readonly.link.Refused;
import dev.ratchet.readonly.source.HeldPasswords;
import dev.ratchet.replication.record.LayerRef;
import dev.ratchet.replication.record.Position;
import dev.ratchet.security.policy.Configuration;
import dev.ratchet.security.signin.GuessExchange;
import dev.ratchet.store.Database;
import dev.ratchet.transfer.storage.StagingRoom;
import dev.ratchet.transfer.storage.Storage;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.function.LongFunction;

/** Keeps a copy and its passwords up with one source after another. For one thread at a time. */
final class Puller {
  /** Between polls that no client waits for. It bounds what a follower costs its source. */
  private static final Duration REST = Duration.ofMillis(100);

  private static final Duration POLL_LIMIT = Duration.ofMinutes(10);
  private static final Duration SAVE_EVERY = Duration.ofSeconds(30);

  private static final Duration REVIEW_EVERY = Duration.ofSeconds(30);
  private static final Duration LAYERS_LIMIT = Duration.ofMinutes(30);

  /** A larger backlog comes as layers if it can. */
  private static final long MOST_SINGLE_CHANGES = 200_000;

  final Copy copy;
  final FollowerGate gate;
  final OwnPermit permit;
  final SessionPoints points;
  private final Vault vault;
  private final Uplink uplink;
  private final SourceClock clock;
  private final StagingRoom room;
  private final GuessExchange guesses;
  private long reviewedNanos = System.nanoTime() - REVIEW_EVERY.toNanos();
  private long savedNanos = System.nanoTime();

  Puller(
      Copy copy,
      FollowerGate gate,
      OwnPermit permit,
      Vault vault,
      Uplink uplink,
      SourceClock clock,
      StagingRoom room,
      GuessExchange guesses,
      SessionPoints points) {
    this.guesses = guesses;
    this.room = room;
    this.copy = copy;
    this.gate = gate;
    this.permit = permit;
    this.vault = vault;
    this.uplink = uplink;
    this.clock = clock;
    this.points = points;
  }

  /** While there is no source. The next one sends all passwords anew. */
  void reviewPasswordsIfDue() {
    if (gate.hasPassed() && System.nanoTime() - reviewedNanos >= REVIEW_EVERY.toNanos()) {
      reviewedNanos = System.nanoTime();
      Directory directory = copy.directory;
      Configuration configuration = new Configuration(directory);
      List<Entry> enrolments = permit.enrolments();
      vault.keepOnly(id ->
          directory.get(id) instanceof Entry account
              && enrolments.stream()
                  .anyMatch(enrolment ->
                      HeldPasswords.mayBeHeld(
                          vault.lendTo(account),
                          enrolment.id(),
                          directory,
                          configuration,
                          clock.millis())));
    }
  }

  /** The changes of one source, which has all that the copy has. */
  final class Pull {
    private final Contact source;
    private final long gateUsn;
    private long usn;
    private long leadNanos = Long.MIN_VALUE;
    private long guessesSent;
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

    /** Lets sign-ins through, but no writes, until the next poll. */
    void fallBehind() {
      uplink.set(new Uplink.Current(source.link(), source.address(), 0, /* polled= */ false));
    }

    long usn() {
      return usn;
    }

    void next(LongFunction<Messages.Poll> pollAfter) throws IOException {
      if (begun && !more && gate.hasPassed()) {
        uplink.rest(REST);
      }
      room.require(0);
      long askedNanos = System.nanoTime();
      GuessExchange.Page own =
          !copy.mark.ofSixthFormat
              ? new GuessExchange.Page(new byte[0], 0)
              : guesses.after(guessesSent, _ -> true);
      Messages.News news = poll(after -> pollAfter.apply(after).with(own.bytes()));
      guessesSent = own.lastChange();
      // One slow answer must not make the next writes seem old.
      leadNanos =
          Math.clamp(leadNanos, news.nanos() - System.nanoTime(), news.nanos() - askedNanos);
      uplink.set(
          new Uplink.Current(source.link(), source.address(), leadNanos, /* polled= */ true));
      if (news.timeIsGuessed()) {
        clock.guessed(news.timeMillis());
      } else {
        clock.set(news.timeMillis(), askedNanos, news.nanos() - leadNanos);
      }
      // First, so that a crash leaves no password that the copy shows to be withdrawn.
      vault.take(news.passwords(), !begun);
      show(news);
      guesses.take(news.guesses(), _ -> true);
      copy.allowPurgesBefore(news.purgeHorizon());
      if (!begun && news.more() && source.comparison().now().usn() - usn > MOST_SINGLE_CHANGES) {
        mountIfOffered();
      }
      begun = true;
      more = news.more();
      permit.keepUp(source.link(), gate.limit());
      if (!more && usn >= gateUsn && copy.fitsSchema()) {
        gate.caughtUp();
      }
      if (System.nanoTime() - savedNanos > SAVE_EVERY.toNanos()) {
        savedNanos = System.nanoTime();
        copy.save();
        gate.save();
      }
    }

    private Messages.News poll(LongFunction<Messages.Poll> pollAfter) throws IOException {
      while (true) {
        try {
          byte[] poll = pollAfter.apply(usn).encode();
          return Messages.News.read(source.link().call(Call.POLL, poll, POLL_LIMIT));
        } catch (Refused e) {
          if (e.reason != Refused.Reason.NEEDS_LAYERS) {
            throw e;
          }
          mount();
        }
      }
    }

    private void mountIfOffered() throws IOException {
      try {
        mount();
      } catch (Refused e) {
        if (e.reason != Refused.Reason.NEEDS_SEED) {
          throw e;
        }
      }
    }

    private void mount() throws IOException {
      fallBehind();
      var layers =
          Messages.Layers.read(source.link().call(Call.LAYERS, Database.NONE, LAYERS_LIMIT));
      LayerExchange store = copy.directory.layers();
      for (LayerRef file : layers.files()) {
        new LayerFetch(source.link(), store, room).fetch(file);
      }
      var _ = store.prepare(Storage.incoming(layers.files())).join();
      SessionToken end = layers.end();
      take(
          new StepLog.Step(
              List.of(),
              layers.files(),
              layers.head(),
              layers.blanked(),
              new Position(end.run(), end.usn()),
              issuedAt(end)));
      copy.save();
      store.discardIncoming();
    }

    private void show(Messages.News news) {
      SessionToken end = news.end();
      take(
          new StepLog.Step(
              news.changes(),
              List.of(),
              LayerHead.EMPTY,
              news.blanked(),
              new Position(end.run(), end.usn()),
              issuedAt(end)));
    }

    private void take(StepLog.Step step) {
      copy.take(step, () -> points.issue(step.issued()));
      usn = step.reached().usn();
      points.reach(step.reached().run(), usn);
    }

    /** Until a new source has passed what the last one gave, no point so far includes both. */
    private SessionToken issuedAt(SessionToken end) {
      SessionToken floor =
          points.issued().run().equals(end.run()) ? points.issued() : source.comparison().now();
      return end.usn() >= floor.usn() ? end : floor;
    }
  }
}
