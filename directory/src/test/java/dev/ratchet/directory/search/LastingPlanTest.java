package dev.ratchet.directory.search;

import static dev.ratchet.directory.fixture.Fixture.add;
import static dev.ratchet.directory.fixture.Fixture.id;
import static dev.ratchet.directory.fixture.Fixture.modify;
import static dev.ratchet.directory.fixture.Fixture.set;
import static org.assertj.core.api.Assertions.assertThat;

import dev.ratchet.directory.entry.Entry;
import dev.ratchet.directory.fixture.Fixture;
import dev.ratchet.state.change.Edit;
import dev.ratchet.state.change.EntryId;
import dev.ratchet.state.change.Op;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A parked search of an index misses nothing, whatever becomes of the index. */
class LastingPlanTest {
  private static final int PEOPLE = 3_000;

  @TempDir Path temp;
  private Fixture store;

  @BeforeEach
  void load() throws IOException {
    store = Fixture.of(temp.resolve("store"));
    store.write(index(true));
    store.write(
        IntStream.range(0, PEOPLE)
            .mapToObj(
                i -> add(id(i), EntryId.BASE, "l=" + i, set("ou", "icu"), set("title", "nurse")))
            .toArray(Op[]::new));
    store.directory.tidy();
  }

  @AfterEach
  void close() {
    store.close();
  }

  @Test
  void anEntryMovesToATermThatWasRead() {
    assertFindsEveryone("(|(ou=icu)(ou=er))", () -> store.write(moveOfLast()));
  }

  @Test
  void theHistoryForgetsThatMove() {
    assertFindsEveryone(
        "(|(ou=icu)(ou=er))",
        () -> {
          store.write(moveOfLast());
          store.directory.tidy();
          int[] others = IntStream.range(PEOPLE, PEOPLE + 70_000).toArray();
          store.write(
              IntStream.of(others)
                  .mapToObj(i -> add(id(i), EntryId.BASE, "l=" + i))
                  .toArray(Op[]::new));
          store.write(IntStream.of(others).mapToObj(i -> new Op.Delete(id(i))).toArray(Op[]::new));
        });
  }

  @Test
  void aFoldOfEarlierChangesAddsNoCandidates() {
    store.write(
        IntStream.range(PEOPLE, 2 * PEOPLE)
            .mapToObj(i -> add(id(i), EntryId.BASE, "l=" + i, set("ou", "er")))
            .toArray(Op[]::new));
    Cursor cursor = store.cursor("dc=x", Scope.SUBTREE, "(ou=icu)");
    assertThat(cursor.next()).isNotNull();
    store.directory.tidy();
    assertThat(Fixture.drain(cursor)).hasSize(PEOPLE - 1);

    Cursor undisturbed = store.cursor("dc=x", Scope.SUBTREE, "(ou=icu)");
    assertThat(Fixture.drain(undisturbed)).hasSize(PEOPLE);
    assertThat(cursor.examined()).isEqualTo(undisturbed.examined());
  }

  @Test
  void theIndexIsDropped() {
    assertFindsEveryone("(title=nurse)", () -> store.write(index(false)));
  }

  private void assertFindsEveryone(String filter, Runnable whileParked) {
    Cursor cursor = store.cursor("dc=x", Scope.SUBTREE, filter);
    Entry first = cursor.next();
    whileParked.run();
    store.directory.tidy();
    List<Entry> rest = Fixture.drain(cursor);
    assertThat(rest)
        .map(Entry::id)
        .hasSize(PEOPLE - 1)
        .doesNotHaveDuplicates()
        .doesNotContain(first.id());
  }

  private static Op moveOfLast() {
    return modify(id(PEOPLE - 1), set("ou", "er"));
  }

  private static Op index(boolean present) {
    return modify(
        EntryId.INDEXES, new Edit.Value("ratchetIndex", Fixture.bytes("title eq"), present));
  }
}
