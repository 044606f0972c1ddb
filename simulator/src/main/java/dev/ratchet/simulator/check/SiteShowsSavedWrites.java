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
 * site that answers shows it. A reader's own faults excuse nothing, apart from one lease after a
 * pause that its clocks hid. It is excused only when it was not connected: to the writer, or to any
 * running server that had shown the write; or when neither it nor the writer reaches a witness. A
 * slow or stalled path to the writer is no excuse while the rest of the site hears both. A request
 * is judged as it passes the leases, so a later wait for its token changes nothing.
 */
public final class SiteShowsSavedWrites implements Observer {
  public static final String NAME = "SiteShowsSavedWrites";

  private static final long LEASE = 125 * MILLISECOND;

  /** Two servers are connected again within this long after their last trouble. */
  private static final long RECONNECT = 3500 * MILLISECOND;

  private record Saved(Fact fact, Machine writer, long at, List<Machine> shownBy) {}

  private final World world;
  private final Envelope envelope;
  private final Map<String, List<Saved>> bySite = new HashMap<>();

  /** How many of its site's saved writes a server is known to show. */
  private final Map<Machine, Integer> verified = new HashMap<>();

  private final Map<Machine, Long> upSince = new HashMap<>();

  public SiteShowsSavedWrites(World world, Envelope envelope) {
    this.world = world;
    this.envelope = envelope;
  }

  @Override
  public void answered(Machine writer, SimRequest request, Outcome outcome) {
    Fact fact = request.fact();
    if (fact != null) {
      List<Machine> shownBy = new ArrayList<>();
      for (Machine machine : world.machines()) {
        if (machine.site().equals(writer.site()) && machine.entries().get(fact.index())) {
          shownBy.add(machine);
        }
      }
      savedIn(writer.site()).add(new Saved(fact, writer, world.scheduler.now(), shownBy));
    }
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
    Replica replica = reader.replica();
    long since = write.at - RECONNECT;
    return !envelope.keepsWrites()
        || replica == null
        || reader.runsUnderOldToken()
        || request.sentAt() < reader.hiddenPauseEndedAt() + LEASE
        || (!replica.status().witnessInReach() && !hasWitness(write.writer))
        || world.wires.wasBroken(reader, write.writer, since)
        || (world.wires.wasTroubled(reader, write.writer, since)
            && !restCanTell(reader, write, since))
        || write.shownBy.stream().noneMatch(other -> canTell(other, reader, write, since));
  }

  private boolean restCanTell(Machine reader, Saved write, long since) {
    return world.machines().stream()
        .filter(other -> other.site().equals(reader.site()))
        .filter(other -> !other.equals(reader) && !other.equals(write.writer))
        .allMatch(other -> write.shownBy.contains(other) && canTell(other, reader, write, since));
  }

  private static boolean hasWitness(Machine machine) {
    return machine.replica() instanceof Replica core && core.status().witnessInReach();
  }

  private boolean canTell(Machine other, Machine reader, Saved write, long since) {
    return !other.equals(reader)
        && other.serving()
        && upSince.getOrDefault(other, Long.MAX_VALUE)
            <= (other.equals(write.writer) ? write.at : since)
        && other.resumedAt() < since
        && !world.wires.wasTroubled(other, reader, since)
        && !world.wires.wasTroubled(other, write.writer, since);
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
