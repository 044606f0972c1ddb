package dev.ratchet.replication.offsite;

import dev.ratchet.model.SessionWaiter;

/** Lets one server answer for its whole site. */
public interface SiteWord {
  /**
   * Calls back with true once the site shows this journal up to a USN, and this server shows all
   * that the site had acknowledged by then.
   */
  void speak(long usn, SessionWaiter waiter);
}
