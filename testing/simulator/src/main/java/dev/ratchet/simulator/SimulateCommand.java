package dev.ratchet.simulator;

import dev.ratchet.simulator.explore.Simulation;
import dev.ratchet.simulator.explore.Simulation.Report;
import dev.ratchet.simulator.explore.Tally;
import dev.ratchet.simulator.order.OrderCommand;
import dev.ratchet.simulator.trial.AgeCommand;
import dev.ratchet.simulator.trial.RoundCommand;
import dev.ratchet.simulator.trial.ScaleCommand;
import dev.ratchet.simulator.world.Violation;
import java.io.PrintWriter;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicLong;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.ScopeType;
import picocli.CommandLine.Spec;

/** {@code ./ratchet simulate}, which only a checkout has. */
@Command(
    name = "./ratchet simulate",
    subcommands = {OrderCommand.class, ScaleCommand.class, RoundCommand.class, AgeCommand.class},
    description = "Run the replication code through seeded random faults, checking each promise.")
@SuppressWarnings("NullAway.Init")
public final class SimulateCommand implements Callable<Integer> {
  private static final int MOST_SERVERS = 1000;
  private static final int SHOWN_PER_CHECKER = 10;
  private static final int PROGRESS_EVERY_SEEDS = 5000;

  @Spec CommandSpec spec;

  @Option(names = "--seed", paramLabel = "N", description = "The first seed (default: 1).")
  long seed = 1;

  @Option(
      names = "--seeds",
      paramLabel = "N",
      description = "How many seeds to run (default: 1000, or 1 with --trace).")
  long seeds = -1;

  @Option(
      names = "--servers",
      paramLabel = "N",
      description = "Servers at the start (default: each seed chooses 3 to 40).")
  int servers = Simulation.ANY_SIZE;

  @Option(names = "--threads", paramLabel = "N", description = "Default: one for each core.")
  int threads = Runtime.getRuntime().availableProcessors();

  @Option(names = "--trace", description = "Print each fault and each server's notices.")
  boolean trace;

  @Option(names = "--messages", description = "Trace, with every message as well.")
  boolean messages;

  @Option(
      names = {"-h", "--help"},
      usageHelp = true,
      scope = ScopeType.INHERIT,
      description = "Show this help.")
  boolean help;

  public static void main(String[] args) {
    System.exit(commandLine().execute(args));
  }

  static CommandLine commandLine() {
    return new CommandLine(new SimulateCommand())
        .setExpandAtFiles(false)
        .setCaseInsensitiveEnumValuesAllowed(true)
        .setUsageHelpWidth(100);
  }

  @Override
  public Integer call() throws InterruptedException, ExecutionException {
    boolean tracing = trace || messages;
    long count = seeds != -1 ? seeds : tracing ? 1 : 1000;
    if (count < 1 || threads < 1) {
      throw new ParameterException(spec.commandLine(), "--seeds and --threads must be at least 1");
    }
    if (servers != Simulation.ANY_SIZE && (servers < 2 || servers > MOST_SERVERS)) {
      throw new ParameterException(
          spec.commandLine(), "--servers must be from 2 to " + MOST_SERVERS);
    }
    Tally tally = new Tally();
    AtomicLong taken = new AtomicLong();
    long began = System.nanoTime();
    try (ExecutorService pool = Executors.newFixedThreadPool(threads)) {
      List<Future<?>> workers = new ArrayList<>();
      for (int i = tracing ? 1 : threads; i > 0; i--) {
        workers.add(pool.submit(() -> work(taken, count, tally, began)));
      }
      for (Future<?> worker : workers) {
        worker.get();
      }
    }
    PrintWriter out = spec.commandLine().getOut();
    out.println(tally.summary());
    Map<String, Integer> shown = new HashMap<>();
    for (Report report : tally.failures()) {
      Violation violation = report.violation();
      if (violation != null
          && shown.merge(violation.checker(), 1, Integer::sum) <= SHOWN_PER_CHECKER) {
        describe(violation, report, out);
      }
    }
    spec.commandLine().getErr().printf("took %.1f s%n", secondsSince(began));
    return tally.failures().isEmpty() ? 0 : 1;
  }

  private void work(AtomicLong taken, long count, Tally tally, long began) {
    for (long i = taken.getAndIncrement(); i < count; i = taken.getAndIncrement()) {
      Simulation simulation = new Simulation(seed + i, servers);
      if (trace || messages) {
        simulation.tracing(spec.commandLine().getOut()::println, messages);
      }
      Report report = simulation.run();
      long done = tally.add(report);
      if (report.violation() != null && count > PROGRESS_EVERY_SEEDS) {
        spec.commandLine()
            .getErr()
            .println("failed: " + report.replayCommand() + " " + report.violation().getMessage());
      }
      if (done % PROGRESS_EVERY_SEEDS == 0) {
        spec.commandLine()
            .getErr()
            .printf(
                "%,d seeds in %.0f s, %d failed%n",
                done, secondsSince(began), tally.failures().size());
      }
    }
  }

  private static double secondsSince(long nanos) {
    return (System.nanoTime() - nanos) / 1e9;
  }

  private void describe(Violation violation, Report report, PrintWriter out) {
    out.println(violation.getMessage() + "\n    " + report.replayCommand());
    if ((trace || messages) && violation.checker().equals(Violation.CORE_STAYS_SOUND)) {
      (violation.getCause() == null ? violation : violation.getCause()).printStackTrace(out);
    }
  }
}
