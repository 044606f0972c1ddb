package dev.ratchet.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ratchet.simulator.explore.Fault;
import dev.ratchet.simulator.explore.Simulation;
import dev.ratchet.simulator.explore.Simulation.Report;
import dev.ratchet.simulator.explore.Tally;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Isolated;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.FieldSource;
import picocli.CommandLine;

@Isolated("Its seeds would queue behind every other test, within its own time limit.")
class RandomSeedsTest {
  private static CompletableFuture<Report> larger;
  static List<CompletableFuture<Void>> stories;

  /** Each test waits mostly for one long seed, so they all run side by side. */
  @BeforeAll
  static void start() {
    Executor threads = task -> Thread.ofPlatform().start(task);
    larger = CompletableFuture.supplyAsync(() -> run(1, 60), threads);
    stories =
        LongStream.rangeClosed(1, 10)
            .mapToObj(seed -> CompletableFuture.runAsync(() -> tellTwice(seed, threads), threads))
            .toList();
  }

  @Test
  void firstSeedsKeepEveryPromise() {
    Tally tally = new Tally();
    LongStream.rangeClosed(1, 500)
        .parallel()
        .mapToObj(seed -> run(seed, Simulation.ANY_SIZE))
        .forEachOrdered(tally::add);

    assertThat(tally.faults()).containsOnlyKeys(Fault.values());
  }

  @Test
  void aLargerClusterKeepsEveryPromise() throws Exception {
    assertThat(larger.get().servers()).isEqualTo(60);
  }

  @ParameterizedTest
  @FieldSource("stories")
  void oneSeedTellsTheSameStoryTwice(CompletableFuture<Void> story) throws Exception {
    story.get();
  }

  private static void tellTwice(long seed, Executor threads) {
    List<String> first = new ArrayList<>();
    List<String> second = new ArrayList<>();
    List<CompletableFuture<Report>> runs =
        Stream.of(
                new Simulation(seed, Simulation.ANY_SIZE).tracing(first::add, true),
                new Simulation(seed, Simulation.ANY_SIZE).tracing(second::add, true),
                new Simulation(seed, Simulation.ANY_SIZE))
            .map(simulation -> CompletableFuture.supplyAsync(simulation::run, threads))
            .toList();
    List<Report> reports = runs.stream().map(CompletableFuture::join).toList();

    assertThat(second).as("seed %d", seed).isNotEmpty().isEqualTo(first);
    assertThat(reports.getLast().violation()).isNull();
    assertThat(reports.getLast()).as("tracing changes nothing").isEqualTo(reports.getFirst());
  }

  @Test
  void theCommandsReportAndRefuseBadSizes() {
    assertThat(simulate(0, "--seed 7 --trace")).contains("SERVING", "no checker failed");
    assertThat(simulate(0, "scale steady reset --servers 9 --sites 3 --seconds 1 --writes 300"))
        .contains("2.00 WAN crossings a write", "and 0 changes that they held");
    assertThat(simulate(2, "--servers 1")).contains("--servers must be from 2");
    assertThat(simulate(2, "scale warp")).contains("no trial is named warp");
  }

  private static Report run(long seed, int servers) {
    Report report = new Simulation(seed, servers).run();
    if (report.violation() != null) {
      report.violation().addSuppressed(new AssertionError("replay: " + report.replayCommand()));
      throw report.violation();
    }
    return report;
  }

  private static String simulate(int status, String arguments) {
    StringWriter text = new StringWriter();
    PrintWriter out = new PrintWriter(text);
    CommandLine command = SimulateCommand.commandLine().setOut(out).setErr(out);
    assertThat(command.execute(arguments.split(" "))).isEqualTo(status);
    return text.toString();
  }
}
