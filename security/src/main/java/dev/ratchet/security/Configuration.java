package dev.ratchet.security;

import dev.ratchet.directory.Directory;
import dev.ratchet.directory.Entry;
import dev.ratchet.directory.change.EntryId;
import dev.ratchet.directory.change.MemberKind;
import dev.ratchet.schema.Dn;
import dev.ratchet.schema.Rdn;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** The access rules and the password policy as the entries under cn=config have them now. */
final class Configuration {
  private static final int MAX_CACHED_GRANTS = 10_000;

  private record Snapshot(long version, Map<Long, Rule> rules, Policy policy) {}

  private record GrantCache(Snapshot config, long groupVersion, Map<Long, Grants> byEntry) {}

  private final Directory directory;
  private final Dn rootDn;
  private volatile @Nullable Snapshot snapshot;
  private volatile @Nullable GrantCache cache;

  Configuration(Directory directory) {
    this.directory = directory;
    this.rootDn = directory.base().child(Rdn.of("cn=admin"));
  }

  Dn rootDn() {
    return rootDn;
  }

  Policy policy() {
    return current().policy;
  }

  /** What the caller may do now. A deleted or disabled account has lost its roles. */
  Grants grants(Caller caller) {
    if (caller.root()) {
      return Grants.ALL;
    }
    Grants grants = caller.isAnonymous() ? Grants.NONE : grants(caller.id());
    return grants.rules().isEmpty() || active(caller) ? grants : Grants.NONE;
  }

  boolean active(Caller caller) {
    Entry entry = directory.get(caller.id());
    return entry != null && !Account.disabled(entry) && !entry.conflicted();
  }

  /** Versions are read before entries, so a cached answer is never older than its label. */
  Grants grants(long id) {
    Snapshot config = current();
    if (config.rules.isEmpty()) {
      return Grants.NONE;
    }
    long groupVersion = directory.groupVersion();
    GrantCache known = cache;
    if (known == null
        || known.config.version != config.version
        || known.groupVersion != groupVersion
        || known.byEntry.size() > MAX_CACHED_GRANTS) {
      known = new GrantCache(config, groupVersion, new ConcurrentHashMap<>());
      cache = known;
    }
    Grants grants = known.byEntry.get(id);
    if (grants == null) {
      Entry entry = directory.get(id);
      grants = entry != null && inAnyRule(entry, config) ? walk(entry, config) : Grants.NONE;
      known.byEntry.put(id, grants);
    }
    return grants;
  }

  /**
   * Whether only an administrator may touch the entry: it is the administrator, or it is an account
   * or a group through which a role is held. Writing it would be a way to take that role.
   */
  boolean privileged(Entry entry) {
    return entry.dn().equals(rootDn) || inAnyRule(entry, current());
  }

  private static boolean inAnyRule(Entry entry, Snapshot config) {
    return !config.rules.isEmpty()
        && LongStream.of(entry.nestedGroups()).anyMatch(config.rules::containsKey);
  }

  /**
   * Follows only member values that refer to an entry. One that names no entry stands for whoever
   * takes that name, and a subtree administrator could take it.
   */
  private Grants walk(Entry start, Snapshot config) {
    List<Rule> found = new ArrayList<>();
    Set<Long> seen = new HashSet<>();
    ArrayDeque<Entry> members = new ArrayDeque<>(List.of(start));
    for (Entry member = members.poll(); member != null; member = members.poll()) {
      for (long id : member.groups()) {
        Entry group = seen.contains(id) ? null : directory.get(id);
        if (group != null
            && (group.hasMember(MemberKind.MEMBER, member)
                || group.hasMember(MemberKind.UNIQUE_MEMBER, member))) {
          seen.add(id);
          members.add(group);
          Rule rule = config.rules.get(id);
          if (rule != null) {
            found.add(rule);
          }
        }
      }
    }
    return new Grants(found);
  }

  private Snapshot current() {
    long version = directory.configVersion();
    Snapshot known = snapshot;
    if (known == null || known.version != version) {
      Map<Long, Rule> rules = new HashMap<>();
      collectRules(EntryId.CONFIG, rules);
      known =
          new Snapshot(
              version, rules, Policy.read(directory.get(Dn.of(Policy.NAME)), directory.schema()));
      snapshot = known;
    }
    return known;
  }

  private void collectRules(long parent, Map<Long, Rule> rules) {
    for (long id : directory.children(parent, Integer.MAX_VALUE)) {
      Entry entry = directory.get(id);
      Rule rule = entry == null ? null : Rule.read(entry, directory);
      if (rule != null) {
        rules.put(id, rule);
      }
      collectRules(id, rules);
    }
  }
}
