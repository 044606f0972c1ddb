package dev.ratchet.reconcile.undo;

import dev.ratchet.directory.Directory;
import dev.ratchet.history.Event;
import dev.ratchet.history.EventText;
import dev.ratchet.history.History;
import dev.ratchet.history.Query;
import dev.ratchet.history.ValueChange;
import dev.ratchet.reconcile.api.Undoing;
import dev.ratchet.reconcile.api.Undoing.Line;
import dev.ratchet.reconcile.write.OperatorWrites;
import dev.ratchet.reconcile.write.Undeletes;
import dev.ratchet.schema.AttributeType;
import dev.ratchet.security.policy.Configuration;
import dev.ratchet.state.change.MemberKind;
import dev.ratchet.write.request.JointPart;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * One run of {@code ratchet undo}. It marks the changes as void, settles all names and numbers, and
 * then gives each entry its other values. A dry run takes the same way.
 */
public final class AuthorUndo {
  /** How often it goes back to a group whose members someone has replaced meanwhile. */
  private static final int RETURNS_TO_A_GROUP = 4;

  private final Undoing.Request request;
  private final Directory directory;
  private final History history;
  private final OperatorWrites writes;
  private final BooleanSupplier hearsEverySite;
  private final UndoSpan span;
  private final Set<AttributeType> attributes = new LinkedHashSet<>();

  /**
   * Throws {@link IllegalArgumentException} for a request that makes no sense.
   *
   * @param hearsEverySite waits for what the other sites have saved, and says whether all answered
   */
  public AuthorUndo(
      Undoing.Request request,
      Directory directory,
      History history,
      OperatorWrites writes,
      BooleanSupplier hearsEverySite) {
    Undeletes.requireSettledBin(directory);
    span =
        new UndoSpan(
            new EventText(directory).author(request.by()),
            EventText.millis(request.since(), Long.MAX_VALUE),
            EventText.millis(request.until(), Long.MAX_VALUE));
    if (span.sinceMillis() >= span.untilMillis()) {
      throw new IllegalArgumentException("--since must be given, and lie before --until");
    }
    this.request = request;
    this.directory = directory;
    this.history = history;
    this.writes = writes;
    this.hearsEverySite = hearsEverySite;
  }

  /**
   * {@code listener} is called on this thread, and ends the run by throwing.
   *
   * @param heardEverySite whether the history has all that was saved before the run
   */
  public void run(boolean heardEverySite, Consumer<Line> listener) {
    Report report = new Report(directory, listener);
    long startMillis = writes.security().timeMillis();
    Set<AttributeType> unique = new Configuration(directory).uniqueTypes();
    UndoScope scope = new UndoScope(span, history, directory, unique, attributes, report::progress);
    scope.problems.forEach(report::problem);
    UndoRun run =
        new UndoRun(
            directory,
            history,
            span,
            scope,
            unique,
            writes,
            request.dryRun(),
            request.liftBars(),
            heardEverySite,
            startMillis);
    if (run.attempt(run::mark) instanceof String problem) {
      report.problem(
          "The changes were not marked as void: " + problem + ". Run the command again.");
    }
    PlaceUndo places = new PlaceUndo(run, report, hearsEverySite);
    places.carryOut();
    long[] due = LongStream.of(scope.entries()).filter(places::isOpen).toArray();
    for (int pass = 0; due.length > 0 && pass <= RETURNS_TO_A_GROUP; pass++) {
      Map<Long, Integer> groups = new ConcurrentSkipListMap<>();
      boolean isFirst = pass == 0;
      report.inWaves(
          "Gone through the values of",
          due,
          id -> giveValues(id, run, places, groups),
          lines ->
              lines.stream()
                  .filter(line -> isFirst || line.kind() != Undoing.Kind.LEFT)
                  .forEach(listener));
      due = replacedMeanwhile(groups, run);
    }
    for (long group : due) {
      report.problem(
          places.dnOf(group), "others keep replacing its members; run the command again");
    }
  }

  /** Those whose values it has found to bear on its work so far. For the thread of the run. */
  public Set<AttributeType> attributes() {
    return attributes;
  }

  /** A replace stamps none of the members that it keeps, so its version cannot protect those. */
  private long[] replacedMeanwhile(Map<Long, Integer> groups, UndoRun run) {
    if (!groups.isEmpty()) {
      history.catchUp();
    }
    return groups.keySet().stream()
        .filter(id -> {
          List<Event> events = new ArrayList<>();
          var _ =
              history.forEach(
                  new Query(id, null, run.scope().sinceMillis, Long.MAX_VALUE, ""),
                  event -> {
                    if (replacesMembers(event, run)) {
                      events.add(event);
                    }
                  });
          return events.size() > groups.getOrDefault(id, 0);
        })
        .mapToLong(Long::longValue)
        .toArray();
  }

  private static boolean replacesMembers(Event event, UndoRun run) {
    return event.stamp().timeMillis() >= run.scope().sinceMillis
        && !run.scope().voids.test(event)
        && event.values().stream()
            .anyMatch(change ->
                change.form() != ValueChange.Form.EDITED
                    && MemberKind.of(change.attribute()) != null);
  }

  /**
   * {@code groups} gets each group whose members it writes, with the number of replaces that it
   * knew.
   */
  private List<Line> giveValues(long id, UndoRun run, PlaceUndo places, Map<Long, Integer> groups) {
    List<Line> lines = new ArrayList<>(1);
    BiConsumer<Undoing.Kind, String> say =
        (kind, text) -> lines.add(new Line(kind, places.dnOf(id).toString(), text));
    String problem =
        run.attempt(() -> {
          Subject subject = run.read(id);
          if (!places.isLive(id)) {
            if (subject.fate() == JointPart.Fate.STAYS && isDeletedByOthers(subject)) {
              say.accept(Undoing.Kind.LEFT, "left it, since someone else has deleted it");
            }
            return;
          }
          EntryEdits edits = planValues(subject, run, places);
          run.edit(subject, edits);
          if (!edits.memberParts.isEmpty() && !run.dryRun()) {
            groups.put(
                id,
                (int)
                    subject.past().events.all().stream()
                        .filter(event -> replacesMembers(event, run))
                        .count());
          }
          Stream.of(edits.description(places.written(id)))
              .filter(text -> !text.isEmpty())
              .forEach(text -> say.accept(Undoing.Kind.UNDONE, text));
          edits.problems.forEach(text -> say.accept(Undoing.Kind.PROBLEM, text));
          edits.left.forEach(text -> say.accept(Undoing.Kind.LEFT, text));
        });
    if (problem != null) {
      say.accept(Undoing.Kind.PROBLEM, problem);
    }
    return lines;
  }

  private static boolean isDeletedByOthers(Subject subject) {
    EntryEvents events = subject.past().events;
    return events.all().reversed().stream()
        .filter(Life::isOf)
        .limit(1)
        .anyMatch(event -> !events.isVoid(event));
  }

  private EntryEdits planValues(Subject subject, UndoRun run, PlaceUndo places) {
    ValueUndo values = new ValueUndo(subject, run, places::isLive);
    EntryEdits edits = values.edits;
    edits.dropWhatWouldBeRefused(places.check(subject, edits));
    MemberUndo.plan(subject, run, values, new UidTakers(run, places::isLive));
    EventText text = new EventText(directory);
    if (run.scope().decidesLifeOf(subject.entry().id())
        && subject.past().life.keptFor() instanceof EntryUses.Use use) {
      edits.left.addFirst(
          "kept the entry, for the change " + EntryEdits.byWhom(use.author(), use.cause(), text));
    }
    if (subject.past().renamedBy() instanceof Event later) {
      edits.left.add("kept the rename " + EntryEdits.byWhom(later.author(), later.stamp(), text));
    }
    if (subject.fate() == JointPart.Fate.GOES
        && places.whyNotDeleted(subject) instanceof String why) {
      edits.problems.add("not deleted: " + why);
    }
    return edits;
  }
}
