package dev.ratchet.store;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.ratchet.platform.PageCache;
import dev.ratchet.store.layer.DamagedLayerException;
import dev.ratchet.store.layer.LayerFile;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.OptionalInt;
import java.util.function.Consumer;
import java.util.function.LongPredicate;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.rocksdb.BlockBasedTableConfig;
import org.rocksdb.ColumnFamilyDescriptor;
import org.rocksdb.ColumnFamilyHandle;
import org.rocksdb.ColumnFamilyOptions;
import org.rocksdb.DBOptions;
import org.rocksdb.LiveFileMetaData;
import org.rocksdb.Options;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.SstFileReader;
import org.rocksdb.Status;

/**
 * Reads a store's files against RocksDB's checksums. The static methods are for a store that is not
 * open, such as a copy. Damage is a {@link DamagedStoreException}.
 */
public final class StoreCheck {
  /** RocksDB's least. It then reads the manifest, and hardly any table. */
  private static final int OPEN_FILES = 20;

  /** RocksDB's own words. The system's reason that follows them depends on the language. */
  private static final Pattern FAILED_READ = Pattern.compile("While (pread|reading file)");

  static {
    RocksDB.loadLibrary();
  }

  private final BaseTables base;
  private final LayerStack layers;

  /**
   * A table as the manifest names it.
   *
   * @param crc the CRC-32C of all its bytes; empty for a table that 0.3.0 or earlier wrote
   */
  public record Table(Path file, OptionalInt crc) {
    /**
     * Disturbs clients far less than {@link #tableInUse}, which decides if this gives false.
     *
     * @param goOn is told the size of each slice that is read
     */
    public boolean matchesCrc(LongPredicate goOn) {
      return crc.isPresent() && crc.equals(DirectRead.crc(file, goOn));
    }
  }

  public StoreCheck(Database database) {
    base = database.base();
    layers = database.layers();
  }

  /**
   * The listener hears of damaged files, and of a failed write that has stopped the store. Either
   * way it must close the store. It hears on the thread that met the fault, before its call fails.
   */
  public void onDamage(Consumer<Exception> listener) {
    base.onDamage(listener);
  }

  /** Tells the listener what has stopped a flush or a compaction, which only a write can learn. */
  public void backgroundWork() {
    try {
      base.write(new KeyValueBatch());
    } catch (UncheckedIOException stopped) {
      // The listener has heard, unless the disk is full. RocksDB gets over that by itself.
    }
  }

  /** Checks the manifest, and returns the tables that it names. */
  public List<Table> manifest() throws IOException {
    base.keepFiles(true);
    try (HeldLayers held = layers.hold(all -> all)) {
      try (Stream<Path> files = Files.list(base.directory())) {
        // Closing any descriptor of RocksDB's lock file would give up the lock.
        files.filter(file -> !isTable(file) && !file.endsWith("LOCK")).forEach(PageCache::drop);
      }
      List<Table> tables = tables(base.directory(), false);
      // The scrub finds a missing one as it reads, and can then tell whether it is still needed.
      for (Layer layer : held.layers()) {
        layer
            .item
            .parts()
            .forEach(part ->
                tables.add(
                    new Table(base.directory().resolve(part.file()), OptionalInt.of(part.crc()))));
      }
      return tables;
    } finally {
      base.keepFiles(false);
    }
  }

  /** Checks a table as the disk itself has it, unless a compaction has since replaced it. */
  public void tableInUse(Path file) throws IOException {
    try {
      PageCache.drop(file);
      table(file);
    } catch (IOException e) {
      if (isLayer(file) ? !dropUnlessNeeded(file) : base.uses(file)) {
        throw e;
      }
    }
  }

  /** The base has all of a folded layer, so its damage costs this server nothing. */
  private boolean dropUnlessNeeded(Path file) {
    try (HeldLayers held =
        layers.hold(all ->
            all.stream()
                .filter(layer ->
                    layer.item.parts().stream().anyMatch(part -> file.endsWith(part.file())))
                .toList())) {
      held.layers().stream().filter(Layer::isFolded).forEach(layers::dropThrough);
      return held.layers().stream().allMatch(Layer::isFolded);
    }
  }

  /** Checks layers that a read has failed on. Each bad one is dropped, or else reported. */
  public void suspect(List<Layer> suspects) {
    for (Layer layer : suspects) {
      try {
        for (LayerList.Part part : layer.item.parts()) {
          tableInUse(base.directory().resolve(part.file()));
        }
      } catch (DamagedStoreException e) {
        base.report(new UncheckedIOException(e));
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }
  }

  /** Checks the manifest, and that every table it names is there in full. Returns those. */
  public static List<Table> manifest(Path directory) throws IOException {
    return tables(directory, true);
  }

  private static List<Table> tables(Path directory, boolean withLayers) throws IOException {
    List<LayerList.Item> listed = List.of();
    List<ColumnFamilyHandle> handles = new ArrayList<>();
    List<LiveFileMetaData> named;
    try (DBOptions options = new DBOptions();
        ColumnFamilyOptions plain = new ColumnFamilyOptions();
        RocksDB db =
            RocksDB.openReadOnly(
                options.setMaxOpenFiles(OPEN_FILES).setSkipStatsUpdateOnDbOpen(true),
                directory.toString(),
                Stream.of(Family.values())
                    .map(family ->
                        new ColumnFamilyDescriptor(family.storedName.getBytes(UTF_8), plain))
                    .toList(),
                handles)) {
      named = db.getLiveFilesMetaData();
      try {
        if (withLayers) {
          listed =
              LayerList.decode(meta(db, Keys.Meta.PROGRESS), meta(db, Keys.Meta.LAYERS))
                  .presentIn(directory);
        }
      } finally {
        handles.forEach(ColumnFamilyHandle::close);
      }
    } catch (RocksDBException e) {
      throw explain(directory, e);
    }
    List<Table> tables = new ArrayList<>();
    for (LayerList.Item item : listed) {
      for (LayerList.Part part : item.parts()) {
        tables.add(
            new Table(wholeFile(directory, part.file(), part.bytes()), OptionalInt.of(part.crc())));
      }
    }
    for (LiveFileMetaData table : named) {
      Path file = wholeFile(directory, table.fileName(), table.size());
      byte[] crc = table.fileChecksum();
      tables.add(
          new Table(
              file,
              crc.length == 0
                  ? OptionalInt.empty()
                  : OptionalInt.of(ByteBuffer.wrap(crc).getInt())));
    }
    return tables;
  }

  private static byte[] meta(RocksDB db, Keys.Meta kind) throws RocksDBException {
    return Objects.requireNonNullElse(db.get(kind.key()), Database.NONE);
  }

  static Path wholeFile(Path directory, String name, long bytes) throws DamagedStoreException {
    Path file = directory.resolve(Path.of(name).getFileName());
    if (file.toFile().length() != bytes) {
      throw new DamagedStoreException(file.getFileName() + " is missing or has the wrong length");
    }
    return file;
  }

  /** Whether it is a table of the base, or a layer. Neither ever changes. */
  public static boolean isTable(Path file) {
    return file.toString().endsWith(".sst") || isLayer(file);
  }

  static boolean isLayer(Path file) {
    return file.toString().endsWith(LayerList.SUFFIX);
  }

  public static boolean isSound(Path table) throws IOException {
    try {
      table(table);
      return true;
    } catch (DamagedStoreException e) {
      return false;
    }
  }

  /** Checks every block. */
  public static void table(Path file) throws IOException {
    if (isLayer(file)) {
      try {
        LayerFile.verify(file);
        return;
      } catch (DamagedLayerException | NoSuchFileException e) {
        throw damaged(file.resolveSibling(""), e);
      }
    }
    try (Options options = new Options()) {
      options.setTableFormatConfig(new BlockBasedTableConfig().setNoBlockCache(true));
      try (SstFileReader reader = new SstFileReader(options)) {
        reader.open(file.toString());
        try {
          reader.verifyChecksum();
        } catch (RocksDBException unreadable) {
          throw damaged(file.resolveSibling(""), unreadable);
        }
      }
    } catch (RocksDBException e) {
      throw explain(file.resolveSibling(""), e);
    }
  }

  /** Why files did not open: a lock, a limit or a permission is not their fault. */
  public static IOException explain(Path directory, RocksDBException e) {
    String reason = String.valueOf(e.getMessage());
    boolean environment =
        e.getStatus() != null
            && e.getStatus().getCode() == Status.Code.IOError
            && !reason.contains("No such file")
            && !isDamage(e);
    return environment
        ? new IOException("cannot open the entry store in " + directory + ": " + reason, e)
        : damaged(directory, e);
  }

  /** Whether a layer's files are at fault. */
  public static boolean isDamage(UncheckedIOException e) {
    return e.getCause() instanceof DamagedLayerException
        || e.getCause() instanceof DamagedStoreException;
  }

  /** A file that opens and then does not read lies on a bad part of the disk. */
  static boolean isDamage(RocksDBException e) {
    Status.Code code = e.getStatus() == null ? null : e.getStatus().getCode();
    return code == Status.Code.Corruption
        || (code == Status.Code.IOError && FAILED_READ.matcher("" + e.getMessage()).find());
  }

  static boolean isFullDisk(RocksDBException e) {
    return e.getStatus() != null && e.getStatus().getSubCode() == Status.SubCode.NoSpace;
  }

  /** The directory's path leads through a descriptor, and would tell an operator nothing. */
  static DamagedStoreException damaged(Path directory, Exception e) {
    return new DamagedStoreException(String.valueOf(e.getMessage()).replace(directory + "/", ""));
  }
}
