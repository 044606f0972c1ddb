package dev.ratchet.directory.search;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ratchet.directory.fixture.Fixture;
import dev.ratchet.state.change.EntryId;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class FreshSubstringTest {
  /** This capital has no composed form, and its small letter has one. */
  @Test
  void aValueThatTheIndexLacksYetIsPreparedOnlyOnce(@TempDir Path path) throws IOException {
    String name = "J\u030camal";
    try (Fixture store = Fixture.of(path)) {
      store.write(Fixture.add(Fixture.id(1), EntryId.BASE, "cn=Dr " + name));
      assertThat(store.search("(cn=*" + name + "*)")).hasSize(1);
    }
  }
}
