package dev.ratchet.ldap.connection;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.epoll.EpollIoHandler;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(120)
class LoopWithReliefTest {
  private final LoopWithRelief loop =
      new LoopWithRelief(null, Thread.ofPlatform().daemon()::start, EpollIoHandler.newFactory());

  @AfterEach
  void close() {
    var _ = loop.shutdownGracefully(0, 0, SECONDS);
  }

  @Test
  void aCallThatReturnsKeepsTheLoop() throws Exception {
    Thread own = runner();
    var call =
        loop.submit(() ->
            loop.stepOutFor(() -> {
              loop.lookForHang();
              return loop.inEventLoop();
            }));
    assertThat(call.get()).contains(false);
    loop.lookForHang();
    assertThat(runner()).isSameAs(own);
  }

  @Test
  void aReliefThreadRunsTheLoopForAsLongAsACallHangs() throws Exception {
    Thread own = runner();
    for (int i = 0; i < 100; i++) {
      CompletableFuture<Boolean> hangs = new CompletableFuture<>();
      CompletableFuture<Boolean> thawed = new CompletableFuture<>();
      var call = loop.submit(() -> loop.stepOutFor(() -> hangs.complete(true) && thawed.join()));
      hangs.join();
      loop.lookForHang();
      loop.lookForHang();
      Thread relief = runner();
      assertThat(relief).isNotSameAs(own);
      assertThat(loop.inEventLoop(own)).isFalse();
      assertThat(loop.submit(() -> loop.stepOutFor(thawed::join)).get()).isEmpty();

      thawed.complete(true);
      assertThat(call.get()).isEqualTo(Optional.empty());
      assertThat(runner()).isSameAs(own);
      assertThat(loop.inEventLoop(relief)).isFalse();
    }
  }

  private Thread runner() throws Exception {
    return loop.submit(() -> Thread.currentThread()).get();
  }
}
