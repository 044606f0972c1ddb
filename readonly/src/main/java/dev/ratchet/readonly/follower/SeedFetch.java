package dev.ratchet.readonly.follower;

import dev.ratchet.disk.Folder;
import dev.ratchet.disk.ReadOnlyDirectory;
import dev.ratchet.model.ByteReader;
import dev.ratchet.platform.Failures;
import dev.ratchet.readonly.link.Call;
import dev.ratchet.readonly.link.Link;
import dev.ratchet.readonly.link.Messages;
import dev.ratchet.readonly.link.Waits;
import dev.ratchet.store.BaseTables;
import dev.ratchet.store.Database;
import dev.ratchet.store.Family;
import dev.ratchet.store.KeyValueBatch;
import dev.ratchet.store.Keys;
import dev.ratchet.store.Progress;
import dev.ratchet.store.TableWriter;
import dev.ratchet.transfer.storage.StagingRoom;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import org.jspecify.annotations.Nullable;
import org.rocksdb.RocksDBException;

/** Builds a new copy from a seed's pages. It can go on over a later link to the same source. */
final class SeedFetch implements AutoCloseable {
  private static final long DATABASE_MEMORY_BYTES = 8 << 20;
  private static final long TABLE_BYTES = 128 << 20;
  private static final Duration PAGE_LIMIT = Duration.ofMinutes(10);

  final Messages.SeedOffer offer;
  private final StagingRoom room;
  private final Folder folder;
  private final BaseTables base;
  private final Bookmark mark;
  private final Deque<Family> families = new ArrayDeque<>(List.of(Family.values()));
  private byte[] nextKey = Database.NONE;
  private @Nullable TableWriter table;
  private long tableBytes;
  private boolean installed;

  SeedFetch(ReadOnlyDirectory data, Messages.SeedOffer offer, StagingRoom room) {
    this.offer = offer;
    this.room = room;
    mark = new Bookmark(offer.seed(), offer.heads());
    mark.ofSixthFormat = true;
    try {
      folder = data.stage();
      base =
          new BaseTables(
              Copy.entriesOf(folder),
              true,
              DATABASE_MEMORY_BYTES,
              DATABASE_MEMORY_BYTES,
              offer.entries());
    } catch (IOException | RocksDBException e) {
      throw new UncheckedIOException(new IOException(Failures.describe(e), e));
    }
  }

  /** Throws {@link IOException} only for a fault of the link. */
  void fetch(Link link) throws IOException {
    Future<Messages.SeedPage> ahead = null;
    while (families.peek() instanceof Family family) {
      Messages.SeedPage page =
          Waits.on(ahead != null ? ahead : ask(link, family, nextKey), PAGE_LIMIT);
      ahead = page.pairs().length == 0 ? null : ask(link, family, Keys.next(page.lastKey()));
      room.require(page.pairs().length);
      mark.blanked.addAll(page.blanked());
      write(family, new ByteReader(page.pairs()));
      nextKey = Keys.next(page.lastKey());
      if (page.pairs().length == 0 || tableBytes >= TABLE_BYTES) {
        endTable(family);
      }
      if (page.pairs().length == 0) {
        families.remove();
        nextKey = Database.NONE;
      }
    }
  }

  /** The source reads the next page while this server writes the last. */
  private Future<Messages.SeedPage> ask(Link link, Family family, byte[] fromKey) {
    byte[] place = new Messages.SeedPlace(offer.seed(), family, fromKey).encode();
    FutureTask<Messages.SeedPage> page =
        new FutureTask<>(
            () -> Messages.SeedPage.read(link.call(Call.SEED_PAGE, place, PAGE_LIMIT)));
    Thread.startVirtualThread(page);
    return page;
  }

  private void write(Family family, ByteReader pairs) {
    while (pairs.hasMore()) {
      if (table == null) {
        table = base.tableWriter(family, tableFile());
      }
      table.put(pairs.bytes(), pairs.bytes());
    }
    tableBytes += pairs.position();
  }

  private void endTable(Family family) {
    if (table instanceof TableWriter full) {
      table = null;
      tableBytes = 0;
      try (full) {
        full.finish();
      }
      base.ingest(family, List.of(tableFile()));
    }
  }

  private Path tableFile() {
    return folder.path().resolve("arriving");
  }

  /** Makes it the copy that the next run opens. */
  void install(ReadOnlyDirectory data, @Nullable Puller replaced) {
    KeyValueBatch progress = new KeyValueBatch();
    progress.put(
        Family.META, Keys.Meta.PROGRESS.key(), new Progress(mark.usn, offer.entries()).encode());
    base.write(progress);
    base.flush();
    base.close();
    mark.save(folder);
    try {
      if (replaced != null && mark.covers(replaced.copy.mark)) {
        replaced.gate.handOverTo(folder.path());
      }
      installed = true;
      data.switchTo(folder);
      folder.close();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Override
  public void close() {
    if (table != null) {
      table.close();
    }
    base.close();
    if (!installed) {
      folder.delete();
    }
  }
}
