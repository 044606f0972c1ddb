package dev.ratchet.server;

import dev.ratchet.directory.Directory;
import dev.ratchet.disk.Folder;
import dev.ratchet.model.ReplicaHandle;
import dev.ratchet.peer.PeerNetwork;
import dev.ratchet.replication.Replica;
import dev.ratchet.replication.port.Journal;
import dev.ratchet.security.Security;
import dev.ratchet.write.Writer;
import java.io.IOException;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** A serving run, as those who read its journal from outside see it. Any thread. */
public final class ServingParts {
  private final Server server;
  private final Run run;

  ServingParts(Server server, Run run) {
    this.server = server;
    this.run = run;
  }

  public Server server() {
    return server;
  }

  public Directory directory() {
    return run.directory();
  }

  public ReplicaHandle handle() {
    return run.handle().orElseThrow();
  }

  public Writer writer() {
    return run.writer().orElseThrow();
  }

  public Security security() {
    return run.security().orElseThrow();
  }

  public PeerNetwork network() {
    return run.network().orElseThrow();
  }

  /** Only to be used in {@link #ask}. */
  public Journal journal() {
    return run.storage().orElseThrow().disk().journal();
  }

  /** An empty folder beside the store, which the caller deletes. */
  public Folder stage() throws IOException {
    return run.storage().orElseThrow().stage();
  }

  /** Runs on the replica's thread. */
  public <T> CompletableFuture<T> ask(Function<Replica, T> question) {
    return server.ask(Optional.of(run), question);
  }
}
