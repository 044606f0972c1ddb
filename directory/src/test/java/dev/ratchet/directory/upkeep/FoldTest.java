package dev.ratchet.directory.upkeep;

import static dev.ratchet.directory.fixture.Fixture.add;
import static dev.ratchet.directory.fixture.Fixture.change;
import static dev.ratchet.directory.fixture.Fixture.id;
import static dev.ratchet.directory.fixture.Fixture.modify;
import static dev.ratchet.directory.fixture.Fixture.set;
import static org.assertj.core.api.Assertions.assertThat;

import dev.ratchet.directory.fixture.Fixture;
import dev.ratchet.state.StateCodec;
import dev.ratchet.state.change.Edit;
import dev.ratchet.state.change.EntryId;
import dev.ratchet.store.Database;
import dev.ratchet.store.Family;
import dev.ratchet.store.Keys;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class FoldTest {
  private static final String ANN = "uid=ann,dc=x";

  @TempDir Path temp;
  @AutoClose Fixture store;

  @BeforeEach
  void load() throws IOException {
    store = Fixture.of(temp.resolve("s"), ANN);
  }

  @Test
  void theCountOfUnfoldedChangesFallsAsItGoesAndIsZeroOnlyAtItsEnd() {
    store.apply(
        IntStream.range(0, 4000)
            .mapToObj(i -> change(i + 1, add(id(i), EntryId.BASE, "uid=new" + i)))
            .toList());
    store.directory.flush();
    Upkeep upkeep = store.directory.upkeep();
    List<Long> counts = new ArrayList<>();

    upkeep.foldLayers(() -> counts.add(upkeep.unfoldedChanges()));

    assertThat(counts).startsWith(4000L).doesNotHaveDuplicates();
    assertThat(counts.getLast()).isBetween(1L, 1024L);
    assertThat(upkeep.unfoldedChanges()).isZero();
  }

  /** Long searches must look again at each entry that may lose a key. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aResetLosesNoKeyByRemovingAHashThatTheEntryLacks(boolean hadIt) {
    long ann = store.id(ANN);
    store.write(modify(ann, set(hadIt ? "sambaNTPassword" : "title", "0123")));
    store.directory.tidy();
    store.write(modify(ann, new Edit.Replace("sambaNTPassword", List.of())));

    Database database = store.directory.published().store().database();
    byte[] stored = database.base().get(Family.ENTRIES, Keys.number(ann));
    List<byte[]> rows = new ArrayList<>();
    var _ =
        database.above(levels -> {
          levels.scanRows(at -> rows.add(StateCodec.fold(at.value())));
          return true;
        });
    FoldedEntry folded =
        new FoldedEntry(store.directory.published(), ann, rows.getFirst())
            .mergeWith(stored, _ -> false);

    assertThat(folded.losesKeys).isEqualTo(hadIt);
  }
}
