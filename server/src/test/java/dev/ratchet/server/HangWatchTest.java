package dev.ratchet.server;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class HangWatchTest {
  @Test
  void aThreadThatWaitsHangsUntilItsNextTurn() throws Exception {
    Semaphore disk = new Semaphore(0);
    AtomicLong turns = new AtomicLong();
    HangWatch watch =
        new HangWatch(Thread.ofPlatform().start(disk::acquireUninterruptibly), turns::get, 8);
    int looks = 1;
    for (; !watch.look(); looks++) {
      Thread.sleep(5);
    }
    assertThat(looks).isGreaterThanOrEqualTo(8);
    turns.incrementAndGet();
    assertThat(watch.look()).isFalse();
    disk.release();
  }

  @Test
  void aLongTurnIsNoHang() {
    HangWatch watch = new HangWatch(Thread.currentThread(), () -> 0, 8);
    for (int look = 0; look < 100; look++) {
      assertThat(watch.look()).isFalse();
    }
  }
}
