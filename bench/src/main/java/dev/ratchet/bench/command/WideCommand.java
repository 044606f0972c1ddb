package dev.ratchet.bench.command;

import com.unboundid.ldap.sdk.LDAPException;
import dev.ratchet.bench.speed.Wide;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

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

  @Option(names = "--seconds", description = "Of repeats for each (default: ${DEFAULT-VALUE}).")
  double seconds = 2;

  @Override
  public Integer call() throws IOException, LDAPException {
    if (size < 1) {
      throw new IllegalArgumentException("--size must be at least 1");
    }
    Duration budget = Duration.ofMillis((long) (seconds * 1_000));
    return output.print(Wide.run(servers.checkedTarget(), size, budget));
  }
}
