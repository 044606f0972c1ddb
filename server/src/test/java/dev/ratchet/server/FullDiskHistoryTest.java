package dev.ratchet.server;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ratchet.directory.Directory;
import dev.ratchet.history.HistoryStore;
import dev.ratchet.history.Query;
import dev.ratchet.model.Change;
import dev.ratchet.model.ReplicaHandle;
import dev.ratchet.model.RunId;
import dev.ratchet.model.Stamp;
import dev.ratchet.peer.Addresses;
import dev.ratchet.peer.PeerNetwork;
import dev.ratchet.peer.PeerSettings;
import dev.ratchet.peer.trust.Keyring;
import dev.ratchet.replication.Replica;
import dev.ratchet.replication.port.Journal;
import dev.ratchet.schema.Schema;
import dev.ratchet.server.config.Config;
import dev.ratchet.server.history.HistoryService;
import dev.ratchet.state.change.Author;
import dev.ratchet.state.change.Edit;
import dev.ratchet.state.change.EntryId;
import dev.ratchet.state.change.Op;
import dev.ratchet.state.change.Payload;
import dev.ratchet.state.change.Provenance;
import dev.ratchet.state.change.Provenance.Prior;
import dev.ratchet.write.request.ServerWrite;
import dev.ratchet.write.request.WriteResult;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Random;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A full disk stops the history's recording, and must not stop the expiry that would free it. */
@Timeout(120)
final class FullDiskHistoryTest {
  private static final Query ALL = new Query(EntryId.BASE, null, 0, Long.MAX_VALUE, "");

  @TempDir Path folder;

  /** A real server's run, but with a history of its own on a disk that has no room. */
  private record OnFullDisk(Server server, Config config, Path folder, PeerNetwork network)
      implements HistoryService.Ports {
    @Override
    public CompletableFuture<WriteResult> write(ServerWrite write) {
      throw new UnsupportedOperationException();
    }

    @Override
    public boolean diskHasRoom() {
      return false;
    }

    @Override
    public Journal journal() {
      throw new AssertionError("nothing is recorded on a full disk");
    }

    @Override
    public Directory directory() {
      return server.directory().orElseThrow();
    }

    @Override
    public ReplicaHandle handle() {
      return server.handle().orElseThrow();
    }

    @Override
    public <T> T ask(Function<Replica, T> question) {
      return server.ask(question).join();
    }
  }

  @Test
  void aHistoryThatIsTooLargeIsDropped() throws Exception {
    Path history = folder.resolve("history");
    try (HistoryStore store = new HistoryStore(history)) {
      List<Change> changes =
          LongStream.rangeClosed(1, 500).mapToObj(FullDiskHistoryTest::change).toList();
      store.record(changes, 0, Schema.standard());
      assertThat(store.page(ALL).events()).isNotEmpty();
    }

    LocalCluster cluster = new LocalCluster(folder);
    Config cramped = cluster.config("a", cluster.first, "--history-size=1K");
    try (Server keeper = cluster.start("a", cluster.first);
        Server _ = cluster.start("b", LocalCluster.freeAddress());
        PeerNetwork network = unusedNetwork()) {
      keeper.firstServing().get();
      try (var _ = new HistoryService(new OnFullDisk(keeper, cramped, history, network))) {
        cluster.awaitLog("dropped the oldest part of the history early");
      }
    }

    try (HistoryStore store = new HistoryStore(history)) {
      assertThat(store.page(ALL).events()).isEmpty();
    }
  }

  private static Change change(long usn) {
    byte[] value = new byte[2_000];
    new Random(usn).nextBytes(value);
    Op op = new Op.Modify(EntryId.BASE, List.of(new Edit.Replace("description", List.of(value))));
    var found =
        new Provenance.Overwritten(0, null, List.of(new Prior(0, Prior.Kind.LISTED, List.of())));
    var provenance =
        new Provenance(new Author(EntryId.BASE, Author.Command.NONE), "a", List.of(found));
    long now = System.currentTimeMillis();
    return new Change(
        new Stamp(now, now, new RunId(-1, 2), usn),
        usn - 1,
        false,
        Payload.encode(List.of(op), provenance));
  }

  private static PeerNetwork unusedNetwork() throws IOException {
    String address = LocalCluster.freeAddress();
    Keyring keyring = Keyring.found(UUID.randomUUID());
    return PeerNetwork.open(
        new PeerSettings(() -> keyring, address, Addresses.resolve(address), null), null);
  }
}
