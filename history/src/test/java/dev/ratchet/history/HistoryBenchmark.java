package dev.ratchet.history;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.ratchet.model.Change;
import dev.ratchet.model.RunId;
import dev.ratchet.model.Stamp;
import dev.ratchet.schema.Schema;
import dev.ratchet.state.change.Author;
import dev.ratchet.state.change.Edit;
import dev.ratchet.state.change.Op;
import dev.ratchet.state.change.Payload;
import dev.ratchet.state.change.Provenance;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;

/**
 * Fills a store with changes to 40M entries, of which a few change often, and times entries'
 * histories. Its arguments are a new folder, the number of changes, the servers that make them, and
 * the milliseconds that a thousand take.
 */
public final class HistoryBenchmark {
  private static final int ENTRIES = 40_000_000;
  private static final int STEP = 600;

  private HistoryBenchmark() {}

  public static void main(String[] arguments) throws IOException {
    Path folder = Files.createDirectory(Path.of(arguments[0]));
    long changes = Long.parseLong(arguments[1]) / STEP * STEP;
    long[] usns = new long[Integer.parseInt(arguments[2])];
    long pace = Long.parseLong(arguments[3]);
    Random random = new Random(1);
    Map<Long, Integer> watched = new HashMap<>();
    Duration before = cpu();
    try (HistoryStore store = new HistoryStore(folder)) {
      for (long made = 0; made < changes; ) {
        List<Change> step = new ArrayList<>();
        while (step.size() < STEP) {
          long entry = 100 + (long) (ENTRIES * Math.pow(random.nextDouble(), 2));
          int server = random.nextInt(usns.length);
          if (made < STEP || watched.containsKey(entry)) {
            watched.merge(entry, 1, Integer::sum);
          }
          step.add(
              change(
                  entry,
                  server,
                  ++usns[server],
                  1_800_000_000_000L + made++ * pace / 1000,
                  random));
        }
        store.record(step, made, Schema.standard());
      }
      System.out.printf(
          "%d ns of CPU and %d bytes a change%n",
          cpu().minus(before).toNanos() / changes, store.bytes() / changes);
    }
    try (HistoryStore store = new HistoryStore(folder)) {
      long[] micros =
          watched.entrySet().stream()
              .mapToLong(each -> time(store, each.getKey(), each.getValue()))
              .sorted()
              .toArray();
      System.out.printf(
          "an entry's history: median %d us, worst %d us%n",
          micros[micros.length / 2], micros[micros.length - 1]);
    }
  }

  private static long time(HistoryStore store, long entry, int expected) {
    long start = System.nanoTime();
    Page page = store.page(new Query(entry, null, 0, Long.MAX_VALUE, ""));
    if (page.events().size() != expected && page.cursor().isEmpty()) {
      throw new AssertionError(
          entry + " has " + page.events().size() + " of its " + expected + " events");
    }
    return (System.nanoTime() - start) / 1000;
  }

  private static Change change(long entry, int server, long usn, long millis, Random random) {
    Op op =
        new Op.Modify(
            entry,
            List.of(
                new Edit.Replace(
                    "title", List.of(("Grade " + random.nextInt(1000)).getBytes(UTF_8)))));
    Provenance.Prior old =
        new Provenance.Prior(
            0,
            Provenance.Prior.Kind.LISTED,
            List.of(("Grade " + random.nextInt(1000)).getBytes(UTF_8)));
    Provenance provenance =
        new Provenance(
            new Author(20 + random.nextInt(8), Author.Command.NONE),
            "ldap" + server,
            List.of(new Provenance.Overwritten(0, null, List.of(old))));
    RunId run = new RunId((server + 1) * 0x9E3779B97F4A7C15L, (server + 1) * 0xC2B2AE3D27D4EB4FL);
    return new Change(
        new Stamp(millis, millis, run, usn),
        usn - 1,
        false,
        Payload.encode(List.of(op), provenance));
  }

  private static Duration cpu() {
    return ProcessHandle.current().info().totalCpuDuration().orElseThrow();
  }
}
