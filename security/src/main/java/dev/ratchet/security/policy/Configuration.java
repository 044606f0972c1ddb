package dev.ratchet.security.policy;

import dev.ratchet.directory.Directory;
import dev.ratchet.directory.entry.EndedMembers;
import dev.ratchet.directory.entry.Entry;
import dev.ratchet.directory.recycle.PastEntries;
import dev.ratchet.directory.search.Access;
import dev.ratchet.directory.search.Cursor;
import dev.ratchet.directory.search.Scope;
import dev.ratchet.schema.AttributeType;
import dev.ratchet.schema.Dn;
import dev.ratchet.schema.Filter;
import dev.ratchet.schema.Rdn;
import dev.ratchet.schema.Schema;
import dev.ratchet.schema.Types;
import dev.ratchet.state.AttributeState;
import dev.ratchet.state.change.EntryId;
import dev.ratchet.write.request.Mod;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * The access rules, read rules and password policies as the entries under cn=config have them now.
 */
public final class Configuration {
  /** Of the entry whose members' passwords a read-only server holds. */
  public static final String ENROLMENT_CLASS = "ratchetReadOnlyServer";

  private static final int MAX_CACHED_GRANTS = 10_000;

  /** Versions are read before entries, so nothing here is older than its labels. */
  private record Snapshot(
      long configVersion,
      long groupVersion,
      long endsVersion,
      long usn,
      Schema schema,
      ConfigurationEntries entries,
      Map<Long, Grants> grants) {}

  private final Directory directory;
  private final Dn rootDn;
  private volatile @Nullable Snapshot snapshot;
  private volatile boolean secretsAreBlank;

  public Configuration(Directory directory) {
    this.directory = directory;
    this.rootDn = directory.base().child(Rdn.of("cn=admin"));
  }

  public Directory directory() {
    return directory;
  }

  public Dn rootDn() {
    return rootDn;
  }

  public Policy policy(@Nullable Entry account) {
    return current().entries.policies.of(account);
  }

  public List<byte[]> values(GeneralSetting setting) {
    return current().entries.policies.values(setting);
  }

  /** Those that a ratchetUniqueRule names. */
  public Set<AttributeType> uniqueTypes() {
    return current().entries.unique;
  }

  /** Those of them that only the owner may check. */
  public Set<AttributeType> strictlyUniqueTypes() {
    return current().entries.strictlyUnique;
  }

  static boolean isUniqueRule(byte[] objectClass) {
    return ReadRule.isClass(objectClass, "ratchetUniqueRule");
  }

  /**
   * The shortest ratchetMaxIdle that sign-ins must be recorded for, or 0 for none. One that was
   * turned off counts, since an undo can bring it back with its start.
   */
  public long shortestIdleMillis(long now) {
    Policies policies = current().entries.policies;
    long returning =
        policies.lastIdleEndMillis == 0
            ? 0
            : IdleLimit.shortestToReturn(now - policies.lastIdleEndMillis);
    return PolicySetting.MAX_IDLE.stricterOf(policies.shortestIdleMillis, returning);
  }

  /** Since when the account's sign-ins have been recorded. */
  public long idleCountsFrom(Entry account) {
    return current().entries.policies.idleCountsFrom(account);
  }

  /** The ratchetIdleSince that an export must add to an entry, since it carries no versions. */
  public List<byte[]> impliedIdleStart(Entry entry) {
    return entry.isWithin(EntryId.CONFIG)
            && IdleLimit.isOn(entry)
            && !entry.has(Types.IDLE_SINCE.attr())
        ? Account.timestamp(
                Types.IDLE_SINCE,
                IdleLimit.since(entry, current().entries.policies.generalMaxIdleSetAt))
            .values()
        : List.of();
  }

  /** Completes a modify that changes a policy's idle limit, so that it wakes no dormant account. */
  public List<Mod> keepingIdleTime(Entry current, List<Mod> mods, long now) {
    if (current.isWithin(EntryId.CONFIG) && IdleLimit.returnsAfterLong(current, mods, now)) {

      return IdleLimit.startingAnew(mods);
    }
    return current.isWithin(EntryId.CONFIG) && IdleLimit.isChangedBy(mods)
        ? IdleLimit.keepingStart(current, mods, current().entries.policies.generalMaxIdleSetAt, now)
        : mods;
  }

  /** A policy asks no service account for a code, since no person signs in as one. */
  public boolean asksForCode(Entry account) {
    return policy(account).needsCode()
        && !account.dn().equals(rootDn)
        && !grants(account.id()).onlyServes();
  }

  /**
   * Whether the store is given no secret's values. What it has of them is a placeholder, or is left
   * from an earlier schema, so no reader may see it, or take the rest for absent.
   */
  public boolean secretsAreBlank() {
    return secretsAreBlank;
  }

  /** Whether the entry may have values of this secret that the store was not given. */
  public boolean hasBlanked(Entry entry, String secret) {
    return secretsAreBlank
        && entry.row().attribute(secret) instanceof AttributeState state
        && state.values().isEmpty();
  }

  /** Whether this is a copy in which the account's password is marked as deleted. */
  public boolean hasMarkOfNoPassword(Entry account) {
    return secretsAreBlank && PasswordMarks.sayNone(Account.passwords(account));
  }

  public void noteThatSecretsAreBlank() {
    secretsAreBlank = true;
  }

  /** The same list until one of them may have changed. */
  public List<CertificateRule> certificateRules() {
    return current().entries.certificateRules;
  }

  public Revocations revocations() {
    return current().entries.revocations;
  }

  public List<AuditRule> auditRules() {
    return current().entries.auditRules;
  }

  public ReadRules readRules() {
    return current().entries.readRules;
  }

  public Grants grants(long id) {
    Snapshot now = current();
    ConfigurationEntries config = now.entries;
    if (config.rules.isEmpty() && config.admitting.isEmpty()) {
      return Grants.NONE;
    }
    Grants grants = now.grants.get(id);
    if (grants == null) {
      grants = Grants.NONE;
      if (directory.get(id) instanceof Entry entry
          && (inAny(entry, config.rules.keySet()) || inAny(entry, config.admitting))) {
        Set<Long> groups = new HashSet<>(BoundValues.groupsOf(entry, directory).keySet());
        List<Rule> rules = groups.stream().map(config.rules::get).filter(Objects::nonNull).toList();
        groups.retainAll(config.admitting);
        grants = new Grants(rules, Set.copyOf(groups));
      }
      if (now.grants.size() > MAX_CACHED_GRANTS) {
        now.grants.clear();
      }
      now.grants.put(id, grants);
    }
    return grants;
  }

  /**
   * The account, the groups through which it has one of the roles, and the rule; or just itself.
   */
  public List<Long> chainTo(Set<Role> roles, Entry account) {
    Map<Long, Rule> rules = current().entries.rules;
    Map<Long, Long> memberOf = BoundValues.groupsOf(account, directory);
    long at =
        memberOf.keySet().stream()
            .filter(id -> rules.get(id) instanceof Rule rule && roles.contains(rule.role()))
            .findFirst()
            .orElse(account.id());
    List<Long> chain = new ArrayList<>(List.of(at));
    while (at != account.id()) {
      at = Objects.requireNonNull(memberOf.get(at));
      chain.addFirst(at);
    }
    return chain;
  }

  /**
   * Whether only an administrator may touch the entry: it is the administrator, or it is an account
   * or a group through which a role is held. Writing it would be a way to take that role, now or
   * after an undelete.
   */
  public boolean privileged(Entry entry) {
    return entry.dn().equals(rootDn)
        || new PastEntries(directory).anyGroupOnceBack(entry, this::isAccessRule, new HashSet<>());
  }

  private boolean isAccessRule(Entry entry) {
    return entry.isWithin(EntryId.CONFIG) && Rule.read(entry, directory) != null;
  }

  /**
   * Whether a rule lets the group's owners edit it, and the account is one, itself or through a
   * group.
   */
  public boolean isOwner(long account, Entry group) {
    if (current().entries.rules.values().stream()
            .noneMatch(rule -> rule.role() == Role.GROUP_OWNER && rule.covers(group))
        || !(directory.get(account) instanceof Entry entry)) {
      return false;
    }
    Set<Long> itsGroups = BoundValues.groupsOf(entry, directory).keySet();
    return BoundValues.ownersOf(group, directory).stream()
        .anyMatch(owner -> owner == account || itsGroups.contains(owner));
  }

  /** Locking or expiring one of these would stop every sign-in that goes through it. */
  public boolean isNeverLocked(Entry account) {
    return account.dn().equals(rootDn) || grants(account.id()).serviceAccount();
  }

  /** It reads the subtree, since no index leads from a rule through a deleted group. */
  public boolean anyPrivilegedBelow(Entry top) {
    PastEntries past = new PastEntries(directory);
    Set<Long> cleared = new HashSet<>();
    return top.hasChildren()
        && anyBelow(
            top,
            Filter.Constant.TRUE,
            entry -> past.anyGroupOnceBack(entry, this::isAccessRule, cleared));
  }

  /**
   * Whether the entry of that name is the TOTP token of a role's holder, or has that token's
   * parameters.
   */
  public boolean isPrivilegedToken(Dn name) {
    List<Filter> holders = new ArrayList<>();
    for (long id : current().entries.rules.keySet()) {
      if (directory.get(id) instanceof Entry rule) {
        holders.add(new Filter.InChain(Types.MEMBER_OF.attr(), rule.dn()));
      }
    }
    Filter users = SignInTerms.tokenUsers(directory.schema());
    return directory.get(EntryId.BASE) instanceof Entry base
        && anyBelow(
            base,
            new Filter.And(List.of(new Filter.Or(holders), users)),
            account -> SignInTerms.tokenNames(account, directory).contains(name));
  }

  private boolean anyBelow(Entry top, Filter filter, Predicate<Entry> test) {
    Cursor cursor = directory.search(top, Scope.CHILDREN, filter, Access.ALL);
    while (!cursor.done()) {
      if (cursor.next() instanceof Entry holder && test.test(holder)) {
        return true;
      }
    }
    return false;
  }

  /** Whether it is a member, to any depth, in the way that a role asks for. */
  public boolean isTrustedMember(Entry account, long group) {
    return BoundValues.groupsOf(account, directory).containsKey(group);
  }

  /**
   * Whether joining the group gives a right: to read more, or to a milder password policy. So does
   * having one's password on a read-only server, for whoever has that server. What an undelete can
   * bring back counts too.
   */
  public boolean favorsMembers(Entry group) {
    ConfigurationEntries config = current().entries;
    return new PastEntries(directory)
        .anyGroupOnceBack(
            group,
            outer ->
                config.admitting.contains(outer.id())
                    || (outer.isWithin(EntryId.CONFIG)
                        && (ReadRule.read(outer, directory) != null
                            || outer.hasClass(ENROLMENT_CLASS)
                            || config.policies.isMilderPolicy(outer))),
            new HashSet<>());
  }

  public boolean hasPoliciesForGroups() {
    return !current().entries.policies.forMembers().isEmpty();
  }

  /** Whether joining or leaving the group may change an account's password policy. */
  public boolean choosesPolicy(Entry group) {
    return inAny(group, current().entries.policies.forMembers());
  }

  /** Whether it is an access rule or a policy for members, or is in one. */
  public boolean leadsToRoleOrPolicy(long id) {
    ConfigurationEntries config = current().entries;
    return config.rules.containsKey(id)
        || config.policies.forMembers().contains(id)
        || (directory.get(id) instanceof Entry group
            && (privileged(group) || choosesPolicy(group)));
  }

  private static boolean inAny(Entry entry, Set<Long> rules) {
    return !rules.isEmpty() && LongStream.of(entry.nestedGroups()).anyMatch(rules::contains);
  }

  private Snapshot current() {
    return current(false);
  }

  /** The entries may be large, so one thread reads them while the others wait. */
  @SuppressWarnings("ReferenceEquality")
  private Snapshot current(boolean alone) {
    long usn = directory.appliedUsn();
    long configVersion = directory.configVersion();
    long groupVersion = directory.groupVersion();
    Schema schema = directory.schema();
    long endsVersion = EndedMembers.of(directory.published()).version();
    Snapshot known = snapshot;
    ConfigurationEntries entries = null;
    if (known != null && known.configVersion == configVersion && known.schema == schema) {
      if (known.groupVersion == groupVersion && known.endsVersion == endsVersion) {
        return known;
      } else if (known.entries.outlastNamesSince(known.usn, directory)) {
        entries = known.entries;
      }
    }
    if (entries == null && !alone) {
      synchronized (this) {
        return current(true);
      }
    }
    Snapshot fresh =
        new Snapshot(
            configVersion,
            groupVersion,
            endsVersion,
            usn,
            schema,
            entries != null ? entries : new ConfigurationEntries(directory),
            new ConcurrentHashMap<>());
    snapshot = fresh;
    return fresh;
  }

  boolean generalPolicySays(String key, String value) {
    return current().entries.policies.generalSays(key, value);
  }
}
