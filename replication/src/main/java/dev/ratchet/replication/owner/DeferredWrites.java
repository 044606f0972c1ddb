package dev.ratchet.replication.owner;

import dev.ratchet.model.Change;
import dev.ratchet.model.RequestStage;
import dev.ratchet.model.Write;
import dev.ratchet.model.Write.Outcome;
import dev.ratchet.model.Write.Verdict;
import dev.ratchet.replication.identity.LocalRun;
import dev.ratchet.replication.log.Log;
import dev.ratchet.replication.offsite.OffSite;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/**
 * The owner's writes that have been checked, and wait for the voters to commit an intent: their
 * own, or those that their refusal rests on. The sequencer then takes them back.
 */
final class DeferredWrites {
  /** {@code failure} is its outcome if the voters do not commit in time. */
  private record Deferred(
      Tenure tenure, long since, Outcome failure, CompletableFuture<Boolean> journaled) {}

  private final LocalRun self;
  private final Log log;
  private final OffSite offSite;
  private final Map<Write, Deferred> waiting = new LinkedHashMap<>();

  DeferredWrites(LocalRun self, Log log, OffSite offSite) {
    this.self = self;
    this.log = log;
    this.offSite = offSite;
  }

  /** Returns the verdict for the sequencer. */
  Verdict take(Write write, Verdict verdict, Write.Draft draft, Tenure tenure) {
    IntentQueue intents = tenure.intents();
    if (verdict instanceof Verdict.Accept accepted) {
      intents.add(accepted, draft.timeMillis(), change -> enact(change, write));
      return defer(write, tenure, Outcome.UNKNOWN);
    } else if (verdict instanceof Verdict.Refuse(long afterUsn) && afterUsn >= draft.usn()) {
      intents.afterAll(() -> {
        if (waiting.remove(write) instanceof Deferred refused) {
          refused.journaled.complete(false);
        }
      });
      return defer(write, tenure, Outcome.BUSY);
    }
    return verdict;
  }

  private Verdict defer(Write write, Tenure tenure, Outcome failure) {
    CompletableFuture<Boolean> journaled = new CompletableFuture<>();
    waiting.put(write, new Deferred(tenure, self.now(), failure, journaled));
    write.enters(RequestStage.OWNER);
    return new Verdict.Deferred(journaled);
  }

  /** Later writes were checked against the change, so it is made even if nobody waits any more. */
  private void enact(Change change, Write write) {
    if (waiting.remove(write) instanceof Deferred accepted) {
      write.entersJournal(log.lastUsn() + 1);
      log.enact(change);
      accepted.journaled.complete(true);
    } else {
      log.enact(change);
      log.hurryToWitnesses();
    }
  }

  /** Gives up on those whose owner is deposed, or whose voters are silent. */
  void answer() {
    while (!waiting.isEmpty()) {
      var oldest = waiting.entrySet().iterator().next();
      if (isHopeful(oldest.getValue()) || !self.tokenUnchanged()) {
        return;
      }
      waiting.remove(oldest.getKey());
      oldest.getKey().finish(oldest.getValue().failure);
    }
  }

  private boolean isHopeful(Deferred write) {
    long patience = offSite.queuesForWan() ? self.timing().queued() : self.timing().write();
    return write.tenure.stands()
        && self.now() - write.since < patience + 2 * self.timing().owner().poll();
  }

  void abandon() {
    waiting.keySet().forEach(write -> write.finish(Outcome.UNKNOWN));
    waiting.clear();
  }
}
