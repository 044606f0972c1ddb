package dev.ratchet.readonly.follower;

import java.util.Locale;

/**
 * What a read-only server is doing. Its LDAP port is open only in the first two, and in a drain.
 */
public enum FollowerState {
  SERVING,
  /** It has no source, and signs in only its own people. */
  CUT_OFF,
  DRAINED,
  SEEDING,
  AT_GATE,
  /** It has been cut off for longer than its offline-limit. */
  EXPIRED,
  RESTARTING;

  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT).replace('_', '-');
  }
}
