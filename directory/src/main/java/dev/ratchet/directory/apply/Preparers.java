package dev.ratchet.directory.apply;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.ratchet.directory.change.Edit;
import dev.ratchet.directory.change.MemberKind;
import dev.ratchet.directory.change.Name;
import dev.ratchet.directory.change.Op;
import dev.ratchet.directory.change.Payload;
import dev.ratchet.model.Change;
import dev.ratchet.model.RunId;
import dev.ratchet.model.Stamp;
import java.util.Collections;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import java.util.function.Supplier;

/**
 * The threads that prepare slices. Until a method is fully compiled it counts its calls, and cores
 * that run it together spend most of their time passing the counter around. So in a new process one
 * thread encodes, and another sorts.
 */
final class Preparers implements AutoCloseable {
  /** About a second's work, by when the optimising compiler has done the hottest methods. */
  private static final long COLD_CHANGES = 300_000;

  /** The JVM first considers compiling a method after 512 calls. */
  private static final int REHEARSALS = 600;

  /** By this process, whose compiled code outlasts a store. */
  private static final AtomicLong CHANGES = new AtomicLong();

  private final int threads = Math.min(Runtime.getRuntime().availableProcessors(), 8);
  private final ExecutorService lone = pool(1);
  private final ExecutorService all = pool(threads);

  /** How many slices would be encoded at once. */
  int threads() {
    return CHANGES.get() < COLD_CHANGES ? 1 : threads;
  }

  CompletableFuture<Prepared> start(int changes, Supplier<Prepared> encode) {
    return CHANGES.getAndAdd(changes) < COLD_CHANGES
        ? CompletableFuture.supplyAsync(encode, lone).thenApplyAsync(Prepared::sort, all)
        : CompletableFuture.supplyAsync(() -> encode.get().sort(), all);
  }

  /** For other work that the writer can have done beside it. */
  Executor helpers() {
    return all;
  }

  /** Has a new process compile the encoding while it still dials its peers. Nothing is written. */
  void rehearse(Function<List<Change>, Prepared> encode) {
    if (CHANGES.compareAndSet(0, 1)) {
      lone.execute(() -> {
        Change change = sample();
        for (int i = 0; i < REHEARSALS; i++) {
          var _ = encode.apply(List.of(change));
        }
        encode.apply(Collections.nCopies(Prepared.SORTED_CHANGES, change)).sort();
      });
    }
  }

  /** The usual kinds of operation and edit. */
  private static Change sample() {
    byte[] value = "Sample".getBytes(UTF_8);
    List<Edit> attributes =
        List.of(
            new Edit.Value("objectClass", value, true),
            new Edit.Replace("cn", List.of(value)),
            new Edit.Replace("objectSid", List.of(value)));
    List<Op> ops =
        List.of(
            new Op.Add(101, new UUID(0, 0), new Name(100, "cn=a", "cn=a"), attributes),
            new Op.Modify(102, List.of(new Edit.Replace("userPassword", List.of(value)))),
            new Op.Modify(103, List.of(new Edit.Member(MemberKind.MEMBER, 102, true))),
            new Op.Delete(104));
    return new Change(new Stamp(1, 1, new RunId(1, 1), 1), 0, false, Payload.encode(ops));
  }

  private static ExecutorService pool(int threads) {
    return Executors.newFixedThreadPool(
        threads, Thread.ofPlatform().name("store-prepare-", 0).daemon().factory());
  }

  @Override
  public void close() {
    lone.shutdown();
    all.shutdown();
  }
}
