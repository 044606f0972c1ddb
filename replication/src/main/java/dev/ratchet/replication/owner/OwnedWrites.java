package dev.ratchet.replication.owner;

import dev.ratchet.model.Format;
import dev.ratchet.model.RequestStage;
import dev.ratchet.model.Write;
import dev.ratchet.model.Write.Outcome;
import dev.ratchet.replication.identity.LocalRun;
import dev.ratchet.replication.offsite.OffSite;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The owner's own writes. Each is checked and stamped only under the lease, and is acknowledged
 * only once it is saved and most voters show it too. From format 5 they must show its intent before
 * its change is made: see {@link DeferredWrites}.
 */
final class OwnedWrites {
  /** The write as the sequencer sees it. */
  private final class Guarded implements Write {
    final Write write;
    @Nullable Tenure stampedUnder;
    boolean disowned;
    long usn;
    long savedAt;

    Guarded(Write write) {
      this.write = write;
    }

    @Override
    public long bytes() {
      return write.bytes();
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
      if (draft.format() < Format.FOURTH) {
        return write.check(draft);
      }
      candidacy.needed();
      Tenure tenure = candidacy.tenure();
      Readiness readiness = tenure == null ? Readiness.UNABLE : tenure.readiness();
      if (readiness != Readiness.READY) {
        disowned = readiness == Readiness.UNABLE;
        return disowned ? new Verdict.Refuse(0) : new Verdict.TooSoon();
      }
      if (tenure != null && tenure.intents() instanceof IntentQueue intents) {
        Verdict verdict =
            intents.isFull() ? new Verdict.TooSoon() : write.check(intents.draft(draft));
        return deferred.take(this, verdict, draft, tenure);
      }
      Verdict verdict = write.check(draft);
      if (verdict instanceof Verdict.Accept && tenure != null) {
        stampedUnder = tenure;
        usn = draft.usn();
        tenure.wrote(usn);
      }
      return verdict;
    }

    @Override
    public void finish(Outcome result) {
      if (result.isSaved() && stampedUnder != null) {
        savedAt = self.now();
        write.enters(RequestStage.OWNER);
        uncommitted.add(this);
      } else {
        end(disowned && result == Outcome.REFUSED ? Outcome.NO_OWNER : result);
      }
    }

    /**
     * Null while the voters may yet answer. A site that was alone may have been found meanwhile.
     */
    @Nullable Outcome decision() {
      // Safety rule: owner-commits-at-voters.
      if (stampedUnder != null
          && stampedUnder.committedUsn() >= usn
          && offSite.outcomeOf(usn) instanceof Outcome saved) {
        return saved;
      }
      boolean hopeful = stampedUnder != null && stampedUnder.stands();
      return hopeful && self.now() - savedAt < 2 * self.timing().owner().poll()
          ? null
          : Outcome.UNKNOWN;
    }

    void end(Outcome result) {
      unfinished--;
      write.finish(result);
    }
  }

  private final LocalRun self;
  private final Candidacy candidacy;
  private final OffSite offSite;
  private final DeferredWrites deferred;
  private final List<Guarded> uncommitted = new ArrayList<>();
  private int unfinished;

  OwnedWrites(LocalRun self, Candidacy candidacy, OffSite offSite, DeferredWrites deferred) {
    this.deferred = deferred;
    this.offSite = offSite;
    this.self = self;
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
    if (uncommitted.isEmpty()) {
      return;
    }
    candidacy.needed();
    if (self.tokenUnchanged()) {
      for (Guarded write : List.copyOf(uncommitted)) {
        if (write.decision() instanceof Outcome outcome) {
          uncommitted.remove(write);
          write.end(outcome);
        }
      }
    }
  }

  void abandon() {
    deferred.abandon();
    uncommitted.forEach(write -> write.end(Outcome.UNKNOWN));
    uncommitted.clear();
  }
}
