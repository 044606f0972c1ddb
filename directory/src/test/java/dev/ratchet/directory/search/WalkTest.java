package dev.ratchet.directory.search;

import static dev.ratchet.directory.fixture.Fixture.add;
import static dev.ratchet.directory.fixture.Fixture.id;
import static dev.ratchet.directory.fixture.Fixture.rename;
import static org.assertj.core.api.Assertions.assertThat;

import dev.ratchet.directory.entry.Entry;
import dev.ratchet.directory.fixture.Fixture;
import dev.ratchet.state.change.EntryId;
import dev.ratchet.state.change.Op;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A walk by name gives each entry that stays in its scope exactly once, whatever is renamed. */
class WalkTest {
  private static final String TOP = "ou=top,dc=x";
  private static final int ENTRIES = 2_500;

  @TempDir Path temp;
  private int names;

  @ParameterizedTest
  @CsvSource({"SUBTREE, 1, 0", "SUBTREE, 2, 0", "ONE, 3, 0", "SUBTREE, 4, 9000", "ONE, 5, 9000"})
  void neitherMissesNorRepeats(Scope scope, long seed, int flood) throws IOException {
    Random random = new Random(seed);
    // So many others that the scope is walked and not scanned.
    String[] others =
        IntStream.range(0, 40_000)
            .mapToObj(i -> i == 0 ? TOP : "l=" + i + ",dc=x")
            .toArray(String[]::new);
    try (Fixture store = Fixture.of(temp.resolve("store"), others)) {
      long top = store.id(TOP);
      store.write(
          IntStream.range(0, ENTRIES)
              .mapToObj(
                  i -> add(id(i), i < 20 || scope == Scope.ONE ? top : id(i % 20), name(random)))
              .toArray(Op[]::new));
      store.directory.flush();
      long outside = store.id("l=1,dc=x");
      List<Long> staying =
          new ArrayList<>(IntStream.range(0, ENTRIES).mapToObj(Fixture::id).toList());
      List<Long> found = new ArrayList<>();
      Cursor cursor = store.cursor(TOP, scope, "(objectClass=*)");
      for (int step = 1; !cursor.done(); step++) {
        if (cursor.next() instanceof Entry entry) {
          assertThat(scope == Scope.ONE || entry.id() == top || found.contains(entry.parentId()))
              .as("%s follows its parent", entry)
              .isTrue();
          found.add(entry.id());
        }
        long moved = id(random.nextInt(random.nextBoolean() ? 20 : ENTRIES));
        long parent = scope == Scope.ONE ? top : id(random.nextInt(ENTRIES));
        if (step % 300 == 0 && moved >= id(20)) {
          Predicate<Long> leaves = id -> store.directory.get(id).isWithin(moved);
          staying.removeIf(leaves);
          store.write(rename(moved, EntryId.BASE, name(random)));
        } else if (step % 5 == 0
            && store.directory.get(parent).isWithin(top)
            && !store.directory.get(parent).isWithin(moved)) {
          long fresh = id(ENTRIES + step);
          if (scope != Scope.ONE && step % 35 == 0) {
            store.write(add(fresh, parent, name(random)), rename(moved, fresh, name(random)));
          } else {
            store.write(rename(moved, parent, name(random)));
          }
        }
        if (step == 1_000) {
          store.write(
              IntStream.range(0, flood)
                  .mapToObj(i -> rename(outside + i + 1, outside, "l=r" + i))
                  .filter(op -> op.id() != top && op.id() != outside)
                  .toArray(Op[]::new));
          store.directory.tidy();
        }
      }

      assertThat(found).doesNotHaveDuplicates();
      assertThat(staying).hasSizeGreaterThan(ENTRIES / 4).isSubsetOf(found);
      assertThat(cursor.examined()).as("it was a walk").isLessThan(20_000);
    }
  }

  private String name(Random random) {
    return "ou=" + random.nextInt(1000) + "-" + names++;
  }
}
