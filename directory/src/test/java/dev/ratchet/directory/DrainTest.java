package dev.ratchet.directory;

import static dev.ratchet.directory.fixture.Fixture.add;
import static dev.ratchet.directory.fixture.Fixture.change;
import static dev.ratchet.directory.fixture.Fixture.id;
import static dev.ratchet.directory.fixture.Fixture.member;
import static dev.ratchet.directory.fixture.Fixture.modify;
import static dev.ratchet.directory.fixture.Fixture.set;
import static org.assertj.core.api.Assertions.assertThat;

import dev.ratchet.directory.fixture.Fixture;
import dev.ratchet.model.Change;
import dev.ratchet.state.change.EntryId;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A backlog on a serving store, whose index keys go ahead and whose cached entries are dropped. */
class DrainTest {
  private static final int USERS = 600;

  /** So that the users fill the cache well beyond what it counts as recent. */
  private static final String BULK = "|description=" + "x".repeat(4000);

  @TempDir Path temp;
  @AutoClose Fixture store;
  private long[] users;

  @BeforeEach
  void load() throws IOException {
    String[] entries = IntStream.range(0, USERS).mapToObj(i -> dn(i) + BULK).toArray(String[]::new);
    store = Fixture.of(temp.resolve("s"), entries);
    users = IntStream.range(0, USERS).mapToLong(i -> store.id(dn(i))).toArray();
    store.directory.serving();
  }

  @Test
  void eachBatchShowsAsOneInEntriesAndIndexes() {
    AtomicBoolean writing = new AtomicBoolean(true);
    Runnable reader =
        () -> {
          for (int seen = 0, user = 0; writing.get(); user = (user + 7) % USERS) {
            int round = Integer.parseInt(store.values(dn(user), "title").getFirst());
            assertThat(round).isGreaterThanOrEqualTo(seen);
            assertThat(store.search("(cn=d" + round + ")")).hasSize(1);
            seen = round + store.search("(cn=d" + (round + 1) + ")").size();
          }
        };
    store.apply(round(0));
    var readers = List.of(start(reader), start(reader));
    IntStream.range(1, 200).forEach(round -> store.apply(round(round)));
    writing.set(false);
    readers.forEach(CompletableFuture::join);
  }

  /**
   * The reader plays an access check, which keeps what it finds for as long as the version lasts.
   */
  @Test
  void whatIsKeptByTheGroupVersionIsNeverOlderThanAnEarlierRead() {
    AtomicBoolean writing = new AtomicBoolean(true);
    var reader =
        start(() -> {
          long keptVersion = -1;
          for (int kept = 0, seen = 0; writing.get(); seen = groupsOfFirstUser()) {
            long version = store.directory.groupVersion();
            if (version != keptVersion) {
              keptVersion = version;
              kept = groupsOfFirstUser();
            }
            assertThat(kept).isGreaterThanOrEqualTo(seen);
          }
        });
    IntStream.range(0, 100).forEach(round -> store.apply(round(round)));
    writing.set(false);
    reader.join();
  }

  private int groupsOfFirstUser() {
    return store.directory.get(users[0]).groups().length;
  }

  @Test
  void itLeavesWhatSmallBatchesDo() throws IOException {
    store.directory.checkpoint(temp.resolve("copy"));
    try (Fixture slow = new Fixture(temp.resolve("copy"), Fixture.SETTINGS)) {
      for (int round = 0; round < 4; round++) {
        List<Change> changes = round(round);
        store.apply(changes);
        changes.forEach(change -> slow.apply(List.of(change)));
        assertThat(store.dump()).isEqualTo(slow.dump());
        assertThat(store.search("(employeeNumber=" + round + ")")).hasSize(USERS);
      }
    }
  }

  /** Adds a group with the first user in it, and changes every user. */
  private List<Change> round(int round) {
    long version = (round + 1L) * (USERS + 1);
    long group = id(round + 1);
    List<Change> changes = new ArrayList<>();
    changes.add(
        change(version++, add(group, EntryId.BASE, "cn=d" + round, member(users[0], true))));
    for (long user : users) {
      changes.add(
          change(
              version++,
              modify(user, set("title", "" + round), set("employeeNumber", "" + round))));
    }
    return changes;
  }

  private static String dn(int user) {
    return "uid=u" + user + ",dc=x";
  }

  private static CompletableFuture<Void> start(Runnable task) {
    return CompletableFuture.runAsync(task, Thread.ofPlatform()::start);
  }
}
