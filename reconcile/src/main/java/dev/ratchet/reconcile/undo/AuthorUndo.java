package dev.ratchet.reconcile.undo;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.unboundid.ldap.sdk.LDAPException;
import dev.ratchet.directory.Directory;
import dev.ratchet.directory.entry.Entry;
import dev.ratchet.directory.recycle.RecycleBin;
import dev.ratchet.directory.recycle.Tombstone;
import dev.ratchet.history.Event;
import dev.ratchet.history.EventText;
import dev.ratchet.history.Gap;
import dev.ratchet.history.History;
import dev.ratchet.history.Query;
import dev.ratchet.reconcile.api.Plans;
import dev.ratchet.reconcile.api.Undoing;
import dev.ratchet.reconcile.api.Undoing.Line;
import dev.ratchet.reconcile.plan.MovePlanner;
import dev.ratchet.reconcile.plan.MovePlanner.Move;
import dev.ratchet.reconcile.plan.NumberPlanner;
import dev.ratchet.reconcile.write.OperatorWrites;
import dev.ratchet.reconcile.write.Undeletes;
import dev.ratchet.reconcile.write.Waves;
import dev.ratchet.state.change.EntryId;
import dev.ratchet.state.change.Name;
import dev.ratchet.store.Ids;
import dev.ratchet.write.PosixNumber;
import dev.ratchet.write.request.Mod;
import java.util.ArrayList;
import java.util.Collection;
import java.util.EnumMap;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.IntToLongFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One run of {@code ratchet undo}. It settles all names and numbers before it writes, and then
 * gives each entry its other values. A dry run takes the same way.
 */
public final class AuthorUndo {
  private static final int AT_ONCE = 4096;
  private static final List<String> NUMBERS =
      Stream.of(PosixNumber.values()).map(number -> number.type().name()).toList();
  private static final long HIGHEST_NUMBER = 4_294_967_294L;

  /** What a planned delete, rename or return takes of the heap, about. */
  private static final int BYTES_A_MOVE = 400;

  /** An entry whose name or number bears on others. */
  private record Noted(UUID uuid, @Nullable Move move, List<Plans.Claim> claims) {}

  private final Directory directory;
  private final UndoWrites writes;
  private final boolean liftsBars;
  private final boolean heardEverySite;

  private final MovePlanner moves;
  private final UniqueHolders unique;
  private final Set<String> steppingAside = new HashSet<>();
  private final NavigableMap<Long, Noted> noted = new ConcurrentSkipListMap<>();
  private final List<Noted> returns = new ArrayList<>();
  private final Map<PosixNumber, Map<String, Plans.Claim>> claims =
      new EnumMap<>(PosixNumber.class);

  /** The entries that have been reported, and get nothing more. */
  private final Set<Long> givenUp = new HashSet<>();

  private Consumer<Line> report = _ -> {};
  private long roomForMoves = Runtime.getRuntime().maxMemory() / 2 / BYTES_A_MOVE;

  /** Throws {@link IllegalArgumentException} for a request that makes no sense. */
  public AuthorUndo(
      Undoing.Request request,
      Directory directory,
      History history,
      OperatorWrites operator,
      boolean heardEverySite) {
    Undeletes.requireSettledBin(directory);
    Query undone =
        new Query(
            EntryId.NONE,
            new EventText(directory).author(request.by()),
            EventText.millis(request.since(), Long.MAX_VALUE),
            EventText.millis(request.until(), Long.MAX_VALUE),
            "");
    if (undone.sinceMillis() >= undone.untilMillis()) {
      throw new IllegalArgumentException("--since must be given, and lie before --until");
    }
    this.directory = directory;
    writes =
        new UndoWrites(
            directory,
            history,
            undone,
            new EntryUses(directory, history, undone),
            operator,
            request.dryRun());
    liftsBars = request.liftBars();
    this.heardEverySite = heardEverySite;
    moves = new MovePlanner(directory);
    unique = new UniqueHolders(directory);
  }

  /** {@code listener} is called on this thread, and ends the run by throwing. */
  public void run(Consumer<Line> listener) {
    report = listener;
    Ids all = new Ids();
    Ids bearingOnOthers = new Ids();
    findHiddenUses(findEntries(all, bearingOnOthers));
    long[] planned = bearingOnOthers.sorted();
    inWaves("Planned", planned.length, at -> planned[at], (_, subject) -> note(subject));
    long[] entries = all.sorted();
    long[] holders = unique.holders().filter(id -> Ids.contains(entries, id)).toArray();
    inWaves(
        "Freed the unique values of",
        holders.length,
        at -> holders[at],
        (_, holder) -> free(holder));
    // An entry that comes back may need a number that a delete or a renumbering frees.
    List<List<Move>> first = moves.waves();
    List<Plans.Renumbering> renumberings = planNumbers();
    List<List<Move>> second = moves.waves();
    moves
        .obstacles()
        .forEach((move, why) ->
            say(Undoing.Kind.PROBLEM, move.id(), "not " + describe(move) + ": " + why));
    first.forEach(this::makeWave);
    renumberings.forEach(this::renumber);
    second.forEach(this::makeWave);
    long[] staying =
        LongStream.of(entries)
            .filter(id -> !givenUp.contains(id) && (!moves.moves(id) || moves.isLive(id)))
            .toArray();
    OtherEntries others = othersAfter(renumberings);
    inWaves(
        "Gone through the values of",
        staying.length,
        at -> staying[at],
        (_, subject) -> giveValues(subject, others));
  }

  private OtherEntries othersAfter(List<Plans.Renumbering> renumberings) {
    EntryEvents events = new EntryEvents(writes.history(), writes.undone(), directory.schema());
    return new OtherEntries(
        directory,
        moves,
        unique,
        new UidTakers(directory, events, moves),
        renumberings.stream()
            .flatMap(step -> step.moves().stream())
            .collect(
                Collectors.groupingBy(
                    Plans.Move::number, Collectors.mapping(Plans.Move::uuid, Collectors.toSet()))));
  }

  /** Returns the entries in which the author may have hidden that others use one that it added. */
  private long[] findEntries(Ids ids, Ids bearingOnOthers) {
    Ids hiding = new Ids();
    Set<Event.Kind> kinds = EnumSet.noneOf(Event.Kind.class);
    List<Gap> gaps =
        writes
            .history()
            .forEach(
                writes.undone(),
                event -> {
                  if (bearsOnOthers(event)) {
                    bearingOnOthers.add(event.entry());
                  }
                  kinds.add(event.kind());
                  if (writes.uses().mayHide(event)) {
                    hiding.add(event.entry());
                  }
                  if (ids.add(event.entry()).size() % AT_ONCE == 0) {
                    progress("Found %,d changes".formatted(ids.size()));
                  }
                });
    gaps.forEach(gap -> report.accept(new Line(Undoing.Kind.PROBLEM, "", gap.sentence())));
    return kinds.contains(Event.Kind.ADD) || kinds.contains(Event.Kind.UNDELETE)
        ? hiding.sorted()
        : new long[0];
  }

  private void findHiddenUses(long[] holders) {
    for (int at = 0; at < holders.length; at++) {
      writes.uses().noteHiddenIn(holders[at]);
      if ((at + 1) % AT_ONCE == 0) {
        progress("Read the past of %,d of %,d entries".formatted(at + 1, holders.length));
      }
    }
  }

  private boolean bearsOnOthers(Event event) {
    return event.kind() != Event.Kind.MODIFY
        || event.values().stream()
            .anyMatch(change ->
                NUMBERS.contains(change.attribute()) || unique.covers(change.attribute()));
  }

  /** A delete would beat whatever an unheard site has saved in the entry. */
  private boolean mustWaitToDelete(Subject subject) {
    return !heardEverySite && subject.move(writes.author()) instanceof Move due && due.to() == null;
  }

  private List<Line> note(Subject subject) {
    Move move = mustWaitToDelete(subject) ? null : subject.move(writes.author());
    boolean isLive = subject.tombstone() == null;
    List<Plans.Claim> own =
        Stream.of(PosixNumber.values())
            .filter(_ -> isLive || move != null)
            .flatMap(number -> Stream.ofNullable(subject.claim(number, directory)))
            .toList();
    if (move != null
        && subject.tombstone() instanceof Tombstone kept
        && !new RecycleBin(directory).isRecent(kept.deletions().getFirst().stamp().timeMillis())) {
      return List.of(line(Undoing.Kind.PROBLEM, move.id(), RecycleBin.OUT_OF_REACH));
    }
    if (isLive || move != null) {
      unique.note(subject);
    }
    if (move != null || !own.isEmpty()) {
      noted.put(subject.entry().id(), new Noted(subject.entry().uuid(), move, own));
    }
    return List.of();
  }

  private List<Line> free(Subject holder) throws LDAPException {
    List<Mod> removals = unique.toGiveUp(holder);
    if (removals.isEmpty()) {
      return List.of();
    }
    writes.giveUp(holder.entry(), removals);
    removals.forEach(removal -> unique.gaveUp(holder.entry(), removal));
    return List.of(
        line(Undoing.Kind.UNDONE, holder.entry().id(), "gave up another entry's unique value"));
  }

  /** In the order of the entries' keys, so that every run makes the same plan. */
  private void takeNoted() {
    while (noted.pollFirstEntry() instanceof Map.Entry<Long, Noted> next) {
      Noted entry = next.getValue();
      if (--roomForMoves < 0) {
        throw new IllegalArgumentException(
            "too many entries were added, deleted or renamed for this server's memory; undo the later ones first, with a later --since");
      }
      if (entry.move != null && entry.move.from() == null) {
        returns.add(entry);
        continue;
      }
      if (entry.move != null) {
        moves.add(entry.move);
      }
      entry.claims.forEach(claim ->
          claims
              .computeIfAbsent(claim.number(), _ -> new LinkedHashMap<>())
              .put(entry.uuid.toString(), claim));
    }
  }

  private List<Plans.Renumbering> planNumbers() {
    Map<PosixNumber, NumberPlanner> planners = new EnumMap<>(PosixNumber.class);
    for (PosixNumber number : PosixNumber.values()) {
      Map<String, Plans.Claim> live = claims.getOrDefault(number, new HashMap<>());
      live.replaceAll((_, claim) -> withoutDeletedHolders(claim));
      live.putAll(spareNumbers(number, live.values()));
      NumberPlanner planner = new NumberPlanner(number, live);
      planners.put(number, planner);
      live.forEach((uuid, claim) -> {
        if (!planner.moves(uuid)) {
          say(Undoing.Kind.PROBLEM, idOf(uuid), number.taken(claim.wanted()));
        }
      });
    }
    Function<Plans.Claim, NumberPlanner> plannerOf =
        claim -> Objects.requireNonNull(planners.get(claim.number()));
    for (Noted entry : returns) {
      Move move = Objects.requireNonNull(entry.move);
      Optional<Plans.Claim> taken =
          entry.claims.stream()
              .map(this::withoutDeletedHolders)
              .filter(
                  claim -> !plannerOf.apply(claim).isFree(claim.wanted(), claim.holdersOfWanted()))
              .findFirst();
      if (taken.isPresent()) {
        say(
            Undoing.Kind.PROBLEM,
            move.id(),
            "not undeleted: " + taken.get().number().taken(taken.get().wanted()));
        givenUp.add(move.id());
      } else {
        entry.claims.forEach(claim -> plannerOf.apply(claim).promise(claim.wanted()));
        moves.add(move);
      }
    }
    returns.clear();
    return planners.values().stream().flatMap(planner -> planner.renumberings().stream()).toList();
  }

  /** An entry that is to be deleted may wait for the return of the very one whose number it has. */
  private Map<String, Plans.Claim> spareNumbers(PosixNumber number, Collection<Plans.Claim> live) {
    Iterator<String> spares =
        LongStream.iterate(HIGHEST_NUMBER, next -> next - 1)
            .mapToObj(Long::toString)
            .filter(spare -> number.holders(directory, spare.getBytes(UTF_8)).isEmpty())
            .iterator();
    Map<String, Plans.Claim> aside = new LinkedHashMap<>();
    Stream.concat(live.stream(), returns.stream().flatMap(entry -> entry.claims.stream()))
        .filter(claim -> claim.number() == number)
        .forEach(claim -> {
          for (String holder : claim.holdersOfWanted()) {
            if (moves.awaitsDelete(idOf(holder))) {
              aside.put(
                  holder,
                  new Plans.Claim(number, claim.wanted(), List.of(), spares.next(), List.of()));
            }
          }
        });
    steppingAside.addAll(aside.keySet());
    return aside;
  }

  private Plans.Claim withoutDeletedHolders(Plans.Claim claim) {
    return new Plans.Claim(
        claim.number(),
        claim.held(),
        claim.holdersOfHeld(),
        claim.wanted(),
        claim.holdersOfWanted().stream().filter(uuid -> moves.isLive(idOf(uuid))).toList());
  }

  private long idOf(String uuid) {
    return directory.get(UUID.fromString(uuid)) instanceof Entry live ? live.id() : EntryId.NONE;
  }

  private void makeWave(List<Move> wave) {
    inWaves(
        "Deleted, renamed or undeleted",
        wave.size(),
        at -> wave.get(at).id(),
        (at, subject) -> {
          Move move = wave.get(at);
          if (!writes.move(move, subject)) {
            return List.of(
                line(
                    Undoing.Kind.PROBLEM,
                    move.id(),
                    "not "
                        + describe(move)
                        + ": someone has changed it meanwhile; run the command again"));
          }
          return move.spare()
              ? List.of()
              : List.of(line(Undoing.Kind.UNDONE, move.id(), describe(move)));
        });
    // An entry that cannot have its old name still gets its values, and loses the author's
    // password.
    wave.stream()
        .filter(move -> move.from() != null && move.to() != null)
        .forEach(move -> givenUp.remove(move.id()));
  }

  private String describe(Move move) {
    if (!(move.from() instanceof Name from)) {
      return "undeleted";
    }
    if (!(move.to() instanceof Name to)) {
      return "deleted";
    }
    return moves.moves(move.id())
        ? "renamed back from " + moves.dnOf(from)
        : "renamed back to " + moves.dnOf(to);
  }

  private void renumber(Plans.Renumbering step) {
    String problem = writes.renumber(step);
    for (Plans.Move move : step.moves()) {
      if (problem.isEmpty() && steppingAside.contains(move.uuid())) {
        continue;
      }
      say(
          problem.isEmpty() ? Undoing.Kind.UNDONE : Undoing.Kind.PROBLEM,
          idOf(move.uuid()),
          problem.isEmpty() ? "set " + move.number().type() : problem);
    }
  }

  private List<Line> giveValues(Subject subject, OtherEntries others) throws LDAPException {
    long id = subject.entry().id();
    EntryPast past = subject.past();
    List<Line> lines = new ArrayList<>(1);
    if (!moves.isLive(id)) {
      return past.wouldBeDeleted() || subject.move(writes.author()) != null
          ? lines
          : List.of(line(Undoing.Kind.LEFT, id, "left it, since someone else has deleted it"));
    }
    ValueUndo plan =
        new ValueUndo(
            subject, directory, others, heardEverySite, writes.writes().security().timeMillis());
    if (!liftsBars) {
      plan.keepBars();
    }
    writes.edit(subject.entry(), plan);
    if (!plan.description().isEmpty()) {
      lines.add(line(Undoing.Kind.UNDONE, id, plan.description()));
    }
    if (past.keptFor() instanceof Event later) {
      plan.left.addFirst(
          "kept the entry, for the change " + ValueUndo.byWhom(later, new EventText(directory)));
    }
    if (past.renamedBy() instanceof Event later) {
      plan.left.add("kept the rename " + ValueUndo.byWhom(later, new EventText(directory)));
    }
    if (mustWaitToDelete(subject)) {
      plan.problems.add("not deleted: a site that is out of reach may have changed it");
    }
    plan.problems.forEach(text -> lines.add(line(Undoing.Kind.PROBLEM, id, text)));
    plan.left.forEach(text -> lines.add(line(Undoing.Kind.LEFT, id, text)));
    return lines;
  }

  private interface Step {
    List<Line> take(int position, Subject subject) throws LDAPException;
  }

  private void inWaves(String doing, int count, IntToLongFunction idAt, Step step) {
    RecycleBin bin = new RecycleBin(directory);
    for (int from = 0; from < count; from += AT_ONCE) {
      List<Integer> some = IntStream.range(from, Math.min(count, from + AT_ONCE)).boxed().toList();
      List<List<Line>> results =
          Waves.run(
              some,
              _ -> 0,
              at -> bin.recordBytes(idAt.applyAsLong(at)),
              at ->
                  writes.attempt(
                      idAt.applyAsLong(at),
                      () -> moves.dnOf(idAt.applyAsLong(at)),
                      subject -> step.take(at, subject)));
      for (int at : some) {
        for (Line line : results.get(at - from)) {
          if (line.kind() == Undoing.Kind.PROBLEM) {
            givenUp.add(idAt.applyAsLong(at));
          }
          report.accept(line);
        }
      }
      takeNoted();
      progress("%s %,d of %,d entries".formatted(doing, from + some.size(), count));
    }
  }

  private void progress(String text) {
    report.accept(new Line(Undoing.Kind.PROGRESS, "", text));
  }

  private void say(Undoing.Kind kind, long id, String text) {
    report.accept(line(kind, id, text));
  }

  private Line line(Undoing.Kind kind, long id, String text) {
    return new Line(kind, moves.dnOf(id).toString(), text);
  }
}
