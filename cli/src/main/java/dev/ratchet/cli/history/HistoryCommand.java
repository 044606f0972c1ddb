package dev.ratchet.cli.history;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.ratchet.admin.api.HistoryPage;
import dev.ratchet.admin.client.AdminClient;
import dev.ratchet.cli.connect.OneServer;
import dev.ratchet.history.ShownChange;
import dev.ratchet.platform.Json;
import dev.ratchet.platform.Wording;
import java.io.IOException;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.Callable;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code ratchet history}. */
@Command(
    name = "history",
    description =
        "List an entry's, an author's or everyone's changes, newest first: when, by whom, where, and the values.")
public final class HistoryCommand implements Callable<Integer> {
  static final String AUTHOR = "An account's DN, or operator:USER for whoever ran commands.";
  static final String TIME = "Such as 2027-01-06T08:30:00Z.";

  @Mixin OneServer server = new OneServer();

  @Parameters(
      arity = "0..1",
      paramLabel = "DN",
      description = "The entry, live or deleted. An entryUUID will do too.")
  String entry = "";

  @Option(names = "--by", paramLabel = "DN", description = AUTHOR)
  String by = "";

  @Option(
      names = "--on",
      paramLabel = "SERVER",
      description = "Only the changes that this server took, named as the history names it.")
  String on = "";

  @Option(names = "--since", paramLabel = "TIME", description = TIME)
  String since = "";

  @Option(names = "--until", paramLabel = "TIME", description = "Default: now.")
  String until = "";

  @Option(names = "--count", description = "Only count each author's changes, the busiest first.")
  boolean counts;

  @Option(names = "--json", description = "Print JSON.")
  boolean json;

  @Override
  public Integer call() throws IOException {
    OneServer.Session session = server.connect();
    HistoryPage page = fetch(session, "");
    Set<String> gaps = new LinkedHashSet<>();
    Map<String, Long> byAuthor = new TreeMap<>();
    Set<String> elsewhere = new TreeSet<>();
    StringBuilder text = new StringBuilder(json && !counts ? "{\"changes\": [" : "");
    while (true) {
      gaps.addAll(page.gaps());
      for (ShownChange change : page.changes()) {
        if (!on.isEmpty() && !on.equals(change.server())) {
          elsewhere.add(change.server());
          continue;
        }
        if (!counts) {
          text.append(
              json ? (byAuthor.isEmpty() ? "\n" : ",\n") + jsonOf(change) : describe(change));
        }
        // An undo by that name takes back what a proxy did for others.
        byAuthor.merge(change.proxy().isEmpty() ? change.author() : change.proxy(), 1L, Long::sum);
      }
      System.out.print(text);
      text.setLength(0);
      if (page.next().isEmpty() || System.out.checkError()) {
        break;
      }
      page = fetch(session, page.next());
    }
    if (json) {
      System.out.println(
          (counts ? "{\"authors\": " + jsonOf(byAuthor) : "\n]")
              + ", \"gaps\": "
              + jsonOf(List.copyOf(gaps))
              + "}");
    } else {
      System.out.print(byAuthor.isEmpty() ? none(elsewhere) : counts ? describe(byAuthor) : "");
      gaps.forEach(System.out::println);
    }
    return 0;
  }

  /** A server that is misspelt, or given by its address, must not seem to have taken nothing. */
  private String none(Set<String> elsewhere) {
    return elsewhere.isEmpty()
        ? "No changes.\n"
        : Wording.safe(
                "No changes on %s, but some on %s.".formatted(on, String.join(", ", elsewhere)))
            + "\n";
  }

  private static String jsonOf(Object value) {
    return new String(Json.write(value), UTF_8);
  }

  private static String describe(Map<String, Long> byAuthor) {
    return byAuthor.entrySet().stream()
        .sorted(Map.Entry.<String, Long>comparingByValue().reversed())
        .map(each -> "%,11d  %s\n".formatted(each.getValue(), Wording.safe(each.getKey())))
        .collect(Collectors.joining());
  }

  private HistoryPage fetch(OneServer.Session session, String after) throws IOException {
    Object[] values = Stream.of(entry, by, since, until, after).map(AdminClient::encode).toArray();
    return session.get(
        "history?entry=%s&by=%s&since=%s&until=%s&after=%s".formatted(values), HistoryPage.class);
  }

  private static String describe(ShownChange change) {
    List<String> lines = new ArrayList<>();
    lines.add("%s  %s %s".formatted(change.time(), change.operation(), change.dn()));
    lines.add(
        "  by %s%s, on %s"
            .formatted(
                change.author() + (change.proxy().isEmpty() ? "" : " through " + change.proxy()),
                change.command().isEmpty() ? "" : " with ratchet " + change.command(),
                change.server()));
    if (!change.oldDn().isEmpty()) {
      lines.add("  - dn: " + change.oldDn());
    }
    if (!change.newDn().isEmpty()) {
      lines.add("  + dn: " + change.newDn());
    }
    for (ShownChange.Values values : change.attributes()) {
      values.oldValues().forEach(value -> lines.add("  - " + values.name() + ": " + value));
      values.newValues().forEach(value -> lines.add("  + " + values.name() + ": " + value));
      if (!values.note().isEmpty()) {
        lines.add("    " + values.name() + " (" + values.note() + ")");
      }
    }
    return lines.stream().map(Wording::safe).collect(Collectors.joining("\n", "", "\n\n"));
  }
}
