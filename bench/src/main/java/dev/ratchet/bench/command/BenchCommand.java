package dev.ratchet.bench.command;

import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.ScopeType;

/** {@code ratchet bench}. */
@Command(
    name = "bench",
    description = "Generate a hospital, put load on any LDAP servers, and check every answer.",
    subcommands = {GenerateCommand.class})
public final class BenchCommand {
  @Option(
      names = {"-h", "--help"},
      usageHelp = true,
      scope = ScopeType.INHERIT,
      description = "Show this help.")
  boolean help;
}
