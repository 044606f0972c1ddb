package dev.ratchet.security.password;

import com.sun.management.ThreadMXBean;
import dev.ratchet.model.Invariant;
import java.lang.management.ManagementFactory;
import java.util.Arrays;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongSupplier;

/**
 * Decides when {@link VectorArgon2} takes over from libsodium: once its vectors stay in registers.
 * Until the optimising compiler has seen to that, each is an object, and a hash takes thirty times
 * as long. So it practises on small hashes in the background until one allocates next to nothing.
 */
final class VectorPractice {
  /** A server that hashes less would not win back the compiler's work. */
  private static final int FIRST_AT_HASH = 64;

  private static final int ROUNDS = 100;
  private static final long REST_MILLIS = 10;
  private static final Argon2.Cost SMALL = new Argon2.Cost(512, 2, 1);
  private static final long MOST_ALLOCATED_BYTES = 64 << 10;
  private static final byte[] SAMPLE = new byte[16];

  static final VectorPractice OF_PROCESS =
      new VectorPractice(
          task -> Thread.ofPlatform().name("argon2-practice").daemon().start(task),
          VectorPractice::bytesAllocatedByHash);

  private final Executor background;
  private final LongSupplier trial;
  private final AtomicLong hashes = new AtomicLong();
  private volatile boolean compiled;

  /** {@code trial} makes a small hash, and returns the bytes that it allocated. */
  VectorPractice(Executor background, LongSupplier trial) {
    this.background = background;
    this.trial = trial;
  }

  /** Counts a hash. Until it says yes, practice begins each time that the count has doubled. */
  boolean isOver() {
    long count = compiled ? 0 : hashes.incrementAndGet();
    if (count >= FIRST_AT_HASH && Long.bitCount(count) == 1) {
      background.execute(this::practise);
    }
    return compiled;
  }

  /**
   * Naming an incubating module on the command line would leave the start-up cache without linked
   * classes. This is how the JVM itself adds a module for an agent.
   */
  static void loadVectorModule() throws ReflectiveOperationException {
    Class.forName("jdk.internal.module.Modules")
        .getMethod("loadModule", String.class)
        .invoke(null, "jdk.incubator.vector");
  }

  private synchronized void practise() {
    try {
      loadVectorModule();
      for (int round = 0;
          round < ROUNDS && !compiled && Argon2Blocks.suitThisProcessor();
          round++) {
        Thread.sleep(REST_MILLIS);
        compiled = trial.getAsLong() <= MOST_ALLOCATED_BYTES;
      }
    } catch (ReflectiveOperationException | InterruptedException e) {
      System.getLogger(VectorPractice.class.getName())
          .log(System.Logger.Level.WARNING, "Argon2id stays at half its speed: " + e);
    }
  }

  static long bytesAllocatedByHash() {
    ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    byte[] expected =
        Sodium.derive(SAMPLE, SAMPLE, SMALL.memoryKib(), SMALL.passes(), SAMPLE.length);
    long before = threads.getCurrentThreadAllocatedBytes();
    byte[] tag = VectorArgon2.derive(SAMPLE, SAMPLE, SMALL, SAMPLE.length);
    Invariant.check(Arrays.equals(tag, expected), "both ways to compute Argon2id agree");
    return threads.getCurrentThreadAllocatedBytes() - before;
  }
}
