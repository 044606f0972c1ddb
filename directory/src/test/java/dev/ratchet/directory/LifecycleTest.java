package dev.ratchet.directory;

import static dev.ratchet.directory.fixture.Fixture.add;
import static dev.ratchet.directory.fixture.Fixture.bytes;
import static dev.ratchet.directory.fixture.Fixture.change;
import static dev.ratchet.directory.fixture.Fixture.id;
import static dev.ratchet.directory.fixture.Fixture.member;
import static dev.ratchet.directory.fixture.Fixture.modify;
import static dev.ratchet.directory.fixture.Fixture.rename;
import static dev.ratchet.directory.fixture.Fixture.set;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.ratchet.directory.entry.Entry;
import dev.ratchet.directory.fixture.Fixture;
import dev.ratchet.directory.search.Cursor;
import dev.ratchet.directory.search.Scope;
import dev.ratchet.directory.upkeep.Purges;
import dev.ratchet.model.Change;
import dev.ratchet.state.change.Edit;
import dev.ratchet.state.change.EntryId;
import dev.ratchet.state.change.Op;
import dev.ratchet.store.DamagedStoreException;
import dev.ratchet.store.Database;
import dev.ratchet.store.Family;
import dev.ratchet.store.KeyValueBatch;
import dev.ratchet.store.Keys;
import dev.ratchet.store.StoreClosedException;
import dev.ratchet.store.StoreSettings;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Opening, closing, copying, upkeep, and reads beside writes. */
class LifecycleTest {
  @TempDir Path temp;
  @AutoClose Fixture store;
  private Path path;
  private long ann;

  @BeforeEach
  void load() throws IOException {
    path = temp.resolve("s");
    store = Fixture.of(path, "ou=a,dc=x", "uid=ann,ou=a,dc=x|title=0", "uid=bob,ou=a,dc=x|title=0");
    ann = store.id("uid=ann,ou=a,dc=x");
  }

  @Test
  void abandoningKeepsExactlyWhatWasFlushed() throws IOException {
    store.write(modify(ann, set("sn", "Kept")));
    store.directory.flush();
    store.write(modify(ann, set("sn", "Lost")));
    assertThat(store.directory.durableUsn()).isEqualTo(1);
    store.directory.abandon();
    assertThatThrownBy(() -> store.directory.get(ann)).isInstanceOf(StoreClosedException.class);

    store = new Fixture(path, Fixture.SETTINGS);
    assertThat(store.directory.appliedUsn()).isEqualTo(1);
    assertThat(store.search("(sn=kept)")).hasSize(1);
  }

  @Test
  @Timeout(120)
  void compactionAndTidyingStartOnceItServes() throws InterruptedException {
    for (int i = 0; i < 6; i++) {
      store.write(modify(ann, set("title", "t" + i)));
      store.directory.tidy();
    }
    store.write(modify(ann, set("sn", "Last")));
    store.directory.flush();
    Database database = store.directory.published().store().database();
    assertThat(database.base().newFiles(Family.ENTRIES)).isEqualTo(6);

    store.directory.serving();
    while (database.base().newFiles(Family.ENTRIES) >= 6
        || store.directory.metrics().get("untidied_changes") > 0) {
      Thread.sleep(20);
    }
    assertThat(store.values("uid=ann,ou=a,dc=x", "title")).containsExactly("t5");
  }

  @Test
  void aTornCopyDoesNotOpen() throws IOException {
    Path copy = temp.resolve("copy");
    store.directory.checkpoint(copy);
    try (Stream<Path> files = Files.list(copy)) {
      Files.delete(
          files.filter(file -> file.toString().endsWith(".sst")).findFirst().orElseThrow());
    }

    assertThatThrownBy(() -> Directory.open(copy, Fixture.SETTINGS))
        .isInstanceOf(DamagedStoreException.class);
  }

  @Test
  void aStoreThatIsInUseIsNotCalledDamaged() {
    assertThatThrownBy(() -> Directory.open(path, Fixture.SETTINGS))
        .isExactlyInstanceOf(IOException.class);
  }

  @Test
  void anUnknownChangeStopsAllLaterOnes() {
    Change unknown = new Change(change(1).stamp(), 0, false, new byte[] {99});

    assertThatThrownBy(() -> store.directory.apply(1, List.of(unknown)).join())
        .hasMessageContaining("format 99");
    assertThatThrownBy(() -> store.directory.apply(2, List.of(change(2))).join())
        .hasMessageContaining("USN order");
    assertThat(store.directory.appliedUsn()).isZero();
  }

  @Test
  void tidyingAndPurgingLeaveOnlyTheIdOfAnErasedEntry() throws IOException {
    store.close();
    AtomicReference<Instant> now = new AtomicReference<>(Instant.now());
    store = new Fixture(path, Fixture.SETTINGS.withClock(now::get));
    store.write(modify(ann, set("title", "1")));
    store.directory.tidy();
    List<Integer> before = keyCounts();
    store.write(
        add(id(1), EntryId.BASE, "ou=g", member(ann, true), Fixture.memberName("cn=nobody", true)));
    store.write(rename(id(1), ann, "ou=h"));
    store.write(new Op.Delete(id(1)));
    store.directory.tidy();
    assertThat(keyCounts()).isNotEqualTo(before);

    now.set(now.get().plus(Duration.ofDays(181)));
    store.directory.tidy();
    Database database = store.directory.published().store().database();
    KeyValueBatch note = new KeyValueBatch();
    note.delete(Family.INDEX, Keys.posting(Keys.index(Keys.PURGED_INDEX), id(1)));
    // One key for the whole store, by which the feed knows how far back it can list deletes.
    assertThat(Purges.lastUsn(database)).isPositive();
    KeyValueBatch floor = new KeyValueBatch();
    floor.delete(Family.META, Keys.Meta.PURGED_USN.key());
    database.base().write(floor);
    assertThat(keyCounts()).isNotEqualTo(before);
    database.base().write(note);
    assertThat(keyCounts()).isEqualTo(before);

    store.write(modify(id(1), set("sn", "Late")));
    assertThat(store.directory.get(id(1))).isNull();
  }

  private List<Integer> keyCounts() {
    List<Integer> counts = new ArrayList<>();
    for (Family family : Family.values()) {
      List<byte[]> keys = new ArrayList<>();
      store
          .directory
          .published()
          .store()
          .database()
          .scan(family, new byte[0], Keys.number(-1), at -> keys.add(at.key()));
      counts.add(keys.size());
    }
    return counts;
  }

  @Test
  void schemaAndIndexesFollowTheirEntries() {
    long version = store.directory.configVersion();
    store.write(
        modify(
            EntryId.SCHEMA,
            new Edit.Value("attributeTypes", bytes("( 1.2.3.4 NAME 'badge' SUP name )"), true)),
        modify(ann, set("badge", "Blue-17")));
    store.write(
        modify(EntryId.INDEXES, new Edit.Value("ratchetIndex", bytes("badge eq,sub"), true)));
    assertThat(store.directory.configVersion()).isGreaterThan(version);
    assertThat(store.cursor("dc=x", Scope.SUBTREE, "(badge=blue-17)").indexed()).isFalse();
    assertThat(store.search("(badge=blue-17)")).hasSize(1);

    store.directory.tidy();
    assertThat(store.cursor("dc=x", Scope.SUBTREE, "(badge=blue-17)").quick()).isTrue();
    assertThat(store.search("(&(badge=blue-17)(badge=*ue-1*))")).hasSize(1);
    assertThat(store.search("(badge=*ue-1*)")).hasSize(1);
  }

  @Test
  void aCatchUpThatIsCutShortLeavesWholeRoundsAndNoStrayFile() throws IOException {
    List<Change> changes =
        IntStream.range(0, 100)
            .mapToObj(i -> change(i + 1, add(id(i), EntryId.BASE, "uid=new" + i)))
            .toList();
    Map<String, Map<String, List<String>>> whole;
    try (Fixture live = store.copy(path.resolveSibling("live"))) {
      live.apply(changes);
      whole = live.dump();
    }
    store.applyInBulk(changes.subList(0, 40));
    store.directory.flush();
    store.applyInBulk(changes.subList(40, 70));
    store.close();
    List<Path> strays =
        List.of(
            Files.createFile(path.resolve("entries.partial")),
            Files.createFile(path.resolve("unlisted.layer")));

    store = new Fixture(path, Fixture.SETTINGS.withPortionBytes(1000));
    assertThat(strays).noneMatch(Files::exists);
    int kept = (int) store.directory.appliedUsn();
    assertThat(kept).isIn(40, 70);
    assertThat(store.directory.isPartlyAhead()).isFalse();
    assertThat(store.search("(uid=new*)")).hasSize(kept);
    store.applyInBulk(changes.subList(kept, 100));
    assertThat(store.search("(uid=*ew9*)")).hasSize(11);
    assertThat(store.dump()).isEqualTo(whole);
  }

  @Test
  void aFoldThatIsCutShortHidesNoChangeFromPolls() throws IOException {
    StoreSettings settings = Fixture.SETTINGS.withPortionBytes(1 << 20);
    store.close();
    store = new Fixture(path, settings);
    store.apply(
        IntStream.range(0, 200)
            .mapToObj(i -> change(i + 1, add(id(i), EntryId.BASE, "uid=new" + i)))
            .toList());
    store.directory.flush();
    assertThatThrownBy(() ->
            store
                .directory
                .upkeep()
                .foldLayers(() -> {
                  store.directory.flush();
                  throw new IllegalStateException("a crash");
                }))
        .hasMessage("a crash");
    store.close();

    store = new Fixture(path, settings);
    assertThat(store.search("(uSNChanged>=191)")).hasSize(10);
    store.directory.tidy();
    assertThat(store.directory.metrics()).containsEntry("untidied_changes", 0L);
    Cursor poll = store.cursor("dc=x", Scope.SUBTREE, "(uSNChanged>=191)");
    assertThat(Fixture.drain(poll)).hasSize(10);
    assertThat(poll.examined()).as("entries that the index led to").isEqualTo(10);
  }

  @Test
  void aSyncingClientSeesAChangeThatArrivesLate() {
    String since = "(modifyTimestamp>=" + store.values("dc=x", "modifyTimestamp").getFirst() + ")";
    store.apply(List.of(change(5, add(id(1), EntryId.BASE, "uid=late"))));

    for (int round = 0; round < 2; round++, store.directory.tidy()) {
      assertThat(store.values("uid=late,dc=x", "modifyTimestamp"))
          .containsExactly("19700101000000Z");
      assertThat(store.search(since)).contains("uid=late,dc=x");
      assertThat(store.search("(uSNChanged>=1)")).containsExactly("uid=late,dc=x");
    }
  }

  @Test
  void findsWhatArrivedSinceATimeThroughRestartsTidyingAndAClockThatStepsBack() throws IOException {
    Instant start = Instant.parse("2100-01-01T00:00:00Z");
    AtomicReference<Instant> now = new AtomicReference<>(start);
    List<Integer> seconds = List.of(10, 30, 20, 40, 50, 35, 70, 60, 65, 80);
    for (int i = 0; i < seconds.size(); i++) {
      if (i == 0 || i == 3) {
        store.directory.close();
        store = new Fixture(path, Fixture.SETTINGS.withClock(now::get));
      } else if (i == 7) {
        store.directory.tidy();
      }
      now.set(start.plusSeconds(seconds.get(i)));
      store.write(add(id(100 + i), EntryId.BASE, "uid=at" + seconds.get(i)));

      for (int bound : seconds) {
        String time = "2100010100%02d%02dZ".formatted(bound / 60, bound % 60);
        assertThat(store.search("(modifyTimestamp>=" + time + ")"))
            .containsExactlyInAnyOrderElementsOf(
                seconds.subList(0, i + 1).stream()
                    .filter(second -> second >= bound)
                    .map(second -> "uid=at" + second + ",dc=x")
                    .toList());
      }
    }
  }

  @Test
  void theDigestNamesAnEntryThatDiffers() throws IOException {
    try (Fixture other = store.copy(temp.resolve("copy"))) {
      store.write(modify(ann, set("title", "a")));
      other.write(modify(ann, set("title", "b")));

      var differing = store.digest();
      differing.entrySet().removeAll(other.digest().entrySet());
      assertThat(differing).containsOnlyKeys(ann);
    }
  }

  @Test
  void readsNeverGoBackwardOrSeeHalfAChange() {
    long bob = store.id("uid=bob,ou=a,dc=x");
    long parent = store.id("ou=a,dc=x");
    AtomicBoolean writing = new AtomicBoolean(true);
    Runnable reader =
        () -> {
          for (long seen = 0; writing.get(); ) {
            for (long id : new long[] {ann, bob}) {
              Entry entry = store.directory.get(id);
              long title =
                  Long.parseLong(
                      Fixture.texts(entry.values(store.directory.schema().attr("title")))
                          .getFirst());
              assertThat(title).isBetween(seen, store.directory.seenUsn());
              seen = title;
              String ou = store.directory.get(id).dn().parent().rdn().toString();
              assertThat(ou.equals("ou=a") ? 0 : Long.parseLong(ou.substring(3)))
                  .isGreaterThanOrEqualTo(seen - seen % 10);
            }
          }
        };
    List<CompletableFuture<Void>> readers =
        Stream.of(
                reader,
                reader,
                () -> {
                  while (writing.get()) {
                    store.directory.tidy();
                  }
                })
            .map(task -> CompletableFuture.runAsync(task, Thread.ofPlatform()::start))
            .toList();
    for (int usn = 1; usn <= 3000; usn++) {
      Op moved = usn % 10 == 0 ? rename(parent, EntryId.BASE, "ou=" + usn) : modify(parent);
      store.write(modify(ann, set("title", "" + usn)), modify(bob, set("title", "" + usn)), moved);
    }
    writing.set(false);
    readers.forEach(CompletableFuture::join);
  }
}
