package dev.ratchet.simulator.trial;

import static dev.ratchet.simulator.trial.ScaleTrials.format;
import static dev.ratchet.simulator.world.Scheduler.SECOND;

import dev.ratchet.simulator.check.ReplicasConverge;
import dev.ratchet.simulator.check.ServiceGoesOn;
import dev.ratchet.simulator.cluster.Cluster;
import dev.ratchet.simulator.world.DiskImage;
import dev.ratchet.simulator.world.Machine;
import dev.ratchet.simulator.world.SimEdit;
import dev.ratchet.simulator.world.SimRequest;
import dev.ratchet.simulator.world.SimSession;
import java.util.ArrayList;
import java.util.List;

/** The trials in which one server is lost while writes go on. */
final class Outages {
  /** Lets the links that an earlier case opened be closed as idle. */
  private static final long REST = 12 * SECOND;

  private final BusyCluster hospital;
  private final Cluster cluster;
  private final long duration;
  private final List<String> lines = new ArrayList<>();

  Outages(BusyCluster hospital, long duration) {
    this.hospital = hospital;
    this.cluster = hospital.cluster;
    this.duration = duration;
  }

  /** From a reverted server's start to its first saved writes. */
  String reverts() {
    Machine last = cluster.world.machines().getLast();
    revert("a server", last, duration, List.of());
    revert("the oldest server", hospital.oldestIn(null), SECOND, List.of());
    String voter = Cluster.status(last).voters().getLast();
    revert("with a voter frozen, a server", last, SECOND, List.of(cluster.machine(voter)));
    return String.join("\n", lines);
  }

  private void revert(String who, Machine reverted, long behind, List<Machine> frozen) {
    DiskImage snapshot = reverted.snapshotDisk();
    int before = cluster.world.facts.size();
    hospital.load(behind);
    frozen.forEach(Machine::pause);
    int backlog = cluster.world.facts.size() - before;
    Meter meter = new Meter(cluster.world);
    long began = cluster.now();
    cluster.revert(reverted, snapshot);
    if (!hospital.loadUntil(reverted::serving, ReplicasConverge.LIMIT)) {
      throw ServiceGoesOn.never(reverted, "passed its gate");
    }
    SimRequest modify = cluster.send(reverted, new SimSession(), SimEdit.Kind.MODIFY, 0);
    SimRequest add = cluster.send(reverted, new SimSession(), SimEdit.Kind.ADD, 0);
    long modified = awaitSaved(reverted, modify) - began;
    long added = awaitSaved(reverted, add) - began;
    meter.stop();
    rest();
    lines.add(
        format(
            "%s, %,d changes behind, saves a change after %d ms and an add after %d ms;"
                + " %,d old changes cross a WAN link",
            who,
            backlog,
            modified / 1000,
            added / 1000,
            meter.backlogOverWanTo(List.of(reverted))));
  }

  private long awaitSaved(Machine machine, SimRequest request) {
    if (!hospital.loadUntil(request::succeeded, ReplicasConverge.LIMIT)) {
      throw ServiceGoesOn.never(machine, "saved a write");
    }
    return cluster.now();
  }

  /** How long writes take to be shown on all other servers when the tree loses a parent. */
  String parents() {
    String site = cluster.world.machines().getLast().site();
    for (Machine parent : List.of(hospital.oldestIn(null), hospital.oldestIn(site))) {
      DiskImage snapshot = parent.snapshotDisk();
      lose(parent, "killed", parent::crash);
      lose(parent, "reverted", () -> cluster.revert(parent, snapshot));
      lose(parent, "frozen", parent::pause);
    }
    return String.join("\n", lines);
  }

  private void lose(Machine parent, String how, Runnable fault) {
    hospital.load(SECOND / 10);
    Meter meter = new Meter(cluster.world).ignoring(parent);
    fault.run();
    hospital.load(duration / 2);
    cluster.run(5 * SECOND);
    meter.stop();
    rest();
    lines.add(
        format(
            "the oldest server of %s %s: shown in the site in p99 %.0f ms; everywhere in p99 %.0f ms,"
                + " at worst %.0f ms; %.2f crossings of each WAN link used",
            parent.site(),
            how,
            meter.inSiteMillis(0.99),
            meter.everywhereMillis(0.99),
            meter.everywhereMillis(1),
            meter.crossingsPerLinkUsed()));
  }

  private void rest() {
    cluster.settle();
    cluster.run(REST);
  }
}
