package dev.ratchet.replication.offsite;

import dev.ratchet.model.SessionWaiter;
import java.util.Set;

/** Waits for this server to catch up with the other sites. One method is called, once. */
public interface WaveWaiter {
  /**
   * It shows all that the other sites had acknowledged, apart from these, which it did not hear.
   */
  void caughtUp(Set<String> missedSites);

  /** It may lack changes of any site. These it has not heard at all. */
  void failed(Set<String> missedSites);

  /** Tells the waiter true only if no site was missed. */
  static WaveWaiter forAllSites(SessionWaiter waiter) {
    return new WaveWaiter() {
      @Override
      public void caughtUp(Set<String> missedSites) {
        waiter.finish(missedSites.isEmpty());
      }

      @Override
      public void failed(Set<String> missedSites) {
        waiter.finish(false);
      }
    };
  }
}
