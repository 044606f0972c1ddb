package dev.ratchet.simulator.order;

import static dev.ratchet.simulator.world.Scheduler.MILLISECOND;
import static dev.ratchet.simulator.world.Scheduler.SECOND;

import dev.ratchet.model.Cell;
import dev.ratchet.simulator.cluster.Cluster;
import dev.ratchet.simulator.order.Request.Kind;
import dev.ratchet.simulator.order.Request.Result;
import dev.ratchet.simulator.world.Machine;
import dev.ratchet.simulator.world.SimSession;
import dev.ratchet.simulator.world.Violation;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * A few clients on one entry, with or without faults. The entry has two attributes that are written
 * whole, and a set whose two values are added, deleted and replaced.
 */
final class Race {
  private static final long PATIENCE = 15 * SECOND;
  private static final long POLL = 2 * MILLISECOND;
  private static final int READS_A_SITE = 20;

  private final Cluster cluster;
  private final SplittableRandom random;
  private final List<Cell> cells;
  private final RaceFaults faults;
  private final List<Request> requests = new ArrayList<>();

  /** Most requests go for one cell, so that they meet. */
  private final Cell busiest;

  private int unfinished;

  Race(Cluster cluster, SplittableRandom random, long entry) {
    this.cluster = cluster;
    this.random = random;
    cells = cells(entry);
    faults = new RaceFaults(cluster, random);
    busiest = pick(cells);
  }

  static List<Cell> cells(long entry) {
    return List.of(
        new Cell(entry, 1, Cell.ALL),
        new Cell(entry, 2, Cell.ALL),
        new Cell(entry, 3, 1),
        new Cell(entry, 3, 2));
  }

  void run() {
    long span = pick(List.of(2, 30, 150, 1000, 4000, 9000)) * MILLISECOND;
    switch (random.nextInt(8)) {
      case 0 -> span = duel();
      case 1, 2 -> ambush();
      case 3, 4 -> crowd(span);
      default -> {
        crowd(span);
        faults.plan(span, requests);
      }
    }
    watchAll(Math.max(span, SECOND) / 8);
    cluster.runUntil(() -> unfinished == 0 && faults.areOver(), 10 * PATIENCE);
    cluster.settle();
    judge();
  }

  /** One plain write meets a fault as it is stamped, and a conditional one follows it. */
  private long duel() {
    long gap = pick(List.of(10, 200, 1000, 6000)) * MILLISECOND;
    Request plain =
        plan(Kind.PLAIN, List.of(busiest), pick(cluster.living()), 0, null, new SimSession());
    faults.atStampOf(plain);
    var _ =
        plan(Kind.INCREMENT, List.of(busiest), pick(cluster.living()), gap, null, new SimSession());
    return gap + SECOND;
  }

  /**
   * A plain write comes to light just as the owner has stamped a conditional one. Either its
   * server's lines have stalled until then, or it has waited in that server.
   */
  private void ambush() {
    Machine server = pick(cluster.living());
    Request plain = create(Kind.PLAIN, List.of(busiest), server, 0, null);
    Request conditional =
        plan(
            Kind.INCREMENT,
            List.of(busiest),
            pick(cluster.living()),
            100 * MILLISECOND,
            null,
            new SimSession());
    Runnable surfacing;
    if (random.nextInt(4) == 0) {
      surfacing = () -> send(plain, new SimSession());
    } else {
      surfacing = faults.stallAtStampOf(plain);
      send(plain, new SimSession());
    }
    long trip = cluster.world.conditions.wanDelay() + cluster.world.conditions.syncDelay();
    unfinished++;
    once(
        () -> conditional.stampedAt <= cluster.now(),
        () -> {
          unfinished--;
          surfacing.run();
          watchAll(trip / 2);
        });
  }

  private void crowd(long span) {
    // A coarse grain makes dates tie.
    long grain = pick(List.of(1L, 1L, span / 2 + 1));
    for (int clients = random.nextInt(3, 8); clients > 0; clients--) {
      Machine server = pick(cluster.living());
      long delay = random.nextLong(span + 1) / grain * grain;
      SimSession session = new SimSession();
      Request last = null;
      for (int left = pick(List.of(1, 1, 1, 2, 3)); left > 0; left--) {
        Kind kind =
            random.nextBoolean()
                ? Kind.PLAIN
                : pick(List.of(Kind.SWAP, Kind.SWAP, Kind.INCREMENT, Kind.PASSED));
        last = plan(kind, someCells(), server, delay, last, session);
      }
    }
  }

  private List<Cell> someCells() {
    Cell other = pick(cells);
    return switch (random.nextInt(8)) {
      case 0 -> List.of(other);
      case 1 -> List.of(Request.whole(busiest));
      case 2, 3 -> other.equals(busiest) ? List.of(other) : List.of(busiest, other);
      default -> List.of(busiest);
    };
  }

  private Request plan(
      Kind kind,
      List<Cell> written,
      Machine server,
      long delay,
      @Nullable Request earlier,
      SimSession session) {
    Request request = create(kind, written, server, delay, earlier);
    long wait = pick(List.of(0, 0, 0, 0, 60, 110, 130, 400, 1500)) * MILLISECOND;
    cluster.world.scheduler.after(
        delay,
        () -> {
          request.found = Stored.at(server, cluster.world.facts).last(busiest).request();
          once(
              () -> earlier == null || earlier.endedAt <= cluster.now(),
              () -> cluster.world.scheduler.after(wait, () -> send(request, session)));
        });
    return request;
  }

  private Request create(
      Kind kind, List<Cell> written, Machine server, long delay, @Nullable Request earlier) {
    long sentAt = cluster.now() + delay;
    requests.add(
        new Request(cluster.nextRequest(), kind, written, busiest, server, sentAt, earlier));
    unfinished++;
    return requests.getLast();
  }

  private void send(Request request, SimSession session) {
    if (request.earlier != null && request.earlier.result == Result.UNKNOWN) {
      request.result = Result.REFUSED;
      request.endedAt = cluster.now();
    } else {
      request.send(session);
    }
    once(() -> request.endedAt <= cluster.now(), () -> unfinished--);
  }

  private void watchAll(long mostPause) {
    for (String site : cluster.living().stream().map(Machine::site).distinct().toList()) {
      watch(site, READS_A_SITE, mostPause);
    }
  }

  /** Reads at random servers of a site. */
  private void watch(String site, int left, long mostPause) {
    Machine server = pick(cluster.site(site));
    requests.add(
        new Request(
            cluster.nextRequest(), Kind.READ, List.of(), busiest, server, cluster.now(), null));
    requests.getLast().send(new SimSession());
    if (left > 1) {
      cluster.world.scheduler.after(
          random.nextLong(mostPause), () -> watch(site, left - 1, mostPause));
    }
  }

  /** Runs the action once the condition holds, or once a client would have given up. */
  private void once(BooleanSupplier condition, Runnable action) {
    poll(condition, action, cluster.now());
  }

  private void poll(BooleanSupplier condition, Runnable action, long since) {
    long waited = cluster.now() - since;
    if (condition.getAsBoolean() || waited > PATIENCE) {
      action.run();
    } else {
      cluster.world.scheduler.after(POLL + waited / 64, () -> poll(condition, action, since));
    }
  }

  private void judge() {
    Stored end = Stored.at(cluster.living().getFirst(), cluster.world.facts);
    for (Request request : requests) {
      if (request.kind != Kind.READ) {
        cluster.world.tell("", request);
      } else if (request.seen instanceof Stored seen && request.result == Result.SAVED) {
        cluster.world.tell(
            "", request + " sees " + cells.stream().map(it -> seen.last(it).request()).toList());
      }
    }
    for (Cell cell : cells) {
      OneOrder.check(requests, cell, end.last(cell).request(), faults);
    }
    if (faults.areNone() && !cluster.world.conditions.erratic()) {
      requireClearAnswers(requests);
    }
  }

  static void requireClearAnswers(List<Request> requests) {
    for (Request request : requests) {
      if (request.result == (request.kind == Kind.READ ? Result.REFUSED : Result.UNKNOWN)) {
        throw new Violation(OneOrder.NAME, "with no fault, no clear answer to " + request);
      }
    }
  }

  private <T> T pick(List<T> choices) {
    return choices.get(random.nextInt(choices.size()));
  }
}
