package dev.ratchet.directory;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.ratchet.directory.apply.BulkApplier;
import dev.ratchet.directory.apply.LayerExchange;
import dev.ratchet.directory.entry.Entry;
import dev.ratchet.directory.fixture.Fixture;
import dev.ratchet.directory.fixture.Transfers;
import dev.ratchet.directory.search.Access;
import dev.ratchet.directory.search.Cursor;
import dev.ratchet.directory.search.Scope;
import dev.ratchet.directory.verify.EntryDigests;
import dev.ratchet.directory.verify.KeySample;
import dev.ratchet.model.Change;
import dev.ratchet.model.ChangeBlock;
import dev.ratchet.model.Invariant;
import dev.ratchet.schema.Filter;
import dev.ratchet.schema.Types;
import dev.ratchet.store.StoreSettings;
import java.io.BufferedInputStream;
import java.io.DataInputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.atomic.LongAdder;
import java.util.concurrent.locks.LockSupport;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;

/**
 * Times the store alone, on a copy of a generated hospital's store, which it changes. Arguments:
 * the directory, memory in MiB, then any of these steps, or a filter.
 *
 * <pre>
 * save:FILE:CHANGES:MIX      writes a backlog; see {@link ShiftChanges.Mix}
 * bulk:FILE:CHANGES          applies one by the bulk path
 * live:FILE:CHANGES:BATCH    or by the live path
 * paced:SECONDS:RATE:MIX     applies so many changes a second, and reports every ten seconds
 * mount:DIRECTORY            mounts all layers of another copy
 * lookups:SECONDS, digest, digest:all-keys, merge, tidy, flush, serve
 * </pre>
 */
final class StoreBenchmark {
  private static final int REPORT_MILLIS = 10_000;

  private static long cpuNanos;

  private final Fixture store;
  private final Directory directory;

  private StoreBenchmark(Fixture store) {
    this.store = store;
    directory = store.directory;
  }

  public static void main(String[] args) throws IOException {
    long start = System.nanoTime();
    try (Fixture store =
        new Fixture(Path.of(args[0]), StoreSettings.forMemory(Long.parseLong(args[1]) << 20))) {
      report("open", 1, start);
      StoreBenchmark benchmark = new StoreBenchmark(store);
      for (String step : List.of(args).subList(2, args.length)) {
        benchmark.run(step);
      }
      System.out.println(store.directory.metrics());
      start = System.nanoTime();
    }
    report("close", 1, start);
  }

  private void run(String step) throws IOException {
    String[] words = step.split(":", -1);
    long start = System.nanoTime();
    switch (words[0]) {
      case "save" -> changes(words[3]).save(Path.of(words[1]), Long.parseLong(words[2]));
      case "bulk", "live" -> {
        long count = Long.parseLong(words[2]);
        try (var in =
            new DataInputStream(new BufferedInputStream(Files.newInputStream(Path.of(words[1]))))) {
          if (words[0].equals("bulk")) {
            bulk(in, count);
          } else {
            live(in, count, Integer.parseInt(words[3]));
          }
        }
        report(words[0], count, start);
      }
      case "digest" -> {
        long[] sum = {0};
        EntryDigests.scan(
            directory,
            0,
            Long.MAX_VALUE,
            UnaryOperator.identity(),
            words.length > 1 ? KeySample.ALL : new KeySample(0),
            ForkJoinPool.commonPool(),
            (_, hash) -> {
              sum[0] += hash;
              return true;
            });
        report("digest " + Long.toHexString(sum[0]), directory.size(), start);
      }
      case "lookups" -> lookups(Integer.parseInt(words[1]));
      case "paced" ->
          paced(Integer.parseInt(words[1]), Integer.parseInt(words[2]), changes(words[3]));
      case "merge" -> {
        directory.flush();
        directory.upkeep().mergeLayers();
        report(step, directory.appliedUsn(), start);
      }
      case "mount" -> mount(Path.of(words[1]));
      case "flush" -> directory.flush();
      case "serve" -> directory.serving();
      case "tidy" -> {
        long backlog = directory.metrics().get("untidied_changes");
        directory.tidy();
        report(step, backlog, start);
      }
      default -> IntStream.range(0, 3).forEach(_ -> search(step));
    }
  }

  private ShiftChanges changes(String mix) {
    return new ShiftChanges(store, ShiftChanges.Mix.valueOf(mix.toUpperCase(Locale.ROOT)));
  }

  private void mount(Path other) throws IOException {
    List<LayerExchange.Incoming> layers;
    long changes;
    try (Directory source = Directory.open(other, Fixture.SETTINGS)) {
      layers = Transfers.fetch(source, _ -> 0, directory);
      changes = source.appliedUsn();
    }
    long bytes =
        layers.stream()
            .mapToLong(layer -> directory.layers().incoming(layer.name()).toFile().length())
            .sum();
    var _ = cpuSeconds();
    long start = System.nanoTime();
    directory.layers().prepare(layers).join();
    report("prepare " + layers.size() + " layers, " + bytes / 1_000_000 + " MB", changes, start);
    start = System.nanoTime();
    directory
        .layers()
        .mount(layers, directory.appliedUsn() + 1, directory.appliedUsn() + changes)
        .join();
    report("mount", changes, start);
  }

  /** Keeps to the store's window, as a server does. */
  private void bulk(DataInputStream blocks, long count) throws IOException {
    BulkApplier bulk = directory.bulk();
    Queue<Map.Entry<CompletableFuture<Long>, Integer>> outstanding = new ArrayDeque<>();
    long weight = 0;
    for (long usn = directory.appliedUsn(), end = usn + count; usn < end; ) {
      ChangeBlock block = ShiftChanges.read(blocks);
      outstanding.add(Map.entry(bulk.add(usn + 1, block), block.weight()));
      usn += block.count();
      for (weight += block.weight();
          weight > bulk.window();
          weight -= outstanding.remove().getValue()) {
        outstanding.element().getKey().join();
      }
    }
    bulk.endPortion();
    outstanding.forEach(round -> round.getKey().join());
  }

  /** At most two batches are outstanding, as in a server. */
  private void live(DataInputStream blocks, long count, int batchSize) throws IOException {
    CompletableFuture<Void> previous = CompletableFuture.completedFuture(null);
    for (long usn = directory.appliedUsn(), end = usn + count; usn < end; ) {
      List<Change> changes = new ArrayList<>();
      while (changes.size() < Math.min(batchSize, end - usn)) {
        changes.addAll(ShiftChanges.read(blocks).changes());
      }
      CompletableFuture<Void> next = directory.apply(usn + 1, changes);
      usn += changes.size();
      previous.join();
      previous = next;
    }
    previous.join();
  }

  /** Each millisecond's changes are timed from when they fall due. */
  private void paced(int seconds, int rate, ShiftChanges changes) {
    long[] micros = new long[REPORT_MILLIS];
    long start = System.nanoTime();
    for (long millis = 0; millis < 1000L * seconds; ) {
      LockSupport.parkNanos(start + millis * 1_000_000 - System.nanoTime());
      long behind = (System.nanoTime() - start) / 1_000_000 - millis;
      int due =
          Math.clamp(behind + 1, 1, (int) Math.min(50, REPORT_MILLIS - millis % REPORT_MILLIS));
      directory.apply(directory.appliedUsn() + 1, changes.next(due * rate / 1000)).join();
      for (int i = 0; i < due; i++, millis++) {
        micros[(int) (millis % REPORT_MILLIS)] = (System.nanoTime() - start) / 1000 - millis * 1000;
      }
      if (millis % REPORT_MILLIS == 0) {
        Arrays.sort(micros);
        Map<String, Long> metrics = directory.metrics();
        System.out.printf(
            "%4d s: p50 %,d us, p99 %,d us, max %,d us; %,d unfolded in %d levels, %,d MB on disk, %.1f cores%n",
            millis / 1000,
            micros[micros.length / 2],
            micros[micros.length / 100 * 99],
            micros[micros.length - 1],
            metrics.get("untidied_changes"),
            directory.published().layers().depth(),
            metrics.get("disk_bytes") >> 20,
            cpuSeconds() * 1000 / REPORT_MILLIS);
      }
    }
  }

  /** Searches for uniformly chosen employee numbers on every core. */
  private void lookups(int seconds) {
    long users = directory.published().identity().importedEntries() * 3 / 4;
    long start = System.nanoTime();
    LongAdder found = new LongAdder();
    IntStream.range(0, Runtime.getRuntime().availableProcessors())
        .parallel()
        .forEach(_ -> {
          SplittableRandom keys = new SplittableRandom();
          while (System.nanoTime() - start < seconds * 1_000_000_000L) {
            byte[] value = ("e" + (10_000_000 + keys.nextLong(users))).getBytes(UTF_8);
            Filter filter = new Filter.Equal(Types.EMPLOYEE_NUMBER.attr(), value, value, null);
            Entry entry =
                directory
                    .search(directory.get(directory.base()), Scope.SUBTREE, filter, Access.ALL)
                    .next();
            Invariant.check(entry != null && entry.dnBytes().length > 0, "every user is found");
            found.increment();
          }
        });
    report("lookups", found.sum(), start);
  }

  /** Reads each match's members too. */
  private void search(String filter) {
    long start = System.nanoTime();
    Cursor cursor = store.cursor(directory.base().toString(), Scope.SUBTREE, filter);
    long found = 0;
    while (!cursor.done()) {
      Entry entry = cursor.next();
      if (entry != null && entry.dnBytes().length > 0) {
        found += 1 + entry.values(Types.MEMBER.attr()).size();
      }
    }
    report(filter + " (" + cursor.examined() + " read)", found, start);
  }

  private static void report(String what, long count, long startNanos) {
    double seconds = (System.nanoTime() - startNanos) / 1e9;
    System.out.printf(
        "%-40s %,12d in %9.4f s %,12.0f/s, %.2f s of CPU%n",
        what, count, seconds, count / seconds, cpuSeconds());
  }

  /** Of the whole process, since the last call. */
  private static double cpuSeconds() {
    long before = cpuNanos;
    cpuNanos = ProcessHandle.current().info().totalCpuDuration().orElseThrow().toNanos();
    return (cpuNanos - before) / 1e9;
  }
}
