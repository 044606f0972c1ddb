package dev.ratchet.system;

import static dev.ratchet.system.Cluster.eventually;
import static org.assertj.core.api.Assertions.assertThat;

import dev.ratchet.lab.Lab;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * The launcher's choice of a start-up cache. A stub takes the place of the training, which every
 * build runs.
 */
class StartUpCacheTest {
  private static final Path JAVA = Path.of(System.getProperty("java.home"));

  @AutoClose final PortRange ports = PortRange.any();
  @TempDir Path home;

  @BeforeEach
  void install() {
    Programs.ratchet("--version").ok();
    shell(
        """
        mkdir -p lib other-jdk
        cp -Rp "$BUILD/bin" .
        cp -Rp "$BUILD"/lib/{*.sh,jvm,native,ratchet.jar,renew-cache} lib
        touch lib/{operator,serve}.aot
        . lib/find-caches.sh && label_caches lib "$JAVA_HOME"
        echo 'until [ -e ../../go ]; do sleep 0.1; done; touch "$1/lib/serve.aot"' >lib/train-serve
        chmod +x lib/train-serve
        ln -s "$JAVA_HOME/bin" other-jdk/bin
        echo 'JAVA_VERSION="25.0.99"' >other-jdk/release
        """);
  }

  @Test
  void aCacheIsUsedOnlyWithTheJarAndTheJdkThatMadeIt() {
    String flags = "RATCHET_JAVA_OPTS=-XX:+PrintCommandLineFlags bin/ratchet --version";
    assertThat(shell(flags)).contains("operator.aot");
    assertThat(shell("JAVA_HOME=$PWD/other-jdk " + flags)).doesNotContain("operator.aot");
    assertThat(shell("touch -d 2020-01-01 lib/ratchet.jar; " + flags)).contains("operator.aot");
    assertThat(shell("echo >>lib/ratchet.jar; " + flags)).doesNotContain("operator.aot");
  }

  @Test
  void aServerOnAnotherJdkSaysSoAndMakesItsOwn() throws IOException {
    shell(". lib/find-caches.sh && label_caches lib other-jdk");
    try {
      shell("bin/ratchet lab up lab --servers 2 --base-port " + ports.base());
      eventually(() ->
          assertThat(shell("bin/ratchet status --lab lab"))
              .contains("s0, s1: WARNING. It has no start-up cache"));
      shell("touch go");
      eventually(() ->
          assertThat(shell("bin/ratchet status --lab lab"))
              .contains("2 of 2 serving")
              .doesNotContain("start-up cache"));
      assertThat(shell("RATCHET_JAVA_OPTS=-XX:+PrintCommandLineFlags bin/ratchet serve --help"))
          .containsPattern("AOTCache=\\S+/cache/ratchet/\\S+/serve.aot");
    } finally {
      shell("touch go");
      if (Lab.exists(home.resolve("lab"))) {
        Lab.open(home.resolve("lab")).destroy();
      }
    }
  }

  private String shell(String script) {
    return Programs.run(
            "env",
            "-C",
            home,
            "BUILD=" + Programs.ROOT.resolve("build"),
            "JAVA_HOME=" + JAVA,
            "XDG_CACHE_HOME=" + home.resolve("cache"),
            "bash",
            "-ec",
            script)
        .ok();
  }
}
