package dev.ratchet.security.policy;

import dev.ratchet.directory.entry.Entry;
import dev.ratchet.schema.AttributeType;
import java.util.List;
import java.util.Set;

/**
 * The rules that one entry is a member of.
 *
 * @param readRules their entries' IDs
 */
public record Grants(List<Rule> rules, Set<Long> readRules) {
  public static final Grants NONE = new Grants(List.of(), Set.of());
  public static final Grants ALL =
      new Grants(List.of(new Rule(Role.ADMINISTRATOR, Scopes.EVERYWHERE, Set.of())), Set.of());

  public boolean has(Role role) {
    for (Rule rule : rules) {
      if (rule.role() == role) {
        return true;
      }
    }
    return false;
  }

  public boolean has(Role role, Entry target) {
    for (Rule rule : rules) {
      if (rule.role() == role && rule.covers(target)) {
        return true;
      }
    }
    return false;
  }

  public boolean readsKeysOf(Entry target) {
    return has(Role.KEY_READER, target) || has(Role.PASSWORD_READER, target);
  }

  /** By a rule that has this very entry as a scope. */
  public boolean readsKeysOfExactly(Entry target) {
    return new Grants(
            rules.stream()
                .filter(
                    rule -> rule.scopes().tops().stream().anyMatch(top -> top.id() == target.id()))
                .toList(),
            readRules)
        .readsKeysOf(target);
  }

  public boolean edits(Entry target, AttributeType type) {
    return rules.stream()
        .anyMatch(rule ->
            rule.role() == Role.EDITOR
                && rule.attributes().contains(type.key())
                && rule.covers(target));
  }

  /** Whether it holds one of {@link Role#OVER_ACCOUNTS} over the entry. */
  public boolean looksAfter(Entry target) {
    return rules.stream()
        .anyMatch(rule -> Role.OVER_ACCOUNTS.contains(rule.role()) && rule.covers(target));
  }

  public boolean looksAfterAny() {
    return Role.OVER_ACCOUNTS.stream().anyMatch(this::has);
  }

  /** Whether it is a service account, and has no role that a person might hold. */
  boolean onlyServes() {
    return !rules.isEmpty() && rules.stream().allMatch(rule -> rule.role().isOfService());
  }

  public boolean serviceAccount() {
    for (Rule rule : rules) {
      if (rule.role().isOfService()) {
        return true;
      }
    }
    return false;
  }
}
