package dev.ratchet.security.policy;

import dev.ratchet.directory.Directory;
import dev.ratchet.directory.entry.Entry;
import dev.ratchet.schema.Times;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/** The policies that decide, with no write to an account, whether its password alone signs in. */
public final class BarPolicies {
  private static final Set<PolicySetting> SETTINGS =
      Set.of(
          PolicySetting.NEEDS_CODE,
          PolicySetting.MAX_IDLE,
          PolicySetting.MAX_AGE,
          PolicySetting.GRACE_SIGN_INS);

  private BarPolicies() {}

  /** What the entry says of that, alike on every server. Empty if it says nothing. */
  public static String terms(Entry entry) {
    Map<PolicySetting, Long> settings = PolicySetting.read(entry, entry.schema());
    settings.keySet().retainAll(SETTINGS);
    return settings.isEmpty()
        ? ""
        : List.of(entry.id(), settings, IdleLimit.since(entry, Times.NEVER)).toString();
  }

  /** Whether the group is such a policy, or gives its members one. */
  public static boolean reach(Entry group, Directory directory) {
    return Stream.concat(
            Stream.of(group), LongStream.of(group.nestedGroups()).mapToObj(directory::get))
        .anyMatch(entry -> entry != null && !terms(entry).isEmpty());
  }
}
