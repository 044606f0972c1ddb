package dev.ratchet.admin.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import dev.ratchet.peer.trust.Keyring;
import java.io.IOException;
import java.lang.ref.Reference;
import java.lang.ref.WeakReference;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.time.Duration;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.Test;

class ReplacedSecretTest {
  /** A server's client lives as long as its process, and each removal replaces the secret. */
  @Test
  void aClientLetsGoOfASecretThatWasReplaced() throws IOException {
    var keyring = new AtomicReference<>(Keyring.found(UUID.randomUUID()));
    var first = new WeakReference<>(keyring.get().inUse());
    AdminClient client = new AdminClient(keyring::get, Duration.ofMillis(50));
    try (var silent = new ServerSocket(0, 8, InetAddress.ofLiteral("127.0.0.1"))) {
      String url = "https://127.0.0.1:" + silent.getLocalPort();
      for (int rotation = 0; rotation < 2; rotation++) {
        assertThatIOException().isThrownBy(() -> client.ask(url, "secret", String.class));
        keyring.set(keyring.get().step().step().step());
      }

      System.gc();

      assertThat(first.get()).isNull();
    } finally {
      Reference.reachabilityFence(client);
    }
  }
}
