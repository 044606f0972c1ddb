package dev.ratchet.bench.command;

import com.unboundid.ldap.sdk.LDAPException;
import dev.ratchet.bench.speed.Wide;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.function.Consumer;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "wide",
    description = "Time large groups, nesting, substrings, paging, subtrees and password changes.")
final class WideCommand implements Callable<Integer> {
  @Mixin final ServerOptions servers = new ServerOptions();
  @Mixin final OutputOptions output = new OutputOptions();

  @Option(
      names = "--size",
      description = "Terms in an OR, one person's groups, a subtree (default: ${DEFAULT-VALUE}).")
  int size = 1_000;

  @Option(names = "--members", description = "Of the new group (default: ${DEFAULT-VALUE}).")
  int members = 100_000;

  @Parameters(paramLabel = "PART", description = "${COMPLETION-CANDIDATES} (default: all).")
  List<Wide.Part> parts = new ArrayList<>();

  @Option(names = "--seconds", description = "Of repeats for each (default: ${DEFAULT-VALUE}).")
  double seconds = 2;

  @Override
  public Integer call() throws IOException, LDAPException {
    if (size < 1 || members < 2) {
      throw new IllegalArgumentException("--size must be at least 1, and --members at least 2");
    }
    Duration budget = Duration.ofMillis((long) (seconds * 1_000));
    List<Wide.Part> chosen = parts.isEmpty() ? List.of(Wide.Part.values()) : parts;
    Consumer<String> progress = name -> System.err.println("Measuring " + name);
    return output.print(Wide.run(servers.checkedTarget(), chosen, size, members, budget, progress));
  }
}
