package dev.ratchet.bench.command;

import com.unboundid.ldap.sdk.LDAPException;
import dev.ratchet.bench.hospital.HospitalLdif;
import dev.ratchet.bench.load.LoadTarget;
import dev.ratchet.bench.result.Report;
import dev.ratchet.bench.trial.Trial;
import dev.ratchet.client.Dialer;
import dev.ratchet.client.Servers;
import dev.ratchet.lab.Lab;
import dev.ratchet.lab.LabSpec;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The lab that a trial runs in: the user's own, or one that is made for it and then removed. */
final class LabOptions {
  /** A trial's steps. */
  interface Scenario {
    Report run(Trial trial) throws IOException, LDAPException;
  }

  @Mixin final HospitalOptions hospital = new HospitalOptions();

  @Option(
      names = "--lab",
      paramLabel = "DIR",
      description = "Use this lab, or make it, and leave it up. Default: a temporary one.")
  @Nullable Path kept;

  @Option(names = "--servers", paramLabel = "N", description = "Default: ${DEFAULT-VALUE}.")
  int servers = 3;

  @Option(names = "--sites", paramLabel = "K", description = "Default: ${DEFAULT-VALUE}.")
  int sites = 1;

  @Option(names = "--base-port", paramLabel = "P", description = "Default: a free range.")
  int basePort;

  @Option(
      names = "--cpus",
      split = "/",
      paramLabel = "LIST",
      description = "Pin the servers in turn, as in 0-3/4-7/8-11.")
  List<String> cpus = new ArrayList<>();

  @Option(names = "--threads", paramLabel = "N", description = "Threads that generate the load.")
  int threads = LoadTarget.defaultThreads();

  @Option(
      names = "--scan",
      paramLabel = "N",
      description = "Read only N replicas whole at the end.")
  int scans = Integer.MAX_VALUE;

  @Option(
      names = "--release",
      paramLabel = "DIR",
      description = "Run the servers from DIR/bin/ratchet, to put another build under this load.")
  @Nullable Path release;

  Report run(Trial.Shift shift, Consumer<String> narrator, Scenario scenario)
      throws IOException, LDAPException {
    if (release != null) {
      System.setProperty("ratchet.home", release.toRealPath().toString());
    }
    if (kept != null) {
      return runIn(kept, shift, narrator, scenario);
    }
    Path directory = Files.createTempDirectory("ratchet-");
    Thread onInterrupt = new Thread(() -> remove(directory));
    Runtime.getRuntime().addShutdownHook(onInterrupt);
    try {
      return runIn(directory, shift, narrator, scenario);
    } finally {
      remove(directory);
    }
  }

  private Report runIn(
      Path directory, Trial.Shift shift, Consumer<String> narrator, Scenario scenario)
      throws IOException, LDAPException {
    Path ldif = Files.createDirectories(directory).resolve("hospital.ldif");
    LabSpec spec = new LabSpec(servers, sites, ldif, List.of(), basePort, cpus, Map.of(), false);
    Lab lab;
    try {
      if (!Lab.exists(directory)) {
        narrator.accept("Importing a hospital of %,d entries.".formatted(hospital.entries));
        HospitalLdif.write(hospital.hospital(), ldif);
      }
      lab = Lab.up(directory, spec);
    } finally {
      Files.deleteIfExists(ldif);
    }
    Servers all = new Servers(Trial.urls(lab.servers()), List.of());
    Dialer dialer = new Dialer(lab.adminDn(), lab.adminPassword());
    LoadTarget target = new LoadTarget(hospital.hospital(), all, dialer, threads, 0, 1);
    try (Trial trial = new Trial(lab, ServerOptions.checked(target), shift, scans, narrator)) {
      return scenario.run(trial);
    }
  }

  private static synchronized void remove(Path directory) {
    try {
      if (Lab.exists(directory)) {
        Lab.open(directory).destroy();
      } else {
        Files.deleteIfExists(directory.resolve("hospital.ldif"));
        Files.deleteIfExists(directory);
      }
    } catch (IOException e) {
      System.err.println("Could not remove " + directory + ": " + e);
    }
  }
}
