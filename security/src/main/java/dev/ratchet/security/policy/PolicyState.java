package dev.ratchet.security.policy;

import dev.ratchet.write.request.PolicyError;
import org.jspecify.annotations.Nullable;

/**
 * What the password policy control reports. At most one of the two warnings is set.
 *
 * @param secondsUntilExpiry a warning, or {@link #ABSENT}
 * @param graceSignIns how many are left, or {@link #ABSENT}
 */
public record PolicyState(@Nullable PolicyError error, int secondsUntilExpiry, int graceSignIns) {
  public static final int ABSENT = -1;

  public static PolicyState of(PolicyError error) {
    return new PolicyState(error, ABSENT, ABSENT);
  }
}
