package dev.ratchet.ldap;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.IOException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.junit.jupiter.api.Test;

class PrecedenceTest {
  @Test
  void onlyBulkThreadsAreLoweredAndOnlyOnce() throws Exception {
    int normal = state().nice();
    Scheduler.State bulk = arranged("ldap-search-9");

    assertThat(bulk.nice()).isEqualTo(Math.min(19, normal + 10));
    assertThat(bulk.policy()).isEqualTo(Scheduler.NORMAL);
    assertThat(state().nice()).isEqualTo(normal);
  }

  @Test
  void aThreadIdlesOnlyIfItCanBeLetOutAgain() throws Exception {
    assertThat(arranged("store-warm").policy())
        .isEqualTo(Precedence.idlingCanEnd(state().nice()) ? Scheduler.IDLE : Scheduler.NORMAL);
  }

  @Test
  void aThreadThatOnlyInheritedTheIdlePolicyLosesIt() throws Exception {
    int normal = state().nice();
    assumeTrue(Precedence.idlingCanEnd(normal));
    try (ExecutorService thread = Executors.newSingleThreadExecutor()) {
      thread.submit(() -> Scheduler.set(Scheduler.SELF, Scheduler.IDLE, normal)).get();
      new Precedence().arrangeAll();
      assertThat(thread.submit(PrecedenceTest::state).get().policy()).isEqualTo(Scheduler.NORMAL);
    }
  }

  @Test
  void aThreadIsStarvedIfItKeptWaitingAndHardlyRan() {
    assertThat(Precedence.starved(at(true, 100), at(true, 101))).isTrue();
    assertThat(Precedence.starved(at(true, 100), at(true, 120))).isFalse();
    assertThat(Precedence.starved(at(false, 100), at(true, 100))).isFalse();
    assertThat(Precedence.starved(at(true, 100), at(false, 100))).isFalse();
  }

  private static Scheduler.State at(boolean runnable, long ticks) {
    return new Scheduler.State("rocksdb:low", runnable, ticks, 0, Scheduler.IDLE);
  }

  private static Scheduler.State arranged(String name) throws Exception {
    try (ExecutorService thread =
        Executors.newSingleThreadExecutor(Thread.ofPlatform().name(name).factory())) {
      thread.submit(PrecedenceTest::state).get();
      new Precedence().arrangeNew();
      return thread.submit(PrecedenceTest::state).get();
    }
  }

  private static Scheduler.State state() throws IOException {
    return Scheduler.state("/proc/thread-self");
  }
}
