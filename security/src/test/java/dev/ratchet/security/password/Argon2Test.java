package dev.ratchet.security.password;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.HexFormat;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

class Argon2Test {
  private static final byte[] RIGHT = "sésame 42".getBytes(UTF_8);

  /** By the reference library. */
  private static final List<String> HASHES =
      List.of(
          "$argon2id$v=19$m=19456,t=2,p=1$OtJXuwypHcXCKRMCf01/eg$x1wVmR5k4OS+yJ92TobOZHrLFpLMXJtOs+6EZlL6JFc",
          "$argon2id$v=19$m=65536,t=2,p=1$A/qhbpqx9BR3PidwUJRZIA$yp5zFRhAQL+BF6vAMVSzNj+Y/iXRcUowHnrrcF2s4c0");

  @Test
  void hashesThatRunAtOnceStayRight() {
    assertThat(IntStream.range(0, 16).parallel().filter(Argon2Test::isJudgedRight)).hasSize(16);
  }

  @BeforeAll
  static void loadVectors() throws ReflectiveOperationException {
    VectorPractice.loadVectorModule();
  }

  @Test
  void vectorsGiveTheTagOfRfc9106() {
    List<byte[]> inputs =
        Stream.of("01".repeat(32), "02".repeat(16), "03".repeat(8), "04".repeat(12))
            .map(HexFormat.of()::parseHex)
            .toList();
    assertThat(HexFormat.of().formatHex(VectorArgon2.derive(inputs, new Argon2.Cost(32, 3, 4), 32)))
        .isEqualTo("0d640df58d78766c08c037a34a8b53c9d01ef0452d75b65eb52520e96b01e659");
  }

  @Test
  void vectorsGiveTheReferenceLibrarysTagAtFullSize() {
    Argon2 hash = Argon2.parse(HASHES.getFirst());
    assertThat(VectorArgon2.derive(RIGHT, hash.salt(), hash.cost(), 32)).isEqualTo(hash.tag());
  }

  @Test
  void vectorsAgreeWithLibsodiumOnMemoryThatOthersHaveUsed() {
    IntStream.range(0, 60)
        .parallel()
        .mapToObj(Random::new)
        .forEach(random -> {
          byte[] password = new byte[random.nextInt(300)];
          byte[] salt = new byte[16];
          random.nextBytes(password);
          random.nextBytes(salt);
          int kib = random.nextInt(8, 1_200);
          int passes = random.nextInt(1, 4);
          int bytes = random.nextInt(16, 97);
          assertThat(VectorArgon2.derive(password, salt, new Argon2.Cost(kib, passes, 1), bytes))
              .isEqualTo(Sodium.derive(password, salt, kib, passes, bytes));
        });
  }

  @Test
  void narrowerVectorsAgreeToo() throws Exception {
    Process child =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-XX:MaxVectorSize=32",
                "--add-modules=jdk.incubator.vector",
                "--enable-native-access=ALL-UNNAMED",
                "-Djava.library.path=" + System.getProperty("java.library.path"),
                "-cp",
                System.getProperty("java.class.path"),
                Argon2Test.class.getName())
            .redirectErrorStream(true)
            .start();
    String output = new String(child.getInputStream().readAllBytes(), UTF_8);

    assertThat(child.waitFor()).as(output).isZero();
  }

  @SuppressWarnings("JUnitMethodInvoked") // The width of vectors is fixed for a process.
  void main() {
    vectorsGiveTheTagOfRfc9106();
    vectorsAgreeWithLibsodiumOnMemoryThatOthersHaveUsed();
  }

  private static boolean isJudgedRight(int turn) {
    Argon2 hash = Argon2.parse(HASHES.get(turn % 2));
    return turn % 4 < 2 ? hash.matches(RIGHT) : !hash.matches(new byte[] {1});
  }
}
