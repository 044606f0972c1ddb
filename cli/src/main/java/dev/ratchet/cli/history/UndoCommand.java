package dev.ratchet.cli.history;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.ratchet.admin.api.HistoryPage;
import dev.ratchet.admin.api.Member;
import dev.ratchet.admin.api.ServerReport;
import dev.ratchet.admin.client.Survey;
import dev.ratchet.cli.connect.OneServer;
import dev.ratchet.platform.Json;
import dev.ratchet.platform.Wording;
import dev.ratchet.reconcile.api.Undoing;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code ratchet undo}. */
@Command(
    name = "undo",
    description =
        "Take back one author's changes since a time, and keep everyone else's. It is safe to run again.")
public final class UndoCommand implements Callable<Integer> {
  private static final String RUN_AGAIN = "; run the command again to go on";

  @Mixin OneServer server = new OneServer();

  @Option(names = "--by", required = true, paramLabel = "DN", description = HistoryCommand.AUTHOR)
  String by = "";

  @Option(
      names = "--since",
      required = true,
      paramLabel = "TIME",
      description = HistoryCommand.TIME)
  String since = "";

  @Option(
      names = "--until",
      paramLabel = "TIME",
      description = "Keep the author's later changes too.")
  String until = "";

  @Option(
      names = "--lift-bars",
      description =
          "Also let the accounts sign in again that the author has disabled, locked or set to expire.")
  boolean liftBars;

  @Option(names = "--dry-run", description = "List what would change, and write nothing.")
  boolean dryRun;

  private final Map<Undoing.Kind, Long> counts = new EnumMap<>(Undoing.Kind.class);

  @Override
  public Integer call() throws IOException {
    OneServer.Session session = server.connect();
    Undoing.Request request = new Undoing.Request(by, since, until, liftBars, dryRun);
    InputStream answer =
        session.client().download(nearestKeeper(session).adminUrl(), "undo", request).body();
    try (BufferedReader lines = new BufferedReader(new InputStreamReader(answer, UTF_8))) {
      while (lines.readLine() instanceof String line) {
        print(Json.read(Undoing.Line.class, line.getBytes(UTF_8)));
      }
    } catch (IOException e) {
      throw new IOException(e.getMessage() + RUN_AGAIN, e);
    }
    if (count(Undoing.Kind.END) == 0) {
      throw new IOException("the server stopped part of the way" + RUN_AGAIN);
    }
    System.out.printf(
        "%s %s, and %s %s%s.%n",
        dryRun ? "This was a dry run. It would make" : "Made",
        Wording.count(count(Undoing.Kind.UNDONE), "change", "changes"),
        dryRun ? "leave" : "left",
        Wording.number(count(Undoing.Kind.LEFT)),
        count(Undoing.Kind.PROBLEM) == 0
            ? ""
            : ", with " + Wording.count(count(Undoing.Kind.PROBLEM), "problem", "problems"));
    return count(Undoing.Kind.PROBLEM) == 0 ? 0 : 1;
  }

  private static Member nearestKeeper(OneServer.Session session) throws IOException {
    List<Member> keepers = session.get("history/keepers", HistoryPage.Keepers.class).members();
    return Survey.ask(session.client(), keepers).stream()
        .filter(ServerReport::serving)
        .map(ServerReport::server)
        .findFirst()
        .orElseThrow(() ->
            new IOException(
                "none of the servers that keep the history is serving: "
                    + Wording.some(keepers.stream().map(Member::name).toList())));
  }

  private void print(Undoing.Line line) {
    counts.merge(line.kind(), 1L, Long::sum);
    String text = Wording.safe(line.dn().isEmpty() ? line.text() : line.dn() + ": " + line.text());
    switch (line.kind()) {
      case UNDONE, LEFT -> System.out.println(text);
      case PROBLEM, PROGRESS -> System.err.println(text);
      case END -> {}
    }
  }

  private long count(Undoing.Kind kind) {
    return counts.getOrDefault(kind, 0L);
  }
}
