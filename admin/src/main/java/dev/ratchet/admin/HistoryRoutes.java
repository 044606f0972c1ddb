package dev.ratchet.admin;

import dev.ratchet.admin.api.HistoryPage;
import dev.ratchet.admin.http.AdminRequest;
import dev.ratchet.admin.http.HttpRefusal;
import dev.ratchet.admin.http.Reply;
import dev.ratchet.admin.status.Replicas;
import dev.ratchet.history.AuthorFilter;
import dev.ratchet.history.EventText;
import dev.ratchet.history.Page;
import dev.ratchet.history.Query;
import dev.ratchet.platform.Json;
import dev.ratchet.reconcile.api.Undoing;
import dev.ratchet.reconcile.undo.AuthorUndo;
import dev.ratchet.reconcile.write.OperatorWrites;
import dev.ratchet.server.history.HistoryService;
import dev.ratchet.state.change.EntryId;
import dev.ratchet.write.request.Requester;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;

/** The paths of {@code ratchet history} and {@code ratchet undo}. */
record HistoryRoutes(ServedDirectory served) {
  private static final long PROGRESS_NANOS = Duration.ofSeconds(2).toNanos();

  Object page(AdminRequest request) throws IOException {
    return served.read(
        request,
        (directory, trail) -> {
          SeenHistory seen = new SeenHistory(directory, served.sight(request), trail);
          return page(query(request, seen), seen);
        });
  }

  HistoryPage page(Query query, SeenHistory seen) throws IOException {
    EventText text = new EventText(seen.directory());
    List<String> gaps = new ArrayList<>();
    String doubt = query.cursor().isEmpty() ? served.doubt() : "";
    if (!doubt.isEmpty()) {
      gaps.add(doubt);
    }
    Page page = service().query(query);
    page.gaps().forEach(gap -> gaps.add(gap.sentence()));
    return new HistoryPage(
        page.events().stream()
            .flatMap(event -> seen.of(event, text, query.entry() != EntryId.NONE).stream())
            .toList(),
        gaps,
        page.cursor());
  }

  private static Query query(AdminRequest request, SeenHistory seen) {
    EventText text = new EventText(seen.directory());
    String entry = request.text("entry");
    String by = request.text("by");
    if (entry.isEmpty() && by.isEmpty() && request.text("since").isEmpty()) {
      throw HttpRefusal.badRequest("name an entry, an author with --by, or a time with --since");
    }
    long since = EventText.millis(request.text("since"), 0);
    long until = EventText.millis(request.text("until"), Long.MAX_VALUE);
    if (since > until) {
      throw HttpRefusal.badRequest("--since must lie before --until");
    }
    return new Query(
        entry.isEmpty() ? EntryId.NONE : seen.find(entry, text::entry, id -> id),
        by.isEmpty()
            ? null
            : seen.find(by, name -> text.author(name, since), AuthorFilter::account),
        since,
        until,
        request.text("after"));
  }

  HistoryPage.Keepers keepers() {
    return new HistoryPage.Keepers(service().keepers().stream().map(Replicas::member).toList());
  }

  HistoryPage.Progress progress() {
    return new HistoryPage.Progress(service().isFetching());
  }

  /**
   * The answer has a line of JSON for each {@link Undoing.Line}. The work ends if the client
   * leaves.
   */
  Object undo(AdminRequest request) throws IOException {
    Undoing.Request asked = request.body(Undoing.Request.class);
    return served.read(directory -> {
      boolean heardAll = served.hearsEverySite();
      OperatorWrites given = served.writes(request);
      // Each write is worked out anew just before it is made, so none is late however long this
      // takes.
      OperatorWrites writes =
          new OperatorWrites(
              given.security(), given.caller(), Requester.STEADFAST, given.operator());
      AuthorUndo undo =
          new AuthorUndo(asked, directory, service().own(), writes, served::exchangesWithEverySite);
      ReadLines audit = served.readLines(request, directory);
      return new Reply(
          200,
          Reply.BINARY,
          sink -> {
            Consumer<Undoing.Line> lines = linesTo(sink.open(Reply.UNKNOWN_LENGTH), request);
            try (UndoReads reads = new UndoReads(undo, audit)) {
              if (!heardAll) {
                lines.accept(
                    new Undoing.Line(
                        Undoing.Kind.PROBLEM,
                        "",
                        ServedDirectory.SITE_AWAY + " Run this again when it is back."));
              }
              undo.run(
                  heardAll,
                  line -> {
                    reads.tells(line);
                    lines.accept(line);
                  });
            } catch (IllegalArgumentException refused) {
              lines.accept(
                  new Undoing.Line(Undoing.Kind.PROBLEM, "", String.valueOf(refused.getMessage())));
            } catch (UncheckedIOException e) {
              throw Objects.requireNonNull(e.getCause());
            }
            lines.accept(new Undoing.Line(Undoing.Kind.END, "", ""));
          });
    });
  }

  private static Consumer<Undoing.Line> linesTo(OutputStream out, AdminRequest request) {
    long[] dueNanos = {System.nanoTime() + PROGRESS_NANOS};
    return line -> {
      boolean isProgress = line.kind() == Undoing.Kind.PROGRESS;
      try {
        if (isProgress && request.client().hasLeft().getAsBoolean()) {
          throw new IOException("the command was ended");
        }
        if (!isProgress || System.nanoTime() - dueNanos[0] > 0) {
          out.write(Json.write(line));
          out.write('\n');
          if (isProgress) {
            // The stream holds back its last byte.
            out.write(' ');
            out.flush();
            dueNanos[0] = System.nanoTime() + PROGRESS_NANOS;
          }
        }
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    };
  }

  private HistoryService service() {
    return served.server().history().orElseThrow(HttpRefusal::notServing);
  }
}
