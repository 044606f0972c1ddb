package dev.ratchet.simulator.trial;

import dev.ratchet.simulator.world.Scheduler;
import java.io.PrintWriter;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** {@code ratchet simulate scale}. */
@Command(
    name = "scale",
    description = "Print simulated traffic and delays for a large cluster under load.")
@SuppressWarnings("NullAway.Init")
public final class ScaleCommand implements Callable<Integer> {
  private static final int MOST_SERVERS = 1000;
  private static final int MOST_WEEKS = 520;

  @Spec CommandSpec spec;

  @Parameters(
      paramLabel = "TRIAL",
      description =
          "steady, reset, revert, witness, parent, clones, cut-off, retired, power-cut or routine (default: all).")
  List<String> names = List.of();

  @Option(names = "--servers", paramLabel = "N", description = "Default: 320.")
  int servers = 320;

  @Option(names = "--sites", paramLabel = "N", description = "Default: 14.")
  int sites = 14;

  @Option(
      names = "--wan-ms",
      paramLabel = "MS",
      description = "Round trip between sites (default: 40).")
  int wanMillis = 40;

  @Option(
      names = "--regions",
      paramLabel = "N",
      description = "Groups of sites that are 6 ms apart (default: every site by itself).")
  int regions = Integer.MAX_VALUE;

  @Option(names = "--writes", paramLabel = "N", description = "Writes a second (default: 3000).")
  int writes = 3000;

  @Option(names = "--seconds", paramLabel = "N", description = "Simulated load (default: 5).")
  int seconds = 5;

  @Option(names = "--weeks", paramLabel = "N", description = "Of the routine (default: 10).")
  int weeks = 10;

  @Option(
      names = "--rest",
      paramLabel = "N",
      description = "Seconds between the founding and the trial (default: 45).")
  int rest = BusyCluster.REST_SECONDS;

  @Option(names = "--seed", paramLabel = "N", description = "Default: 1.")
  long seed = 1;

  @Override
  public Integer call() {
    if (servers < 3 || servers > MOST_SERVERS || sites < 1 || sites > servers) {
      throw new ParameterException(
          spec.commandLine(), "use 3 to " + MOST_SERVERS + " servers, and at most as many sites");
    }
    if (wanMillis < 1 || regions < 1 || writes < 1 || writes > 100_000 || seconds < 1 || rest < 1) {
      throw new ParameterException(
          spec.commandLine(),
          "--wan-ms, --regions, --rest, --seconds and --writes (up to 100000) must be positive");
    }
    if (weeks < 1 || weeks > MOST_WEEKS) {
      throw new ParameterException(spec.commandLine(), "use 1 to " + MOST_WEEKS + " weeks");
    }
    List<ScaleTrials> trials =
        names.isEmpty() ? List.of(ScaleTrials.values()) : names.stream().map(this::trial).toList();
    PrintWriter out = spec.commandLine().getOut();
    out.printf(
        "Simulated: %d servers in %d sites, %d ms round trip, %d writes/s for %d s%n",
        servers, sites, wanMillis, writes, seconds);
    BusyCluster.Shape shape =
        new BusyCluster.Shape(servers, sites, regions, wanMillis, writes, rest, seed);
    for (ScaleTrials trial : trials) {
      out.print(name(trial) + "\n" + trial.run(shape, seconds * Scheduler.SECOND, weeks).indent(2));
      out.flush();
    }
    return 0;
  }

  private ScaleTrials trial(String name) {
    return Arrays.stream(ScaleTrials.values())
        .filter(trial -> name(trial).equals(name))
        .findFirst()
        .orElseThrow(() -> new ParameterException(spec.commandLine(), "no trial is named " + name));
  }

  private static String name(ScaleTrials trial) {
    return trial.name().toLowerCase(Locale.ROOT).replace('_', '-');
  }
}
