package dev.ratchet.directory.search;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ratchet.directory.entry.Entry;
import dev.ratchet.directory.fixture.Fixture;
import dev.ratchet.model.Change;
import dev.ratchet.model.RunId;
import dev.ratchet.state.change.EntryId;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Substring searches over entries that thousands of runs have added, a few each. */
class ThinRangesTest {
  private static final int DEVICES = 24_000;
  private static final int RUNS = 8_000;

  @TempDir static Path temp;
  private static Fixture store;
  private static final Map<Long, String> names = new TreeMap<>();

  @BeforeAll
  static void add() throws IOException {
    store = Fixture.of(temp.resolve("store"));
    Random random = new Random(1);
    List<Change> changes = new ArrayList<>();
    for (int i = 0; i < DEVICES; i++) {
      long id = EntryId.created(new RunId(7, (long) (i % RUNS) << 34), i);
      // Four digits make each piece as common as it would be among far more devices.
      String name = "device-" + Long.toString(random.nextLong(1L << 38, 1L << 40), 4);
      names.put(id, name);
      changes.add(Fixture.change(i + 1, Fixture.add(id, EntryId.BASE, "cn=" + name)));
    }
    store.apply(changes);
    store.directory.flush();
  }

  @AfterAll
  static void close() {
    store.close();
  }

  @Test
  void aSearchForOneReadsFewOthers() {
    for (String name : names.values().stream().limit(20).toList()) {
      assertThat(examinedFor(name.substring(name.indexOf('-')))).isLessThan(400);
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"device-", "e-12", "-1023", "0123", "001122", "32103210", "ce-3330"})
  void everyMatchIsFound(String infix) {
    assertThat(examinedFor(infix)).isPositive();
  }

  private static long examinedFor(String infix) {
    Cursor cursor = store.cursor("dc=x", Scope.SUBTREE, "(cn=*" + infix + "*)");
    assertThat(Fixture.drain(cursor).stream().map(Entry::id).sorted().toList())
        .isNotEmpty()
        .isEqualTo(names.keySet().stream().filter(id -> names.get(id).contains(infix)).toList());
    return cursor.examined();
  }
}
