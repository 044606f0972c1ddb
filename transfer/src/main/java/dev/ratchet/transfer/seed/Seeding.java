package dev.ratchet.transfer.seed;

import dev.ratchet.directory.Directory;
import dev.ratchet.disk.DataDirectory;
import dev.ratchet.disk.FileDisk;
import dev.ratchet.disk.Folder;
import dev.ratchet.disk.JournalListener;
import dev.ratchet.peer.FileLink;
import dev.ratchet.peer.PeerNetwork;
import dev.ratchet.platform.Failures;
import dev.ratchet.platform.ServerLog;
import dev.ratchet.replication.Replica;
import dev.ratchet.replication.ReplicaEvent;
import dev.ratchet.replication.port.Intake;
import dev.ratchet.store.StoreCheck;
import dev.ratchet.transfer.storage.StagingRoom;
import dev.ratchet.transfer.storage.Verification;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.System.Logger.Level;
import java.nio.file.Path;
import java.time.Instant;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Consumer;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/** Fetches a peer's checkpoint into a staged disk, and holds it until the replica has decided. */
public final class Seeding implements JournalListener {
  private static final System.Logger LOG = System.getLogger(ServerLog.EVENTS);
  private final DataDirectory data;
  private final StagingRoom room;
  private final Consumer<ReplicaEvent> events;
  private volatile @Nullable SeedCopy latest;
  private volatile boolean copying;
  // The replica's thread alone uses these two.
  private @Nullable Fetched staged;
  private boolean accepted;

  public Seeding(DataDirectory data, StagingRoom room, Consumer<ReplicaEvent> events) {
    this.data = data;
    this.room = room;
    this.events = events;
  }

  public void fetch(PeerNetwork network, String address, boolean betweenSites) {
    copying = true;
    Folder folder;
    try {
      folder = data.stage();
    } catch (IOException e) {
      fail(e);
      return;
    }
    long began = System.nanoTime();
    Map<Path, CRC32C> tableCrcs = new HashMap<>();
    SeedCopy copy =
        new SeedCopy(
            folder.path(),
            data.placeOf(DataDirectory.Fetched.SEED),
            betweenSites,
            room,
            (file, bytes) -> checkOf(file, bytes, tableCrcs));
    latest = copy;
    FileLink.End receiver =
        link -> {
          copy.use(link);
          Verification.ofCopiedStore(DataDirectory.entriesOf(folder), tableCrcs);
          FileDisk disk = data.open(folder, this);
          long millis = (System.nanoTime() - began) / 1_000_000;
          LOG.log(
              Level.INFO,
              "copied "
                  + (copy.totalBytes() >> 20)
                  + " MB from "
                  + address
                  + " in "
                  + millis
                  + " ms");
          events.accept(new Fetched(disk));
        };
    var _ =
        network
            .fetchSeed(address, receiver)
            .whenComplete((_, failure) -> {
              if (failure != null) {
                folder.delete();
                fail(failure);
              }
            });
  }

  private static FileLink.Sink checkOf(Path file, long bytes, Map<Path, CRC32C> tableCrcs) {
    if (!StoreCheck.isTable(file)) {
      return DataDirectory.checkOf(file, bytes)::accept;
    }
    CRC32C crc = new CRC32C();
    tableCrcs.put(file.getFileName(), crc);
    return crc::update;
  }

  public void accept() {
    accepted = true;
  }

  /** From the start of a copy until it fails or is turned down. */
  public boolean isCopying() {
    return copying;
  }

  public void discard() {
    copying = false;
    Fetched unused = staged;
    staged = null;
    if (unused != null) {
      unused.drop();
    }
  }

  /** For the run's end, when the old state is closed. */
  public void finish(long highestClientUsn) throws IOException {
    if (staged != null && accepted) {
      Directory.markReplacement(staged.disk.entries(), highestClientUsn, Instant.now());
      data.switchTo(staged.disk);
    } else {
      discard();
    }
  }

  public Intake intake() {
    return latest instanceof SeedCopy copy ? copy.intake() : Intake.NONE;
  }

  public long totalBytes() {
    return latest instanceof SeedCopy copy ? copy.totalBytes() : 0;
  }

  /** The switch syncs the staged journal itself, and throws if that fails. */
  @Override
  public void synced(long ticket) {}

  @Override
  public void failed(Exception cause) {
    LOG.log(Level.WARNING, "the staged copy failed: " + cause.getMessage());
  }

  private void fail(Throwable failure) {
    copying = false;
    String cause = Failures.describe(failure);
    if (Failures.unwrap(failure) instanceof StagingRoom.NoRoomException) {
      data.discardFetched();
      events.accept(replica -> replica.seedLackedRoom(cause));
    } else {
      events.accept(replica -> replica.seedFailed(cause));
    }
  }

  private final class Fetched implements ReplicaEvent {
    private final FileDisk disk;

    Fetched(FileDisk disk) {
      this.disk = disk;
    }

    @Override
    public void deliver(Replica replica) {
      discard();
      copying = true;
      staged = this;
      replica.seedFetched(disk);
    }

    @Override
    public void drop() {
      try {
        data.discard(disk);
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }
  }
}
