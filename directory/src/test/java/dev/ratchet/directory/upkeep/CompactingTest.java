package dev.ratchet.directory.upkeep;

import static dev.ratchet.store.LevelShape.FLOOD;
import static dev.ratchet.store.LevelShape.SMALL_STORE;
import static dev.ratchet.store.LevelShape.USUAL;
import static org.assertj.core.api.Assertions.assertThat;

import dev.ratchet.directory.fixture.Fixture;
import dev.ratchet.directory.published.PublishedState;
import dev.ratchet.store.LevelShape;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class CompactingTest {
  @Test
  void theShapeFollowsTheRateOfChangesAndTheSize(@TempDir Path temp) throws IOException {
    try (Fixture store = Fixture.of(temp.resolve("store"))) {
      PublishedState published = store.directory.published();
      Compacting compacting = new Compacting(published);
      compacting.review(false, 0);
      assertThat(compacting.shape()).as("at the gate").isNull();

      List<LevelShape> shapes = new ArrayList<>();
      for (int rate : List.of(500_000, 6000, 9000, 6000, 3000)) {
        published.appliedUsn = published.appliedUsn() + 20L * rate;
        compacting.review(true, TimeUnit.SECONDS.toNanos(20L * shapes.size()));
        shapes.add(compacting.shape());
        published.entries = published.entries() + 1_000_000;
      }
      assertThat(shapes).containsExactly(SMALL_STORE, SMALL_STORE, FLOOD, FLOOD, USUAL);
    }
  }
}
