package dev.ratchet.peer;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.ratchet.peer.trust.Keyring;
import java.io.IOException;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

class CallsTest {
  private final Keyring keyring = Keyring.found(UUID.randomUUID());
  @AutoClose private final TestPeer asker = new TestPeer(() -> keyring, null);
  @AutoClose private final TestPeer asked = new TestPeer(() -> keyring, null);

  CallsTest() throws IOException {}

  @Test
  void aSlowAnswerHoldsUpNoOther() {
    CompletableFuture<byte[]> slow = new CompletableFuture<>();
    asked.network.serve(
        Topic.PASSWORD_CHECK,
        request -> request[0] == 1 ? slow : CompletableFuture.completedFuture(request));
    CompletableFuture<byte[]> first = call(asker, 1);
    assertThat(call(asker, 2).join()).containsExactly(2);
    slow.complete(new byte[] {9});
    assertThat(first.join()).containsExactly(9);
  }

  @Test
  void aCallFailsIfItIsNotServedOrThePeerEnds() {
    assertThatThrownBy(call(asker, 1)::join).hasMessageContaining("did not serve");
    asked.network.serve(Topic.PASSWORD_CHECK, _ -> new CompletableFuture<>());
    CompletableFuture<byte[]> unanswered = call(asker, 1);
    asked.close();
    assertThatThrownBy(unanswered::join).hasCauseInstanceOf(IOException.class);
  }

  @Test
  void anotherClustersServerGetsNoAnswer() throws IOException {
    asked.network.serve(Topic.PASSWORD_CHECK, CompletableFuture::completedFuture);
    Keyring other = Keyring.found(UUID.randomUUID());
    try (TestPeer stranger = new TestPeer(() -> other, null)) {
      assertThatThrownBy(call(stranger, 1)::join).hasCauseInstanceOf(IOException.class);
    }
  }

  private CompletableFuture<byte[]> call(TestPeer from, int content) {
    return from.network.call(asked.address, Topic.PASSWORD_CHECK, new byte[] {(byte) content});
  }
}
