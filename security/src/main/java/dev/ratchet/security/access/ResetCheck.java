package dev.ratchet.security.access;

import dev.ratchet.security.policy.ReadRule;
import dev.ratchet.security.policy.Rights;
import java.util.List;
import java.util.Set;

/**
 * What the read rules show to an account whose password a delegate sets. A rule hides from those
 * whom it does not admit, so only another on the same attribute and the same scope makes up for it.
 *
 * @param admitting the IDs of the rules that have the account as a member
 * @param rights the delegate's
 */
record ResetCheck(Set<Long> admitting, Rights rights) {
  boolean showsMore() {
    return rights.readRules().all().stream()
        .anyMatch(rule -> admitting.contains(rule.id()) && !rule.admits(rights) && !isMadeUp(rule));
  }

  private boolean isMadeUp(ReadRule rule) {
    List<ReadRule> own =
        rights.readRules().all().stream().filter(other -> mayReplace(other, rule)).toList();
    if (rule.attributes().isEmpty()) {
      return haveScopes(own.stream().filter(other -> other.attributes().isEmpty()).toList(), rule);
    }
    return rule.attributes().stream()
        .allMatch(key ->
            haveScopes(
                own.stream().filter(other -> other.attributes().contains(key)).toList(), rule));
  }

  /**
   * A rule also hides orphans, namesakes and heirs, which none opens. An account that both rules
   * admit reads those, and the delegate does not.
   */
  private boolean mayReplace(ReadRule other, ReadRule rule) {
    boolean admitsAccount =
        admitting.contains(other.id())
            || other.audience().contains(ReadRule.Audience.SIGNED_IN)
            || other.audience().contains(ReadRule.Audience.ANONYMOUS);
    return other.opens()
        && other.admits(rights)
        && (!admitsAccount || (rule.scopes().everywhere() && rule.heirs().isEmpty()));
  }

  private static boolean haveScopes(List<ReadRule> own, ReadRule rule) {
    return rule.scopes().everywhere()
        ? own.stream().anyMatch(other -> other.scopes().everywhere())
        : rule.scopes().tops().stream()
            .allMatch(top -> own.stream().anyMatch(other -> other.scopes().tops().contains(top)));
  }
}
