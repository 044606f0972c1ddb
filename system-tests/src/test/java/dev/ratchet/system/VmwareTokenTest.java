package dev.ratchet.system;

import static dev.ratchet.system.Cluster.eventually;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** {@code token = vmware}, with a stub for open-vm-tools' library that reads a file. */
final class VmwareTokenTest {
  private static String libraryReading(Path session) {
    return """
    #include <fcntl.h>
    #include <stdint.h>
    #include <unistd.h>
    static uint64_t latest;
    const char *VMGuestLib_GetErrorText(int error) { return "the guest SDK is off"; }
    int VMGuestLib_OpenHandle(uint64_t **handle) { *handle = &latest; return 0; }
    int VMGuestLib_GetSessionId(uint64_t *handle, uint64_t *id) { *id = *handle; return 0; }
    int VMGuestLib_UpdateInfo(uint64_t *handle) {
      int file = open("%s", O_RDONLY), size = read(file, handle, 8);
      close(file);
      return size != 8;
    }
    """
        .formatted(session);
  }

  @TempDir Path host;

  @Test
  void aNewSessionGivesARunningServerANewIdentity() throws IOException {
    Path session = host.resolve("session");
    Programs.run(
            libraryReading(session),
            List.of("gcc", "-shared", "-fPIC", "-xc", "-", "-o", host.resolve("libguestlib.so.0")))
        .ok();
    try (Cluster cluster = Cluster.up()) {
      cluster.lab("kill", "s2").ok();
      Path config = cluster.lab().server("s2").config();
      Files.writeString(config, Files.readString(config).replace("file:generation", "vmware"));
      inGuest("token", "check", "--config", config)
          .failsWith("the guest SDK is off", "open-vm-tools");

      Files.writeString(session, "session1");
      assertThat(inGuest("token", "check", "--config", config).ok())
          .contains("vmware sees a resumed memory snapshot");
      inGuest("lab", "start", cluster.lab().directory(), "s2").ok();
      eventually(() -> cluster.modify("s2", People.add("before" + System.nanoTime())).ok());
      String before = cluster.invocationId("s2");
      assertThat(cluster.log("s2")).doesNotContain("the generation token changed");

      Files.writeString(session, "session2", StandardOpenOption.WRITE);
      cluster.awaitLog("s2", "the generation token changed");
      eventually(() -> assertThat(cluster.invocationId("s2")).isNotEqualTo(before));
      eventually(() -> cluster.modify("s2", People.add("after" + System.nanoTime())).ok());
    }
  }

  private Outcome inGuest(Object... arguments) {
    Path ratchet = Programs.ROOT.resolve("build/bin/ratchet");
    return Programs.run(
        Cluster.join(List.of("env", "LD_LIBRARY_PATH=" + host, ratchet), arguments));
  }
}
