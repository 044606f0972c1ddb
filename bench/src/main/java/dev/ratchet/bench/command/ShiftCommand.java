package dev.ratchet.bench.command;

import com.unboundid.ldap.sdk.LDAPException;
import dev.ratchet.bench.load.Load;
import dev.ratchet.bench.load.LoadTarget;
import dev.ratchet.bench.load.Workload;
import dev.ratchet.bench.probe.FinalCheck;
import dev.ratchet.bench.result.Recording;
import dev.ratchet.bench.result.RecordingFile;
import dev.ratchet.bench.result.Report;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "shift",
    description = "Play a shift change against any LDAP servers, and check the five promises.")
final class ShiftCommand implements Callable<Integer> {
  @Mixin final ServerOptions servers = new ServerOptions();
  @Mixin final RateOptions rates = new RateOptions();
  @Mixin final OutputOptions output = new OutputOptions();

  @Option(names = "--seconds", description = "After the warm-up (default: ${DEFAULT-VALUE}).")
  int seconds = 30;

  @Option(
      names = "--flat-out",
      description = "Keep the ratio of the rates, and go as fast as can be.")
  boolean flatOut;

  @Option(
      names = "--feeds",
      paramLabel = "N",
      description = "Pipeline the writes down N connections, as provisioning jobs do.")
  @Nullable Integer feeds;

  @Option(
      names = "--shard",
      paramLabel = "I/N",
      description = "This is process I of N, from 0. Each writes its own keys, at the full rates.")
  String shard = "0/1";

  @Option(
      names = "--start-at",
      paramLabel = "EPOCH_S",
      description = "Begin the warm-up at this second, as `date +%%s` counts.")
  @Nullable Long startAt;

  @Option(
      names = "--out",
      paramLabel = "FILE",
      description = "Record for `report` and `check`, and leave the promises to them.")
  @Nullable Path out;

  @Override
  public Integer call() throws IOException, LDAPException {
    if (!shard.matches("\\d{1,6}/\\d{1,6}")) {
      throw new IllegalArgumentException("--shard is written like 0/4");
    }
    int slash = shard.indexOf('/');
    int shards = Integer.parseInt(shard.substring(slash + 1));
    if (shards > 1 && out == null) {
      throw new IllegalArgumentException("--shard needs --out, so that `check` can see all shards");
    }
    LoadTarget target =
        servers.checkedTarget().asShard(Integer.parseInt(shard.substring(0, slash)), shards);
    if (out != null) {
      Files.write(out, new byte[0]); // A bad path is better found before the run than after it.
    }
    long now = Instant.now().getEpochSecond();
    if (startAt != null && startAt + rates.warmUp <= now) {
      throw new IllegalArgumentException("--start-at and the warm-up after it have passed");
    }
    long start = startAt == null ? now + 2 : Math.max(startAt, now + 1);
    int warmUp = rates.warmUp - (startAt == null ? 0 : (int) (start - startAt));
    System.err.printf("Running for %d s, after %d s of warm-up.%n", seconds, warmUp);
    Recording recording;
    try (Load load = new Load(target, workload(), start, warmUp, seconds)) {
      recording = load.await();
    }
    Report report =
        new Report()
            .remark("mix", Workload.SHIFT_CHANGE + "; " + servers.hospital.passwords.description())
            .load(recording);
    if (out == null) {
      report.verdicts(FinalCheck.run(target, recording.history(), Integer.MAX_VALUE));
    } else {
      RecordingFile.write(recording, out);
    }
    return output.print(report);
  }

  private Workload workload() {
    if (flatOut && rates.writes <= 0) {
      throw new IllegalArgumentException("--flat-out needs --writes above 0");
    }
    if (flatOut && feeds != null) {
      throw new IllegalArgumentException("give either --flat-out or --feeds");
    }
    Workload workload =
        flatOut
            ? Workload.shiftChangeFlatOut(rates.reads() / rates.writes, rates.sessions)
            : feeds != null
                ? Workload.fedShiftChange(rates.writes, feeds, rates.reads(), rates.sessions)
                : Workload.shiftChange(rates.writes, rates.reads(), rates.sessions);
    return workload.withUnevenKeys(!rates.uniform);
  }
}
