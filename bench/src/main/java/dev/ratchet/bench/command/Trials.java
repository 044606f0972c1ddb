package dev.ratchet.bench.command;

import com.unboundid.ldap.sdk.LDAPException;
import dev.ratchet.bench.result.Report;
import dev.ratchet.bench.trial.Scenarios;
import dev.ratchet.bench.trial.Storm;
import dev.ratchet.bench.trial.Trial;
import dev.ratchet.lab.HostLimits;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The commands that do something to a lab during a shift change. */
final class Trials {
  private static final String BACKLOG = "Changes written flat out first (${DEFAULT-VALUE}).";

  private Trials() {}

  abstract static class TrialCommand implements Callable<Integer> {
    @Mixin final LabOptions lab = new LabOptions();
    @Mixin final RateOptions rates = new RateOptions();
    @Mixin final OutputOptions output = new OutputOptions();

    abstract Report run(Trial trial) throws IOException, LDAPException;

    @Override
    public Integer call() throws IOException, LDAPException {
      return output.print(lab.run(rates.shift(), System.err::println, this::run));
    }
  }

  /** A trial that starts from a snapshot which lacks a backlog. */
  abstract static class LagCommand extends TrialCommand {
    @Option(names = "--backlog", description = BACKLOG)
    long backlog;

    @Option(names = "--generate", description = "Put the backlog straight into a journal.")
    boolean generated;

    Scenarios.Lag lag() {
      return new Scenarios.Lag(backlog, generated);
    }
  }

  @Command(name = "revert", description = "Trial: revert a server that has fallen behind.")
  static final class Revert extends LagCommand {

    @Option(names = "--seconds", description = "Of shift change to lose (${DEFAULT-VALUE}).")
    int seconds = 60;

    @Option(names = "--cold", description = "Take the reverted disk out of the page cache.")
    boolean cold;

    @Option(
        names = "--under",
        paramLabel = "SCRIPT",
        description = "Start the reverted server through this script, to cap it.")
    @Nullable Path under;

    @Override
    Report run(Trial trial) throws IOException, LDAPException {
      return Scenarios.revert(
          trial,
          lag(),
          seconds,
          new HostLimits(
              cold, under == null ? List.of() : List.of(under.toAbsolutePath().toString())));
    }
  }

  @Command(name = "storm", description = "Trial: all clients come to a reverted server at once.")
  static final class ClientStorm extends TrialCommand {
    @Option(names = "--gate", description = "Seconds to hold it at its gate (${DEFAULT-VALUE}).")
    int gateSeconds;

    ClientStorm() {
      rates.writes = 1_000;
      rates.reads = 5_000.0;
      rates.sessions = 192;
    }

    @Override
    Report run(Trial trial) throws IOException, LDAPException {
      return Storm.run(trial, gateSeconds);
    }
  }

  @Command(name = "clones", description = "Trial: start many clones of one old image together.")
  static final class Clones extends LagCommand {
    @Option(names = "--clones", description = "Default: ${DEFAULT-VALUE}.")
    int clones = 30;

    Clones() {
      backlog = 1_000_000;
    }

    @Override
    Report run(Trial trial) throws IOException, LDAPException {
      return Scenarios.clones(trial, clones, lag());
    }
  }

  @Command(name = "witness", description = "Trial: kill or freeze a writing server's witnesses.")
  static final class Witness extends TrialCommand {
    @Option(names = "--freeze", description = "Pause them instead of killing them.")
    boolean freeze;

    @Override
    Report run(Trial trial) throws IOException {
      return Scenarios.witness(trial, freeze);
    }
  }

  @Command(name = "cut-off", description = "Trial: cut a site off while both sides write.")
  static final class CutOff extends LagCommand {

    @Option(names = "--seconds", description = "Of shift change while cut (${DEFAULT-VALUE}).")
    int seconds = 600;

    CutOff() {
      lab.servers = 4;
      lab.sites = 2;
    }

    @Override
    Report run(Trial trial) throws IOException {
      return Scenarios.cutOff(trial, lag(), seconds);
    }
  }

  @Command(
      name = "traffic",
      description = "Trial: count what a load and a revert make peers fetch.")
  static final class PeerTraffic extends TrialCommand {
    @Option(names = "--seconds", description = "For each count (default: ${DEFAULT-VALUE}).")
    int seconds = 20;

    @Override
    Report run(Trial trial) throws IOException, LDAPException {
      return Scenarios.traffic(trial, seconds);
    }
  }

  @Command(name = "restart", description = "Trial: restart each server in turn.")
  static final class Restart extends TrialCommand {
    @Override
    Report run(Trial trial) throws IOException, LDAPException {
      return Scenarios.restart(trial);
    }
  }

  @Command(name = "join", description = "Trial: add a server with an empty disk.")
  static final class Join extends TrialCommand {
    @Override
    Report run(Trial trial) throws IOException {
      return Scenarios.join(trial);
    }
  }
}
