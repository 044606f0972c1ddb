package dev.ratchet.platform;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.IOException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ThreadPrioritiesTest {
  @Test
  void onlyBulkThreadsAreLoweredAndOnlyOnce() throws Exception {
    int normal = state().nice();
    LinuxScheduler.State bulk = arranged("ldap-search-9", true);

    assertThat(bulk.nice()).isEqualTo(Math.min(19, normal + 10));
    assertThat(bulk.policy()).isEqualTo(LinuxScheduler.NORMAL);
    assertThat(state().nice()).isEqualTo(normal);
  }

  @Test
  void aThreadIdlesOnlyIfItCanBeLetOutAgain() throws Exception {
    assertThat(arranged("store-warm", true).policy()).isEqualTo(LinuxScheduler.IDLE);
    assertThat(arranged("store-warm", false).policy()).isEqualTo(LinuxScheduler.NORMAL);
  }

  @ParameterizedTest
  @CsvSource({
    "C1 Compiler, QUICK_COMPILER, -5",
    "replica, QUICK_COMPILER, 0",
    "replica, REPLICATION, -5",
    "peer-2-1, REPLICATION, -5",
    "peer-worker-3-1, REPLICATION, 0",
    "journal-chores, REPLICATION, 10"
  })
  void aRaisedRankGetsWhatTheNiceCommandWould(String name, ThreadPriorities.Rank raised, int change)
      throws Exception {
    ThreadPriorities priorities = new ThreadPriorities(true);
    try (ExecutorService thread =
        Executors.newSingleThreadExecutor(Thread.ofPlatform().name(name).factory())) {
      thread.submit(ThreadPrioritiesTest::state).get();
      priorities.arrangeNew();
      priorities.raise(raised);
      priorities.arrangeNew();

      assertThat(thread.submit(ThreadPrioritiesTest::state).get().nice())
          .hasToString(niceAfter(change));
    }
  }

  @Test
  void replicationGoesFirstOnlyWhileAnOverloadLasts() throws Exception {
    assumeTrue(chrtCanEndIdling());
    ThreadPriorities priorities = new ThreadPriorities(true);
    try (ExecutorService thread =
        Executors.newSingleThreadExecutor(Thread.ofPlatform().name("replica").factory())) {
      int normal = thread.submit(ThreadPrioritiesTest::state).get().nice();
      ThreadPriorities.overloaded();
      priorities.arrangeAll();
      assertThat(thread.submit(ThreadPrioritiesTest::state).get().nice())
          .hasToString(niceAfter(-5));

      priorities.arrangeAll();
      assertThat(thread.submit(ThreadPrioritiesTest::state).get().nice()).isEqualTo(normal);
    }
  }

  @Test
  void whetherIdlingCanEndIsJudgedAsChrtFindsIt() throws Exception {
    assertThat(ThreadPriorities.idlingCanEnd()).isEqualTo(chrtCanEndIdling());
  }

  @Test
  void aThreadThatOnlyInheritedTheIdlePolicyLosesIt() throws Exception {
    int normal = state().nice();
    assumeTrue(chrtCanEndIdling());
    try (ExecutorService thread = Executors.newSingleThreadExecutor()) {
      thread
          .submit(() -> LinuxScheduler.set(LinuxScheduler.SELF, LinuxScheduler.IDLE, normal))
          .get();
      new ThreadPriorities(true).arrangeAll();
      assertThat(thread.submit(ThreadPrioritiesTest::state).get().policy())
          .isEqualTo(LinuxScheduler.NORMAL);
    }
  }

  @Test
  void aThreadIsStarvedIfItKeptWaitingAndHardlyRan() {
    assertThat(ThreadPriorities.starved(at(true, 100), at(true, 101))).isTrue();
    assertThat(ThreadPriorities.starved(at(true, 100), at(true, 120))).isFalse();
    assertThat(ThreadPriorities.starved(at(false, 100), at(true, 100))).isFalse();
    assertThat(ThreadPriorities.starved(at(true, 100), at(false, 100))).isFalse();
  }

  private static LinuxScheduler.State at(boolean runnable, long ticks) {
    return new LinuxScheduler.State("rocksdb:low", runnable, ticks, 0, LinuxScheduler.IDLE);
  }

  private static String niceAfter(int change) throws IOException {
    return new ProcessBuilder("nice", "-n" + change, "nice").start().inputReader().readLine();
  }

  private static boolean chrtCanEndIdling() throws Exception {
    return new ProcessBuilder("chrt", "--idle", "0", "chrt", "--other", "0", "true")
            .start()
            .waitFor()
        == 0;
  }

  private static LinuxScheduler.State arranged(String name, boolean mayIdle) throws Exception {
    try (ExecutorService thread =
        Executors.newSingleThreadExecutor(Thread.ofPlatform().name(name).factory())) {
      thread.submit(ThreadPrioritiesTest::state).get();
      new ThreadPriorities(mayIdle).arrangeNew();
      return thread.submit(ThreadPrioritiesTest::state).get();
    }
  }

  private static LinuxScheduler.State state() throws IOException {
    return LinuxScheduler.state("/proc/thread-self");
  }
}
