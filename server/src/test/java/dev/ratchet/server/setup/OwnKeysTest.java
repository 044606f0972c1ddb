package dev.ratchet.server.setup;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ratchet.peer.trust.ServerKey;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class OwnKeysTest {
  @TempDir Path data;
  @TempDir Path credentials;

  @Test
  void onlyTheSpareKeyOutlastsTheDisk(@TempDir Path empty) {
    List<ServerKey> before = load(data, "a:1");
    assertThat(load(data, "a:1")).hasSize(2).isEqualTo(before);
    assertThat(load(empty, "a:1")).doesNotContain(before.getFirst()).endsWith(before.getLast());
  }

  @Test
  void aCloneKeepsNoKeyOfItsOriginal() {
    List<ServerKey> original = load(data, "a:1");
    assertThat(load(data, "b:1")).doesNotContainAnyElementsOf(original);
    assertThat(load(data, "a:1")).doesNotContainAnyElementsOf(original);
  }

  private List<ServerKey> load(Path disk, String address) {
    OwnKeys keys = new OwnKeys(disk, credentials);
    keys.load(address);
    return keys.all();
  }
}
