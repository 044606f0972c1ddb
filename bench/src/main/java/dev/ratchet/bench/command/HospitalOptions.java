package dev.ratchet.bench.command;

import dev.ratchet.bench.hospital.Hospital;
import dev.ratchet.bench.hospital.PasswordScheme;
import picocli.CommandLine.Option;

/** Names a hospital. A load must be given the same values as the generator was. */
final class HospitalOptions {
  @Option(
      names = "--entries",
      paramLabel = "N",
      description = "Entries in the hospital (default: ${DEFAULT-VALUE}).")
  int entries = 100_000;

  @Option(names = "--seed", description = "The hospital's seed (default: ${DEFAULT-VALUE}).")
  long seed = 1;

  @Option(
      names = "--passwords",
      paramLabel = "SCHEME",
      description = "One of ${COMPLETION-CANDIDATES} (default: ${DEFAULT-VALUE}).")
  PasswordScheme passwords = PasswordScheme.SSHA;

  @Option(
      names = "--realistic",
      description = "Varied attributes and photos; in a backlog also real times.")
  boolean realistic;

  Hospital hospital() {
    return new Hospital(seed, entries, passwords, realistic);
  }
}
