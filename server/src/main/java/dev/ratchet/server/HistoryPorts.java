package dev.ratchet.server;

import dev.ratchet.changelog.LogSource;
import dev.ratchet.changelog.Slice;
import dev.ratchet.directory.Directory;
import dev.ratchet.model.ReplicaHandle;
import dev.ratchet.peer.PeerNetwork;
import dev.ratchet.replication.Replica;
import dev.ratchet.replication.port.Journal;
import dev.ratchet.security.Security;
import dev.ratchet.server.config.Config;
import dev.ratchet.server.history.HistoryService;
import dev.ratchet.store.StoreClosedException;
import dev.ratchet.write.request.ServerWrite;
import dev.ratchet.write.request.WriteResult;
import java.nio.file.Path;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Function;

/** A serving run, as the history sees it. */
record HistoryPorts(Server server, Run run, Path folder, Directory directory)
    implements HistoryService.Ports {
  /** The ports open before the history does. */
  static LogSource changeLogOf(Run run) {
    return (from, to, count) ->
        run.history()
            .map(history -> history.changeLog().read(from, to, count))
            .orElseGet(() -> CompletableFuture.completedFuture(Slice.failed(Slice.Status.UNSURE)));
  }

  @Override
  public Config config() {
    return server.config();
  }

  @Override
  public ReplicaHandle handle() {
    return run.handle().orElseThrow();
  }

  @Override
  public PeerNetwork network() {
    return run.network().orElseThrow();
  }

  @Override
  public boolean diskHasRoom() {
    return run.storage().orElseThrow().disk().hasRoom();
  }

  @Override
  public CompletableFuture<WriteResult> write(ServerWrite write) {
    Security security = run.security().orElseThrow();
    return security.route().submit(security.operator(), write);
  }

  @Override
  public Journal journal() {
    return run.storage().orElseThrow().disk().journal();
  }

  @Override
  public <T> T ask(Function<Replica, T> question) {
    try {
      return server.ask(Optional.of(run), question).join();
    } catch (CompletionException e) {
      throw run.isEnding() ? new StoreClosedException() : e;
    }
  }
}
