package dev.ratchet.replication.owner;

import dev.ratchet.model.Change;
import dev.ratchet.model.OwnerRequest;
import dev.ratchet.model.Write;
import dev.ratchet.replication.identity.LocalRun;
import dev.ratchet.replication.link.Peer;
import dev.ratchet.replication.link.Peers;
import dev.ratchet.replication.log.Applier;
import dev.ratchet.replication.log.Log;
import dev.ratchet.replication.offsite.OffSite;
import dev.ratchet.replication.record.Control;
import dev.ratchet.replication.wire.Message.Fate;
import dev.ratchet.replication.wire.Message.Forward;
import dev.ratchet.replication.wire.Message.Forwarded;
import dev.ratchet.replication.wire.Message.OwnerAsk;
import dev.ratchet.replication.wire.Message.OwnerMessage;
import dev.ratchet.replication.wire.Message.OwnerReply;
import dev.ratchet.replication.wire.Message.Withdraw;
import java.util.LinkedHashSet;
import java.util.Objects;
import java.util.SequencedCollection;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** One run's part in having a single owner: it may be the owner, and it passes requests to it. */
public final class Owner {
  private static final byte[] NO_ANSWER = {};

  /** What this server does with other servers' requests, on the replica's thread. */
  public interface Taker {
    /** Comes before the request waits for anything. If false, the request has been answered. */
    default boolean admits(Incoming incoming) {
      return true;
    }

    void carryOut(Incoming incoming);
  }

  /** Another server's request. */
  public final class Incoming {
    private final Peer sender;
    private final Forward forward;
    private volatile boolean withdrawn;
    private final CompletableFuture<Boolean> over = new CompletableFuture<>();

    private Incoming(Peer sender, Forward forward) {
      this.sender = sender;
      this.forward = forward;
    }

    public byte[] request() {
      return forward.request();
    }

    /** Completes once this server has let go of it. */
    public CompletableFuture<?> over() {
      return over;
    }

    /** It was sent no longer ago than this. */
    public long ageMillis() {
      return Math.max(0, self.now() - forward.sentAt());
    }

    /** Whether its client has left, or can no longer get an answer. Safe on any thread. */
    public boolean isWithdrawn() {
      return withdrawn;
    }

    /** Called once, on the replica's thread. Null says that the outcome is unknown. */
    public void answer(byte @Nullable [] answer) {
      reply(answer == null ? Fate.UNKNOWN : Fate.ANSWERED, answer == null ? NO_ANSWER : answer);
    }

    private void turnAway() {
      reply(Fate.TURNED_AWAY, NO_ANSWER);
    }

    private void reply(Fate fate, byte[] answer) {
      unanswered.remove(this);
      over.complete(true);
      if (!sender.isClosed()) {
        sender.send(new Forwarded(forward.id(), fate, answer));
      }
    }
  }

  private final LocalRun self;
  private final Log log;
  private final Applier applier;
  private final Peers peers;
  private final Candidacy candidacy;
  private final OwnedWrites writes;
  private final PlainWrites plainWrites;
  private final OwnerSearch search;
  private final Forwarding forwarding;
  private @Nullable Taker handler;
  private final Set<Incoming> unanswered = new LinkedHashSet<>();
  private boolean yields;
  private long resignedUsn;
  private @Nullable Object unfinished;
  private long unfinishedSince;
  private volatile boolean retired = true;

  public Owner(LocalRun self, Log log, Applier applier, Peers peers, OffSite offSite) {
    this.self = self;
    this.log = log;
    this.applier = applier;
    this.peers = peers;
    candidacy = new Candidacy(self, log, applier, peers);
    writes = new OwnedWrites(candidacy, new DeferredWrites(self, log, offSite));
    search = new OwnerSearch(self, log.ledger(), peers, candidacy);
    plainWrites = new PlainWrites(self, offSite, this::announcer);
    forwarding = new Forwarding(self, peers, search, plainWrites);
  }

  private @Nullable Announcer announcer() {
    return candidacy.tenure() instanceof Tenure it ? it.announcer() : null;
  }

  /** From now on this server may be the owner. */
  public void serve(Taker requests) {
    handler = requests;
    retired = false;
    forwarding.setClosed(false);
  }

  /** Takes and sends no more requests, finishes those under way, and then hands over. */
  public void retire() {
    handler = null;
    forwarding.setClosed(true);
  }

  /** Whether nothing is left to do after {@link #retire}. Safe on any thread. */
  public boolean hasRetired() {
    return retired;
  }

  /** {@code here} runs an action on the replica's thread. */
  public void submit(OwnerRequest request, Executor here) {
    if (self.beginEvent()) {
      forwarding.submit(request, here);
    } else {
      request.failed(true);
    }
  }

  /** The write to give to the sequencer in its place. */
  public Write guard(Write write) {
    return write.needsOwner() ? writes.guard(write) : write;
  }

  public void received(Peer peer, OwnerMessage message) {
    switch (message) {
      case OwnerAsk ask -> search.received(peer, ask);
      case OwnerReply reply -> search.received(peer, reply);
      case Forward forward -> take(new Incoming(peer, forward));
      case Withdraw(long id) -> withdraw(it -> it.forward.id() == id && it.sender.equals(peer));
      case Forwarded reply -> forwarding.received(peer, reply);
    }
  }

  private void withdraw(Predicate<Incoming> chosen) {
    for (Incoming incoming : unanswered) {
      if (chosen.test(incoming)) {
        incoming.withdrawn = true;
      }
    }
  }

  private void take(Incoming incoming) {
    unanswered.add(incoming);
    if (handler != null
        && !yields
        && candidacy.tenure() instanceof Tenure tenure
        && tenure.mayWrite()) {
      hold(incoming, handler);
    } else {
      incoming.turnAway();
    }
  }

  private void hold(Incoming incoming, Taker taker) {
    if (taker.admits(incoming)) {
      Runnable closing =
          plainWrites.await(
              incoming.forward.notices(),
              caughtUp -> {
                if (caughtUp) {
                  taker.carryOut(incoming);
                } else {
                  incoming.turnAway();
                }
              });
      var _ = incoming.over.thenRun(closing);
    }
  }

  /** Comes after the sequencer, so that the voters hear of a write in the turn of its stamp. */
  public void advance(boolean maySave, boolean readsAwaitOwner) {
    withdraw(it -> it.sender.isClosed());
    yields = !peers.isFit() && search.hasFitVoter();
    candidacy.advance(handler != null && maySave && !yields);
    if ((handler == null || yields)
        && unanswered.isEmpty()
        && writes.isIdle()
        && (!maySave || !(announcer() instanceof Announcer it) || it.isSilent())) {
      if (maySave && candidacy.tenure() != null) {
        candidacy.resign();
        resignedUsn = log.lastUsn();
      }
      retired = handler == null && applier.appliedUsn() >= resignedUsn && forwarding.isIdle();
    }
    if (!maySave || candidacy.tenure() == null) {
      plainWrites.release();
    }
    search.advance();
    forwarding.advance();
    settleWhatIsLeft();
    if (readsAwaitOwner) {
      var _ = search.find();
    }
    plainWrites.advance(candidacy.isClaiming(), candidacy.tenure() != null);
  }

  /** An intent or a notice that its owner has left must not wait for the next conditional write. */
  private void settleWhatIsLeft() {
    SequencedCollection<Change> open = log.ledger().intents().open();
    Control.Notices notices = log.ledger().notices().latest();
    if (open.isEmpty() && (notices == null || notices.open().isEmpty())) {
      return;
    }
    Object oldest = open.isEmpty() ? notices : open.getFirst().stamp();
    // A notice that no read waits for deposes no owner whose request may still get through.
    long patience = open.isEmpty() ? self.timing().owner().answer() : self.timing().owner().poll();
    if (!Objects.equals(oldest, unfinished)) {
      unfinished = oldest;
      unfinishedSince = self.now();
    } else if (self.now() - unfinishedSince > patience
        && log.ledger().electorate().mayVote(self.address())) {
      var _ = search.find();
    }
  }

  /** Comes after the sequencer's answers. */
  public void answer() {
    writes.answer();
    forwarding.answer();
  }

  public void abandon() {
    unanswered.forEach(incoming -> incoming.over.cancel(false));
    writes.abandon();
    forwarding.abandon();
  }
}
