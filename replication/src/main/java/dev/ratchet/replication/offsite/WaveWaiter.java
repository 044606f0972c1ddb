package dev.ratchet.replication.offsite;

import dev.ratchet.model.SessionWaiter;
import java.util.Set;

/**
 * Waits for this server to catch up with the other sites. One of its last two methods is called,
 * once.
 */
public interface WaveWaiter {
  /** Whether it waits for a slow site, and not just for as long as a question may take. */
  default boolean isPatient() {
    return false;
  }

  /**
   * Comes before {@link #caughtUp} if the wave followed a record. Every site but these has shown
   * it, and this server has all that they showed before it.
   */
  default void noticed(Set<String> missedSites) {}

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

  /** Tells the waiter true only if every site has shown the record. */
  static WaveWaiter forNotice(SessionWaiter waiter) {
    return new WaveWaiter() {
      private boolean isNoticed;

      @Override
      public boolean isPatient() {
        return true;
      }

      @Override
      public void noticed(Set<String> missedSites) {
        isNoticed = missedSites.isEmpty();
      }

      @Override
      public void caughtUp(Set<String> missedSites) {
        waiter.finish(isNoticed && missedSites.isEmpty());
      }

      @Override
      public void failed(Set<String> missedSites) {
        waiter.finish(false);
      }
    };
  }
}
