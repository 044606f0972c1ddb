package dev.ratchet.replication.site;

import dev.ratchet.replication.identity.LocalRun;
import dev.ratchet.replication.link.Pacing;
import dev.ratchet.replication.log.Beat;
import dev.ratchet.replication.log.Log;
import dev.ratchet.replication.wire.Message.Mark;
import org.jspecify.annotations.Nullable;

/**
 * Decides when the site is told of this server's writes. One mark stands for all since the last.
 */
final class Marking {
  /** Half of what a reader keeps apart for each writer. */
  private static final int MOST_PER_ROUND_TRIP = 128;

  private final LocalRun self;
  private final Log log;
  private final Readers readers;
  private final Pacing pacing;
  private @Nullable Mark unmarked;
  private long markedUsn;
  private long nextAt;

  Marking(LocalRun self, Log log, Readers readers, Pacing pacing) {
    this.self = self;
    this.log = log;
    this.readers = readers;
    this.pacing = pacing;
  }

  void wrote() {
    unmarked = lastChange();
  }

  void backlogEntered() {
    markWrites();
    send(lastChange());
  }

  void advance() {
    if (unmarked != null && self.reached(nextAt)) {
      markWrites();
    }
  }

  /** The site has been told of this run's writes up to here. */
  long markedUsn() {
    return markedUsn;
  }

  private Mark lastChange() {
    return new Mark(log.lastChange(), log.lastUsn());
  }

  private void markWrites() {
    if (unmarked != null) {
      send(unmarked);
      markedUsn = unmarked.usn();
      unmarked = null;
      nextAt =
          self.now()
              + Math.max(pacing.pauseMillis() / 2, pacing.offSiteMillis() / MOST_PER_ROUND_TRIP);
    }
  }

  /** Nobody can show it for a round trip, so a mark may wait for other messages. */
  private void send(Mark mark) {
    readers.mark(
        mark, pacing.hasSlack() ? Beat.after(self.now() + pacing.offSiteMillis() / 4) : self.now());
  }
}
