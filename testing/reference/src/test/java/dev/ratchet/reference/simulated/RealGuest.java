package dev.ratchet.reference.simulated;

import com.unboundid.ldap.sdk.LDAPException;
import com.unboundid.ldap.sdk.ResultCode;
import dev.ratchet.directory.Directory;
import dev.ratchet.model.Cell;
import dev.ratchet.model.Change;
import dev.ratchet.model.ReplicaHandle;
import dev.ratchet.replication.Replica;
import dev.ratchet.security.Security;
import dev.ratchet.security.access.ReadAccess;
import dev.ratchet.security.hashing.SiteHelp;
import dev.ratchet.server.HandleInTurns;
import dev.ratchet.simulator.world.Guest;
import dev.ratchet.simulator.world.Machine;
import dev.ratchet.simulator.world.Scheduler;
import dev.ratchet.store.StoreSettings;
import dev.ratchet.write.Cells;
import dev.ratchet.write.Pauses;
import dev.ratchet.write.Writer;
import dev.ratchet.write.request.Requester;
import dev.ratchet.write.request.ServerWrite;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.function.LongPredicate;

/** One process's directory, writer and route, on the simulator's clocks and in its one thread. */
final class RealGuest implements Guest {
  final Directory directory;

  private final Machine machine;
  private final Scheduler scheduler;
  private final Tasks tasks = new Tasks();
  private HandleInTurns turns;
  private ReplicaHandle core;
  private Pauses pauses;
  private Writer writer;
  private Security security;
  private boolean ended;

  /** The store is a copy of the import. It gets all that the process's disk has applied. */
  RealGuest(Machine machine, Scheduler scheduler, Path store) {
    this.scheduler = scheduler;
    this.machine = machine;
    try {
      directory = Directory.open(store, StoreSettings.forMemory(0).withClock(this::time));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    // A flush by the machine's clock would decide which adds wait for their numbers.
    directory.upkeep().close();
  }

  private Instant time() {
    return Instant.ofEpochMilli(Machine.EPOCH_MILLIS + machine.now() / 1000);
  }

  private long nanos() {
    return machine.now() * 1000;
  }

  private Executor after(long millis) {
    return task -> scheduler.after(millis * 1000, () -> tasks.execute(task));
  }

  @Override
  public void begin(Replica replica) {
    turns = new HandleInTurns(replica);
    core = turns.handle();
    pauses = new Pauses(this::time, this::nanos, this::after);
    writer = new Writer(directory, core, ReadAccess::secret, pauses, _ -> tasks);
  }

  @Override
  public void journaled(long usn, Change change) {
    writer.journaled(usn, change);
  }

  @Override
  public void journaledInBulk(long lastUsn) {
    writer.journaledInBulk(lastUsn);
  }

  @Override
  public List<Cell> cellsOf(Change change, LongPredicate entries) {
    return Cells.of(change, entries);
  }

  @Override
  public void apply(List<Change> changes) {
    directory.apply(directory.appliedUsn() + 1, changes).join();
  }

  @Override
  public void serve() {
    if (security == null) {
      // Its chores would go by the machine's clock, and none is due in these seeds.
      var never = new ScheduledThreadPoolExecutor(0, new ThreadPoolExecutor.DiscardPolicy());
      never.shutdown();
      security = new Security(directory, writer, core, SiteHelp.NONE, null, tasks, never);
      core.owner()
          .serve(
              security
                  .route()
                  .service((_, _, _, _) -> {
                    throw new LDAPException(ResultCode.OTHER, "no simulated client speaks LDAP");
                  }));
    }
  }

  /** Like the front end, it takes a request only while it shows what its site has answered. */
  void take(Request request) {
    long arrivedNanos = request.sentAt * 1000;
    Requester client =
        new Requester() {
          @Override
          public void requireWaiting() {}

          @Override
          public long waitedMillis() {
            return (nanos() - arrivedNanos) / 1_000_000;
          }
        };
    tasks.execute(() -> {
      if (core.isCurrent()) {
        make(request, client);
      } else {
        core.awaitCurrent(current ->
            tasks.execute(
                current
                    ? () -> make(request, client)
                    : () -> request.answered(ResultCode.BUSY, machine.now())));
      }
    });
  }

  private void make(Request request, Requester client) {
    ServerWrite write = request.write(directory, client);
    var _ =
        security
            .route()
            .submit(security.operator(), write)
            .whenComplete((result, _) ->
                request.answered(result == null ? ResultCode.OTHER : result.code(), machine.now()));
  }

  @Override
  public void turn() {
    var _ = pauses.count();
    do {
      turns.deliver();
    } while (!ended && tasks.runNext());
  }

  @Override
  public void end() {
    if (!ended) {
      ended = true;
      if (security != null) {
        security.close();
      }
      if (writer != null) {
        writer.close();
      }
      directory.abandon();
    }
  }
}
