package dev.ratchet.write;

import static dev.ratchet.write.fixture.WritableStore.ANN;
import static dev.ratchet.write.fixture.WritableStore.modify;
import static org.assertj.core.api.Assertions.assertThat;

import dev.ratchet.write.fixture.WritableStore;
import java.nio.file.Path;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** How versions keep to the clock. */
class VersionsTest {
  @TempDir Path folder;
  @AutoClose WritableStore here;
  @AutoClose WritableStore there;

  @BeforeEach
  void start() throws Exception {
    here = new WritableStore(folder);
    there = new WritableStore(folder, 2, here);
  }

  @Test
  void manyFastWritesDoNotBeatALaterOne() {
    for (int i = 0; i < 500; i++) {
      here.save(modify(ANN, "replace: title|title: " + i));
    }
    there.core.now = here.core.now + 100;
    there.save(modify(ANN, "replace: title|title: later"));
    here.core.pull(there.core);
    assertThat(here.values(ANN, "title")).containsExactly("later");
  }

  @Test
  void aWriteDoesNotWaitForAClockThatIsFarAhead() {
    there.core.pass(60_000);
    there.save(modify(ANN, "replace: title|title: ahead"));
    here.core.pull(there.core);
    long before = here.core.now;
    here.save(modify(ANN, "replace: title|title: later"));
    assertThat(here.core.now).isEqualTo(before);
    assertThat(here.values(ANN, "title")).containsExactly("later");
  }
}
