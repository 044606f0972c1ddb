package dev.ratchet.store;

import static dev.ratchet.directory.fixture.Fixture.add;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.ratchet.directory.fixture.Fixture;
import dev.ratchet.model.LayerHead;
import dev.ratchet.state.change.EntryId;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LayerStackTest {
  @TempDir Path path;
  private int units;

  @Test
  void layersAreMergedDuringTheirFoldButNotWithLaterOnes() throws IOException {
    try (Fixture store = Fixture.of(path)) {
      sealFour(store);
      store
          .directory
          .upkeep()
          .foldLayers(() -> {
            sealFour(store);
            store.directory.upkeep().mergeLayers();
            assertThat(folded(store)).containsExactly(false, false);
          });
      assertThat(folded(store)).containsExactly(true, false);
      assertThat(store.search("(ou=*)")).hasSize(8);
    }
  }

  @Test
  void aListThatCouldNotBeWrittenIsSavedByTheNextFlush() throws Exception {
    Path entries = path.resolve("entries");
    Fixture.load(entries);
    byte[] note = Keys.Meta.SUSPECT.key(Keys.number(7));
    KeyValueBatch writes = new KeyValueBatch();
    writes.put(Family.META, note, new byte[] {1});
    writes.put(Family.INDEX, EntryEvent.BORN.key(7), Database.NONE);

    AtomicBoolean full = new AtomicBoolean(true);
    try (BaseTables base = new BaseTables(entries, false, 1 << 20, 1 << 20, 1)) {
      Consumer<KeyValueBatch> disk =
          batch -> {
            if (full.getAndSet(false)) {
              throw new UncheckedIOException(new IOException("no space"));
            }
            base.write(batch);
          };
      LayerStack stack = new LayerStack(base, disk, Fixture.SETTINGS);
      stack.add(
          List.of(),
          new AppliedBatch(writes, List.of(), new long[0], 0, LayerHead.EMPTY, new Progress(1, 0)));
      assertThatThrownBy(stack::flush).hasMessageContaining("no space");
      assertThat(stack.durableUsn()).isZero();
      stack.flush();
      assertThat(stack.durableUsn()).isOne();
    }

    try (Database reopened = Database.open(entries, Fixture.SETTINGS)) {
      long[] born = reopened.above(levels -> levels.entries(EntryEvent.BORN));
      assertThat(born).containsExactly(7);
      assertThat(reopened.get(Family.META, note)).containsExactly(1);
    }
  }

  private void sealFour(Fixture store) {
    for (int i = 0; i < 4; i++) {
      units++;
      store.write(add(Fixture.id(units), EntryId.BASE, "ou=" + units));
      store.directory.flush();
    }
  }

  private static List<Boolean> folded(Fixture store) {
    try (HeldLayers held = store.directory.published().layers().hold(all -> all)) {
      return held.layers().stream().map(Layer::isFolded).toList();
    }
  }
}
