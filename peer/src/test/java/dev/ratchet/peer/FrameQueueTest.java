package dev.ratchet.peer;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.ratchet.peer.trust.Keyring;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.io.IOException;
import java.time.Duration;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A receiver's queue on a real link, into which the test puts what lanes would bring. */
class FrameQueueTest {
  private final CompletableFuture<FileLink> sender = new CompletableFuture<>();
  private TestPeer peer;
  private FileLink receiver;

  @BeforeEach
  void link() throws Exception {
    Keyring keyring = Keyring.found(UUID.randomUUID());
    peer = new TestPeer(() -> keyring, null);
    peer.network.serveLayers(link -> {
      sender.complete(link);
      Thread.sleep(Long.MAX_VALUE);
    });
    receiver = peer.network.openForLayers(peer.address);
    receiver.frames.awaitConnection();
  }

  @AfterEach
  void close() {
    peer.close();
  }

  @Test
  void piecesThatOvertakeEachOtherComeOutInOrderUpToTheFirstThatIsLost() throws Exception {
    arrive(2);
    arrive(4);
    arrive(1);
    receiver.frames.frame(Unpooled.copyLong(0));
    receiver.frames.ended("it broke");

    assertThat(new long[] {take(), take(), take()}).containsExactly(0, 1, 2);
    assertThatThrownBy(this::take).hasMessage("it broke");
  }

  @Test
  void aFullQueueGivesCreditOnlyForWhatIsTaken() throws Exception {
    for (long place = 0; place < FrameQueue.MOST_CREDITED + 2; place++) {
      arrive(place);
    }
    take();
    receiver.close();

    for (long place = 0; place <= FrameQueue.MOST_CREDITED; place++) {
      assertThat(sender.get().receive().varLong()).isEqualTo(place);
    }
    assertThatThrownBy(sender.get()::receive).isInstanceOf(IOException.class);
  }

  private void arrive(long place) {
    ByteBuf frame = Unpooled.copyLong(place, place);
    receiver.frames.pieceOfLane(frame);
  }

  private long take() throws IOException, InterruptedException {
    return Unpooled.wrappedBuffer(receiver.frames.take(Duration.ZERO)).readLong();
  }
}
