package dev.ratchet.security.signin;

import dev.ratchet.directory.entry.Entry;
import dev.ratchet.security.policy.Configuration;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Each way in which an account gets in, here or elsewhere, with the {@link Bar}s that close it. */
public enum Way {
  /** Going on with a sign-in that was made earlier. These bars end it for good. */
  OPEN_CONNECTION(
      null,
      Bar.DISABLED,
      Bar.OTHER_FACTOR,
      Bar.LOCKED_OUT,
      Bar.NOT_STARTED,
      Bar.ENDED,
      Bar.DORMANT),
  /** Any new sign-in. An account to which this is closed is what the manual calls barred. */
  ANY(OPEN_CONNECTION, Bar.OUTSIDE_HOURS, Bar.LOST_NAME),
  /** A bind with the right password, and with the right code if one is needed. */
  PASSWORD(ANY, Bar.NO_TOKEN, Bar.NO_PASSWORD, Bar.NO_GRACE),
  /** A ticket too, which is also void once the password has {@link Bar#EXPIRED}. */
  CERTIFICATE(ANY, Bar.NEEDS_CODE),
  PROXY(ANY, Bar.NEEDS_CODE, Bar.LOCKED_PASSWORD, Bar.NO_PROOF, Bar.NO_GRACE),
  /** Another server has the hash, and would take the password alone. */
  HASH(ANY, Bar.NEEDS_CODE, Bar.NO_GRACE),
  /** A KDC or a RADIUS server has a key. Neither can make the owner change the password. */
  KEY(ANY, Bar.LOCKED_PASSWORD, Bar.EXPIRED, Bar.MUST_CHANGE),
  /** Another server has the secret of an entry that is no account, as a token is not. */
  OTHER_SECRET(null, Bar.DISABLED, Bar.ENDED, Bar.LOST_NAME);

  @SuppressWarnings("ImmutableEnumChecker")
  private final List<Bar> bars;

  Way(@Nullable Way wider, Bar... more) {
    bars =
        Stream.concat(wider == null ? Stream.empty() : wider.bars.stream(), Stream.of(more))
            .toList();
  }

  public boolean isClosed(Entry account, Configuration configuration, long now) {
    return isClosedBy(_ -> true, account, configuration, now);
  }

  /**
   * Whether only a write can open it. This is the question for a copy, which hears of writes and
   * not of the time.
   */
  public boolean staysClosed(Entry account, Configuration configuration, long now) {
    return staysClosedWithout(Set.of(), account, configuration, now);
  }

  /** The same, by any bar but these. */
  public boolean staysClosedWithout(
      Set<Bar> ignored, Entry account, Configuration configuration, long now) {
    return isClosedBy(
        bar -> !ignored.contains(bar) && !bar.endsByItself(account), account, configuration, now);
  }

  boolean dependsOnTime(Entry account, Configuration configuration) {
    return !account.dn().equals(configuration.rootDn())
        && bars.stream().anyMatch(bar -> bar.dependsOnTime(account, configuration));
  }

  /** The administrator cannot be barred. */
  private boolean isClosedBy(
      Predicate<Bar> counts, Entry account, Configuration configuration, long now) {
    for (Bar bar : bars) {
      if (bar.holds(account, configuration, now) && counts.test(bar)) {
        return !account.dn().equals(configuration.rootDn());
      }
    }
    return false;
  }
}
