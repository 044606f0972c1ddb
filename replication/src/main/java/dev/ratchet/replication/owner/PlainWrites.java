package dev.ratchet.replication.owner;

import dev.ratchet.model.SessionWaiter;
import dev.ratchet.replication.identity.LocalRun;
import dev.ratchet.replication.offsite.OffSite;
import dev.ratchet.replication.offsite.WaveWaiter;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;

/**
 * Holds each request at the owner until that has every plain write which any site had acknowledged
 * when the request came. It goes on without a site only after missing it for as long as a site
 * waits before it saves alone.
 */
final class PlainWrites implements WaveWaiter {
  private record Held(SessionWaiter waiter, long since) {}

  private final LocalRun self;
  private final OffSite offSite;
  private final Deque<Held> held = new ArrayDeque<>();
  private final Map<String, Long> missedSince = new HashMap<>();
  private boolean underWay;
  private boolean succeeded = true;
  private long beganAt;
  private long endedAt;

  /** How many of the held requests came before the last wave began. */
  private int covered;

  PlainWrites(LocalRun self, OffSite offSite) {
    this.self = self;
    this.offSite = offSite;
  }

  /** Calls back in the order of the calls, with false if it takes too long. */
  void await(SessionWaiter waiter) {
    // Safety rule: owner-hears-sites.
    if (held.isEmpty() && !offSite.savesInTwoSites()) {
      waiter.finish(true);
    } else {
      held.add(new Held(waiter, self.now()));
    }
  }

  /** A server that is still claiming looks ahead, since the last owner's site may be missing. */
  void advance(boolean claims, boolean owns) {
    while (!held.isEmpty()) {
      boolean caughtUp = covered > 0 && succeeded && !underWay;
      if (!caughtUp && self.now() - held.element().since <= self.timing().write()) {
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
      covered = held.size();
      offSite.sendWave(this);
      self.again();
    }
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
        : succeeded || self.reached(endedAt + self.timing().owner().retry());
  }

  @Override
  public void caughtUp(Set<String> missedSites) {
    note(missedSites);
    long silentFrom = self.now() - self.timing().silence();
    end(offSite.isAlone() || missedSince.values().stream().allMatch(since -> since <= silentFrom));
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
