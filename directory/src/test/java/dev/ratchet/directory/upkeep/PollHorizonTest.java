package dev.ratchet.directory.upkeep;

import static dev.ratchet.directory.fixture.Fixture.add;
import static dev.ratchet.directory.fixture.Fixture.id;
import static dev.ratchet.directory.fixture.Fixture.member;
import static dev.ratchet.directory.fixture.Fixture.modify;
import static dev.ratchet.directory.fixture.Fixture.set;
import static org.assertj.core.api.Assertions.assertThat;

import dev.ratchet.directory.fixture.Fixture;
import dev.ratchet.directory.search.Cursor;
import dev.ratchet.directory.search.Scope;
import dev.ratchet.state.StateCodec;
import dev.ratchet.state.change.EntryId;
import dev.ratchet.state.change.Op;
import dev.ratchet.store.Database;
import dev.ratchet.store.Family;
import dev.ratchet.store.Ids;
import dev.ratchet.store.Keys;
import dev.ratchet.store.StoreSettings;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Here a flood is more than 100 entries. Change number N has USN N, and arrives at second N. */
class PollHorizonTest {
  private static final Instant START = Instant.parse("2100-01-01T00:00:00Z");
  private static final int ENTRIES = 300;

  @TempDir Path temp;
  private volatile Instant now = START;
  private final StoreSettings settings =
      Fixture.SETTINGS.withPortionBytes(6400).withClock(() -> now);
  private Fixture store;

  @BeforeEach
  void addEntries() throws IOException {
    store = Fixture.of(temp.resolve("store"));
    reopen();
    write(ENTRIES, i -> add(id(i), EntryId.BASE, "uid=n" + i));
  }

  @AfterEach
  void close() {
    store.close();
  }

  @Test
  void onlyTheEndOfAFloodIsIndexedAndPollsFromAnywhereMissNothing() throws IOException {
    store.directory.tidy();
    write(ENTRIES, i -> modify(id(i), set("sn", "x")));
    store.directory.tidy();
    reopen();

    assertThat(keys(Keys.USN_INDEX)).isEqualTo(keys(Keys.ARRIVAL_INDEX)).isBetween(101, 130);
    for (int usn = ENTRIES + 1; usn <= 2 * ENTRIES; usn++) {
      assertThat(store.search("(uSNChanged>=" + usn + ")")).hasSize(2 * ENTRIES + 1 - usn);
      assertThat(store.search(since(usn))).hasSize(2 * ENTRIES + 1 - usn);
    }
    assertThat(examined("(uSNChanged>=501)")).isEqualTo(100);
    assertThat(examined(since(501))).isEqualTo(100);
  }

  @Test
  void manyChangesOfFewEntriesAllStayIndexed() {
    store.directory.tidy();
    write(1, _ -> modify(id(0), set("sn", "x")));
    write(600, i -> modify(id(1 + i % 20), set("sn", "x" + i)));
    store.directory.tidy();
    assertThat(examined("(uSNChanged>=301)")).isEqualTo(21);
  }

  @Test
  void aFloodLeavesSingleStatesAndNoStaleKeys() {
    long group = id(ENTRIES - 1);
    write(1, _ -> modify(group, member(id(0), true)));
    store.directory.tidy();
    write(1, _ -> modify(group, member(id(0), false)));
    write(3, i -> modify(id(1), set("title", "t" + i)));
    write(1, _ -> modify(id(2), set("uid", "n2", "old")));
    write(1, _ -> modify(id(3), set("title", "t".repeat(2000))));
    write(1, _ -> new Op.Delete(id(4)));
    write(ENTRIES - 5, i -> modify(id(5 + i), set("title", "t")));

    store.directory.tidy();
    Database database = store.directory.published().store().database();
    assertThat(IntStream.range(0, 6))
        .map(i -> StateCodec.fragmentCount(database.get(Family.ENTRIES, Keys.number(id(i)))))
        .containsOnly(1);
    assertThat(keys(Keys.MEMBERS_INDEX)).isZero();
    assertThat(store.search("(uSNChanged>=309)")).hasSize(ENTRIES - 5);
  }

  @Test
  void aClockThatWasAheadMovesNoHorizon() {
    now = START;
    store.directory.tidy();
    assertThat(keys(Keys.USN_INDEX)).isEqualTo(ENTRIES);
  }

  private void write(int count, IntFunction<Op> op) {
    for (int i = 0; i < count; i++) {
      now = now.plusSeconds(1);
      store.write(op.apply(i));
      if (i % 20 == 19) {
        store.directory.flush();
      }
    }
  }

  private void reopen() throws IOException {
    store.directory.close();
    store = new Fixture(temp.resolve("store"), settings);
  }

  private static String since(int second) {
    return DateTimeFormatter.ofPattern("'(modifyTimestamp>='yyyyMMddHHmmss'Z)'")
        .format(START.plusSeconds(second).atOffset(ZoneOffset.UTC));
  }

  private long examined(String filter) {
    Cursor poll = store.cursor("dc=x", Scope.SUBTREE, filter);
    Fixture.drain(poll);
    return poll.examined();
  }

  private int keys(int index) {
    Ids ids = new Ids();
    store
        .directory
        .published()
        .store()
        .collect(Keys.index(index), Keys.index(index + 1), ids, Integer.MAX_VALUE);
    return ids.size();
  }
}
