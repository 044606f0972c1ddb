package dev.ratchet.server;

import dev.ratchet.platform.Failures;
import dev.ratchet.platform.ServerLog;
import dev.ratchet.server.setup.UsedPools;
import java.io.IOException;
import java.lang.System.Logger.Level;
import java.util.BitSet;
import java.util.Optional;

/** Keeps the host's note of {@link UsedPools} up to date while the server serves. */
record PoolWatch(Server server, Supervisor supervisor) implements Runnable {
  private static final long WATCH_MILLIS = 1000;

  @Override
  public void run() {
    UsedPools note = new UsedPools(server.config().credentials(), server.secret().clusterId());
    boolean warned = false;
    while (supervisor.pause(WATCH_MILLIS)) {
      try {
        if (server.serving() && dueFor(note).orElse(null) instanceof BitSet pools) {
          note.write(pools);
        }
      } catch (IOException e) {
        if (!warned) {
          System.getLogger(ServerLog.EVENTS)
              .log(Level.WARNING, "cannot note the numbers in use: " + Failures.describe(e));
        }
        warned = true;
      }
    }
  }

  /** A run that has just ended gives no answer, and the next will. */
  private Optional<BitSet> dueFor(UsedPools note) {
    return server
        .ask(replica -> note.due(replica.ledger()))
        .exceptionally(_ -> Optional.empty())
        .join();
  }
}
