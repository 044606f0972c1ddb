package dev.ratchet.ldap.capacity;

import static dev.ratchet.ldap.Clinic.ANY_PORT;
import static dev.ratchet.ldap.Clinic.PEOPLE;
import static org.assertj.core.api.Assertions.assertThat;

import com.unboundid.ldap.sdk.ResultCode;
import dev.ratchet.ldap.Clinic;
import dev.ratchet.ldap.RawClient;
import dev.ratchet.ldap.settings.LdapSettings;
import dev.ratchet.ldap.settings.Limits;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Memory that others take and give back at any instant, as on a busy server. */
class ShortMemoryTest {
  private static final long BUDGET = 1L << 30;

  @Test
  void everyLargeRequestIsAnswered(@TempDir Path home) throws Exception {
    ClientMemory memory = new ClientMemory(BUDGET);
    AtomicBoolean done = new AtomicBoolean();
    Thread others =
        Thread.ofPlatform()
            .start(() -> {
              while (!done.get()) {
                memory.add(BUDGET * 5 / 8);
                memory.add(-BUDGET * 5 / 8);
              }
            });
    var request = List.of(RawClient.replace("uid=nobody," + PEOPLE, "title", "x".repeat(300_000)));
    try (Clinic clinic =
            new Clinic(home, new LdapSettings(ANY_PORT, null, null, 1, Limits.DEFAULTS), memory);
        RawClient client = clinic.rawAdmin()) {
      for (int i = 0; i < 60; i++) {
        client.pipeline(request);
        assertThat(client.resultCodes(1))
            .containsAnyOf(ResultCode.NO_SUCH_OBJECT_INT_VALUE, ResultCode.BUSY_INT_VALUE);
      }
    } finally {
      done.set(true);
      others.join();
    }
  }
}
