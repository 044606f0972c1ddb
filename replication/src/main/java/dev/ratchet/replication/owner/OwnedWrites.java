package dev.ratchet.replication.owner;

import dev.ratchet.model.RequestStage;
import dev.ratchet.model.Write;
import dev.ratchet.model.Write.Outcome;

/**
 * The owner's own writes. Each is checked and stamped only under the lease, and its change is made
 * only once most voters show its intent: see {@link DeferredWrites}.
 */
final class OwnedWrites {
  /** The write as the sequencer sees it. */
  private final class Guarded implements Write {
    final Write write;
    boolean disowned;

    Guarded(Write write) {
      this.write = write;
    }

    @Override
    public long bytes() {
      return write.bytes();
    }

    @Override
    public long leadMillis() {
      return write.leadMillis();
    }

    @Override
    public void enters(RequestStage stage) {
      write.enters(stage);
    }

    @Override
    public void entersJournal(long at) {
      write.entersJournal(at);
    }

    @Override
    public Verdict check(Draft draft) {
      candidacy.needed();
      Tenure tenure = candidacy.tenure();
      Readiness readiness = tenure == null ? Readiness.UNABLE : tenure.readiness();
      if (tenure == null || readiness != Readiness.READY) {
        disowned = readiness == Readiness.UNABLE;
        return disowned ? new Verdict.Refuse(0) : new Verdict.TooSoon();
      }
      IntentQueue intents = tenure.intents();
      Verdict verdict =
          intents.isFull() ? new Verdict.TooSoon() : write.check(intents.draft(draft));
      return deferred.take(this, verdict, draft, tenure);
    }

    @Override
    public void finish(Outcome result) {
      unfinished--;
      write.finish(disowned && result == Outcome.REFUSED ? Outcome.NO_OWNER : result);
    }
  }

  private final Candidacy candidacy;
  private final DeferredWrites deferred;
  private int unfinished;

  OwnedWrites(Candidacy candidacy, DeferredWrites deferred) {
    this.deferred = deferred;
    this.candidacy = candidacy;
  }

  Write guard(Write write) {
    unfinished++;
    return new Guarded(write);
  }

  boolean isIdle() {
    return unfinished == 0;
  }

  void answer() {
    deferred.answer();
  }

  void abandon() {
    deferred.abandon();
  }
}
