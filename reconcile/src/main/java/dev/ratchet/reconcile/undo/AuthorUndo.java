package dev.ratchet.reconcile.undo;

import dev.ratchet.directory.Directory;
import dev.ratchet.history.Event;
import dev.ratchet.history.EventText;
import dev.ratchet.history.History;
import dev.ratchet.reconcile.api.Undoing;
import dev.ratchet.reconcile.api.Undoing.Line;
import dev.ratchet.reconcile.write.OperatorWrites;
import dev.ratchet.reconcile.write.Undeletes;
import dev.ratchet.schema.AttributeType;
import dev.ratchet.security.policy.Configuration;
import dev.ratchet.state.change.EntryId;
import dev.ratchet.store.Ids;
import dev.ratchet.write.request.JointPart;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.LongPredicate;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * One run of {@code ratchet undo}. It marks the changes as void, settles all names and numbers, and
 * then gives each entry its other values. It ends only once no change has arrived that crosses its
 * writes. A dry run takes the same way.
 */
public final class AuthorUndo {
  /** How often it goes through entries, while others' changes outdate its work. */
  private static final int PASSES = 5;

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
   * @param hearsEverySite waits until the other sites show this server's writes, and for what they
   *     had saved by then. It says whether all answered.
   */
  public AuthorUndo(
      Undoing.Request request,
      Directory directory,
      History history,
      OperatorWrites writes,
      BooleanSupplier hearsEverySite) {
    Undeletes.requireSettledBin(directory);
    long sinceMillis = EventText.millis(request.since(), Long.MAX_VALUE);
    span =
        new UndoSpan(
            new EventText(directory).author(request.by(), sinceMillis),
            sinceMillis,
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
    Sites sites = new Sites(heardEverySite, hearsEverySite, listener);
    Report report = new Report(directory, listener, sites::hear);
    Arrivals arrivals = new Arrivals(history);
    UndoRun run = begin(sites, report);
    LongPredicate isDue = _ -> true;
    for (int pass = 1; ; pass++) {
      goThrough(isDue, run, report);
      if (request.dryRun()) {
        return;
      }
      sites.hear();
      Set<Long> crossed = new TreeSet<>();
      boolean[] hasGrown = {false};
      UndoRun last = run;
      if (!arrivals.forEachNew(
          event -> {
            hasGrown[0] |= changesWhatIsVoid(event);
            if (mayHaveCrossed(event, last)) {
              crossed.add(event.entry());
            }
          })) {
        report.problem("The history lacks changes that were made meanwhile. Run this again.");
      }
      if (!hasGrown[0] && crossed.isEmpty()) {
        return;
      } else if (pass == PASSES) {
        report.problem(
            hasGrown[0]
                ? request.by()
                    + " goes on writing, or other undos keep starting. Stop that, and run this again."
                : "Others keep changing the same entries. Run this again.");
        return;
      }
      report = report.withoutLeft();
      run.written().clear();
      run = hasGrown[0] ? begin(sites, report) : run;
      isDue = hasGrown[0] ? _ -> true : crossed::contains;
    }
  }

  /** Finds the changes, and marks them as void. */
  private UndoRun begin(Sites sites, Report report) {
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
            sites,
            ConcurrentHashMap.newKeySet(),
            startMillis);
    if (run.attempt(run::mark) instanceof String problem) {
      report.problem(
          "The changes were not marked as void: " + problem + ". Run the command again.");
    }
    return run;
  }

  /**
   * Definitions come back before all else, and go last. The groups of undeleted entries come early,
   * since those may have to leave them.
   */
  private void goThrough(LongPredicate isDue, UndoRun run, Report report) {
    PlaceUndo places = new PlaceUndo(run, report);
    long[] entries = run.scope().entries();
    boolean hasDefinitions = Ids.contains(entries, EntryId.SCHEMA);
    if (hasDefinitions && !run.dryRun()) {
      giveValues(EntryId.SCHEMA, run, places, edits -> DefinitionUndo.keepAll(edits, directory))
          .stream()
          .filter(line -> line.kind() == Undoing.Kind.UNDONE)
          .forEach(report.listener());
    }
    places.carryOut(isDue);
    long[] due =
        LongStream.of(run.scope().entries())
            .filter(id -> id != EntryId.SCHEMA && isDue.test(id) && places.isOpen(id))
            .toArray();
    LongPredicate isFirst = run.scope()::isGroupOfAbsent;
    report.inWaves(
        "Gone through the values of",
        LongStream.concat(
                LongStream.of(due).filter(isFirst), LongStream.of(due).filter(isFirst.negate()))
            .toArray(),
        id -> giveValues(id, run, places, _ -> {}),
        lines -> lines.forEach(report.listener()));
    if (hasDefinitions) {
      LongPredicate counts =
          id ->
              run.dryRun()
                  ? !Ids.contains(entries, id)
                  : (directory.get(id) != null || !run.scope().uses.hasVoidBirth(id));
      giveValues(
              EntryId.SCHEMA,
              run,
              places,
              edits -> DefinitionUndo.keepNeeded(edits, directory, counts))
          .forEach(report.listener());
    }
  }

  private boolean changesWhatIsVoid(Event event) {
    return event.kind() == Event.Kind.UNDO
        ? !event.author().command().subject().equals(span.subject())
        : span.covers(event) && !UndoSpan.isOfUndo(event);
  }

  /** Whether someone may have made it without seeing the undo's write, or the other way round. */
  private static boolean mayHaveCrossed(Event event, UndoRun run) {
    return event.kind() != Event.Kind.MEMBERSHIP
        && !event.author().isServer()
        && !UndoSpan.isOfUndo(event)
        && (run.written().contains(event.entry())
            || (run.scope().isGroupOfAbsent(event.entry())
                && !run.written().isEmpty()
                && event.values().stream().anyMatch(AbsentMembers::takesOut)));
  }

  /** Those whose values it has found to bear on its work so far. For the thread of the run. */
  public Set<AttributeType> attributes() {
    return attributes;
  }

  private List<Line> giveValues(
      long id, UndoRun run, PlaceUndo places, Consumer<EntryEdits> narrowing) {
    List<Line> lines = new ArrayList<>(1);
    BiConsumer<Undoing.Kind, String> say =
        (kind, text) -> lines.add(new Line(kind, places.dnOf(id).toString(), text));
    String problem =
        run.attempt(() -> {
          Subject subject = run.read(id);
          if (!places.isLive(id)) {
            if (subject.fate() == JointPart.Fate.STAYS
                && subject.past().isConcerned()
                && isDeletedByOthers(subject)) {
              say.accept(Undoing.Kind.LEFT, "left it, since someone else has deleted it");
            }
            for (String place : run.scope().names.boundValues(subject)) {
              say.accept(
                  Undoing.Kind.PROBLEM,
                  "the %s waited for the name that the author gave it, and has ended with it; add that value again"
                      .formatted(place));
            }
            return;
          }
          EntryEdits edits = planValues(subject, run, places);
          narrowing.accept(edits);
          run.edit(subject, edits);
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
    } else if (subject.fate() != JointPart.Fate.GOES) {
      for (String place : run.scope().names.boundValues(subject)) {
        edits.problems.add(
            "the %s names it only since it waited for the name that the author gave; delete that value"
                .formatted(place));
      }
    }
    return edits;
  }
}
