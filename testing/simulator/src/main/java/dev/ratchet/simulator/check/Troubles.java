package dev.ratchet.simulator.check;

import static dev.ratchet.simulator.world.Scheduler.MILLISECOND;
import static dev.ratchet.simulator.world.Scheduler.SECOND;

import dev.ratchet.replication.Replica;
import dev.ratchet.simulator.world.Machine;
import dev.ratchet.simulator.world.World;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;

/**
 * How long something has really been wrong with the network or a machine, whatever the servers say.
 * Load, a slow line and a long route are no trouble, and neither is the loss of servers while every
 * site has a sound one outside that it can have announced. A reverted site could not find any
 * other, once the voters are lost.
 */
final class Troubles {
  private static final long LOOK = 50 * MILLISECOND;

  /** A dead link is noticed and dialled again within this time after a heal. */
  private static final long RECOVERY = 10 * SECOND;

  /** A member that is sound for this long, in a cluster with no fault, is a deputy. */
  private static final long ANNOUNCING = 2 * SECOND;

  /** A change that takes longer than this to cross is queuing behind others. */
  private static final long QUICK = 250 * MILLISECOND;

  /** A server finds within this time that its site's changes no longer queue. */
  private static final long CATCHING_ON = 2 * SECOND;

  private static final long NONE = Long.MAX_VALUE;

  /** A site's deputies are the members of two others. */
  private static final int SITES_THAT_ALL_DEPUTISE = 3;

  /** What one serving run has had confirmed by another site. Each confirmation ends a silence. */
  private static final class Confirmations {
    long usn;

    /** The last came after this time. */
    long cameAfter = Long.MIN_VALUE / 2;

    /** The run has not been alone since. */
    long silentUntil;

    /** What was confirmed as its last silence began. A run that starts in a cut has nothing. */
    long silentUsn;

    long lookedAt;

    Confirmations(long usn) {
      this.usn = usn;
    }
  }

  private final World world;
  private final int longBacklog;
  private final Map<Machine, Long> calmSince = new HashMap<>();
  private final Set<Machine> announced = new HashSet<>();

  /** When another site last synced a change that each site had synced first. */
  private final Map<String, Long> crossedAt = new HashMap<>();

  /** When each site synced the changes that no other site has, by their facts, oldest first. */
  private final Map<String, Map<Integer, Long>> uncrossed = new HashMap<>();

  /** Since when each site's changes had waited in vain as the trouble began. */
  private final Map<String, Long> silentSince = new HashMap<>();

  /** The sites that gathered a long backlog in a cut, and when their changes last queued. */
  private final Map<String, Long> queuedAt = new HashMap<>();

  /** Since when each site may have saved alone without a break. */
  private final Map<String, Long> aloneSince = new HashMap<>();

  private final Map<Replica, Confirmations> confirmations = new HashMap<>();

  /** When each site last had a server that was not sound. */
  private final Map<String, Long> unsoundAt = new HashMap<>();

  /** When every server was last announced, with no trouble and no backlog anywhere. */
  private long steadyAt = Long.MIN_VALUE;

  private long faultlessAt;
  private long beganAt;
  private long lastAt;
  private final Map<String, Long> longest = new HashMap<>();

  Troubles(World world, int longBacklog) {
    this.world = world;
    this.longBacklog = longBacklog;
    world.scheduler.after(LOOK, this::look);
  }

  private void look() {
    long now = world.scheduler.now();
    noteAnnounced(now);
    // A cut between two looks closes links too.
    if (world.wires.hasCuts() || world.wires.wasCutAfter(now - LOOK) || hasLostTooMany()) {
      if (beganAt == NONE) {
        noteSilence();
      }
      beganAt = Math.min(beganAt, Math.min(now - LOOK, world.wires.wanDeadSince()));
      lastAt = now;
    } else if (now - lastAt > RECOVERY) {
      beganAt = NONE;
    }
    world.machines().forEach(machine -> longest.put(machine.site(), longest(machine.site())));
    noteBacklogs(now);
    noteConfirmations(now);
    if (beganAt == NONE && queuedAt.isEmpty() && announced.containsAll(world.machines())) {
      steadyAt = now;
    }
    world.scheduler.after(LOOK, this::look);
  }

  private void noteBacklogs(long now) {
    uncrossed.forEach((site, waiting) -> {
      boolean queues = !waiting.isEmpty() && now - waiting.values().iterator().next() > QUICK;
      boolean gathers =
          lastAt == now
              && duration(site) >= SavedInTwoSites.SILENCE
              && waiting.size() > longBacklog;
      if (gathers || (queues && queuedAt.containsKey(site))) {
        queuedAt.put(site, now);
      }
    });
    queuedAt.values().removeIf(at -> now - at > CATCHING_ON);
    for (String site : longest.keySet()) {
      if (duration(site) >= SavedInTwoSites.SILENCE || queuedAt.containsKey(site)) {
        aloneSince.putIfAbsent(site, now - LOOK);
      } else {
        aloneSince.remove(site);
      }
    }
  }

  private void noteConfirmations(long now) {
    for (Machine machine : world.machines()) {
      if (machine.serving() && machine.replica() instanceof Replica core) {
        long usn = core.siteStatus().offSiteUsn();
        Confirmations run = confirmations.computeIfAbsent(core, _ -> new Confirmations(usn));
        if (now - run.cameAfter >= SavedInTwoSites.SILENCE - MILLISECOND) {
          run.silentUntil = now + LOOK;
          run.silentUsn = run.cameAfter > 0 ? run.usn : 0;
        }
        if (usn > run.usn) {
          run.usn = usn;
          run.cameAfter = run.lookedAt;
        }
        run.lookedAt = now;
      }
    }
  }

  /** The longest for which no other site can have confirmed a change to this run. */
  long unconfirmedFor(Replica core) {
    return confirmations.get(core) instanceof Confirmations run
        ? world.scheduler.now() - run.cameAfter
        : NONE;
  }

  /**
   * Whether the site and its deputies in another have been sound and linked ever since all was
   * well. What happens to a third site, and so to the voters, is then no trouble of its own.
   */
  boolean keepsItsDeputies(String site) {
    Set<String> sites = longest.keySet();
    return sites.size() <= SITES_THAT_ALL_DEPUTISE
        && sites.stream()
            .anyMatch(other -> areApart(site, other) && stayedWell(Set.of(site, other)));
  }

  /** A site on the same storage can hold no second copy. */
  private boolean areApart(String one, String other) {
    return !one.equals(other)
        && machinesOf(one).noneMatch(ours -> machinesOf(other).anyMatch(ours::sharesStorageWith));
  }

  private Stream<Machine> machinesOf(String site) {
    return world.machines().stream().filter(it -> it.site().equals(site));
  }

  private boolean stayedWell(Set<String> sites) {
    List<Machine> all = world.machines().stream().filter(it -> sites.contains(it.site())).toList();
    return sites.stream().allMatch(site -> unsoundAt.getOrDefault(site, 0L) < steadyAt)
        && all.stream()
            .noneMatch(
                one -> all.stream().anyMatch(other -> world.wires.wereSplit(one, other, steadyAt)));
  }

  /**
   * Whether the site's changes have queued ever since a cut in which it gathered many, and for no
   * longer than this server can have been alone. One that is frozen learns of a heal as it thaws.
   */
  boolean hasLongBacklog(Machine machine, Replica core) {
    long now = world.scheduler.now();
    long linkedAt = Math.max(lastAt, machine.thawedAt()) + RECOVERY;
    boolean isLong = queuedAt.containsKey(machine.site());
    if (confirmations.get(core) instanceof Confirmations run) {
      linkedAt = Math.min(linkedAt, run.silentUntil);
      // A server counts all that its journal has, whichever site it came from.
      isLong |=
          duration(machine.site()) >= SavedInTwoSites.SILENCE
              && core.ledger().lastWriteUsn() - run.silentUsn > longBacklog;
    }
    return isLong && now - linkedAt <= linkedAt - aloneSince.getOrDefault(machine.site(), now);
  }

  private void noteSilence() {
    silentSince.clear();
    crossedAt.forEach((site, at) -> {
      long oldest = uncrossedOf(site).values().stream().findFirst().orElse(NONE);
      silentSince.put(site, Math.max(oldest, Math.max(at, faultlessAt)));
    });
  }

  private Map<Integer, Long> uncrossedOf(String site) {
    return uncrossed.computeIfAbsent(site, _ -> new LinkedHashMap<>());
  }

  private void noteAnnounced(long now) {
    boolean calm = !world.wires.hasCuts() && world.machines().stream().allMatch(Machine::isSound);
    faultlessAt = calm ? now : faultlessAt;
    for (Machine machine : world.machines()) {
      if (!machine.isSound()) {
        unsoundAt.put(machine.site(), now);
      }
      if (!(machine.isSound()
              && machine.replica() instanceof Replica core
              && core.siteStatus().members().contains(machine.address()))
          || world.wires.hasCuts()) {
        announced.remove(machine);
        calmSince.remove(machine);
      } else if (!calm) {
        calmSince.remove(machine);
      } else if (now - calmSince.computeIfAbsent(machine, _ -> now) >= ANNOUNCING) {
        announced.add(machine);
      }
    }
  }

  private boolean hasLostTooMany() {
    List<Machine> unsound = world.machines().stream().filter(it -> !it.isSound()).toList();
    return announced.stream().map(Machine::site).distinct().count() < 2
        && (unsound.size() > 1 || unsound.stream().anyMatch(this::hasNoVotingMate));
  }

  private boolean hasNoVotingMate(Machine machine) {
    return world.machines().stream()
        .noneMatch(mate ->
            mate.site().equals(machine.site())
                && mate.isSound()
                && mate.replica() instanceof Replica core
                && core.status().voters().contains(mate.address()));
  }

  void syncedFirstIn(String site, int fact) {
    uncrossedOf(site).put(fact, world.scheduler.now());
  }

  void crossedFrom(String site, int fact) {
    uncrossedOf(site).remove(fact);
    crossedAt.put(site, world.scheduler.now());
  }

  /**
   * How long the present trouble has lasted, with the time to recover from it. A lesser fault that
   * runs into it counts from the site's oldest change that had not crossed, but from no earlier
   * than that fault, or than the last change that did cross. An idle site has no such excuse.
   */
  long duration(String site) {
    return beganAt == NONE
        ? 0
        : world.scheduler.now() - Math.min(beganAt, silentSince.getOrDefault(site, NONE));
  }

  /** The longest that any has lasted since {@link #forget}. */
  long longest(String site) {
    return Math.max(longest.getOrDefault(site, 0L), duration(site));
  }

  /** Every site has just saved a write in two sites. */
  void forget() {
    beganAt = NONE;
    longest.clear();
    uncrossed.clear();
  }
}
