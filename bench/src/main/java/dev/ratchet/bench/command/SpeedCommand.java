package dev.ratchet.bench.command;

import com.unboundid.ldap.sdk.LDAPException;
import dev.ratchet.bench.load.LoadTarget;
import dev.ratchet.bench.result.Report;
import dev.ratchet.bench.speed.Speed;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "speed",
    description = {
      "Measure searches, sign-ins and writes on any LDAP servers, checking every answer.",
      "Reads go to the first server. Writes go to all, and are resets to an {SSHA} value."
    })
final class SpeedCommand implements Callable<Integer> {
  @Mixin final ServerOptions servers = new ServerOptions();
  @Mixin final OutputOptions output = new OutputOptions();

  @Parameters(
      paramLabel = "CASE",
      description = "${COMPLETION-CANDIDATES} (default: all; TLS only with a CA).")
  List<Speed.Case> cases = new ArrayList<>();

  @Option(names = "--seconds", description = "For each case (default: ${DEFAULT-VALUE}).")
  int seconds = 10;

  @Option(names = "--warm-up", description = "Seconds before each (default: ${DEFAULT-VALUE}).")
  int warmUp = 5;

  @Option(names = "--sessions", description = "Default: ${DEFAULT-VALUE}.")
  int sessions = 64;

  @Option(names = "--writers", description = "Sessions for flat-out writes (${DEFAULT-VALUE}).")
  int writers = 192;

  @Option(names = "--depth", description = "Pipelined searches a session (${DEFAULT-VALUE}).")
  int depth = 16;

  @Option(names = "--writes", description = "A second, in the latency cases (${DEFAULT-VALUE}).")
  double writes = 3_000;

  @Option(names = "--uneven", description = "Choose keys by Zipf's law, instead of evenly.")
  boolean uneven;

  @Override
  public Integer call() throws IOException, LDAPException {
    LoadTarget target = servers.checkedTarget();
    List<Speed.Case> chosen =
        new ArrayList<>(cases.isEmpty() ? List.of(Speed.Case.values()) : cases);
    if (cases.isEmpty() && target.dialer().caFile() == null) {
      chosen.remove(Speed.Case.SIGN_IN_TLS);
    }
    Report report = new Report();
    var settings = new Speed.Settings(sessions, writers, depth, writes, warmUp, seconds);
    Speed speed = new Speed(target, settings, uneven, report);
    for (Speed.Case next : chosen) {
      System.err.println("Measuring " + next);
      speed.run(next);
    }
    return output.print(report);
  }
}
