package dev.ratchet.reconcile.undo;

import com.unboundid.ldap.sdk.LDAPException;
import com.unboundid.ldap.sdk.ResultCode;
import dev.ratchet.directory.Directory;
import dev.ratchet.directory.entry.Entry;
import dev.ratchet.directory.recycle.RecycleBin;
import dev.ratchet.directory.recycle.Tombstone;
import dev.ratchet.reconcile.plan.EntryStep;
import dev.ratchet.reconcile.plan.Exchanges;
import dev.ratchet.reconcile.plan.SchemaCheck;
import dev.ratchet.schema.Attr;
import dev.ratchet.schema.Dn;
import dev.ratchet.schema.Rdn;
import dev.ratchet.schema.Types;
import dev.ratchet.state.change.Name;
import dev.ratchet.write.Claim;
import dev.ratchet.write.request.JointPart;
import dev.ratchet.write.request.Mod;
import dev.ratchet.write.request.ParsedWrite;
import dev.ratchet.write.request.WriteOptions;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.Function;
import java.util.function.LongPredicate;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The first half of an undo: it deletes, undeletes and renames entries, and gives them the numbers
 * and unique values that others must give up. A dry run only plans that.
 */
final class PlaceUndo {
  /** What a planned step takes of the heap, about. */
  private static final int BYTES_A_STEP = 1000;

  /** How often it plans anew because others' writes have outdated a plan. */
  private static final int ROUNDS = 4;

  /**
   * An entry's part in a change, with the attributes that it sets and the entries that they name.
   */
  private record Planned(JointPart part, Entry entry, List<Attr> set, Map<Long, Dn> names) {}

  private final UndoRun run;
  private final Directory directory;
  private final Report report;

  /** By entry, why its step was not made. */
  private final Map<Long, String> heldBack = new ConcurrentSkipListMap<>();

  /** The entries that could not be read, which get nothing more. */
  private final Map<Long, String> unread = new ConcurrentSkipListMap<>();

  private final Map<Long, List<Attr>> written = new ConcurrentHashMap<>();
  private final Set<Long> deleted = ConcurrentHashMap.newKeySet();

  /** A conflict's loser comes back as one, and can get its former name only then. */
  private final Set<Long> returnedLosers = ConcurrentHashMap.newKeySet();

  private Exchanges plan;

  PlaceUndo(UndoRun run, Report report) {
    this.run = run;
    this.report = report;
    directory = run.directory();
    plan = new Exchanges(directory, List.of());
  }

  /** Takes those of the scope's entries that pass the test. */
  void carryOut(LongPredicate isDue) {
    long[] due = LongStream.of(run.scope().bearingOnOthers()).filter(isDue).toArray();
    for (int round = 1; due.length > 0; round++) {
      makePlan(due);
      if (round == 1 && takeUpWhatIsInTheWay()) {
        due = LongStream.of(run.scope().bearingOnOthers()).filter(isDue).toArray();
        makePlan(due);
      }
      heldBack.clear();
      heldBack.putAll(plan.obstacles());
      Set<Long> made = ConcurrentHashMap.newKeySet();
      plan.waves().forEach(wave -> make(wave, made));
      boolean hasFailed = heldBack.size() > plan.obstacles().size();
      Set<Long> again = new HashSet<>(usedMeanwhile());
      again.addAll(returnedLosers);
      returnedLosers.clear();
      due =
          again.isEmpty() && (!hasFailed || round >= ROUNDS)
              ? new long[0]
              : LongStream.concat(
                      again.stream().mapToLong(Long::longValue),
                      LongStream.of(due).filter(id -> !made.contains(id)))
                  .sorted()
                  .distinct()
                  .toArray();
    }
    unread.forEach((id, why) -> report.problem(dnOf(id), why));
    heldBack.forEach((id, why) -> {
      if (plan.stepOf(id) instanceof EntryStep step && step.moves()) {
        report.problem(dnOf(id), "not " + describe(step, false) + ": " + why);
      }
    });
  }

  /** An earlier undo may have left an entry that could go back only together with these. */
  private boolean takeUpWhatIsInTheWay() {
    Deque<EntryStep> blocked = new ArrayDeque<>();
    plan.obstacles().keySet().forEach(id -> blocked.add(Objects.requireNonNull(plan.stepOf(id))));
    boolean hasGrown = false;
    while (blocked.poll() instanceof EntryStep step) {
      for (long id : step.mayWaitFor(directory).toArray()) {
        if (run.scope().takeUp(id)) {
          hasGrown = true;
          // The next plan reports what fails.
          var _ = run.attempt(() -> Stream.ofNullable(stepOf(run.read(id))).forEach(blocked::add));
        }
      }
    }
    if (hasGrown) {
      run.scope().followLives();
    }
    return hasGrown;
  }

  /** An entry that was there before the void changes has the first right to a name or a value. */
  private void makePlan(long[] ids) {
    List<EntryStep> steps = new ArrayList<>();
    List<EntryStep> ofAdded = new ArrayList<>();
    long room = Runtime.getRuntime().maxMemory() / 2 / BYTES_A_STEP;
    unread.clear();
    report.inWaves(
        "Planned",
        ids,
        id -> {
          EntryStep[] step = new EntryStep[1];
          if (run.attempt(() -> step[0] = stepOf(run.read(id))) instanceof String problem) {
            unread.put(id, problem);
          }
          return Optional.ofNullable(step[0]);
        },
        found -> {
          found.ifPresent(
              step -> (run.scope().uses.hasVoidBirth(step.id()) ? ofAdded : steps).add(step));
          if (steps.size() + ofAdded.size() > room) {
            throw new IllegalArgumentException(
                "too many entries were added, deleted or renamed for this server's memory; undo the later ones first, with a later --since");
          }
        });
    steps.addAll(ofAdded);
    plan = new Exchanges(directory, steps);
  }

  private @Nullable EntryStep stepOf(Subject subject) {
    return partOf(subject) instanceof Planned planned
        ? EntryStep.of(planned.part, planned.entry, run.unique(), directory)
        : null;
  }

  /** Null if there is nothing to do for it here. */
  private @Nullable Planned partOf(Subject subject) {
    Entry entry = subject.entry();
    if (subject.fate() == JointPart.Fate.GOES) {
      return whyNotDeleted(subject) != null
          ? null
          : new Planned(
              JointPart.of(entry, subject.fate(), entry.dn(), null, List.of()),
              entry,
              List.of(),
              Map.of());
    } else if (subject.tombstone() instanceof Tombstone kept) {
      if (subject.fate() != JointPart.Fate.RETURNS) {
        return null;
      } else if (!new RecycleBin(directory)
          .isRecent(kept.deletions().getFirst().stamp().timeMillis())) {
        unread.put(entry.id(), RecycleBin.OUT_OF_REACH);
        return null;
      }
    }
    Name name = subject.newName();
    EntryEdits edits = new ValueUndo(subject, run, id -> directory.get(id) != null).edits;
    Function<List<Mod>, @Nullable String> check = schemaCheck(subject, edits, name != null);
    edits.dropWhatWouldBeRefused(check);
    List<Mod> claimed =
        edits.mods.stream()
            .filter(mod -> Claim.mayRestOn(mod.attr().type(), run.unique()))
            .toList();
    boolean needsAll =
        edits.mods.stream().anyMatch(mod -> mod.attr().type().equals(Types.OBJECT_CLASS))
            || (claimed.size() < edits.mods.size() && check.apply(claimed) != null);
    List<Mod> mods = new ArrayList<>(edits.naming);
    List<Mod> set = needsAll ? edits.mods : claimed;
    mods.addAll(set);
    Dn dn =
        name == null
            ? entry.dn()
            : new RecycleBin(directory)
                .nameOf(name.parent())
                .child(
                    subject.tombstone() != null && entry.marked()
                        ? entry.dn().rdn()
                        : Rdn.of(name.rdn()));
    return name == null && mods.isEmpty()
        ? null
        : new Planned(
            JointPart.of(entry, subject.fate(), dn, name, mods),
            entry,
            set.stream().map(Mod::attr).toList(),
            needsAll ? edits.names : Map.of());
  }

  /** Null if it may be. A delete would beat whatever has been saved in the entry unseen. */
  @Nullable String whyNotDeleted(Subject subject) {
    if (!run.sites().wereHeard()) {
      return "a site that is out of reach may have changed it";
    } else if (subject.past().life.isDoubtful()) {
      return "a change that the history lacks may have used it";
    }
    List<String> waited = run.scope().names.boundValues(subject);
    return waited.isEmpty()
        ? null
        : "older values that waited for its name would go with it; delete them, and run this again: "
            + String.join("; ", waited);
  }

  private static Function<List<Mod>, @Nullable String> schemaCheck(
      Subject subject, EntryEdits edits, boolean isRenamed) {
    Entry entry = subject.entry();
    if (!isRenamed || edits.naming.isEmpty() || !(subject.newName() instanceof Name name)) {
      return mods -> SchemaCheck.refusalOf(entry, mods);
    }
    return mods ->
        SchemaCheck.refusalOf(
            entry,
            Rdn.of(name.rdn()),
            Stream.concat(edits.naming.stream(), mods.stream()).toList());
  }

  private void make(List<List<Long>> wave, Set<Long> made) {
    RecycleBin bin = new RecycleBin(directory);
    report.inWaves(
        "Deleted, renamed or undeleted",
        wave,
        group ->
            (int) Math.min(Integer.MAX_VALUE, group.stream().mapToLong(bin::recordBytes).sum()),
        group -> {
          List<Long> done = new ArrayList<>(run.dryRun() ? group : List.of());
          if (!run.dryRun()
              && run.attempt(() -> done.addAll(write(group))) instanceof String problem) {
            group.forEach(id -> heldBack.put(id, problem));
          }
          return done;
        },
        done -> {
          for (long id : done) {
            made.add(id);
            if (plan.stepOf(id) instanceof EntryStep step && step.moves()) {
              report.undone(plan.dnOf(id), describe(step, true));
            }
          }
        });
  }

  /**
   * Each entry is worked out again from what it is now. Returns those that were written as planned.
   */
  private List<Long> write(List<Long> group) throws LDAPException {
    List<Planned> parts = new ArrayList<>();
    Map<Long, Dn> names = new HashMap<>();
    for (long id : group) {
      EntryStep step = Objects.requireNonNull(plan.stepOf(id));
      Planned now = partOf(withoutWayIn(run.read(id), step));
      if (now == null
          ? step.moves()
          : now.part.fate() != step.fate() || !Objects.equals(now.part.name(), step.name())) {
        throw new LDAPException(
            ResultCode.CANCELED, "someone has changed it meanwhile; run the command again");
      } else if (now != null) {
        parts.add(now);
        names.putAll(now.names);
      }
    }
    List<Entry> going =
        parts.stream()
            .filter(it -> it.part.fate() == JointPart.Fate.GOES)
            .map(Planned::entry)
            .toList();
    WriteOptions options = WriteOptions.ifUnchanged(going).unlessRenamed(names);
    if (!parts.isEmpty()) {
      run.save(
          new ParsedWrite.Joint(parts.stream().map(Planned::part).toList()),
          parts.stream().allMatch(it -> it.part.fate() == JointPart.Fate.STAYS)
              ? options.backdated(Long.MAX_VALUE)
              : options);
    }
    group.forEach(run.written()::add);
    going.forEach(entry -> deleted.add(entry.id()));
    for (Planned planned : parts) {
      if (planned.part.fate() == JointPart.Fate.RETURNS && planned.entry.marked()) {
        returnedLosers.add(planned.part.id());
      }
      if (!planned.set.isEmpty()) {
        written.put(planned.part.id(), planned.set);
      }
    }
    return group;
  }

  /** An added entry loses its passwords and keys first, since an undelete would bring them back. */
  private Subject withoutWayIn(Subject subject, EntryStep step) throws LDAPException {
    if (step.fate() != JointPart.Fate.GOES || !subject.past().life.isAdded()) {
      return subject;
    }
    EntryEdits edits = new ValueUndo(subject, run, this::isLive).edits;
    run.edit(subject, edits);
    return edits.mods.isEmpty() ? subject : run.read(step.id());
  }

  /** A value that names an entry lies in another, so no condition on the delete can cover it. */
  private Set<Long> usedMeanwhile() {
    if (deleted.isEmpty()) {
      return Set.of();
    }
    run.sites().hear();
    run.history().catchUp();
    Set<Long> used = run.scope().uses.search();
    used.retainAll(deleted);
    deleted.clear();
    return used;
  }

  private String describe(EntryStep step, boolean isMade) {
    if (step.fate() != JointPart.Fate.STAYS) {
      return step.fate() == JointPart.Fate.GOES ? "deleted" : "undeleted";
    }
    Name name = Objects.requireNonNull(step.name());
    return isMade && name.equals(step.from())
        ? "gave it its name again, which it had lost in a conflict"
        : isMade
            ? "renamed back from " + plan.dnOf(step.from())
            : "renamed back to " + plan.dnOf(name);
  }

  /** For the second half, as a real run finds the entry or a dry run supposes it. */
  boolean isLive(long id) {
    return run.dryRun() ? plan.isLive(id) : directory.get(id) != null;
  }

  Dn dnOf(long id) {
    return !run.dryRun() && directory.get(id) instanceof Entry live ? live.dn() : plan.dnOf(id);
  }

  /** False if it has been reported, and can get no values. */
  boolean isOpen(long id) {
    return !unread.containsKey(id) && (isLive(id) || !heldBack.containsKey(id));
  }

  /** The attributes that it has written with the entry's name or for the sake of another entry. */
  List<Attr> written(long id) {
    return written.getOrDefault(id, List.of());
  }

  /** Says what would refuse edits of the entry in the second half, or null. */
  Function<List<Mod>, @Nullable String> check(Subject subject, EntryEdits edits) {
    Entry entry = subject.entry();
    boolean isHeldBack = heldBack.containsKey(entry.id());
    Function<List<Mod>, @Nullable String> bySchema =
        schemaCheck(subject, edits, run.dryRun() && !isHeldBack);
    return mods -> {
      String refusal = bySchema.apply(mods);
      return refusal != null || !isHeldBack
          ? refusal
          : Claim.except(
                  Claim.of(SchemaCheck.result(entry, null, mods), run.unique()),
                  Claim.of(entry, run.unique()))
              .stream()
              .filter(gain -> !plan.isFreeFor(entry.id(), gain))
              .map(Claim::refusal)
              .findFirst()
              .orElse(null);
    };
  }
}
