package dev.ratchet.replication.owner;

import dev.ratchet.model.SessionWaiter;
import dev.ratchet.model.WriteNotice;
import dev.ratchet.replication.identity.LocalRun;
import dev.ratchet.replication.offsite.OffSite;
import dev.ratchet.replication.offsite.WaveWaiter;
import dev.ratchet.replication.owner.Announcer.Announcement;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Holds each request at the owner until that has every plain write which any site had acknowledged
 * when the request came. Each site must also show the request's notices, so that the write may take
 * its date. It goes on without another site only after missing it for as long as a site waits
 * before it saves alone.
 */
final class PlainWrites implements WaveWaiter {
  private record Held(SessionWaiter waiter, @Nullable Announcement notices, long since) {}

  private final LocalRun self;
  private final OffSite offSite;
  private final Supplier<@Nullable Announcer> announcer;
  private final Deque<Held> held = new ArrayDeque<>();
  private final Map<String, Long> missedSince = new HashMap<>();
  private Set<String> unnoticed = Set.of();
  private boolean underWay;
  private boolean succeeded = true;
  private long beganAt;
  private long recordUsn;
  private long endedAt;

  /** How many of the held requests came before the last wave began. */
  private int covered;

  PlainWrites(LocalRun self, OffSite offSite, Supplier<@Nullable Announcer> announcer) {
    this.announcer = announcer;
    this.self = self;
    this.offSite = offSite;
  }

  /**
   * Calls back in the order of the calls, with false if it takes too long. The result must be run
   * once the request is over, however it ends.
   */
  Runnable await(List<WriteNotice> notices, SessionWaiter waiter) {
    Announcement own = announcer.get() instanceof Announcer it ? it.open(notices) : null;
    // Safety rule: owner-hears-sites.
    if (own == null && held.isEmpty() && !offSite.savesInTwoSites()) {
      waiter.finish(true);
    } else {
      held.add(new Held(waiter, own, self.now()));
    }
    return own == null ? () -> {} : own::close;
  }

  /** A server that is still claiming looks ahead, since the last owner's site may be missing. */
  void advance(boolean claims, boolean owns) {
    while (!held.isEmpty()) {
      boolean caughtUp = covered > 0 && succeeded && !underWay;
      boolean hopeful =
          (covered > 0 && underWay) || self.now() - held.element().since <= self.timing().write();
      if (!caughtUp && hopeful) {
        break;
      }
      covered = Math.max(0, covered - 1);
      held.remove().waiter.finish(caughtUp);
    }
    if (!claims && !owns && held.isEmpty()) {
      missedSince.clear();
    }
    if (!underWay && isWaveDue(claims)) {
      underWay = true;
      beganAt = self.now();
      unnoticed = Set.of();
      covered = held.size();
      publish();
      offSite.sendWave(this, hasNotices() ? recordUsn : 0);
      self.again();
    } else if (!underWay || held.size() == covered) {
      // Otherwise the next wave's record says it too.
      publish();
    }
  }

  private void publish() {
    long usn = announcer.get() instanceof Announcer it ? it.publish() : 0;
    if (usn > recordUsn) {
      offSite.startRound();
    }
    recordUsn = usn;
  }

  /** Lets every held request go, to look for another owner. */
  void release() {
    covered = 0;
    while (held.poll() instanceof Held oldest) {
      oldest.waiter.finish(false);
    }
  }

  private boolean isWaveDue(boolean claims) {
    return held.isEmpty()
        ? (claims || !missedSince.isEmpty())
            && self.now() >= endedAt + self.timing().owner().fresh()
        : (succeeded || self.reached(endedAt + self.timing().owner().retry()))
            && (!hasNotices() || !(announcer.get() instanceof Announcer it) || it.isReady());
  }

  private boolean hasNotices() {
    return held.stream().anyMatch(it -> it.notices != null);
  }

  @Override
  public boolean isPatient() {
    return true;
  }

  @Override
  public void noticed(Set<String> missedSites) {
    unnoticed = missedSites;
    // Safety rule: lift-or-step.
    if (missedSites.isEmpty()) {
      held.stream()
          .limit(covered)
          .flatMap(it -> Stream.ofNullable(it.notices))
          .forEach(Announcement::confirm);
    }
  }

  @Override
  public void caughtUp(Set<String> missedSites) {
    Set<String> lacking = new HashSet<>(missedSites);
    lacking.addAll(unnoticed);
    note(lacking);
    long silentFrom = self.now() - self.timing().silence();
    end(
        !lacking.contains(self.settings().site())
            && (offSite.isAlone()
                || missedSince.values().stream().allMatch(since -> since <= silentFrom)));
  }

  @Override
  public void failed(Set<String> missedSites) {
    note(missedSites);
    end(false);
  }

  private void note(Set<String> missedSites) {
    missedSince.keySet().retainAll(missedSites);
    missedSites.forEach(site -> missedSince.putIfAbsent(site, beganAt));
  }

  private void end(boolean success) {
    underWay = false;
    succeeded = success;
    endedAt = self.now();
  }
}
