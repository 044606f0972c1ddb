package dev.ratchet.replication.log;

import dev.ratchet.replication.ledger.Ledger;
import dev.ratchet.replication.port.Store;
import dev.ratchet.replication.record.BacklogRound;
import dev.ratchet.replication.record.PackedChanges;
import dev.ratchet.replication.record.Position;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The rounds of a backlog that this server holds outside its journal, while the store prepares
 * them. Nothing is promised about a staged round, so one can be dropped at any time.
 */
public final class Staging {
  /** A staged round, under the ticket by which the store knows it. */
  record Ticketed(long ticket, BacklogRound round, List<Position> heads) {}

  /** Each round may end some way into a block. */
  private static final int SPARE_WEIGHT = 4 * PackedChanges.TARGET_WEIGHT;

  private final Store store;
  private final Ledger ledger;
  private final Deque<Ticketed> rounds = new ArrayDeque<>();
  private long lastTicket;
  private long readyTicket;
  private long revision;
  private long announced;
  private boolean underWay;

  Staging(Store store, Ledger ledger) {
    this.store = store;
    this.ledger = ledger;
  }

  /** Leaves the store room to build one round while the one before it waits for its site. */
  public long roundWeight() {
    return store.bulkWindow() / 4;
  }

  /** A leader sizes its rounds by its own heap, which may be far larger than this server's. */
  public boolean hasRoomFor(BacklogRound round) {
    return weight() + round.weight() <= store.bulkWindow() + SPARE_WEIGHT;
  }

  /** Stages a round, which so many more changes of the backlog will follow. */
  public void add(BacklogRound round, long remaining) {
    store.stage(++lastTicket, ledger.lastUsn() + count(), List.copyOf(round.blocks()));
    rounds.add(new Ticketed(lastTicket, round, round.heads()));
    announced = remaining;
    revision++;
  }

  /** The store could now show that round in a moment. */
  public void prepared(long ticket) {
    readyTicket = Math.max(readyTicket, ticket);
    revision++;
  }

  /** Takes out the round with those heads, if the journal can take it now, and all before it. */
  @Nullable Ticketed take(List<Position> heads) {
    if (!held().contains(heads)) {
      return null;
    }
    while (!rounds.element().heads.equals(heads)) {
      dropFirst();
    }
    // Safety rule: no-gaps.
    if (!rounds.element().round.follows(ledger.vector()::head)) {
      dropFirst();
      return null;
    }
    revision++;
    return rounds.remove();
  }

  /** Drops the rounds whose changes have reached the journal another way. */
  public void dropJournaled() {
    while (!rounds.isEmpty() && ledger.vector().holds(rounds.element().heads)) {
      dropFirst();
    }
  }

  public void dropAll() {
    while (!rounds.isEmpty()) {
      dropFirst();
    }
  }

  private void dropFirst() {
    store.unstage(rounds.remove().ticket);
    revision++;
  }

  /** The heads of each round, oldest first. */
  public List<List<Position>> held() {
    return rounds.stream().map(Ticketed::heads).toList();
  }

  /** How many of the oldest rounds the store has prepared. */
  public int readyCount() {
    return (int) rounds.stream().filter(round -> round.ticket <= readyTicket).count();
  }

  /** Rises whenever {@link #held} or {@link #readyCount} may have changed. */
  public long revision() {
    return revision;
  }

  /**
   * Whether this site is healing in bulk, so that no other stream should bring the same backlog.
   */
  public boolean isUnderWay() {
    return underWay;
  }

  public void setUnderWay(boolean healing) {
    underWay = healing;
  }

  public int size() {
    return rounds.size();
  }

  /** The changes that are staged or announced, and not yet journaled. */
  public long changesToCome() {
    return rounds.isEmpty() ? 0 : count() + announced;
  }

  public long weight() {
    return rounds.stream().mapToLong(staged -> staged.round.weight()).sum();
  }

  private long count() {
    return rounds.stream().mapToLong(staged -> staged.round.count()).sum();
  }
}
