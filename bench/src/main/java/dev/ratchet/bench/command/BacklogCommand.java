package dev.ratchet.bench.command;

import dev.ratchet.bench.backlog.Backlog;
import dev.ratchet.bench.backlog.BacklogJournal;
import dev.ratchet.bench.probe.Clock;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "backlog",
    description = {
      "Append a shift change's writes to the journal of a stopped server that holds the hospital.",
      "Once it starts, its whole cluster gets them."
    })
@SuppressWarnings("NullAway.Init")
final class BacklogCommand implements Callable<Integer> {
  @Mixin final HospitalOptions options = new HospitalOptions();

  @Parameters(paramLabel = "DATA", description = "The server's data directory.")
  Path data;

  @Option(names = "--changes", required = true, paramLabel = "N", description = "How many.")
  long changes;

  @Option(names = "--uniform", description = "Choose keys evenly, instead of by Zipf's law.")
  boolean uniform;

  @Option(
      names = "--before",
      paramLabel = "N",
      description = "Date it before a backlog of N changes, which another site gets next.")
  long before;

  @Option(
      names = "--out",
      required = true,
      paramLabel = "FILE",
      description = "Names the backlog for `check` and `time-rejoin`.")
  Path out;

  @Override
  public Integer call() throws IOException {
    Backlog backlog = new Backlog(changes, !uniform, Clock.micros()).before(before);
    backlog.write(out);
    BacklogJournal.append(data, options.hospital(), backlog);
    System.err.printf("Appended %,d changes. Start the server.%n", changes);
    return 0;
  }
}
