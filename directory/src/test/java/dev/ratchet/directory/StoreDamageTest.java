package dev.ratchet.directory;

import static dev.ratchet.directory.fixture.Fixture.modify;
import static dev.ratchet.directory.fixture.Fixture.set;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.ratchet.directory.fixture.Fixture;
import dev.ratchet.state.change.Op;
import dev.ratchet.store.BaseTables;
import dev.ratchet.store.DamagedStoreException;
import dev.ratchet.store.Database;
import dev.ratchet.store.Family;
import dev.ratchet.store.Keys;
import dev.ratchet.store.LevelShape;
import dev.ratchet.store.StoreCheck;
import dev.ratchet.store.TableSplice;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.OptionalInt;
import java.util.UUID;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;
import java.util.zip.CRC32C;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.rocksdb.EnvOptions;
import org.rocksdb.Options;
import org.rocksdb.RocksDBException;
import org.rocksdb.SstFileWriter;

/** Flipped bits in the store's files. */
class StoreDamageTest {
  @TempDir Path temp;

  @AutoClose("abandon")
  Directory directory;

  private final List<Exception> heard = new CopyOnWriteArrayList<>();
  private Fixture store;
  private Path path;

  @BeforeEach
  void load() throws IOException {
    path = temp.resolve("s");
    List<String> entries = new ArrayList<>();
    for (int i = 0; i < 400; i++) {
      entries.add("uid=u" + i + ",dc=x|title=" + UUID.randomUUID());
    }
    Fixture.of(path, entries.toArray(String[]::new)).close();
    store = new Fixture(path, Fixture.SETTINGS);
    directory = store.directory;
    directory.check().onDamage(heard::add);
  }

  @Test
  void aFlippedBitIsFoundInEveryPartOfATable() throws IOException {
    Path copy = temp.resolve("copy");
    directory.checkpoint(copy);
    for (StoreCheck.Table named : StoreCheck.manifest(copy)) {
      Path table = named.file();
      assertThat(StoreCheck.isSound(table)).isTrue();
      for (long at = 0; at < Files.size(table) - 64; at += 997) {
        flip(table, at);
        assertThat(StoreCheck.isSound(table)).as("byte %d of %s", at, table).isFalse();
        flip(table, at);
      }
    }
  }

  @Test
  void theManifestHasTheCrcOfImportedAndOfFlushedTables() throws IOException {
    store.write(modify(store.id("uid=u7,dc=x"), set("title", "new")));
    Path copy = temp.resolve("copy");
    directory.checkpoint(copy);
    assertThat(StoreCheck.manifest(copy)).isNotEmpty();
    for (StoreCheck.Table table : StoreCheck.manifest(copy)) {
      assertThat(table.crc()).isEqualTo(crcOf(table.file()));
    }
  }

  @Test
  void aTableMatchesItsCrcOnlyIfAllOfItIsReadAndSound() throws IOException {
    for (StoreCheck.Table table : directory.check().manifest()) {
      AtomicLong read = new AtomicLong();
      assertThat(table.matchesCrc(bytes -> read.addAndGet(bytes) > 0)).isTrue();
      assertThat(read).hasValue(Files.size(table.file()));
      assertThat(table.matchesCrc(_ -> false)).isFalse();
      flip(table.file(), read.get() - 1);
      assertThat(table.matchesCrc(_ -> true)).isFalse();
    }
  }

  @Test
  void checkingTheManifestKeepsTheStoresLock() throws IOException {
    assertThat(directory.check().manifest()).isNotEmpty();
    try (Stream<Path> descriptors = Files.list(Path.of("/proc/self/fd"))) {
      assertThat(descriptors.filter(each -> leadsTo(each, path.resolve("LOCK"))))
          .map(each -> Files.readString(Path.of("/proc/self/fdinfo").resolve(each.getFileName())))
          .singleElement()
          .asString()
          .contains("POSIX");
    }
  }

  private static boolean leadsTo(Path descriptor, Path file) {
    try {
      return Files.isSameFile(descriptor, file);
    } catch (IOException closedMeanwhile) {
      return false;
    }
  }

  @Test
  void aDamagedManifestIsFoundWhileTheStoreIsOpen() throws IOException {
    assertThat(directory.check().manifest()).isNotEmpty();
    flip(path.resolve(Files.readString(path.resolve("CURRENT")).strip()), 100);
    assertThatThrownBy(directory.check()::manifest).isInstanceOf(DamagedStoreException.class);
  }

  @Test
  void aReadTellsOfTheDamageThatItMeets() throws IOException {
    damageEveryTable();
    assertThatThrownBy(() -> store.search("(title=*)"))
        .hasCauseInstanceOf(DamagedStoreException.class);
    assertThat(heard).isNotEmpty();
  }

  @Test
  @Timeout(120)
  void aCompactionsDamageIsHeardOfWithoutAnyWrite() throws Exception {
    long id = store.id("uid=u7,dc=x");
    for (int i = 0; i < 6; i++) {
      store.write(modify(id, set("title", "t" + i)));
      directory.tidy();
      directory.flush();
    }
    damageEveryTable();
    directory.published().store().database().base().compactTo(LevelShape.SMALL_STORE);
    while (heard.isEmpty()) {
      directory.check().backgroundWork();
      Thread.sleep(10);
    }
    assertThat(heard.getFirst()).hasCauseInstanceOf(DamagedStoreException.class);
  }

  @Test
  void aFailedFlushIsHeardOfThoughNotAsDamageAndTheStoreOpensAgain() throws IOException {
    List<Path> obstacles = new ArrayList<>();
    for (int number = 1; number < 200; number++) {
      Path table = path.resolve("%06d.sst".formatted(number));
      if (!Files.exists(table)) {
        obstacles.add(Files.createDirectory(table));
      }
    }
    Op edit = modify(store.id("uid=u7,dc=x"), set("title", "new"));
    store.write(edit);
    assertThatThrownBy(directory::flush).isInstanceOf(UncheckedIOException.class);
    for (Path obstacle : obstacles) {
      Files.deleteIfExists(obstacle);
    }

    directory.check().backgroundWork();

    assertThat(heard).isNotEmpty().noneMatch(e -> e.getCause() instanceof DamagedStoreException);
    directory.abandon();
    try (Fixture again = new Fixture(path, Fixture.SETTINGS)) {
      again.write(edit);
      again.directory.tidy();
      assertThat(again.search("(title=new)")).hasSize(1);
    }
  }

  @Test
  void aShortenedTableFailsTheOpen() throws IOException {
    Path copy = temp.resolve("copy");
    try (RandomAccessFile table = new RandomAccessFile(lastIndexTableIn(copy).toFile(), "rw")) {
      table.setLength(table.length() - 1);
    }
    assertThatThrownBy(() -> Directory.open(copy, Fixture.SETTINGS))
        .isInstanceOf(DamagedStoreException.class);
  }

  @Test
  @Timeout(30)
  void aTableThatDoesNotOpenIsHeardOfWithoutAnyRead() throws Exception {
    Path copy = temp.resolve("copy");
    Path table = lastIndexTableIn(copy);
    flip(table, Files.size(table) - 1);
    try {
      Directory opened = Directory.open(copy, Fixture.SETTINGS);
      opened.check().onDamage(heard::add);
      while (heard.isEmpty()) {
        opened.check().backgroundWork();
        Thread.sleep(10);
      }
      opened.abandon();
    } catch (DamagedStoreException foundDuringTheOpen) {
      heard.add(new UncheckedIOException(foundDuringTheOpen));
    }
    assertThat(heard.getFirst()).hasCauseInstanceOf(DamagedStoreException.class);
  }

  @Test
  void aLargeStoreChecksLengthsAsItOpensAndTheRestLater() throws Exception {
    // RocksDB opens the first few tables in any case.
    for (int i = 0; i < 20; i++) {
      store.write(modify(store.id("uid=u7,dc=x"), set("title", "t" + i)));
      directory.flush();
    }
    Path copy = temp.resolve("copy");
    Path table = lastIndexTableIn(copy);
    flip(table, Files.size(table) - 1);
    try (BaseTables large = new BaseTables(copy, false, 1 << 20, 1 << 20, Long.MAX_VALUE)) {
      assertThatThrownBy(() -> large.openTables(() -> true))
          .hasCauseInstanceOf(DamagedStoreException.class);
    }
    Files.delete(table);
    assertThatThrownBy(() -> new BaseTables(copy, false, 1 << 20, 1 << 20, Long.MAX_VALUE))
        .hasCauseInstanceOf(DamagedStoreException.class);
  }

  private Path lastIndexTableIn(Path copy) {
    directory.checkpoint(copy);
    Database database = directory.published().store().database();
    return copy.resolve(
        database
            .base()
            .tables(Family.INDEX, Database.NONE, Keys.number(-1))
            .getLast()
            .getFileName());
  }

  @Test
  void twoDamagedCopiesOfATableMakeASoundOneUnlessTheyShareTheDamage() throws IOException {
    Path table =
        Collections.max(tablesInUse(), Comparator.comparingLong(file -> file.toFile().length()));
    Path left = Files.copy(table, temp.resolve("left.sst"));
    Path right = Files.copy(table, temp.resolve("right.sst"));
    Path result = temp.resolve("result.sst");
    flip(left, 10);
    flip(right, 2000);
    flip(left, 5000);
    for (OptionalInt crc : List.of(crcOf(table), OptionalInt.empty())) {
      assertThat(TableSplice.splice(new StoreCheck.Table(left, crc), right, result)).isTrue();
      assertThat(result).hasSameBinaryContentAs(table);
    }
    flip(right, 10);
    assertThat(TableSplice.splice(new StoreCheck.Table(left, crcOf(table)), right, result))
        .isFalse();
  }

  @Test
  void anotherTableOfTheSameLengthMendsNothing() throws Exception {
    Path mine = tableOf("mine");
    Path other = tableOf("ours");
    assertThat(mine).hasSize(Files.size(other));
    OptionalInt known = crcOf(mine);
    flip(mine, 5);
    for (OptionalInt crc : List.of(known, OptionalInt.empty())) {
      assertThat(TableSplice.splice(new StoreCheck.Table(mine, crc), other, temp.resolve("r.sst")))
          .isFalse();
    }
  }

  /** A directory opens and then fails every read, as a bad sector does. */
  @Test
  void aTableThatOpensAndDoesNotReadIsDamaged() throws IOException {
    Path table = Files.createDirectory(temp.resolve("unreadable.sst"));
    for (int i = 0; i < 10; i++) {
      Files.createFile(table.resolve("a name that gives the directory a length " + i));
    }
    assertThat(StoreCheck.isSound(table)).isFalse();
  }

  private Path tableOf(String value) throws RocksDBException {
    Path file = temp.resolve(value + ".sst");
    try (EnvOptions env = new EnvOptions();
        Options options = new Options();
        SstFileWriter writer = new SstFileWriter(env, options)) {
      writer.open(file.toString());
      writer.put(new byte[] {1}, value.getBytes(UTF_8));
      writer.finish();
    }
    return file;
  }

  private static OptionalInt crcOf(Path file) throws IOException {
    CRC32C crc = new CRC32C();
    crc.update(Files.readAllBytes(file));
    return OptionalInt.of((int) crc.getValue());
  }

  private List<Path> tablesInUse() throws IOException {
    return directory.check().manifest().stream().map(StoreCheck.Table::file).toList();
  }

  private void damageEveryTable() throws IOException {
    for (Path table : tablesInUse()) {
      flip(table, Files.size(table) > 10_000 ? 3000 : 5);
    }
  }

  private static void flip(Path file, long at) throws IOException {
    try (RandomAccessFile bytes = new RandomAccessFile(file.toFile(), "rw")) {
      bytes.seek(at);
      int value = bytes.read();
      bytes.seek(at);
      bytes.write(value ^ 1);
    }
  }
}
