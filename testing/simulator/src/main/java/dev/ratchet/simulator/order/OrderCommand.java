package dev.ratchet.simulator.order;

import dev.ratchet.simulator.world.Violation;
import java.io.PrintWriter;
import java.util.concurrent.Callable;
import java.util.stream.LongStream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** {@code ./ratchet simulate order}. */
@Command(
    name = "order",
    description = "Race plain and conditional writes, and check that one order explains them.")
@SuppressWarnings("NullAway.Init")
public final class OrderCommand implements Callable<Integer> {
  @Spec CommandSpec spec;

  @Option(names = "--seed", paramLabel = "N", description = "The first seed (default: 1).")
  long seed = 1;

  @Option(names = "--seeds", paramLabel = "N", description = "How many to run (default: 1000).")
  long seeds = 1000;

  @Option(names = "--trace", description = "Run one seed, and print its faults and requests.")
  boolean trace;

  @Option(names = "--messages", description = "Trace, with every message as well.")
  boolean messages;

  @Override
  public Integer call() {
    long count = trace || messages ? 1 : seeds;
    long failed = LongStream.range(seed, seed + count).parallel().filter(this::fails).count();
    spec.commandLine().getOut().printf("%,d seeds, %,d failed%n", count, failed);
    return failed == 0 ? 0 : 1;
  }

  private boolean fails(long each) {
    PrintWriter out = spec.commandLine().getOut();
    OrderSeed races = new OrderSeed(each);
    try {
      (trace || messages ? races.tracing(out::println, messages) : races).run();
      return false;
    } catch (Violation e) {
      out.printf("%s%n    ./ratchet simulate order --seed %d --trace%n", e.getMessage(), each);
      return true;
    }
  }
}
