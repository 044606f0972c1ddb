package dev.ratchet.replication.link;

import dev.ratchet.replication.identity.LocalRun;
import dev.ratchet.replication.ledger.Ledger;
import dev.ratchet.replication.ledger.Marks;
import dev.ratchet.replication.record.Control;
import dev.ratchet.replication.record.Position;
import dev.ratchet.replication.record.Reopenings;
import dev.ratchet.replication.wire.Message.Hello;
import dev.ratchet.replication.wire.Message.Reopened;
import org.jspecify.annotations.Nullable;

/**
 * Keeps out the changes that a {@code reopen} gave up. A disk that has gone back gets a link only
 * after it has found that it holds nothing more than the reopened history does. From then on it
 * keeps out the same disks, so it cannot pass their changes on.
 *
 * <p>A server that was only away has not gone back, even if it has been removed or has no token
 * source. Its writes were saved, so they are taken.
 */
public final class ReopenFence {
  private final LocalRun self;
  private final Ledger ledger;

  /** Those that this run has joined, and that its journal may not have yet. */
  private Reopenings joined = Reopenings.NONE;

  private boolean accepted;
  private long shutOutUntil;

  ReopenFence(LocalRun self, Ledger ledger) {
    this.self = self;
    this.ledger = ledger;
  }

  /** The record by which this server gives up all that it lacks now. */
  public Control nextMark() {
    long round = Math.max(known().lastRound() + 1, self.clock().millis());
    return Marks.record(Reopenings.MARK + self.invocationId(), round);
  }

  /** An operator, or the answers to its gate, have made this disk part of the cluster's history. */
  public void accept() {
    accepted = true;
  }

  boolean isAccepted() {
    return accepted
        || self.identity().trust().mayBeWhole()
        || ledger.roster().marks().get(Reopenings.MARK + self.invocationId()) > 0;
  }

  Reopenings known() {
    return ledger.roster().marks().reopenings().and(joined);
  }

  /** An empty disk has nothing to give up, and must not be filled from one that has. */
  void greeted(Hello hello) {
    if (self.isEmpty() && hello.accepted()) {
      joined = joined.and(hello.reopenings());
    }
  }

  boolean admits(Hello hello) {
    // Safety rule: given-up-stays-out.
    return hello.accepted() || hello.empty() || known().areFollowedBy(hello.reopenings());
  }

  /** What a server that is not admitted needs in order to compare its disk. */
  Reopened terms() {
    return new Reopened(known(), ledger.vector().headsSince(0));
  }

  /** Returns whether the sender would admit this server if it were greeted again. */
  boolean join(Reopened terms) {
    // Safety rule: given-up-stays-out.
    if (Position.cover(terms.heads(), ledger.vector().headsSince(0))) {
      joined = joined.and(terms.reopenings());
    }
    boolean admitted = isAccepted() || terms.reopenings().areFollowedBy(known());
    shutOutUntil = admitted ? 0 : self.now() + self.timing().links().hearsay();
    return admitted;
  }

  /** Why others refuse this disk and what to do, as sentences, or null. */
  public @Nullable String refusal() {
    return self.now() < shutOutUntil && !isAccepted()
        ? "This disk has changes that an operator's reopen gave up, so the others do not take it back. Stop the server, move its data directory aside, and start it."
        : null;
  }
}
