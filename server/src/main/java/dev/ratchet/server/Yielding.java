package dev.ratchet.server;

import dev.ratchet.platform.Chores;
import dev.ratchet.platform.IdleCores;
import dev.ratchet.platform.ServerLog;
import dev.ratchet.replication.Replica;
import java.io.IOException;
import java.lang.System.Logger.Level;
import org.jspecify.annotations.Nullable;

/**
 * Leaves a crowded host to the servers that have clients, as {@link Courtesy} decides. A host
 * shares its cores equally, and a priority counts only within a guest, so the process has to rest.
 * Applying and compiling follow from the replica's turns, so its thread is the one that does.
 */
final class Yielding {
  private static final System.Logger LOG = System.getLogger(ServerLog.EVENTS);
  private static final long REVIEW_MILLIS = 250;
  private static final long SPELL_MILLIS = 10;

  /** Merging and folding cannot wait for ever. */
  private static final long LATEST_MILLIS = 600_000;

  private final Server server;
  private final Courtesy courtesy = new Courtesy();
  private @Nullable IdleCores cores;
  private long nextReviewAt;
  private long spellEndsAt;
  private boolean over;
  private boolean announced;

  Yielding(Server server) {
    this.server = server;
  }

  /** On the replica's thread. */
  void afterTurn(Run run, Replica replica) throws IOException, InterruptedException {
    if (over) {
      return;
    }
    long now = server.uptimeMillis();
    if (now >= nextReviewAt) {
      nextReviewAt = now + REVIEW_MILLIS;
      over =
          now > LATEST_MILLIS || (run.serving() && server.ldapMetrics().acceptedConnections() > 0);
      if (!over && server.isLarge()) {
        review(replica);
      }
      Chores.putOff(!over && courtesy.putsOffChores());
    }
    if (!over && courtesy.restMillis() > 0 && now >= spellEndsAt) {
      Thread.sleep(courtesy.restMillis());
      spellEndsAt = server.uptimeMillis() + SPELL_MILLIS;
    }
  }

  private void review(Replica replica) throws IOException {
    if (cores == null) {
      cores = new IdleCores();
      return;
    }
    courtesy.review(cores.read(), replica.newcomer());
    if (courtesy.putsOffChores() && !announced) {
      announced = true;
      LOG.log(Level.INFO, "the host is crowded, so this clone gives way until it has clients");
    }
  }
}
