package dev.ratchet.server;

import dev.ratchet.platform.Failures;
import dev.ratchet.platform.ServerLog;
import dev.ratchet.server.setup.UsedPools;
import java.io.IOException;
import java.lang.System.Logger.Level;
import java.nio.file.Path;
import java.util.BitSet;

/** Keeps {@link UsedPools} and {@link RemovedEnrolments} up to date while the server serves. */
record HostNotes(Server server, Supervisor supervisor) implements Runnable {
  private static final long WATCH_MILLIS = 1000;

  @Override
  public void run() {
    Path credentials = server.config().credentials();
    UsedPools pools = new UsedPools(credentials, server.secret().clusterId());
    RemovedEnrolments removed = new RemovedEnrolments(credentials);
    boolean warned = false;
    while (supervisor.pause(WATCH_MILLIS)) {
      try {
        if (server.servingParts().orElse(null) instanceof ServingParts run) {
          if (run.ask(replica -> pools.due(replica.ledger())).join().orElse(null)
              instanceof BitSet due) {
            pools.write(due);
          }
          removed.review(run);
        }
      } catch (IOException e) {
        if (!warned) {
          System.getLogger(ServerLog.EVENTS)
              .log(Level.WARNING, "cannot keep a note in the credentials: " + Failures.describe(e));
        }
        warned = true;
      } catch (RuntimeException runHasEnded) {
        System.getLogger(ServerLog.EVENTS).log(Level.DEBUG, "no note was made", runHasEnded);
      }
    }
  }
}
