package dev.ratchet.simulator.check;

import static dev.ratchet.simulator.world.Scheduler.MILLISECOND;

import dev.ratchet.model.Write.Outcome;
import dev.ratchet.replication.Replica;
import dev.ratchet.simulator.world.Fact;
import dev.ratchet.simulator.world.Machine;
import dev.ratchet.simulator.world.Observer;
import dev.ratchet.simulator.world.SimRequest;
import dev.ratchet.simulator.world.Violation;
import dev.ratchet.simulator.world.World;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Promise 5, for clients with no session token. Once a write is acknowledged, every server of that
 * site that answers shows it. A request is judged as it passes the leases.
 *
 * <p>A stale answer is excused if both copies of the write were lost, for one lease after a pause
 * that the reader's clocks hid, when neither the reader nor the writer reaches a witness, and when
 * nobody could have told the reader. The writer could, unless the two were split. So could any
 * server that showed the write, if the site was whole, and the rest of the site together, if only
 * the writer and the reader were split. After a pause, so could the other sites. No restart, reset,
 * pause, full disk or short delay is an excuse.
 */
public final class SiteShowsSavedWrites implements Observer {
  public static final String NAME = "SiteShowsSavedWrites";

  private static final long LEASE = 125 * MILLISECOND;

  /** A dial that met a cut may take this long to fail and be made again. */
  private static final long RECONNECT = 3500 * MILLISECOND;

  /** Time for a lease to be asked for and granted, at the longest delay that is no split. */
  private static final long ROUND_TRIP = 400 * MILLISECOND;

  private record Pair(Machine writer, Machine reader) {}

  private record Saved(
      Fact fact, Machine writer, long sentAt, long at, List<Machine> shownBy, boolean offSite) {}

  private final World world;
  private final Envelope envelope;
  private final Map<String, List<Saved>> bySite = new HashMap<>();

  /** How many of its site's saved writes a server is known to show. */
  private final Map<Machine, Integer> verified = new HashMap<>();

  private final Map<Machine, Long> upSince = new HashMap<>();

  /** When a reader, linked to a writer again after their last split, first showed a write of it. */
  private final Map<Pair, Long> caughtUpAt = new HashMap<>();

  public SiteShowsSavedWrites(World world, Envelope envelope) {
    this.world = world;
    this.envelope = envelope;
  }

  @Override
  public void answered(Machine writer, SimRequest request, Outcome outcome) {
    Fact fact = request.fact();
    if (fact != null) {
      List<Machine> shownBy = new ArrayList<>();
      boolean offSite = false;
      for (Machine machine : world.machines()) {
        offSite |= !machine.site().equals(writer.site()) && machine.held().get(fact.index());
        if (machine.site().equals(writer.site()) && machine.entries().get(fact.index())) {
          shownBy.add(machine);
          noteCatchUp(writer, machine);
        }
      }
      savedIn(writer.site())
          .add(new Saved(fact, writer, request.sentAt(), world.scheduler.now(), shownBy, offSite));
    }
  }

  private void noteCatchUp(Machine writer, Machine reader) {
    long now = world.scheduler.now();
    if (world.wires.wereSplit(writer, reader, now - RECONNECT)
        && !caughtUpBefore(writer, reader, now)
        && isLinked(writer, reader)
        && isLinked(reader, writer)) {
      caughtUpAt.put(new Pair(writer, reader), now);
    }
  }

  private boolean caughtUpBefore(Machine writer, Machine reader, long time) {
    return caughtUpAt.get(new Pair(writer, reader)) instanceof Long at
        && at <= time
        && !world.wires.wereSplit(writer, reader, at);
  }

  private static boolean isLinked(Machine from, Machine to) {
    return from.replica() instanceof Replica core
        && core.status().links().stream().anyMatch(link -> link.address().equals(to.address()));
  }

  @Override
  public void admitted(Machine reader, SimRequest request) {
    List<Saved> saved = savedIn(reader.site());
    int next = verified.getOrDefault(reader, 0);
    while (next < saved.size() && reader.entries().get(saved.get(next).fact.index())) {
      next++;
    }
    verified.put(reader, next);
    for (Saved write : saved.subList(next, saved.size())) {
      if (write.at >= request.sentAt()) {
        return;
      }
      if (!reader.entries().get(write.fact.index()) && !isExcused(reader, write, request)) {
        throw new Violation(
            NAME,
            reader + " answered without " + write.fact + ", which " + write.writer + " had saved");
      }
    }
  }

  private boolean isExcused(Machine reader, Saved write, SimRequest request) {
    return envelope.mayBeMissed(write.fact)
        || reader.runsUnderOldToken()
        || request.sentAt() < reader.hiddenPauseEndedAt() + LEASE
        || (!hasWitness(reader) && !hasWitness(write.writer))
        || !(canTell(write.writer, reader, write)
            || matesCanTell(reader, write)
            || otherSitesCanTell(reader, write));
  }

  private boolean matesCanTell(Machine reader, Saved write) {
    List<Machine> rest =
        world.machines().stream()
            .filter(other -> other.site().equals(reader.site()))
            .filter(other -> !other.equals(reader) && !other.equals(write.writer))
            .toList();
    if (rest.stream()
        .anyMatch(
            other -> wereSplit(other, write.writer, write) || wereSplit(other, reader, write))) {
      return false;
    }
    List<Machine> tellers =
        rest.stream()
            .filter(other -> write.shownBy.contains(other) && canTell(other, reader, write))
            .toList();
    return !tellers.isEmpty()
        && (tellers.size() == rest.size() || !wereSplit(reader, write.writer, write));
  }

  private boolean otherSitesCanTell(Machine reader, Saved write) {
    return write.offSite
        && reader.thawedAt() >= write.at
        && reader.hiddenPauseEndedAt() < write.sentAt
        && hasWitness(reader)
        && world.machines().stream()
            .allMatch(other ->
                !wereSplit(other, reader, write)
                    && (other.site().equals(reader.site()) || canTell(other, reader, write)));
  }

  private static boolean hasWitness(Machine machine) {
    return machine.replica() instanceof Replica core && core.status().witnessInReach();
  }

  /** One that came back only after the reader had looked for it needs time to be noticed. */
  private boolean canTell(Machine other, Machine reader, Saved write) {
    boolean wrote = other.equals(write.writer);
    long backAt =
        Math.max(wrote ? 0 : upSince.getOrDefault(other, Long.MAX_VALUE), other.thawedAt());
    long lookedAt = Math.max(reader.thawedAt(), world.scheduler.now() - RECONNECT);
    return !other.equals(reader)
        && other.serving()
        && backAt <= Math.max(wrote ? write.at : write.sentAt, lookedAt)
        && !wereSplit(other, reader, write);
  }

  private boolean wereSplit(Machine a, Machine b, Saved write) {
    return world.wires.wereSplit(a, b, write.sentAt - RECONNECT)
        && !caughtUpBefore(a, b, write.sentAt - ROUND_TRIP);
  }

  @Override
  public void serving(Machine machine) {
    verified.remove(machine);
    upSince.put(machine, world.scheduler.now());
  }

  @Override
  public void settled(List<Machine> machines) {
    bySite.clear();
    verified.clear();
  }

  private List<Saved> savedIn(String site) {
    return bySite.computeIfAbsent(site, _ -> new ArrayList<>());
  }
}
