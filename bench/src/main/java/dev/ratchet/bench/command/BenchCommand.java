package dev.ratchet.bench.command;

import picocli.CommandLine.Command;

/** {@code ratchet bench}. */
@Command(
    name = "bench",
    description = "Generate a hospital, put load on any LDAP servers, and check every answer.",
    synopsisSubcommandLabel = "COMMAND",
    subcommands = {
      GenerateCommand.class,
      BacklogCommand.class,
      ShiftCommand.class,
      SpeedCommand.class,
      WideCommand.class,
      Trials.Revert.class,
      Trials.ClientStorm.class,
      Trials.Clones.class,
      Trials.Witness.class,
      Trials.CutOff.class,
      Trials.PeerTraffic.class,
      Trials.Restart.class,
      Trials.Join.class,
      Probes.RejoinCommand.class,
      Probes.ResetCommand.class,
      Probes.SettleCommand.class,
      ReadBackCommand.class,
      Probes.TrafficCommand.class,
      Recordings.ReportCommand.class,
      Recordings.CheckCommand.class,
      Recordings.DigestCommand.class
    })
public final class BenchCommand {}
