package dev.ratchet.directory.storage;

import static dev.ratchet.directory.Fixture.add;
import static org.assertj.core.api.Assertions.assertThat;

import dev.ratchet.directory.Fixture;
import dev.ratchet.directory.change.EntryId;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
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
