package dev.ratchet.replication.owner;

import dev.ratchet.model.Lift;
import dev.ratchet.model.Stamp;
import dev.ratchet.model.WriteNotice;
import dev.ratchet.replication.identity.LocalRun;
import dev.ratchet.replication.log.Log;
import dev.ratchet.replication.record.Control;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One claim's notices. A notice opens before its request's wave, and closes only once every change
 * that the request may have led to is in the journal. So whoever holds the record that closes it
 * holds those changes too, and has been told of their lifts.
 */
final class Announcer {
  /** One request's notices. */
  final class Announcement {
    private final List<WriteNotice> notices;

    private Announcement(List<WriteNotice> notices) {
      this.notices = notices;
    }

    /** Every site has shown them, and this journal has all that they showed before it. */
    void confirm() {
      confirmed.add(this);
    }

    /** The request is over. */
    void close() {
      confirmed.remove(this);
      afterIntents.accept(() -> changed |= open.remove(this));
      self.again();
    }
  }

  private final LocalRun self;
  private final Log log;
  private final Stamp claim;
  private final Consumer<Runnable> afterIntents;
  private final Set<Announcement> open = new LinkedHashSet<>();
  private final Set<Announcement> confirmed = new LinkedHashSet<>();
  private final List<Lift> lifts = new ArrayList<>();
  private boolean inherited;
  private boolean changed;
  private long number;
  private long liftedUntil;
  private long recordUsn;

  /** {@code afterIntents} runs an action once all that is intended by now is in the journal. */
  Announcer(LocalRun self, Log log, Stamp claim, Consumer<Runnable> afterIntents) {
    this.self = self;
    this.log = log;
    this.claim = claim;
    this.afterIntents = afterIntents;
    afterIntents.accept(() -> inherited = true);
  }

  /** They are in the next record. Null if there is nothing to announce. */
  @Nullable Announcement open(List<WriteNotice> notices) {
    if (notices.isEmpty()) {
      return null;
    }
    Announcement opened = new Announcement(notices);
    open.add(opened);
    changed = true;
    return opened;
  }

  /** Whether it may journal a record: all that earlier owners had intended is made or void. */
  boolean isReady() {
    return inherited;
  }

  /** Whether its last record has closed all that it had opened. */
  boolean isSilent() {
    return open.isEmpty() && !changed;
  }

  /** The notices under which a write may take its date. */
  List<WriteNotice> confirmed() {
    return confirmed.stream().flatMap(each -> each.notices.stream()).toList();
  }

  List<WriteNotice> unconfirmed() {
    return open.stream()
        .filter(each -> !confirmed.contains(each))
        .flatMap(each -> each.notices.stream())
        .toList();
  }

  /** A change with these lifts has just entered the journal. */
  void lifted(List<Lift> made) {
    for (Lift lift : made) {
      lifts.add(lift);
      liftedUntil = Math.max(liftedUntil, lift.version());
    }
  }

  /**
   * Journals what has changed, which also closes what an earlier owner has left open. Returns the
   * USN of the last record, or 0 if the notices are in none.
   */
  long publish() {
    if (!inherited) {
      return 0;
    }
    if (changed || (number == 0 && !log.ledger().notices().all().isEmpty())) {
      changed = false;
      List<WriteNotice> notices =
          open.stream().flatMap(each -> each.notices.stream()).distinct().toList();
      Control record =
          new Control.Notices(claim, ++number, notices, List.copyOf(lifts), liftedUntil);
      lifts.clear();
      // Like a client's write, it may be streamed before it is synced.
      log.originate(log.nextStamp(0, self.clock().millis()), true, record.encode());
      recordUsn = log.lastUsn();
      log.hurryToWitnesses();
    }
    return recordUsn;
  }
}
