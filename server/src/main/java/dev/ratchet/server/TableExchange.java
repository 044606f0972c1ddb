package dev.ratchet.server;

import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;

import dev.ratchet.disk.BadPages;
import dev.ratchet.disk.DataDirectory;
import dev.ratchet.disk.Folder;
import dev.ratchet.platform.Failures;
import dev.ratchet.platform.ServerLog;
import dev.ratchet.store.StoreCheck;
import dev.ratchet.store.TableSplice;
import dev.ratchet.transfer.repair.TableDonors;
import dev.ratchet.transfer.seed.SeedCopy;
import dev.ratchet.transfer.storage.DamagedData;
import dev.ratchet.transfer.storage.Storage;
import java.io.IOException;
import java.lang.System.Logger.Level;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.CompletionException;

/**
 * The last resort of servers that are all damaged: each fetches the others' tables, and takes the
 * sound parts of those that it has too. Failing that, it reads its own files again.
 */
final class TableExchange {
  private static final System.Logger LOG = System.getLogger(ServerLog.EVENTS);

  /** Lets a server that is merely starting become a source for a whole copy. */
  private static final long WAIT_MILLIS = 5_000;

  private final Server server;
  private final Run run;
  private final Storage storage;
  private final DamagedData damaged;
  private final TableDonors donors = new TableDonors();

  TableExchange(Server server, Run run, Storage storage, DamagedData damaged) {
    this.server = server;
    this.run = run;
    this.storage = storage;
    this.damaged = damaged;
  }

  /** The thread ends with the run. */
  void start() {
    Thread.ofPlatform().name("table-exchange").daemon().start(this::exchange);
  }

  private void exchange() {
    long againAt = server.uptimeMillis() + damaged.patienceMillis();
    while (storage.isOpen()) {
      try {
        Thread.sleep(WAIT_MILLIS);
        if (server.uptimeMillis() >= againAt && !run.seeding().isCopying()) {
          run.restart("no copy has come, and the damage may have passed");
        } else if (!damaged.badTables().isEmpty()) {
          fetchFromDonors();
        }
      } catch (IOException | CompletionException e) {
        if (storage.isOpen()) {
          LOG.log(Level.WARNING, "could not fetch a peer's tables: " + Failures.describe(e));
        }
      } catch (InterruptedException e) {
        Thread.currentThread().interrupt();
        return;
      }
    }
  }

  private void fetchFromDonors() throws IOException {
    var links = server.ask(replica -> replica.status().links()).join();
    for (String address : donors.next(links, run.seeding().isCopying())) {
      fetchFrom(address);
      donors.tried(address);
    }
  }

  private void fetchFrom(String address) throws IOException {
    Folder folder = storage.stage();
    try {
      // These files are expected to be damaged, and only what passes its checksums is used.
      SeedCopy copy =
          new SeedCopy(
              folder.path(),
              folder.path().resolve("unfinished"),
              /* betweenSites= */ true,
              server.setup().stagingRoom(),
              (_, _) -> _ -> {});
      run.network().orElseThrow().fetchSeed(address, copy).join();
      if (storage.run(() -> mend(folder)) > 0) {
        run.restart("mended damaged tables with sound parts of those of " + address);
      }
    } finally {
      folder.delete();
    }
  }

  /** Returns how many tables it has replaced. */
  private long mend(Folder fetched) throws IOException {
    long mended = 0;
    Path readable = fetched.path().resolve("readable.sst");
    Path result = fetched.path().resolve("spliced.sst");
    for (StoreCheck.Table table : damaged.badTables()) {
      Path other = DataDirectory.entriesOf(fetched).resolve(table.file().getFileName());
      if (Files.exists(other) && Files.exists(table.file())) {
        BadPages.copyAround(table.file(), readable);
        if (TableSplice.splice(new StoreCheck.Table(readable, table.crc()), other, result)) {
          Files.move(result, table.file(), ATOMIC_MOVE);
          mended++;
        }
        Files.delete(readable);
      }
    }
    return mended;
  }
}
