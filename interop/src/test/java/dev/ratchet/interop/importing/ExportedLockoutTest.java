package dev.ratchet.interop.importing;

import static dev.ratchet.write.fixture.WritableStore.BOB;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.ratchet.interop.exporting.Exporter;
import dev.ratchet.write.fixture.WritableStore;
import java.io.ByteArrayOutputStream;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ExportedLockoutTest {
  @Test
  void oneWithNoStoredEndLeavesWithTheEndThatThePolicyGives(@TempDir Path folder) throws Exception {
    try (WritableStore store = new WritableStore(folder)) {
      store.save(
          "dn: cn=password-policy,cn=config|objectClass: ratchetPolicy|pwdLockoutDuration: 3600",
          WritableStore.modify(
              BOB, "add: pwdAccountLockedTime|pwdAccountLockedTime: 20270105070000Z"));
      ByteArrayOutputStream out = new ByteArrayOutputStream();
      Exporter.write(store.directory, folder, out, false, 0);
      assertThat(out.toString(UTF_8)).contains("pwdAccountTmpLockoutEnd: 20270105080000Z");
    }
  }
}
