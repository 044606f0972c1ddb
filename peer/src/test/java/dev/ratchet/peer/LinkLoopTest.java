package dev.ratchet.peer;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ratchet.peer.TestPeer.Closed;
import dev.ratchet.peer.TestPeer.Opened;
import dev.ratchet.peer.TestPeer.Received;
import dev.ratchet.peer.trust.Keyring;
import dev.ratchet.replication.wire.Message;
import java.util.UUID;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** The test's thread is the replica of {@code own}. */
@Timeout(60)
class LinkLoopTest {
  private final Keyring keyring = Keyring.found(UUID.randomUUID());
  private volatile boolean mayWait = true;
  private TestPeer own;
  private TestPeer other;
  private LinkLoop loop;
  private long out;
  private long in;
  private int sent;
  private int answered;

  @BeforeEach
  void link() throws Exception {
    own = new TestPeer(() -> keyring, null);
    other = new TestPeer(() -> keyring, null);
    out = own.network.connect(other.address);
    own.next(Opened.class);
    in = other.next(Opened.class).link();
    loop = own.network.takeOverLinks(() -> mayWait);
  }

  @AfterEach
  void stop() {
    own.close();
    other.close();
  }

  @Test
  void messagesKeepTheirOrderWhileALinkMovesInAndOutAndInAgain() throws Exception {
    exchangeUntil(this::readsItself);
    answer(100_000);
    exchangeUntil(() -> !readsItself());
    exchangeUntil(this::readsItself);
    runUntil(() -> own.events.size() == answered && other.events.size() == sent);

    for (int i = 0; i < sent; i++) {
      assertThat(other.next(Received.class).message()).isEqualTo(new Message.Stop(i));
    }
    for (int i = 0; i < answered; i++) {
      assertThat(own.next(Received.class).message()).isEqualTo(new Message.Stop(i));
    }
  }

  @Test
  void itHearsOfALinksEnd() {
    exchangeUntil(this::readsItself);
    other.network.close(in);

    runUntil(() -> own.events.contains(new Closed(out)));
    assertThat(own.events).containsOnlyOnce(new Closed(out));
  }

  @Test
  void closingTheNetworkEndsTheLinksThatItReads() throws Exception {
    exchangeUntil(this::readsItself);
    own.close();

    Object event = other.next(Object.class);
    while (event instanceof Received) {
      event = other.next(Object.class);
    }
    assertThat(event).isEqualTo(new Closed(in));
  }

  @Test
  void aWakeJustBeforeTheWaitIsNotLost() throws Exception {
    mayWait = false;
    Thread.ofPlatform().start(loop::wake).join();

    loop.read(TimeUnit.HOURS.toNanos(1));
    assertThat(own.events).isEmpty();
  }

  private boolean readsItself() {
    return Thread.currentThread().equals(own.lastReader);
  }

  private void exchangeUntil(BooleanSupplier done) {
    runUntil(() -> {
      own.network.send(out, new Message.Stop(sent++), false);
      own.network.flush();
      loop.write();
      answer(1);
      return done.getAsBoolean();
    });
  }

  private void answer(int messages) {
    for (int i = 0; i < messages; i++) {
      other.network.send(in, new Message.Stop(answered++), false);
    }
    other.network.flush();
  }

  private void runUntil(BooleanSupplier done) {
    while (!done.getAsBoolean()) {
      assertThat(Thread.interrupted()).as("it timed out").isFalse();
      loop.read(TimeUnit.MILLISECONDS.toNanos(1));
    }
  }
}
