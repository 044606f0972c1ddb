package dev.ratchet.ldap;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class PinningTest {
  private final BitSet allowed = Scheduler.cores((int) ProcessHandle.current().pid());
  private final List<ExecutorService> pools = new ArrayList<>();
  private final List<Integer> threads = new ArrayList<>();

  @BeforeEach
  void startAThreadForEachCore() throws Exception {
    assumeTrue(allowed.cardinality() > 1);
    while (threads.size() < allowed.cardinality()) {
      threads.add(newPool().submit(Scheduler::currentThread).get());
    }
  }

  @AfterEach
  void endThreads() {
    pools.forEach(ExecutorService::close);
  }

  @Test
  void busyThreadsGetACoreEachUntilTheyAreQuiet() {
    Pinning pinning = new Pinning(threads);
    pinning.arrange(0.2);
    assertThat(threads).map(Scheduler::cores).containsOnly(allowed);

    for (double share : new double[] {0.7, 0.2}) {
      pinning.arrange(share);
      assertThat(threads)
          .map(Scheduler::cores)
          .doesNotHaveDuplicates()
          .allMatch(cores -> cores.cardinality() == 1 && cores.intersects(allowed));
    }

    pinning.arrange(0.1);
    assertThat(threads).map(Scheduler::cores).containsOnly(allowed);
  }

  @Test
  void threadsStayFreeIfThereAreMoreCores() {
    new Pinning(threads.subList(1, threads.size())).arrange(1);
    assertThat(threads).map(Scheduler::cores).containsOnly(allowed);
  }

  @Test
  void aThreadThatAPinnedOneStartedIsSetFree() throws Exception {
    Pinning pinning = new Pinning(threads);
    pinning.arrange(1);
    ExecutorService later = newPool();
    int child = pools.getFirst().submit(() -> later.submit(Scheduler::currentThread).get()).get();
    assertThat(Scheduler.cores(child).cardinality()).isOne();

    pinning.arrange(1);
    assertThat(Scheduler.cores(child)).isEqualTo(allowed);
  }

  private ExecutorService newPool() {
    pools.add(Executors.newSingleThreadExecutor());
    return pools.getLast();
  }
}
