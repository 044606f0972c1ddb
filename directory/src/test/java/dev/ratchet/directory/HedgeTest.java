package dev.ratchet.directory;

import static dev.ratchet.directory.Fixture.drain;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A search by a broad range begins as a scan, and may turn to the index at any entry. */
class HedgeTest {
  private static final int ENTRIES = 40_000;

  @TempDir Path temp;

  @Test
  void givesEachMatchOnceAcrossTheSwitch() throws IOException {
    String[] names =
        IntStream.range(0, ENTRIES)
            .mapToObj(i -> "uid=" + (i % 8 == 0 ? "a" : "b") + i + ",dc=x")
            .toArray(String[]::new);
    try (Fixture store = Fixture.of(temp.resolve("store"), names)) {
      List<Long> expected = new ArrayList<>();
      for (int i = 0; i < ENTRIES; i += 8) {
        // This caches them, so a scan takes turns between the cache and the files.
        expected.add(store.id(names[i]));
      }
      for (String filter : List.of("(uid=a*)", "(&(uid=a*)(uid=*))", "(|(uid=a*)(uid=none))")) {
        Cursor cursor = store.cursor("dc=x", Scope.SUBTREE, filter);

        List<Long> found = drain(cursor).stream().map(Entry::id).toList();

        assertThat(found).as(filter).isEqualTo(expected.stream().sorted().toList());
        assertThat(cursor.examined())
            .as("%s scanned at first, and then stopped", filter)
            .isBetween(expected.size() + 100L, ENTRIES / 2L);
      }
    }
  }
}
