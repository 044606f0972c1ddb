package dev.ratchet.simulator.order;

import static dev.ratchet.simulator.world.Scheduler.MILLISECOND;
import static dev.ratchet.simulator.world.Scheduler.SECOND;

import dev.ratchet.replication.port.Timing;
import dev.ratchet.simulator.cluster.Cluster;
import dev.ratchet.simulator.world.DiskImage;
import dev.ratchet.simulator.world.Machine;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.BiConsumer;

/** The faults of one {@link Race}, and what they excuse. No site has two at a time. */
final class RaceFaults implements OneOrder.Excuses {
  private static final long SILENCE = Timing.DEFAULT.silence() * MILLISECOND;

  private enum Fault {
    FREEZE,
    STALL,
    CRASH,
    REVERT,
    CUT
  }

  /** While lines were down, or a server's end was news. */
  private record Trouble(Fault fault, String site, long from, long until) {
    /** Links and trees take a while to mend. */
    boolean touches(long begin, long end) {
      return from <= end && begin <= until + SILENCE;
    }
  }

  private final Cluster cluster;
  private final SplittableRandom random;
  private final Map<Machine, DiskImage> snapshots = new HashMap<>();
  private final List<Trouble> troubles = new ArrayList<>();
  private final List<String> busySites = new ArrayList<>();
  private int planned;

  RaceFaults(Cluster cluster, SplittableRandom random) {
    this.cluster = cluster;
    this.random = random;
    cluster.living().forEach(machine -> snapshots.put(machine, machine.snapshotDisk()));
  }

  void plan(long span, List<Request> requests) {
    for (int left = random.nextInt(1, 4); left > 0; left--) {
      if (random.nextBoolean()) {
        atStampOf(requests.get(random.nextInt(requests.size())));
      } else {
        Machine server = cluster.living().get(random.nextInt(cluster.living().size()));
        later(random.nextLong(span + 1), () -> strike(server, false));
      }
    }
  }

  void atStampOf(Request request) {
    request.onStamp = server -> strike(server, true);
  }

  /** Stalls the lines of the request's server from its stamp until the result is run. */
  Runnable stallAtStampOf(Request request) {
    List<Machine> stalled = new ArrayList<>();
    request.onStamp =
        server -> {
          cluster.world.tell(server, Fault.STALL);
          stalled.add(server);
          lines(stalled, cluster.world.wires::cut, true);
        };
    return () -> {
      request.onStamp = _ -> {};
      troubles.add(new Trouble(Fault.STALL, request.site, request.sentAt, cluster.now()));
      lines(stalled, cluster.world.wires::restore, true);
    };
  }

  boolean areOver() {
    return planned == 0;
  }

  boolean areNone() {
    return troubles.isEmpty();
  }

  /** With {@code inTurn} it comes from inside the server's step, so only lines can go at once. */
  private void strike(Machine server, boolean inTurn) {
    Fault fault = Fault.values()[pick(0, 1, 1, 1, 2, 2, 2, 3, 4)];
    boolean twice = fault == Fault.REVERT && troubles.stream().anyMatch(it -> it.fault == fault);
    if (twice || busySites.contains(server.site())) {
      return;
    }
    long length =
        MILLISECOND
            * switch (fault) {
              case FREEZE -> pick(100, 500, 900, 2500, 6000);
              case STALL -> pick(300, 900, 2500, 4000);
              case CRASH, REVERT -> pick(300, 3000, 12_000);
              case CUT -> pick(1000, 8000, 14_000);
            };
    cluster.world.tell(server, fault + " for " + length / MILLISECOND + " ms");
    boolean ends = fault == Fault.CRASH || fault == Fault.REVERT;
    List<Machine> side = fault == Fault.CUT ? cluster.site(server.site()) : List.of(server);
    // One direction of a line may come back first.
    long deaf = length + (fault == Fault.STALL ? pick(0, 1500) * MILLISECOND : 0);
    troubles.add(
        new Trouble(fault, server.site(), cluster.now(), cluster.now() + (ends ? 0 : deaf)));
    busySites.add(server.site());
    later(deaf + SECOND, () -> busySites.remove(server.site()));
    if (fault == Fault.FREEZE) {
      later(0, server::pause);
      later(length, server::resume);
    } else if (ends) {
      end(server, fault, length, inTurn);
    } else {
      lines(side, cluster.world.wires::cut, true);
      later(length, () -> lines(side, cluster.world.wires::restore, false));
      later(deaf, () -> lines(side, cluster.world.wires::restore, true));
    }
  }

  /** A write that was just stamped reaches its own disk, and no other. */
  private void end(Machine server, Fault fault, long length, boolean inTurn) {
    lines(List.of(server), cluster.world.wires::cut, true);
    later(inTurn ? 30 * MILLISECOND : 0, server::losePower);
    later(length - MILLISECOND, () -> lines(List.of(server), cluster.world.wires::restore, true));
    DiskImage snapshot = snapshots.get(server);
    if (fault == Fault.REVERT && snapshot != null) {
      later(length, () -> cluster.revert(server, snapshot));
    } else {
      later(length, server::start);
    }
  }

  private void lines(List<Machine> side, BiConsumer<Machine, Machine> change, boolean bothWays) {
    for (Machine inside : side) {
      for (Machine outside : cluster.living()) {
        if (!side.contains(outside)) {
          change.accept(inside, outside);
          if (bothWays) {
            change.accept(outside, inside);
          }
        }
      }
    }
  }

  private void later(long delay, Runnable action) {
    planned++;
    cluster.world.scheduler.after(
        delay,
        () -> {
          planned--;
          action.run();
        });
  }

  @Override
  public boolean unheard(Request plain, Request conditional) {
    return !plain.isByOwner()
        && !plain.site.equals(conditional.site)
        && !conditional.noticed
        && troubles.stream()
            .anyMatch(it ->
                it.fault == Fault.CUT
                    && it.until - it.from >= SILENCE
                    && it.touches(conditional.sentAt, conditional.endedAt));
  }

  @Override
  public boolean unannounced(Request conditional) {
    return !conditional.noticed
        && troubles.stream().anyMatch(it -> it.touches(conditional.sentAt, conditional.stampedAt));
  }

  private int pick(int... choices) {
    return choices[random.nextInt(choices.length)];
  }
}
