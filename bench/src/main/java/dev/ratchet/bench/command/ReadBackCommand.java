package dev.ratchet.bench.command;

import dev.ratchet.bench.load.LoadTarget;
import dev.ratchet.bench.probe.Clock;
import dev.ratchet.bench.probe.Parallel;
import dev.ratchet.bench.probe.ReadBack;
import dev.ratchet.bench.result.Report;
import java.io.IOException;
import java.util.concurrent.Callable;
import java.util.stream.IntStream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code ratchet bench read-back}. */
@Command(
    name = "read-back",
    description = {
      "Count stale answers to pooled clients that send no session control.",
      "Name one site's servers, or their load balancer."
    })
final class ReadBackCommand implements Callable<Integer> {
  @Mixin final ServerOptions servers = new ServerOptions();
  @Mixin final OutputOptions output = new OutputOptions();

  @Option(names = "--seconds", description = "Default: ${DEFAULT-VALUE}.")
  int seconds = 30;

  @Option(names = "--clients", paramLabel = "N", description = "Default: ${DEFAULT-VALUE}.")
  int clients = 16;

  @Option(
      names = "--account",
      description = "Names the clients' entries (default: ${DEFAULT-VALUE}).")
  String account = "read-back";

  @Option(names = "--in-flight", description = "Also read while each write waits for its answer.")
  boolean inFlight;

  @Override
  public Integer call() throws IOException {
    LoadTarget target = servers.target();
    ReadBack.Counts counts = new ReadBack.Counts();
    long until = Clock.micros() + seconds * 1_000_000L;
    Parallel.map(
        IntStream.range(0, clients).boxed().toList(),
        client -> {
          new ReadBack(target, account + "-" + client, counts)
              .run(() -> Clock.micros() < until, inFlight);
          return client;
        });
    return output.print(report(counts));
  }

  Report report(ReadBack.Counts counts) {
    Report report =
        new Report()
            .figure("saved_writes", counts.saved.doubleValue())
            .figure("answers_after_a_save", counts.answers.doubleValue())
            .figure("stale_answers", counts.stale.doubleValue())
            .figure("unanswered", counts.unanswered.doubleValue());
    if (inFlight) {
      report.figure("writes_that_flickered", counts.flickered.doubleValue());
    }
    if (counts.stale.sum() > 0) {
      report.failure("stale", "a saved write was missed");
    }
    if (counts.flickered.sum() > 0) {
      report.failure("flickered", "a read went back behind an earlier one");
    }
    return report;
  }
}
