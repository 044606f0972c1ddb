package dev.ratchet.bench.command;

import com.unboundid.ldap.sdk.LDAPException;
import dev.ratchet.bench.probe.Clock;
import dev.ratchet.bench.result.Report;
import dev.ratchet.bench.trial.Demo;
import java.io.IOException;
import java.io.PrintStream;
import java.time.Instant;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code ratchet demo}. Its defaults grow with the machine, from 2 cores up. */
@Command(
    name = "demo",
    description = "Revert and clone servers during a shift change, and check the five promises.")
public final class DemoCommand implements Callable<Integer> {
  private final int cores = Runtime.getRuntime().availableProcessors();

  @Mixin final LabOptions lab = new LabOptions();
  @Mixin final RateOptions rates = new RateOptions(Math.min(10 * cores, 300), 32, 5);
  @Mixin final OutputOptions output = new OutputOptions();

  @Option(names = "--clones", paramLabel = "N", description = "Default: ${DEFAULT-VALUE}.")
  int clones = Math.clamp(cores / 2, 2, 4);

  @Option(names = "--seconds", description = "Around each fault (default: ${DEFAULT-VALUE}).")
  int seconds = 8;

  public DemoCommand() {
    lab.hospital.entries = 20_000;
  }

  @Override
  public Integer call() throws IOException, LDAPException {
    Instant start = Instant.now();
    PrintStream story = output.json ? System.err : System.out;
    Report report =
        lab.run(
            rates.shift(),
            line -> story.printf("%5.1f s  %s%n", Clock.secondsSince(start), line),
            trial -> Demo.run(trial, clones, seconds));
    story.println();
    return output.print(report);
  }
}
