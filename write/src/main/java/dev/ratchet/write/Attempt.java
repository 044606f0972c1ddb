package dev.ratchet.write;

import com.unboundid.ldap.sdk.LDAPException;
import com.unboundid.ldap.sdk.ResultCode;
import dev.ratchet.directory.Directory;
import dev.ratchet.directory.entry.Entry;
import dev.ratchet.model.Invariant;
import dev.ratchet.model.Lift;
import dev.ratchet.model.RequestStage;
import dev.ratchet.model.Stamp;
import dev.ratchet.model.Versions;
import dev.ratchet.model.Write;
import dev.ratchet.model.WriteNotice;
import dev.ratchet.state.change.Author;
import dev.ratchet.state.change.ChangeSize;
import dev.ratchet.state.change.Edit;
import dev.ratchet.state.change.KeptValues;
import dev.ratchet.state.change.Op;
import dev.ratchet.state.change.Payload;
import dev.ratchet.state.change.Provenance;
import dev.ratchet.write.request.ParsedWrite;
import dev.ratchet.write.request.Refusal;
import dev.ratchet.write.request.Requester;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * One try at a write. {@link #prepare} does the reading and checking on any thread, against entries
 * that include at least {@code basisUsn}. {@link #check} then has only to ask the tail what changed
 * since: usually nothing. Edits of the same entry are laid over it and checked again at once,
 * unless it has very many values. That, or a change to a name or a place that the write relied on,
 * makes it start again once that is shown.
 */
final class Attempt implements Write {
  private record Accepted(byte[] payload, List<Op> ops) {}

  private final Writer writer;
  private final WriteJob job;
  private final Reads reads;

  /** Zero until {@link #prepare} has read it, which holds back the trimming of the tail. */
  private volatile long basisUsn;

  private @Nullable WriteOperation operation;
  private @Nullable UniqueValues unique;
  private @Nullable Plan plan;
  private List<Provenance.Overwritten> overwritten = List.of();
  private KeptValues kept = KeptValues.NONE;
  private @Nullable LDAPException refusal;
  private @Nullable Set<ReadKey> placesFound;
  private boolean stale;
  private @Nullable CompletableFuture<?> catchUp;
  private boolean slowToPlan;
  private @Nullable Accepted accepted;
  private long usn;
  private long intentUsn;
  private long leadMillis;
  private @Nullable Entry preRead;
  private @Nullable Entry edited;
  private @Nullable PostRead postRead;

  Attempt(Writer writer, WriteJob job) {
    this.writer = writer;
    this.job = job;
    this.reads = writer.newReads(job);
  }

  long basisUsn() {
    return basisUsn;
  }

  void prepare() {
    enters(RequestStage.WORK);
    basisUsn = writer.directory().appliedUsn();
    try {
      for (Entry seen : job.options().unchanged()) {
        reads.requireUnchanged(seen, reliesOnMemberships());
      }
      for (var name : job.options().names().entrySet()) {
        reads.requireNamed(name.getKey(), name.getValue());
      }

      if (job.assertsOnRelations()) {
        reads.dependOn(ReadKey.RELATIONS);
      }
      operation = WriteOperation.of(job, reads);
      unique = new UniqueValues(writer.directory(), job.guard().uniqueTypes(), job.update().dn());
      slowToPlan = operation.target() instanceof Entry target && WriteEffort.hasManyValues(target);
      plan(operation, null);
      if (plan != null) {
        writer.numbers().prefetch(plan.numbers());
        if (job.waitedMillis() >= Versions.GIVING_UP_MILLIS) {
          var _ = placesFound(plan);
        }
      }
    } catch (LDAPException e) {
      refusal = e;
    }
  }

  private void plan(WriteOperation resolved, @Nullable PendingEntry pending) {
    Entry target = resolved.target();
    Entry current = target == null || pending == null ? target : pending.over(target, basisUsn);
    try {
      if (target != null
          && current != null
          && pending != null
          && (needsShownMembers(target, pending) || job.assertsOnOperational(current))) {
        throw new StaleException(pending.lastUsn());
      }
      if (current != null) {
        job.checkAssertion(current);
      }
      plan = resolved.plan(current, pending);
      Objects.requireNonNull(unique).requireFree(plan, target, pending);
      overwritten = resolved.overwritten(plan);
      kept = resolved.kept(plan);
      if (current != null && job.options().preRead()) {
        current.pinDerived(job.options().readBack());
      }
      if (job.options().postRead() && !(job.update() instanceof ParsedWrite.Delete)) {
        postRead = new PostRead(writer.directory(), job, plan);
      }
      refusal = null;
    } catch (LDAPException e) {
      plan = null;
      refusal = e;
    }
  }

  /**
   * An assertion and the read controls take members from the store, which does not know the tail.
   */
  private boolean needsShownMembers(Entry target, PendingEntry pending) {
    boolean regrouped = pending.lastMemberUsn() > basisUsn;
    return (regrouped && (job.assertion() != null || job.guard().readsMembers()))
        || ((regrouped || target.row().isGroup()) && job.options().readsBackMembers());
  }

  @Override
  public boolean needsOwner() {
    return job.options().needsOwner();
  }

  @Override
  public void enters(RequestStage stage) {
    job.options().requester().enters(stage);
  }

  @Override
  public long leadMillis() {
    return leadMillis;
  }

  @Override
  public long bytes() {
    return Writer.valueBytes(job.update());
  }

  @Override
  public Verdict check(Draft draft) {
    Tail tail = writer.tail();
    try {
      job.options().requester().requireWaiting();
      catchUp = writer.lateWrites().catchUpFor(job, draft.usn() - 1);
      if (catchUp != null) {
        return new Verdict.Refuse(0);
      }
      Unshown unshown = new Unshown(tail, basisUsn, writer.intended(), draft);
      requireFresh(unshown);
      Entry target = operation == null ? null : operation.target();
      PendingEntry pending = target == null ? null : unshown.modified(target.id());
      if (operation != null && pending != null) {
        if (slowToPlan) {
          throw new StaleException(pending.lastUsn());
        }
        plan(operation, pending);
        requireFresh(unshown);
      }
      if (operation == null || plan == null) {
        return new Verdict.Refuse(pending == null ? 0 : pending.lastUsn());
      }
      catchUp = draft.defers() ? null : writer.undecided().touching(reads.keys());
      return catchUp == null ? accept(operation, plan, draft, unshown) : new Verdict.Refuse(0);
    } catch (StaleException e) {
      stale = true;
      return new Verdict.Refuse(e.usn());
    } catch (LDAPException e) {
      refusal = e;
      return new Verdict.Refuse(0);
    } catch (RuntimeException e) {
      refusal = Writer.failure(job, e);
      return new Verdict.Refuse(0);
    }
  }

  /** A delete also ends its entry's memberships, which do not move that entry's USN. */
  private boolean reliesOnMemberships() {
    return job.update().deletes();
  }

  private void requireFresh(Unshown unshown) {
    long touched =
        Math.max(unshown.lastTouched(reads.keys()), unique == null ? 0 : unique.lastRival(unshown));
    touched = Math.max(touched, operation == null ? 0 : operation.lastRival(unshown));
    for (Entry seen : job.options().unchanged()) {
      if (unshown.modified(seen.id()) instanceof PendingEntry pending) {
        touched = Math.max(touched, pending.lastUsn());
      }
      if (reliesOnMemberships()) {
        touched = Math.max(touched, unshown.lastRegrouping(seen.id()));
      }
    }
    if (touched > basisUsn) {
      throw new StaleException(touched);
    }
  }

  private Verdict accept(WriteOperation resolved, Plan checked, Draft draft, Unshown unshown)
      throws LDAPException {
    Directory directory = writer.directory();
    Entry before = checked.before();
    long seen = Math.max(checked.seenVersion(), resolved.versionToPass());
    long date = Versions.date(arrivedMillis(draft), draft.timeMillis(), needsOwner());
    long version =
        job.options().backdatedTo().isPresent()
            ? Math.min(
                job.guard().version(before, seen, 0), job.options().backdatedTo().getAsLong())
            : job.guard()
                .version(before, seen, Versions.ofChange(date, seen, noticed(checked, draft)));
    if (Versions.isTooSoon(version, draft.timeMillis())) {
      return new Verdict.TooSoon();
    }
    leadMillis = Versions.awaitedLead(version, draft.timeMillis());
    List<Edit> edits = checked.edits();
    long number = Draft.NO_ID;
    if (before == null || !checked.numbers().isEmpty()) {
      switch (writer
          .numbers()
          .offer(draft, checked.numbers(), unshown, Objects.requireNonNull(unique))) {
        case Numbers.Offer.Free free -> number = free.number();
        case Numbers.Offer.Later later -> {
          return later.verdict();
        }
        case Numbers.Offer.Behind behind -> {
          catchUp = behind.read();
          return new Verdict.Refuse(0);
        }
      }
      edits = new ArrayList<>(edits);
      for (PosixNumber use : checked.numbers()) {
        edits.add(new Edit.Replace(use.type().name(), List.of(Numbers.text(number))));
      }
    }
    if (before != null) {
      edits = job.guard().complete(edits, before, draft.timeMillis());
    }
    Stamp stamp = new Stamp(version, draft.timeMillis(), draft.run(), draft.usn());
    List<Lift> lifts = List.of();
    if (resolved instanceof ModifyOperation && before != null) {
      Condition condition = reads.stamping().condition();
      long leastOfAccount = job.guard().version(before, 0, 0);
      edits = YieldingEdits.ofKeptVersions(edits, before);
      if (reads.stamping().condition().backdated() && version > seen) {
        edits = YieldingEdits.ofBackdated(edits, checked, condition, leastOfAccount);
      } else if (needsOwner()) {
        ConditionalEdits placement = new ConditionalEdits(checked, condition, stamp, date, draft);
        edits = placement.placed(edits, job.update().mods(), leastOfAccount);
        lifts = placement.lifts();
      }
    } else if (resolved instanceof RenameOperation rename && job.hasCondition()) {
      lifts = rename.lifts(draft, version);
    }
    List<Op> ops = resolved.stamped(resolved.ops(edits, draft, number), stamp);
    if (Versions.isLate(date, draft.timeMillis()) && job.options().backdatedTo().isEmpty()) {
      requireNotOvertaken(ops, checked, date, version, draft);
    }
    writer.lateWrites().requireNoRival(job, ops);
    writer.treeDeletes().closing.admit(job, ops, unshown);
    if (job.options().postRead() || (before == null && job.assertion() != null)) {
      if (before == null) {
        edited = directory.created((Op.Add) ops.getFirst(), stamp);
        job.checkAssertion(edited);
      } else if (!(job.update() instanceof ParsedWrite.Delete)) {
        edited = before.after(ops.getFirst(), stamp);
      }
    }
    preRead = job.options().preRead() ? before : null;
    byte[] payload = encode(ops, stamp.timeMillis() - date, writer.noteDate(stamp.timeMillis()));
    Invariant.check(Payload.format(payload) <= draft.format(), "every server can read a change");
    job.guard().confirm();
    if (number != Draft.NO_ID) {
      writer.numbers().used();
    }
    writer.release(this);
    accepted = new Accepted(payload, ops);
    if (!draft.defers()) {
      entersJournal(draft.usn());
    } else {
      intentUsn = draft.usn();
      writer.undecided().add(stamp, payload);
      if (changesRelations()) {
        writer.intended().touch(ReadKey.RELATIONS, intentUsn);
      }
    }
    return new Verdict.Accept(version, payload, lifts);
  }

  @Override
  public void entersJournal(long at) {
    usn = at;
    writer.stamped(usn);
    writer.undecided().end(intentUsn);
    Accepted change = Objects.requireNonNull(accepted);
    accepted = null;
    writer.tail().expect(change.payload, change.ops);
    if (changesRelations()) {
      writer.tail().touch(ReadKey.RELATIONS, usn);
    }
    writer.lateWrites().stamped(job);
    job.options().requester().stamped(usn);
  }

  private boolean changesRelations() {
    return needsOwner() && Relations.mayChangeBy(job.update());
  }

  /**
   * The wait runs until now, while the draft's time is that of the start of its turn. A swap must
   * lose to all that its client's server has stamped since it left, even in the same millisecond.
   */
  private long arrivedMillis(Draft draft) {
    long waited = job.waitedMillis() + (job.swapsWithoutCondition() ? 1 : 0);
    return waited == 0
        ? draft.timeMillis()
        : Math.min(draft.timeMillis(), writer.timeMillis() - waited);
  }

  /** The owner's own writes are in its order, and so pass no notice. */
  private long noticed(Plan checked, Draft draft) {
    if (needsOwner() || !(checked.before() instanceof Entry entry)) {
      return 0;
    }
    List<WriteNotice> notices = draft.notices();
    if (notices.isEmpty() || WriteNotice.latest(notices, Cells.all(entry.id())) == 0) {
      return 0;
    }
    long ofName =
        operation instanceof RenameOperation
            ? WriteNotice.latest(notices, Cells.name(entry.id()))
            : 0;
    return checked.edits().stream()
        .map(Cells::attributeOf)
        .filter(Objects::nonNull)
        .distinct()
        .mapToLong(name -> WriteNotice.latest(notices, Cells.whole(entry.id(), name)))
        .reduce(ofName, Math::max);
  }

  /**
   * A late write has the version of its date, so it loses to a newer one that this server has yet
   * to see. It would beat one that the server has seen or has a notice of, and is refused instead.
   * So it is if a newer change has raised its version, with which it would beat those unseen.
   */
  private void requireNotOvertaken(List<Op> ops, Plan checked, long date, long version, Draft draft)
      throws Refusal {
    RivalWrites.Newer newer = writer.rivals().newerThan(date, draft.timeMillis());
    if (Versions.isOvertaken(date, draft.timeMillis(), noticed(checked, draft))
        || (Versions.isOvertaken(date, draft.timeMillis(), version)
            && RivalKeys.mayBorrow(ops, newer))
        || new RivalKeys(writer.directory())
            .anyUndoneBy(ops, checked, job, placesFound(checked), newer)) {
      throw Requester.overtaken();
    }
  }

  /** It reads entries, so {@link #prepare} asks first if the write is late by then. */
  private Set<ReadKey> placesFound(Plan checked) {
    if (placesFound == null) {
      placesFound = new Rivalry(writer.directory()).placesFound(job.update(), checked.edits());
    }
    return placesFound;
  }

  private byte[] encode(List<Op> ops, long waitedMillis, long leadMillis) throws Refusal {
    if (ChangeSize.parts(ops) <= ChangeSize.MAX_PARTS) {
      Author author =
          new Author(job.guard().author(), job.guard().proxy(), job.options().command());
      byte[] payload =
          Payload.encode(
              ops,
              new Provenance(
                  author,
                  writer.serverName(),
                  overwritten,
                  waitedMillis,
                  job.wholeSets(),
                  job.options().requester().forwardId(),
                  kept,
                  leadMillis));
      if (payload.length <= ChangeSize.MAX_BYTES) {
        return payload;
      }
    }
    throw Refusal.of(
        ResultCode.ADMIN_LIMIT_EXCEEDED,
        "one write may change at most %d values, in %d MiB; send it in several requests"
            .formatted(ChangeSize.MAX_PARTS, ChangeSize.MAX_BYTES >> 20));
  }

  @Override
  public void finish(Outcome outcome) {
    writer.release(this);
    if (accepted != null) {
      writer.undecided().end(intentUsn);
    }
    switch (outcome) {
      case SAVED, SAVED_ALONE -> {
        job.noteAlone(outcome == Outcome.SAVED_ALONE);
        if (Objects.requireNonNull(operation).last()) {
          job.saved(
              usn, preRead, postRead == null || edited == null ? null : postRead.of(edited, usn));
        } else {
          job.savedStep();
          writer.startAside(job);
        }
      }
      case REFUSED -> {
        if (catchUp != null) {
          writer.startAfter(catchUp, job);
        } else if (!stale) {
          job.refused(Objects.requireNonNull(refusal));
        } else if (job.mayTryAgain()) {
          writer.startAside(job);
        } else {
          job.refused(
              ResultCode.BUSY, "other writes keep changing this entry; nothing was written");
        }
      }
      case NO_WITNESS ->
          job.refused(
              ResultCode.UNAVAILABLE,
              "no other server can hold a second copy; nothing was written");
      case CUT_OFF ->
          job.refused(
              ResultCode.UNAVAILABLE, "this site is cut off from the others; nothing was written");
      case NO_IDS ->
          job.refused(
              ResultCode.UNAVAILABLE,
              "no ID pool could be claimed from the voters; nothing was written");
      case NO_OWNER ->
          job.refused(
              ResultCode.UNAVAILABLE,
              "the server that makes conditional writes is changing; nothing was written");
      case NO_TIME ->
          job.refused(ResultCode.UNAVAILABLE, "the servers' clocks disagree; nothing was written");
      case DISK_FULL ->
          job.refused(
              ResultCode.UNAVAILABLE, "the server's disk is nearly full; nothing was written");
      case BUSY ->
          job.refused(
              ResultCode.BUSY,
              "too many writes are waiting, here or for the line to another site; nothing was written");
      case UNKNOWN ->
          job.refused(
              ResultCode.TIME_LIMIT_EXCEEDED,
              "no second server confirmed the write in time; it may or may not take effect");
    }
    writer.finished();
  }
}
