package dev.ratchet.server;

import dev.ratchet.model.ReplicaHandle;
import dev.ratchet.replication.Replica;
import dev.ratchet.server.token.GenerationToken;
import java.util.List;

/** A server's own way to its core, for tests outside this package that give the turns. */
public final class HandleInTurns {
  private final EventQueue events = new EventQueue();
  private final Replica core;
  private final Handle handle;

  public HandleInTurns(Replica core) {
    this.core = core;
    // A simulated thread is never stuck, so the core ends each wait by its own clock.
    handle =
        new Handle(core, events, GenerationToken.of(List.of()), () -> {}, (waiter, _) -> waiter);
  }

  public ReplicaHandle handle() {
    return handle;
  }

  public void deliver() {
    events.deliver(core, 0);
  }
}
