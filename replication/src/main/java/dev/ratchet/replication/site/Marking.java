package dev.ratchet.replication.site;

import dev.ratchet.replication.identity.LocalRun;
import dev.ratchet.replication.link.Pacing;
import dev.ratchet.replication.log.Beat;
import dev.ratchet.replication.log.Log;
import dev.ratchet.replication.wire.Message.Mark;
import java.util.ArrayDeque;
import java.util.Deque;

/**
 * Decides when the site is told of this server's writes. One mark stands for all since the last.
 *
 * <p>A reader takes a mark that it does not show for a sign that it is behind. So a write is not
 * marked while it cannot be acknowledged for lack of a copy in another site.
 */
final class Marking {
  /** Half of what a reader keeps apart for each writer. */
  private static final int MOST_PER_ROUND_TRIP = 128;

  private final LocalRun self;
  private final Log log;
  private final Readers readers;
  private final Pacing pacing;
  private final Deque<Mark> unmarked = new ArrayDeque<>();
  private long markedUsn;
  private long nextAt;

  Marking(LocalRun self, Log log, Readers readers, Pacing pacing) {
    this.self = self;
    this.log = log;
    this.readers = readers;
    this.pacing = pacing;
  }

  void wrote() {
    unmarked.add(lastChange());
  }

  void backlogEntered() {
    markWrites(Long.MAX_VALUE);
    send(lastChange(), pacing.hasSlack());
  }

  /** No write after that USN may be acknowledged yet. */
  void advance(long savableUsn) {
    if (hasUnmarkedUpTo(savableUsn) && self.reached(nextAt)) {
      markWrites(savableUsn);
    }
  }

  /** The site has been told of this run's writes up to here. */
  long markedUsn() {
    return markedUsn;
  }

  private Mark lastChange() {
    return new Mark(log.lastChange(), log.lastUsn());
  }

  private boolean hasUnmarkedUpTo(long usn) {
    return !unmarked.isEmpty() && unmarked.element().usn() <= usn;
  }

  private void markWrites(long untilUsn) {
    Mark newest = null;
    while (hasUnmarkedUpTo(untilUsn)) {
      newest = unmarked.remove();
    }
    if (newest != null) {
      send(newest, pacing.hasSlack() && untilUsn == Long.MAX_VALUE);
      markedUsn = newest.usn();
      nextAt =
          self.now()
              + Math.max(pacing.pauseMillis() / 2, pacing.offSiteMillis() / MOST_PER_ROUND_TRIP);
    }
  }

  /** With {@code slack} nobody can show it for a round trip, so it may wait for other messages. */
  private void send(Mark mark, boolean slack) {
    readers.mark(mark, slack ? Beat.after(self.now() + pacing.offSiteMillis() / 4) : self.now());
  }
}
