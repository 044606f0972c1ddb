package dev.ratchet.write;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.ratchet.directory.entry.Entry;
import dev.ratchet.state.change.Edit;
import dev.ratchet.write.fixture.WritableStore;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A unique value may have no index, so the replica's thread must never look for its holders. */
class UniqueLookupTest {
  @Test
  void aSecondCheckLooksNothingUp(@TempDir Path folder) throws Exception {
    try (WritableStore store = new WritableStore(folder)) {
      Entry ann = store.entry(WritableStore.ANN);
      var types = Set.of(store.directory.schema().attr("description").type());
      UniqueValues unique = new UniqueValues(store.directory, types, ann.dn());
      unique.requireFree(giving(ann, "first"), ann, null);
      // It is for the tail to report this rival.
      store.save(WritableStore.modify(WritableStore.BOB, "add: description|description: first"));

      assertThatCode(() -> unique.requireFree(giving(ann, "first"), ann, new PendingEntry()))
          .doesNotThrowAnyException();
      assertThatThrownBy(() -> unique.requireFree(giving(ann, "second"), ann, new PendingEntry()))
          .isInstanceOf(StaleException.class);
    }
  }

  private static Plan giving(Entry entry, String value) {
    Edit edit = new Edit.Replace("description", List.of(value.getBytes(UTF_8)));
    return new Plan(entry, List.of(edit), List.of(), 0);
  }
}
