package dev.ratchet.write;

import com.unboundid.ldap.sdk.LDAPException;
import com.unboundid.ldap.sdk.ResultCode;
import dev.ratchet.directory.Directory;
import dev.ratchet.directory.entry.Entry;
import dev.ratchet.model.Versions;
import dev.ratchet.schema.AttributeType;
import dev.ratchet.schema.Filter;
import dev.ratchet.schema.Types;
import dev.ratchet.state.change.Edit;
import dev.ratchet.state.change.MemberKind;
import dev.ratchet.state.change.Provenance;
import dev.ratchet.write.request.Counters;
import dev.ratchet.write.request.Mod;
import dev.ratchet.write.request.ParsedWrite;
import dev.ratchet.write.request.Refusal;
import dev.ratchet.write.request.Requester;
import dev.ratchet.write.request.WriteGuard;
import dev.ratchet.write.request.WriteOptions;
import dev.ratchet.write.request.WriteResult;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** A client's write across its attempts, of which one runs at a time. */
final class WriteJob {
  private static final long RETRY_FOR_NANOS = TimeUnit.SECONDS.toNanos(10);
  private static final long TURN_WITHIN_NANOS = TimeUnit.SECONDS.toNanos(30);

  private final Directory directory;
  private final Pauses pauses;
  private final ParsedWrite update;
  private final WriteOptions options;
  private final WriteGuard guard;
  private final CompletableFuture<WriteResult> result = new CompletableFuture<>();
  private final @Nullable DoomedEntries doomed;
  private final boolean beganLate;
  private @Nullable Filter assertion;
  private @Nullable OwnOperation own;

  private long progressNanos;
  private boolean partlyDone;
  private boolean savedAlone;
  private boolean hasTurn;

  WriteJob(
      Directory directory,
      Pauses pauses,
      ParsedWrite update,
      WriteOptions options,
      WriteGuard guard) {
    this.directory = directory;
    this.pauses = pauses;
    progressNanos = pauses.nanos();
    this.update = update;
    this.options = options;
    this.guard = guard;
    beganLate = options.requester().waitedMillis() >= Versions.GIVING_UP_MILLIS;
    doomed = options.treeDelete() ? new DoomedEntries() : null;
    if (options.assertion() != null) {
      assertion = Filter.compile(options.assertion(), directory.schema());
    }
  }

  WriteJob(Directory directory, Pauses pauses, OwnOperation own, WriteOptions options) {
    this(
        directory,
        pauses,
        new ParsedWrite.Modify(own.target().dn(), List.of()),
        options,
        WriteGuard.NONE);
    this.own = own;
  }

  /** Null for a client's write. */
  @Nullable OwnOperation own() {
    return own;
  }

  ParsedWrite update() {
    return update;
  }

  WriteOptions options() {
    return options;
  }

  WriteGuard guard() {
    return guard;
  }

  /** Null unless it is a tree delete. */
  @Nullable DoomedEntries doomed() {
    return doomed;
  }

  @Nullable Filter assertion() {
    return assertion;
  }

  CompletableFuture<WriteResult> result() {
    return result;
  }

  void checkAssertion(Entry entry) throws Refusal {
    if (assertion instanceof Filter filter
        && !entry.passesAtOneMoment(
            now -> filter.matches(guard.asSeen(now), type -> guard.readable(now, type)))) {
      throw Refusal.of(ResultCode.ASSERTION_FAILED, "");
    }
  }

  /**
   * The store works out such values, so an entry with edits that it has yet to apply lacks them.
   */
  boolean assertsOnOperational(Entry entry) {
    Set<AttributeType> read = new HashSet<>();
    if (assertion != null) {
      var _ =
          assertion.matches(
              guard.asSeen(entry),
              type -> {
                read.add(type);
                return guard.readable(entry, type);
              });
    }
    return read.stream().anyMatch(type -> type.operational() || type.view() != null);
  }

  /** See {@link Requester#earliestNanos}. Only the first step of a write can be late. */
  OptionalLong earliestNanos() {
    return partlyDone ? OptionalLong.empty() : options.requester().earliestNanos();
  }

  /** See {@link Requester#waitedMillis}. */
  long waitedMillis() {
    return partlyDone ? 0 : options.requester().waitedMillis();
  }

  /** See {@link Provenance#wholeSets}. */
  List<String> wholeSets() {
    List<String> sets = new ArrayList<>(0);
    for (Mod mod : update instanceof ParsedWrite.Modify ? update.mods() : List.<Mod>of()) {
      String name = mod.attr().name();
      boolean members = MemberKind.of(name) != null;
      boolean replaces = mod.kind() == Mod.Kind.REPLACE || mod.values().isEmpty();
      if (!sets.contains(name)
          && (replaces
              ? members || Edit.perValue(name) || mod.attr().type().equals(Types.MEMBER_END)
              : members && assertion != null && Condition.readBy(this).test(mod.attr().type()))) {
        sets.add(name);
      }
    }
    return sets;
  }

  /** A new set of the {@link Counters} that the owner steps by this write. */
  Set<AttributeType> counters() {
    return Counters.in(options.needsOwner() ? options.askedOf(update) : List.of());
  }

  boolean hasCondition() {
    return assertion != null || !counters().isEmpty();
  }

  boolean swapsWithoutCondition() {
    return options.needsOwner()
        && !hasCondition()
        && Counters.swapAnyValue(options.askedOf(update));
  }

  /** Whether it had waited for long enough to be given up before its first try. */
  boolean beganLate() {
    return beganLate;
  }

  /** Whether a write of another entry can change the truth of its assertion. */
  boolean assertsOnRelations() {
    return assertion != null && assertion.leaves().anyMatch(Relations::decide);
  }

  /** See {@link EntryTurns}. It keeps its turn across attempts. */
  boolean hasTurn() {
    return hasTurn;
  }

  /** False if it has waited so long that its client has probably given up. */
  boolean beginTurn() {
    long waited = pauses.nanos() - progressNanos;
    hasTurn = true;
    progressNanos += waited;
    return waited < TURN_WITHIN_NANOS;
  }

  boolean mayTryAgain() {
    return pauses.nanos() - progressNanos < RETRY_FOR_NANOS;
  }

  /** Part of a tree delete is saved. The assertion held when it began. */
  void savedStep() {
    partlyDone = true;

    assertion = null;
    progressNanos = pauses.nanos();
  }

  /** A step in two sites takes all earlier steps with it, so the last one decides. */
  void noteAlone(boolean alone) {
    savedAlone = alone;
  }

  void saved(long usn, @Nullable Entry preRead, @Nullable Entry postRead) {
    long seen = Math.max(usn, directory.seenUsn());
    String message = savedAlone ? WriteResult.SAVED_ALONE : "";
    result.complete(
        new WriteResult(ResultCode.SUCCESS, null, message, seen, preRead, postRead, null));
  }

  void refused(ResultCode code, String message) {
    refused(Refusal.of(code, message));
  }

  /** Codes 51 to 53 promise that nothing was written, so a half-done write gives another. */
  void refused(LDAPException cause) {
    long usn = directory.seenUsn();
    result.complete(
        partlyDone
            ? WriteResult.refused(
                ResultCode.ADMIN_LIMIT_EXCEEDED,
                "part of the subtree was deleted before a step failed with "
                    + cause.getResultCode(),
                usn)
            : WriteResult.refused(cause, usn));
  }
}
