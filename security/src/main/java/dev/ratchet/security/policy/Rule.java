package dev.ratchet.security.policy;

import dev.ratchet.directory.Directory;
import dev.ratchet.directory.entry.Entry;
import dev.ratchet.state.change.EntryId;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * A ratchetAccessRule entry, without its members.
 *
 * @param attributes the keys of those that an editor may modify
 */
public record Rule(Role role, Scopes scopes, Set<String> attributes) {
  public static final String ROLE = "ratchetRole";

  /** Null if the entry is no rule. */
  public static @Nullable Rule read(Entry entry, Directory directory) {
    byte[] name = entry.first(directory.schema().attr(ROLE));
    Role role = name == null ? null : Role.named(name);
    if (role == null) {
      return null;
    }
    Scopes scopes = Scopes.read(entry);
    // Whoever gave an administrator rule a scope meant to narrow it.
    return new Rule(
        role == Role.ADMINISTRATOR && !scopes.everywhere() ? Role.SUBTREE_ADMINISTRATOR : role,
        scopes,
        entry.values(RuleLimit.ATTRIBUTES.attr()).stream()
            .map(value -> ReadRule.type(value, directory.schema()).key())
            .collect(Collectors.toSet()));
  }

  boolean covers(Entry entry) {
    return entry.isWithin(EntryId.BASE) && scopes.depth(entry) != Scopes.NOT_COVERED;
  }
}
