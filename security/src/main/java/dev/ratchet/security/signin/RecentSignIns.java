package dev.ratchet.security.signin;

import java.util.concurrent.atomic.AtomicReferenceArray;

/**
 * When accounts last signed in here, for a guess that was made before and arrives after. An account
 * is forgotten when another takes its place. Any thread.
 */
final class RecentSignIns {
  private static final int PLACES = 1 << 16;

  private record SignIn(long account, long millis) {}

  private final AtomicReferenceArray<SignIn> places = new AtomicReferenceArray<>(PLACES);

  void note(long account, long millis) {
    places.setRelease(placeOf(account), new SignIn(account, millis));
  }

  /** It is 0 if none is remembered. */
  long of(long account) {
    return places.get(placeOf(account)) instanceof SignIn last && last.account == account
        ? last.millis
        : 0;
  }

  private static int placeOf(long account) {
    return Math.floorMod(Long.hashCode(account), PLACES);
  }
}
