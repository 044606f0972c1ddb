package dev.ratchet.readonly.follower;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ratchet.readonly.link.Messages.Listed;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class SourcesTest {
  @Test
  void aSiteCountsUntilItsLastServerLeavesThoughItsConfiguredPeerHas(@TempDir Path folder)
      throws IOException {
    Sources sources = new Sources(folder.resolve("sources"), "home", List.of("far1"));
    Listed home = new Listed("near", "home");
    sources.learn(List.of(home, new Listed("far1", "far"), new Listed("far2", "far")));

    sources.learn(List.of(home, new Listed("far2", "far")));
    assertThat(sources.sites()).containsExactly("home", "far");

    sources.learn(List.of(home));
    assertThat(sources.sites()).containsExactly("home");
  }
}
