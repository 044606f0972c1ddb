package dev.ratchet.replication.quorum;

import dev.ratchet.model.Stamp;
import dev.ratchet.model.Write;
import dev.ratchet.replication.identity.LocalRun;
import dev.ratchet.replication.ledger.Claims;
import dev.ratchet.replication.ledger.Electorate;
import dev.ratchet.replication.ledger.PoolRange;
import dev.ratchet.replication.link.Peer;
import dev.ratchet.replication.link.Peers;
import dev.ratchet.replication.log.Applier;
import dev.ratchet.replication.log.Log;
import dev.ratchet.replication.port.Notice;
import dev.ratchet.replication.port.Tuning;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** This run's ID pools. They are kept only in memory, so they die with the run. */
public final class Pools {
  /** A claim pulls from voters in other sites, so a large reserve is topped up in large steps. */
  private static final int SLACK_SHARE = 16;

  private final LocalRun self;
  private final Log log;
  private final Applier applier;
  private final Peers peers;
  private final Reserve target;
  private final Deque<Integer> owned = new ArrayDeque<>();
  private @Nullable PoolClaim claim;
  private long nextClaimAt;
  private boolean drawsFar;
  private boolean announced;
  private boolean exhausted;
  private boolean refusedLast;
  private int takenFromFirst;

  public Pools(LocalRun self, Log log, Applier applier, Peers peers) {
    // Safety rule: pool-dies-with-run.
    this.self = self;
    this.log = log;
    this.applier = applier;
    this.peers = peers;
    target = new Reserve(self, log.ledger());
  }

  /** The next ID, or {@link Write.Draft#NO_ID}. */
  public long take() {
    target.demand(!owned.isEmpty());
    refusedLast = owned.isEmpty();
    if (owned.isEmpty()) {
      return Write.Draft.NO_ID;
    }
    int size = self.tuning().poolSize();
    long id = Tuning.ID_FLOOR + (long) owned.element() * size + takenFromFirst++;
    if (takenFromFirst == size) {
      owned.remove();
      takenFromFirst = 0;
    }
    return id;
  }

  public long reserve() {
    return (long) owned.size() * self.tuning().poolSize() - takenFromFirst;
  }

  /** Whether the voters have yet to pull and show the claim that gives this run its next ID. */
  public boolean awaitsVoters() {
    return reserve() == 0 && (claim == null || !claim.heardMajority());
  }

  /** Whether adds find no ID. An empty reserve alone is no fault while a claim can fill it. */
  public boolean isStarved() {
    return reserve() == 0 && (refusedLast || isOutOfReach());
  }

  /** Whether no more IDs can be expected soon, so that an add should not wait for one. */
  public boolean isOutOfReach() {
    return exhausted
        || lacksKeepers()
        || (claim != null
            && (claim.lacksVoters()
                || (claim.isStuck() && ForgottenVotes.mayHaveRivals(log.ledger()))));
  }

  /** Whether the window has no pool whose keepers are in reach. */
  private boolean lacksKeepers() {
    return self.now() < nextClaimAt;
  }

  public void advance(boolean mayWrite) {
    if (claim != null) {
      keep(claim.takeGranted());
      boolean goesFar = !drawsFar && claim.isStuck() && !ForgottenVotes.mayHaveRivals(log.ledger());
      drawsFar |= goesFar;
      claim = goesFar || claim.isOver() ? null : claim;
    }
    drawsFar = drawsFar && ForgottenVotes.mayExist(log.ledger());
    if (claim == null && mayWrite && !exhausted && !lacksKeepers()) {
      long wanted = target.wantedIds();
      long lacking = wanted - reserve();
      if (lacking > wanted / SLACK_SHARE) {
        claim(Math.ceilDiv(lacking, self.tuning().poolSize()));
      }
    }
  }

  private void keep(List<Integer> granted) {
    owned.addAll(granted);
    if (!announced && !owned.isEmpty()) {
      announced = true;
      self.note(Notice.POOL_CLAIMED, "the voters granted a fresh pool of " + reserve() + " IDs");
    }
  }

  private void claim(long count) {
    Claims claims = log.ledger().claims();
    for (PoolRange range : PoolRange.all(self.tuning().poolCount())) {
      int[] window = claims.window(range);
      if (window.length > 0) {
        claim(count, range, drawsFar ? claims.farWindow(range, self.random()) : window);
        return;
      }
    }
    exhausted = true;
    self.note(Notice.ALARM, "every ID pool has been claimed, so no more entries can be added");
  }

  private void claim(long count, PoolRange range, int[] window) {
    int[] choice = withKeepersInReach(window);
    if (choice.length == 0) {
      nextClaimAt = self.now() + self.timing().voters().retry();
      return;
    }
    // The last pools of the ordinary range may lie anywhere in it.
    boolean scattered = !drawsFar && range.from() == 0 && window.length < Claims.WINDOW_POOLS;
    // In the order drawn: if the lowest were used first, every run would use the same few.
    Set<Integer> pools = new LinkedHashSet<>();
    for (int i = 0; i < count; i++) {
      pools.add(
          scattered
              ? firstFrom(self.random().nextInt(range.size()), choice)
              : choice[self.random().nextInt(choice.length)]);
    }
    claim =
        new PoolClaim(
            self, log, applier, peers, pools, drawsFar, () -> 2 * reserve() > target.wantedIds());
    self.again();
  }

  private static int firstFrom(int start, int[] pools) {
    return Arrays.stream(pools)
        .filter(pool -> pool >= start)
        .min()
        .orElseGet(() -> Arrays.stream(pools).min().orElseThrow());
  }

  /** Without a majority in reach, nothing says which voters will grant the claim. */
  private int[] withKeepersInReach(int[] window) {
    Electorate electorate = log.ledger().electorate();
    Stamp base = Objects.requireNonNull(electorate.settled());
    Set<String> inReach = electorate.members(base);
    boolean anyAbsent =
        inReach.removeIf(voter ->
            !voter.equals(self.address())
                && !(peers.find(voter) instanceof Peer peer && peer.isServing()));
    if (!anyAbsent || !electorate.isMajority(base, inReach)) {
      return window;
    }
    List<List<String>> sets = electorate.sets(base);
    return Arrays.stream(window)
        .filter(pool -> inReach.containsAll(PoolKeepers.of(pool, sets)))
        .toArray();
  }
}
