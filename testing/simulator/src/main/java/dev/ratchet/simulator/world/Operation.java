package dev.ratchet.simulator.world;

import static java.util.Objects.requireNonNull;

import dev.ratchet.model.ByteReader;
import dev.ratchet.model.ByteWriter;
import dev.ratchet.model.Cell;
import dev.ratchet.model.OwnerRequest;
import dev.ratchet.model.RequestStage;
import dev.ratchet.model.SessionWaiter;
import dev.ratchet.model.Write;
import dev.ratchet.model.WriteNotice;
import dev.ratchet.replication.Replica;
import dev.ratchet.replication.owner.Owner;
import java.util.BitSet;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** One request inside one process. It does what the LDAP front end and the write checks do. */
final class Operation implements Write, SessionWaiter, OwnerRequest {
  /** One write in this many first waits for the tail, and one is refused because of it. */
  private static final int TAIL_DEPENDENT = 23;

  private final SimRequest request;
  private final ReplicaProcess process;
  private final Replica replica;
  private final Set<RequestStage> stages = EnumSet.noneOf(RequestStage.class);
  private Owner.@Nullable Incoming forwarded;
  private List<WriteNotice> notices = List.of();
  private Runnable over = () -> {};
  private long acceptedUsn;
  private long awaitedUsn = -1;
  private boolean finished;

  Operation(SimRequest request, ReplicaProcess process, Replica replica) {
    this.request = request;
    this.process = process;
    this.replica = replica;
  }

  /** The owner answers the client itself, and tells the server that sent the request only that. */
  static void carryOut(Owner.Incoming incoming, ReplicaProcess process, Replica replica) {
    int number = new ByteReader(incoming.request()).varInt();
    Operation operation =
        new Operation(
            requireNonNull(process.machine.world.forwarded.get(number)), process, replica);
    operation.forwarded = incoming;
    operation.request.ageAtOwnerMillis = incoming.ageMillis();
    operation.begin();
  }

  @Override
  public boolean needsOwner() {
    return request.kind == SimEdit.Kind.CONDITIONAL;
  }

  @Override
  public byte[] encode() {
    process.machine.world.forwarded.put(request.number(), request);
    return new ByteWriter().varLong(request.number()).toArray();
  }

  @Override
  public boolean isGivenUp() {
    return request.givenUp;
  }

  @Override
  public List<WriteNotice> notices() {
    return notices;
  }

  @Override
  public void whenOver(Runnable action) {
    over = action;
  }

  @Override
  public void runHere() {
    replica.submit(this);
  }

  @Override
  public void answered(byte[] answer) {}

  @Override
  public void failed(boolean mayHaveRun) {
    finish(mayHaveRun ? Outcome.UNKNOWN : Outcome.NO_OWNER);
  }

  void begin() {
    if (request.isPastLeases()) {
      replica.submit(this);
    } else if (replica.isCurrent()) {
      awaitSession(true);
    } else {
      replica.awaitCurrent(this::awaitSession);
    }
  }

  private void awaitSession(boolean current) {
    if (!current) {
      finish(false);
      return;
    }
    for (Observer observer : process.observers()) {
      observer.admitted(process.machine, request);
    }
    if (request.token == null || replica.covers(request.token)) {
      finish(true);
    } else {
      replica.await(request.token, this);
    }
  }

  @Override
  public void finish(boolean covered) {
    if (!covered) {
      answer(false, null, null);
      return;
    }
    for (Observer observer : process.observers()) {
      observer.read(process.machine, request);
    }
    if (needsOwner() && forwarded == null) {
      notices =
          request.script instanceof Script script
              ? script.notices(process.machine, replica.timeMillis())
              : List.of(new WriteNotice(new Cell(0, Cell.ALL, Cell.ALL), replica.timeMillis()));
      replica.owner().submit(this, Runnable::run);
    } else if (request.kind != null) {
      replica.submit(this);
    } else if (request.readsAll()) {
      readAll();
    } else if (answer(true, null, null)) {
      remember(process.store.seenUsn(), process.store.entries);
    }
  }

  private void readAll() {
    BitSet entries = (BitSet) process.store.entries.clone();
    long seenUsn = process.store.seenUsn();
    if (request.script instanceof Script script) {
      script.read(process.store.shown());
    }
    SessionWaiter reply =
        common -> {
          if (answer(common, null, null) && common) {
            remember(seenUsn, entries);
            process.observers().forEach(observer -> observer.readAll(process.machine, entries));
          }
        };
    long usn = process.store.lastEditUsn();
    if (!replica.startRead().doubted().isEmpty()) {
      reply.finish(false);
    } else if (usn <= replica.commonUsn()) {
      reply.finish(true);
    } else {
      replica.awaitCommon(usn, reply);
    }
  }

  @Override
  public long leadMillis() {
    return request.script instanceof Script script ? script.leadMillis() : 0;
  }

  @Override
  public long bytes() {
    return request.payloadBytes;
  }

  @Override
  public Verdict check(Draft draft) {
    Violation.unless(acceptedUsn == 0 && !finished, "an accepted write is not checked again");
    Violation.unless(process.store.knowsAllBefore(draft.usn()), "a check sees the whole journal");
    Violation.unless(process.store.appliedUsn() >= awaitedUsn, "a retry waits for its USN");
    if (request.givenUp && (forwarded == null || forwarded.isWithdrawn())) {
      return new Verdict.Refuse(0);
    }
    if (request.script instanceof Script script) {
      Verdict verdict = script.check(process.machine, draft, process.store.held());
      request.stamped = verdict instanceof Verdict.Accept;
      acceptedUsn = request.stamped ? draft.usn() : 0;
      return verdict;
    }
    int quirk = process.machine.world.conditions.erratic() ? request.number() % TAIL_DEPENDENT : -1;
    if (awaitedUsn < 0 && (quirk == 0 || quirk == 1)) {
      awaitedUsn = draft.usn() - 1;
      return quirk == 0
          ? new Verdict.Retry(awaitedUsn)
          : new Verdict.Refuse(draft.intended().isEmpty() ? awaitedUsn : Long.MAX_VALUE);
    }
    SimEdit edit =
        new SimEdit(
            request.number(), needsOwner() ? SimEdit.Kind.CONDITIONAL : SimEdit.Kind.MODIFY, 0);
    if (request.kind == SimEdit.Kind.ADD) {
      long id = draft.takeId();
      if (id == Draft.NO_ID) {
        return new Verdict.NeedsId();
      }
      edit = new SimEdit(request.number(), SimEdit.Kind.ADD, id);
    } else if (request.kind == SimEdit.Kind.DELETE && process.store.newest(SimEdit.Kind.ADD) >= 0) {
      edit =
          new SimEdit(
              request.number(), SimEdit.Kind.DELETE, process.store.newest(SimEdit.Kind.ADD));
    } else if (request.kind == SimEdit.Kind.UNDELETE
        && process.store.newest(SimEdit.Kind.DELETE) >= 0) {
      edit =
          new SimEdit(
              request.number(), SimEdit.Kind.UNDELETE, process.store.newest(SimEdit.Kind.DELETE));
    }
    acceptedUsn = draft.usn();
    request.stamped = true;
    return new Verdict.Accept(draft.timeMillis(), edit.encode(request.payloadBytes));
  }

  @Override
  public void entersJournal(long usn) {
    acceptedUsn = usn;
  }

  @Override
  public void enters(RequestStage next) {
    stages.add(next);
  }

  @Override
  public void finish(Outcome outcome) {
    Violation.unless(!finished, "a write finishes once");
    finished = true;
    boolean saved = outcome.isSaved();
    Violation.unless(
        !saved
            || stages.containsAll(
                EnumSet.range(RequestStage.JOURNAL_SYNC, RequestStage.SITE_ROUND)),
        "a saved write was told of each of its waits");
    long needed = saved ? acceptedUsn : outcome == Outcome.REFUSED ? awaitedUsn : 0;
    Violation.unless(process.store.appliedUsn() >= needed, "an answer waits until it is shown");
    Fact fact = saved ? process.disk.image.facts.get((int) acceptedUsn - 1) : null;
    if (answer(saved, outcome, fact)) {
      for (Observer observer : process.observers()) {
        observer.answered(process.machine, request, outcome);
      }
      if (fact != null) {
        remember(acceptedUsn, request.seen).set(fact.index());
      }
    }
  }

  private boolean answer(boolean success, @Nullable Outcome outcome, @Nullable Fact saved) {
    over.run();
    if (forwarded != null) {
      forwarded.answer(new byte[0]);
    }
    if (process.replaying() || request.answered()) {
      return false;
    }
    request.answer(success, outcome, saved);
    if (request.script instanceof Script script) {
      script.answered(process.machine, success, outcome);
    }
    return true;
  }

  private BitSet remember(long usn, BitSet seen) {
    request.session.token = replica.sessionToken(usn);
    request.session.issuer = process.machine;
    request.session.seen = (BitSet) seen.clone();
    return request.session.seen;
  }
}
