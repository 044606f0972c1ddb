package dev.ratchet.bench.trial;

import com.unboundid.ldap.sdk.LDAPException;
import dev.ratchet.bench.load.Load;
import dev.ratchet.bench.load.LoadTarget;
import dev.ratchet.bench.load.Workload;
import dev.ratchet.bench.result.Kind;
import dev.ratchet.bench.result.Recording;
import dev.ratchet.bench.result.Report;
import dev.ratchet.bench.result.Series;
import dev.ratchet.client.Dialer;
import dev.ratchet.lab.LabServer;
import java.io.IOException;
import java.time.Instant;
import java.util.List;

/**
 * All clients connect to one server at once, over StartTLS: first while it is warm, and then as
 * soon as it has saved a write after a revert. The writes go to the other servers throughout.
 */
public final class Storm {
  private static final int SECONDS = 4;

  private final Trial trial;
  private final LabServer server;
  private final LoadTarget target;
  private final Workload reads;

  private Storm(Trial trial) throws IOException {
    this.trial = trial;
    server = trial.lab.servers().getLast();
    Dialer plain = trial.target().dialer();
    target =
        trial
            .target()
            .only(Trial.urls(List.of(server)))
            .through(
                new Dialer(
                    plain.bindDn(),
                    plain.password(),
                    trial.lab.credentials().resolve("ca.crt"),
                    true,
                    plain.timeout()));
    reads =
        Workload.shiftChange(0, trial.shift.readsPerSecond(), trial.shift.sessions())
            .withUnevenKeys(trial.shift.unevenKeys());
  }

  /** A cut holds the server at its gate for {@code gateSeconds}, as a long transfer would. */
  public static Report run(Trial trial, int gateSeconds) throws IOException, LDAPException {
    Storm storm = new Storm(trial);
    List<LabServer> servers = trial.lab.servers();
    trial.startShift(List.of(servers.subList(0, servers.size() - 1)), 0);
    Load.run(storm.target, storm.reads, 0, 2 * trial.shift.warmUp() + 1);
    double warm = storm.measure("warm");
    trial.snapshot(storm.server);
    trial.revertBehindCut(storm.server, gateSeconds);
    trial.report.figure("reverted_to_warm", storm.measure("reverted") / warm);
    return trial.finish();
  }

  private double measure(String name) {
    long start = Instant.now().getEpochSecond();
    Recording recording;
    try (Load load = new Load(target, reads, start, 0, SECONDS)) {
      recording = load.await();
    }
    if (recording.wrongAnswers() > 0) {
      trial.report.failure(name + "_wrong_answers", recording.notes().toString());
    }
    Series.Span signIns = recording.measured(Kind.SIGN_IN);
    Series.Span last = recording.series(Kind.SIGN_IN).at(start + SECONDS - 1);
    trial.report.figure(name + "_sign_in_p99_ms", signIns.millisAt(99));
    trial.report.figure(name + "_last_second_p99_ms", last.millisAt(99));
    trial.report.figure(name + "_sign_ins_failed", (double) signIns.failed());
    return signIns.millisAt(99);
  }
}
