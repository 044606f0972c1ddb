package dev.ratchet.simulator.world;

import static dev.ratchet.simulator.world.Scheduler.MILLISECOND;

import dev.ratchet.model.RunId;
import dev.ratchet.replication.Replica;
import dev.ratchet.replication.join.Testimony;
import dev.ratchet.replication.ledger.ArchiveMark;
import dev.ratchet.replication.ledger.Timeline;
import dev.ratchet.replication.record.Position;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * An archive as a witness. It keeps only the heads of what its sources have saved, and gives the
 * production {@link Testimony} to the servers that wait for one.
 */
public final class SimArchive implements Observer {
  private static final long PERIOD = 800 * MILLISECOND;

  /** Its folder at one time. */
  public record Folder(Timeline timeline, List<Position> heads, BitSet pools, long millis) {
    private static Folder of(Replica source) {
      return new Folder(
          Timeline.of(source.ledger()),
          source.vector().headsSince(0),
          source.ledger().claims().takenAndNext(0, List.of()),
          source.timeMillis());
    }

    private Folder and(Folder more) {
      Map<RunId, Position> all = new LinkedHashMap<>();
      for (List<Position> some : List.of(heads, more.heads)) {
        some.forEach(head -> all.merge(head.run(), head, (a, b) -> a.usn() > b.usn() ? a : b));
      }
      BitSet both = (BitSet) pools.clone();
      both.or(more.pools);
      return new Folder(timeline, List.copyOf(all.values()), both, Math.max(millis, more.millis));
    }
  }

  /** A journal's end, which counts once that run has it confirmed. */
  private record Reading(Replica source, long usn, Folder content) {}

  private final World world;
  private final Map<Machine, Reading> readings = new LinkedHashMap<>();

  /** What each server has given it. */
  private final Map<Machine, List<Position>> shown = new LinkedHashMap<>();

  private Folder folder = new Folder(new Timeline(0, 0), List.of(), new BitSet(), 0);
  private Set<Machine> outOfReach = Set.of();
  private boolean running = true;

  public SimArchive(World world) {
    this.world = world;
    world.watch(this);
    turn();
  }

  public void setRunning(boolean runs) {
    world.tell("", runs ? "the archive starts" : "the archive stops");
    running = runs;
    readings.clear();
  }

  public void cutOffFrom(List<Machine> machines) {
    outOfReach = Set.copyOf(machines);
  }

  /** Tells the cluster how far it has got. */
  public void reportTo(Machine machine) {
    machine.post(new Input.Archived(folder.millis));
  }

  public Folder snapshot() {
    return folder;
  }

  public void revert(Folder earlier) {
    world.tell("", "the archive is reverted");
    folder = earlier;
    shown.clear();
    readings.clear();
  }

  /** It is in step with a cluster that has settled, or has begun anew from it. */
  @Override
  public void settled(List<Machine> machines) {
    if (reach(machines.getFirst()) instanceof Replica source) {
      folder = Folder.of(source);
      shown.clear();
      readings.clear();
    }
  }

  private @Nullable Replica reach(Machine machine) {
    return running && !machine.paused() && !outOfReach.contains(machine) ? machine.replica() : null;
  }

  private void turn() {
    Map<Machine, Testimony.Holding> answers = new LinkedHashMap<>();
    for (Machine machine : world.machines()) {
      if (reach(machine) instanceof Replica core) {
        read(machine, core);
      }
    }
    List<Position> asked = new ArrayList<>(folder.heads);
    shown.values().forEach(asked::addAll);
    for (Machine machine : world.machines()) {
      if (reach(machine) instanceof Replica core) {
        answers.put(machine, core.archive().compare(asked));
      }
    }
    answers.forEach((machine, holding) -> {
      if (holding.waits()) {
        List<Position> unheld =
            Testimony.unheld(holding, answers.values(), shown.getOrDefault(machine, List.of()));
        machine.post(
            new Input.Testified(
                new Testimony(
                    holding.run(), folder.timeline, unheld, folder.pools, folder.millis)));
      }
    });
    world.scheduler.after(PERIOD, this::turn);
  }

  private void read(Machine machine, Replica core) {
    if (readings.remove(machine) instanceof Reading last
        && last.source.equals(core)
        && core.status().confirmedUsn() >= last.usn) {
      if (last.content.timeline.equals(folder.timeline)) {
        folder = folder.and(last.content);
      } else {
        folder = last.content;
        shown.clear();
      }
      shown.put(machine, last.content.heads);
      if (!ArchiveMark.showsWitness(core.ledger())) {
        reportTo(machine);
      }
    }
    if (core.isPastGate() && !machine.runsUnderOldToken()) {
      readings.put(machine, new Reading(core, core.ledger().lastUsn(), Folder.of(core)));
    }
  }
}
