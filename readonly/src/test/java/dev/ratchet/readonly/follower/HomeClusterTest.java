package dev.ratchet.readonly.follower;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.ratchet.model.Format;
import dev.ratchet.readonly.link.Messages;
import dev.ratchet.replication.record.Epochs;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class HomeClusterTest {
  @TempDir Path folder;

  /** Each time as after a restart. */
  private void meet(String credential, String cluster, int format) throws IOException {
    new HomeCluster(folder.resolve("cluster"), credential)
        .require(
            new Messages.Welcome("hub", List.of(), Format.FIFTH, cluster, format, Epochs.NONE, ""));
  }

  @Test
  void aCredentialStaysWithTheClusterThatFirstWelcomedIt() throws IOException {
    meet("first", "real", Format.FOURTH);
    assertThatThrownBy(() -> meet("first", "fork", Format.FIFTH)).hasMessageContaining("not of");
    meet("first", "real", Format.FIFTH);
    meet("second", "fork", Format.FIFTH);
  }

  @Test
  void aSourceMustNameItsCluster() throws IOException {
    meet("first", "real", Format.FOURTH);
    assertThatThrownBy(() -> meet("first", "", Format.FOURTH)).hasMessageContaining("not of");
  }
}
