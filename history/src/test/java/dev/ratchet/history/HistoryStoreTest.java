package dev.ratchet.history;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.ratchet.model.Change;
import dev.ratchet.model.RunId;
import dev.ratchet.model.Stamp;
import dev.ratchet.schema.Schema;
import dev.ratchet.state.change.Author;
import dev.ratchet.state.change.Edit;
import dev.ratchet.state.change.EntryId;
import dev.ratchet.state.change.Op;
import dev.ratchet.state.change.Payload;
import dev.ratchet.state.change.Provenance;
import dev.ratchet.state.change.Provenance.Prior;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.LongFunction;
import java.util.stream.Gatherers;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class HistoryStoreTest {
  private static final RunId RUN = new RunId(-1, 2);
  private static final long START = 1_800_000_000_000L;
  private static final long MINUTE = 60_000;
  private static final long JOB = 20;
  private static final Query BY_JOB =
      new Query(EntryId.NONE, new AuthorFilter(JOB, ""), 0, Long.MAX_VALUE, "");

  @TempDir Path folder;
  @AutoClose HistoryStore whole;
  @AutoClose HistoryStore behind;

  @BeforeEach
  void open() throws IOException {
    whole = new HistoryStore(folder.resolve("whole"));
    behind = new HistoryStore(folder.resolve("behind"));
    record(whole, 1, 3000);
  }

  @Test
  void pagesOfEveryonesChangesGiveEachOnceAndNewestFirst() {
    // Enough for some postings to be in lists, and others still in memory.
    long last = 3000 + RecentPostings.MOST + 1500;
    LongFunction<Change> quick =
        usn -> change(RUN, usn, START + 3000 * MINUTE + usn, "description", 1);
    whole.record(
        LongStream.rangeClosed(3001, last - 1500).mapToObj(quick).toList(),
        last - 1500,
        Schema.standard());
    whole.record(
        LongStream.rangeClosed(last - 1499, last).mapToObj(quick).toList(),
        last,
        Schema.standard());
    long since = quick.apply(last - 3499).stamp().timeMillis();

    assertThat(usns(whole, new Query(EntryId.NONE, null, since, Long.MAX_VALUE, "")))
        .isEqualTo(LongStream.rangeClosed(last - 3499, last).boxed().toList().reversed());
    assertThat(usns(whole, new Query(EntryId.NONE, null, 0, START + 1500 * MINUTE, "")))
        .isEqualTo(LongStream.rangeClosed(1, 1500).boxed().toList().reversed());
  }

  @Test
  void pagesGiveEachEventOnceAndNewestFirst() {
    assertThat(usns(whole, BY_JOB))
        .isEqualTo(LongStream.rangeClosed(1, 3000).boxed().toList().reversed());
    assertThat(usns(whole, new Query(107, null, START + 307 * MINUTE, START + 507 * MINUTE, "")))
        .containsExactly(507L, 407L, 307L);
    assertThat(usns(whole, new Query(107, new AuthorFilter(JOB + 1, ""), 0, Long.MAX_VALUE, "")))
        .isEmpty();
  }

  @Test
  void gapsAreReportedThroughARestartUntilAnotherKeeperFillsThem() throws IOException {
    record(behind, 1, 10);
    record(behind, 2500, 2600);
    behind.expect(Map.of(RUN, 3000L), START + 4000 * MINUTE);
    behind.close();
    behind = new HistoryStore(folder.resolve("behind"));
    assertThat(behind.page(BY_JOB).gaps()).containsExactly(gap(10, 2500), gap(2600, 4000));
    assertThat(behind.holds(change(11).stamp())).isFalse();
    assertThat(fill()).isGreaterThan(1);
    assertThat(behind.page(BY_JOB).gaps()).isEmpty();
    assertThat(usns(behind, BY_JOB)).isEqualTo(usns(whole, BY_JOB));
  }

  @Test
  void whatNoKeeperHasStaysAGap() {
    record(whole, 3010, 3020);
    record(behind, 3015, 3020);
    var _ = fill();
    assertThat(behind.page(BY_JOB).gaps())
        .singleElement()
        .extracting(Gap::toMillis)
        .isEqualTo(START + 3010 * MINUTE);
    assertThat(usns(behind, BY_JOB)).isEqualTo(usns(whole, BY_JOB));
  }

  @Test
  void whatHasExpiredIsAGapAlsoInACopy() {
    whole.expire(START + 3000 * MINUTE, Duration.ofDays(1), Long.MAX_VALUE);
    long oldest = usns(whole, BY_JOB).getLast();
    assertThat(3000 - oldest).isBetween(24 * 60L, 30 * 60L);
    assertThat(whole.holds(change(oldest - 1).stamp())).isFalse();
    record(behind, 3000, 3000);
    var _ = fill();
    assertThat(behind.page(BY_JOB).gaps()).containsExactly(new Gap(0, START + oldest * MINUTE));
  }

  @Test
  void theOldestGoWhenTheDiskBudgetIsPassed() throws IOException {
    whole.close();
    whole = new HistoryStore(folder.resolve("whole"));
    long budget = whole.bytes() / 2;
    whole.expire(START + 3000 * MINUTE, Duration.ofDays(90), budget);
    assertThat(whole.bytes()).isBetween(1L, budget);
    assertThat(usns(whole, BY_JOB)).contains(3000L).doesNotContain(1000L);
  }

  @Test
  void anExpiryThatFailsAsksForTheStoreToBeOpenedAgain() throws IOException {
    for (int number = 1; number < 100; number++) {
      Files.createDirectory(folder.resolve("whole").resolve("%06d.sst".formatted(number)));
    }

    assertThatThrownBy(
            () -> whole.expire(START + 3000 * MINUTE, Duration.ofDays(1), Long.MAX_VALUE))
        .isInstanceOf(UncheckedIOException.class);

    assertThat(whole.hasFailed()).isTrue();
  }

  @Test
  void whatIsDroppedLeavesTheDisk() throws IOException {
    assertThat(whole.expire(START + 3001 * MINUTE, Duration.ofDays(90), 0)).isTrue();
    whole.close();

    try (Stream<Path> files = Files.list(folder.resolve("whole"))) {
      assertThat(files.mapToLong(file -> file.toFile().length()).sum()).isLessThan(200_000);
    }
  }

  /**
   * Enough changes to fill lists, with a clock that jumps between two periods, and holes that the
   * journal fills too.
   */
  @Test
  void aBusyRunIsFoundAlikeHoweverItsChangesArrive() throws IOException {
    RunId busy = new RunId(3, 4);
    Random random = new Random(1);
    long edge = EventKeys.period(START) * EventKeys.PERIOD_MILLIS;
    List<Change> changes =
        LongStream.rangeClosed(1, RecentPostings.MOST + 9000)
            .mapToObj(
                usn -> change(busy, usn, edge - 2000 + usn / 50 + random.nextInt(1500), "title", 4))
            .toList();
    whole.record(changes, 1, Schema.standard());
    List<List<Change>> parts =
        new ArrayList<>(changes.stream().gather(Gatherers.windowFixed(37)).toList());
    behind.record(parts.getLast(), 1, Schema.standard());
    while (behind.wanted() instanceof byte[] wanted) {
      byte[] supplied = whole.supply(wanted);
      Collections.shuffle(parts, random);
      behind.record(parts.stream().limit(30).flatMap(List::stream).toList(), 1, Schema.standard());
      assertThat(behind.take(supplied)).isTrue();
    }
    behind.close();
    behind = new HistoryStore(folder.resolve("behind"));

    List<Long> newestFirst =
        changes.stream()
            .sorted(Comparator.comparingLong(each -> each.stamp().timeMillis()))
            .map(Change::originUsn)
            .toList()
            .reversed();
    assertThat(usns(behind, BY_JOB).equals(newestFirst)).isTrue();
    assertThat(usns(behind, new Query(107, null, 0, Long.MAX_VALUE, "")))
        .isEqualTo(newestFirst.stream().filter(usn -> usn % 100 == 7).toList());
    assertThat(usns(behind, new Query(107, null, edge - 300, edge + 300, "")))
        .isNotEmpty()
        .isEqualTo(
            newestFirst.stream()
                .filter(usn ->
                    usn % 100 == 7
                        && Math.abs(changes.get(usn.intValue() - 1).stamp().timeMillis() - edge)
                            <= 300)
                .toList());
  }

  @Test
  void aDeletedStoreLeavesNothing() throws IOException {
    whole.close();
    HistoryStore.delete(folder.resolve("whole"));

    assertThat(folder.resolve("whole")).doesNotExist();
  }

  @Test
  void noSecretIsStored() {
    behind.record(List.of(change(1, "userPassword")), 1, Schema.standard());
    assertThat(behind.page(BY_JOB).events().getFirst().values())
        .containsExactly(
            new ValueChange("userPassword", ValueChange.Form.SECRET, List.of(), List.of()));
  }

  @ParameterizedTest
  @ValueSource(strings = {"*.sst", "MANIFEST*", "CURRENT"})
  void aTornCopyStartsAgainEmpty(String missing) throws IOException {
    whole.close();
    new HistoryStore(folder.resolve("whole")).close();
    try (var files = Files.newDirectoryStream(folder.resolve("whole"), missing)) {
      for (Path file : files) {
        Files.delete(file);
      }
    }
    whole = new HistoryStore(folder.resolve("whole"));
    assertThat(whole.holds(change(1).stamp())).isFalse();
  }

  @Test
  void aRunIsReadInItsOwnOrderThoughItsClockGoesBackAndForth() {
    long day = Duration.ofDays(1).toMillis();
    behind.record(
        LongStream.rangeClosed(1, 50)
            .mapToObj(usn -> change(RUN, usn, START - usn / 2 % 3 * day, "description", 1))
            .toList(),
        50,
        Schema.standard());
    assertThat(read(behind, 4, 45)).isEqualTo(LongStream.rangeClosed(5, 45).boxed().toList());
  }

  @Test
  void aKeeperNeverTakesEventsThatItsSupplierHasLostForNone() throws IOException {
    var _ = whole.expire(START + 3000 * MINUTE, Duration.ofMinutes(2000), Long.MAX_VALUE);
    long kept = usns(whole, BY_JOB).getLast();
    record(behind, 2990, 3000);
    assertThatThrownBy(() -> read(behind, 2000, 3000))
        .hasFieldOrPropertyWithValue("haveExpired", false);
    var _ = fill();
    behind.close();
    behind = new HistoryStore(folder.resolve("behind"));

    for (HistoryStore store : List.of(whole, behind)) {
      assertThat(read(store, kept - 1, 3000)).hasSize((int) (3001 - kept));
      assertThatThrownBy(() -> read(store, kept - 2, 3000))
          .hasFieldOrPropertyWithValue("haveExpired", true);
    }
  }

  private static List<Long> read(HistoryStore store, long afterUsn, long lastUsn) {
    List<Long> usns = new ArrayList<>();
    store.read(RUN, afterUsn, lastUsn, event -> usns.add(event.stamp().originUsn()));
    return usns;
  }

  private int fill() {
    int calls = 0;
    while (behind.wanted() instanceof byte[] wanted && behind.take(whole.supply(wanted))) {
      calls++;
    }
    return calls;
  }

  private static Gap gap(long from, long to) {
    return new Gap(START + from * MINUTE, START + to * MINUTE);
  }

  private static List<Long> usns(HistoryStore store, Query query) {
    List<Long> usns = new ArrayList<>();
    for (Page page = store.page(query); ; page = store.page(query.after(page))) {
      page.events().forEach(event -> usns.add(event.stamp().originUsn()));
      if (page.cursor().isEmpty()) {
        return usns;
      }
    }
  }

  private static void record(HistoryStore store, long first, long last) {
    store.record(
        LongStream.rangeClosed(first, last).mapToObj(HistoryStoreTest::change).toList(),
        last,
        Schema.standard());
  }

  private static Change change(long usn) {
    return change(usn, "description");
  }

  /** One a minute, to each of a hundred entries in turn. */
  private static Change change(long usn, String attribute) {
    return change(RUN, usn, START + usn * MINUTE, attribute, 500);
  }

  static Change change(RunId run, long usn, long time, String attribute, int bytes) {
    byte[] value = new byte[bytes];
    new Random(usn).nextBytes(value);
    Op op = new Op.Modify(100 + usn % 100, List.of(new Edit.Replace(attribute, List.of(value))));
    var found =
        new Provenance.Overwritten(0, null, List.of(new Prior(0, Prior.Kind.LISTED, List.of())));
    return new Change(
        new Stamp(time, time, run, usn),
        usn - 1,
        false,
        Payload.encode(
            List.of(op),
            new Provenance(new Author(JOB, Author.Command.NONE), "s0", List.of(found))));
  }
}
