package dev.ratchet.simulator.world;

import dev.ratchet.model.SessionToken;
import dev.ratchet.model.Write;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/** One client operation, and the first answer that it got in any timeline. */
public final class SimRequest {
  final SimSession session;
  final @Nullable SessionToken token;
  final BitSet seen;
  final SimEdit.@Nullable Kind kind;
  final int payloadBytes;
  private final int number;
  private boolean readsAll;
  private boolean pastLeases;
  @Nullable Script script;
  boolean givenUp;
  boolean stamped;
  private final long sentAt;
  private boolean answered;
  long ageAtOwnerMillis = -1;
  private boolean succeeded;
  private Write.@Nullable Outcome outcome;
  private @Nullable Fact fact;

  /** A write of that kind, or a read if it is null. */
  public SimRequest(
      int number, long sentAt, SimSession session, SimEdit.@Nullable Kind kind, int payloadBytes) {
    this.number = number;
    this.sentAt = sentAt;
    this.session = session;
    this.token = session.token;
    this.seen = session.seen;
    this.kind = kind;
    this.payloadBytes = payloadBytes;
  }

  /** Makes this read depend on every entry. Any other depends on none that has changed lately. */
  public SimRequest readingAll() {
    readsAll = true;
    return this;
  }

  /** Makes this a request that passed the leases just before its server lost them. */
  public SimRequest pastLeases() {
    pastLeases = true;
    return this;
  }

  /** Leaves the check of this write, or the result of this read, to a script. */
  public SimRequest following(Script own) {
    script = own;
    return this;
  }

  /** Its client leaves. */
  public void giveUp() {
    givenUp = true;
  }

  boolean isPastLeases() {
    return pastLeases;
  }

  boolean readsAll() {
    return readsAll;
  }

  public int number() {
    return number;
  }

  /** What the session had read or saved when it sent this request. Not to be modified. */
  public BitSet seen() {
    return seen;
  }

  public long sentAt() {
    return sentAt;
  }

  /** How old the owner took it to be, or -1 if it was not passed on. */
  public long ageAtOwnerMillis() {
    return ageAtOwnerMillis;
  }

  /** Whether a check has accepted the write. */
  public boolean stamped() {
    return stamped;
  }

  public boolean answered() {
    return answered;
  }

  /** Whether a read got entries, or a write was saved. */
  public boolean succeeded() {
    return succeeded;
  }

  public Write.@Nullable Outcome outcome() {
    return outcome;
  }

  /** The change of a write that its server has journaled, saved or not. */
  public @Nullable Fact journaled(Facts facts) {
    for (int index = facts.size() - 1; index >= 0; index--) {
      if (facts.get(index).edit() instanceof SimEdit edit && edit.request() == number) {
        return facts.get(index);
      }
    }
    return null;
  }

  /** The change of a saved write. */
  public @Nullable Fact fact() {
    return fact;
  }

  void answer(boolean success, Write.@Nullable Outcome writeOutcome, @Nullable Fact saved) {
    answered = true;
    succeeded = success;
    outcome = writeOutcome;
    fact = saved;
  }
}
