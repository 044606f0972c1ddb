package dev.ratchet.reconcile.recover;

import dev.ratchet.reconcile.api.CopyBatch;
import dev.ratchet.reconcile.api.Plans.Move;
import dev.ratchet.reconcile.api.Plans.Renumbering;
import dev.ratchet.reconcile.api.Plans.Return;
import dev.ratchet.reconcile.api.Plans.Standing;
import dev.ratchet.reconcile.api.Recovering;
import dev.ratchet.reconcile.api.Recovering.Result;
import dev.ratchet.reconcile.api.Recovering.Task;
import dev.ratchet.reconcile.api.Recovering.Tasks;
import dev.ratchet.reconcile.api.Recovering.Terms;
import dev.ratchet.reconcile.api.Undo.EntryCopy;
import dev.ratchet.reconcile.api.Undo.EntryOutcome;
import dev.ratchet.reconcile.plan.Foresight;
import dev.ratchet.reconcile.plan.Plan;
import dev.ratchet.reconcile.plan.Planner;
import dev.ratchet.state.change.EntryId;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;

/**
 * One run of {@code ratchet recover}. It makes one plan before it writes anything. A dry run takes
 * the same way through that plan, and counts each step as made.
 */
public final class Recovery {
  private static final int OUTLINES_A_REQUEST = 4096;

  /** What has become of an entry that is not reported yet. */
  private static final class Progress {
    String dn = "";
    String broughtBack = "";
    boolean barred;
    final Set<String> set = new TreeSet<>(String.CASE_INSENSITIVE_ORDER);
    final List<String> problems = new ArrayList<>(0);

    void add(Result result) {
      dn = result.dn().isEmpty() ? dn : result.dn();
      set.addAll(result.set());
      if (!result.problem().isEmpty()) {
        problems.add(result.problem());
      }
    }

    EntryOutcome outcome() {
      String values =
          set.isEmpty() || broughtBack.equals(ADDED) ? "" : "set " + String.join(", ", set);
      String joint = broughtBack.isEmpty() || values.isEmpty() ? "" : ", and ";
      return new EntryOutcome(dn, broughtBack + joint + values, String.join("; ", problems));
    }
  }

  private interface Request {
    Recovering.Results send(Tasks tasks) throws IOException;
  }

  private static final String ADDED = "added again";

  private final BackupEntries backup;
  private final Recovering server;
  private Terms terms;
  private List<String> uniqueAttributes = List.of();
  private final Set<String> stillDeleted = new HashSet<>();
  private final Map<String, Progress> unreported = new LinkedHashMap<>();

  /** Without {@code attributes}, it puts back whole entries. */
  public Recovery(
      BackupEntries backup, Recovering server, List<String> attributes, boolean dryRun) {
    this.backup = backup;
    this.server = server;
    terms = new Terms(attributes, dryRun, backup.attributeOids(), backup.classOids(), null);
  }

  /** Reports each entry once. If it fails on the way, it still reports what it has written. */
  public void run(List<Long> ids, Consumer<EntryOutcome> report) throws IOException {
    List<Standing> standings = survey(ids);
    Plan plan = Planner.plan(standings);
    standings.forEach(entry -> progress(entry.uuid()).dn = entry.dn());
    plan.obstacles()
        .forEach((uuid, obstacle) -> {
          progress(uuid).add(new Result(obstacle.dn(), List.of(), obstacle.text()));
          progress(uuid).barred = obstacle.barsValues();
        });
    try {
      exchange(plan);
      if (!terms.dryRun()) {
        amendFirst(ids, plan);
      } else if (ids.contains(EntryId.SCHEMA)) {
        terms = terms.supposing(backup.copy(EntryId.SCHEMA));
      }
      renumber(plan);
      bringBack(plan);
      List<Return> back =
          plan.returns().stream().filter(planned -> !isBarred(planned.uuid())).toList();
      amend(ids, plan, new Foresight(standings, back), report);
    } finally {
      unreported.values().forEach(entry -> report.accept(entry.outcome()));
    }
  }

  private List<Standing> survey(List<Long> ids) throws IOException {
    List<Standing> standings = new ArrayList<>();
    uniqueAttributes = server.survey(new Tasks(terms, List.of())).uniqueAttributes();
    for (int from = 0; from < ids.size(); from += OUTLINES_A_REQUEST) {
      List<Task> tasks =
          ids.subList(from, Math.min(ids.size(), from + OUTLINES_A_REQUEST)).stream()
              .map(id -> new Task(backup.outline(id, uniqueAttributes), null, List.of()))
              .toList();
      standings.addAll(server.survey(new Tasks(terms, tasks)).standings());
    }
    return standings;
  }

  private void exchange(Plan plan) throws IOException {
    for (Map<String, Set<String>> change :
        terms.dryRun() ? List.<Map<String, Set<String>>>of() : plan.exchanges()) {
      List<Task> tasks = new ArrayList<>();
      change.forEach((uuid, names) -> {
        List<String> others =
            uniqueAttributes.stream().filter(name -> !names.contains(name)).toList();
        tasks.add(new Task(backup.outline(backup.idOf(uuid), uniqueAttributes), null, others));
      });
      List<Result> results = server.exchange(new Tasks(terms, tasks)).results();
      for (int i = 0; i < tasks.size(); i++) {
        progress(tasks.get(i)).add(results.get(i));
      }
    }
  }

  /** The schema goes first too, since other copies may need it. Problems are met again later. */
  private void amendFirst(List<Long> ids, Plan plan) throws IOException {
    BiConsumer<Task, Result> noteWrites =
        (task, result) -> progress(task).add(new Result(result.dn(), result.set(), ""));
    send(
        ids.contains(EntryId.SCHEMA) ? List.of(EntryId.SCHEMA) : List.<Long>of(),
        id -> task(backup.copy(id), plan),
        server::amend,
        noteWrites);
    send(
        List.copyOf(plan.amendedFirst()),
        uuid -> task(backup.copy(backup.idOf(uuid)), plan),
        server::amend,
        noteWrites);
  }

  private void renumber(Plan plan) throws IOException {
    for (Renumbering step : plan.renumberings()) {
      Result result =
          terms.dryRun() ? new Result("", attributesOf(step.moves()), "") : server.renumber(step);
      step.moves().forEach(move -> progress(move.uuid()).add(result));
    }
  }

  private void bringBack(Plan plan) throws IOException {

    send(
        plan.returns(),
        planned -> {
          long id = backup.idOf(planned.uuid());
          return new Task(
              planned.undeletes() ? backup.outline(id, uniqueAttributes) : backup.copy(id),
              planned,
              plan.settled().getOrDefault(planned.uuid(), List.of()));
        },
        server::bringBack,
        (task, result) -> noteReturn(Objects.requireNonNull(task.planned()), result));
  }

  private void noteReturn(Return planned, Result answer) {
    Result result =
        stillDeleted.contains(planned.parentUuid())
            ? new Result(planned.dn(), List.of(), RecoveredEntry.PARENT_DELETED)
            : answer;
    Progress entry = progress(planned.uuid());
    entry.add(result);
    if (result.problem().isEmpty()) {
      entry.broughtBack = planned.undeletes() ? "undeleted" : ADDED;
      entry.set.addAll(planned.set());
    } else {
      entry.barred = true;
      stillDeleted.add(planned.uuid());
    }
  }

  private void amend(List<Long> ids, Plan plan, Foresight foresight, Consumer<EntryOutcome> report)
      throws IOException {
    Map<String, Return> returns = new HashMap<>();
    plan.returns().forEach(planned -> returns.put(planned.uuid(), planned));
    send(
        ids.stream().filter(id -> !isBarred(backup.uuidOf(id))).toList(),
        id -> {
          EntryCopy copy = backup.copy(id);
          if (!terms.dryRun()) {
            return task(copy, plan);
          }
          return new Task(
              foresight.withoutReturning(copy),
              returns.get(copy.uuid()),
              task(copy, plan).settled(),
              foresight.awaitedIn(copy));
        },
        server::amend,
        (task, result) -> {
          Progress entry = progress(task);
          entry.add(result);
          unreported.remove(task.copy().uuid());
          report.accept(entry.outcome());
        });
  }

  /** Sends a task for each item, in requests of a good size. */
  private <T> void send(
      List<T> items, Function<T, Task> taskOf, Request request, BiConsumer<Task, Result> outcome)
      throws IOException {
    CopyBatch batch = new CopyBatch();
    List<Task> tasks = new ArrayList<>();
    for (int next = 0; next < items.size(); ) {
      tasks.add(taskOf.apply(items.get(next++)));
      if (batch.add(tasks.getLast().copy()) || next == items.size()) {
        batch.take();
        List<Result> results = request.send(new Tasks(terms, List.copyOf(tasks))).results();
        for (int i = 0; i < tasks.size(); i++) {
          outcome.accept(tasks.get(i), results.get(i));
        }
        tasks.clear();
      }
    }
  }

  private static Task task(EntryCopy copy, Plan plan) {
    return new Task(copy, null, plan.settled().getOrDefault(copy.uuid(), List.of()));
  }

  private static List<String> attributesOf(List<Move> moves) {
    return moves.stream().map(move -> move.number().type().name()).distinct().toList();
  }

  private boolean isBarred(String uuid) {
    return unreported.get(uuid) instanceof Progress entry && entry.barred;
  }

  private Progress progress(Task task) {
    return progress(task.copy().uuid());
  }

  private Progress progress(String uuid) {
    return unreported.computeIfAbsent(uuid, _ -> new Progress());
  }
}
