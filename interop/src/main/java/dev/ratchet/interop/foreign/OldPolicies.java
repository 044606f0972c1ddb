package dev.ratchet.interop.foreign;

import com.unboundid.ldap.sdk.Filter;
import com.unboundid.ldap.sdk.LDAPException;
import dev.ratchet.interop.ldif.Findings;
import dev.ratchet.interop.ldif.LdifException;
import dev.ratchet.interop.ldif.LdifRecord;
import dev.ratchet.interop.ldif.LdifRecord.Field;
import dev.ratchet.schema.Dn;
import dev.ratchet.schema.Rdn;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The old server's entries that decide about other accounts: policies, roles and templates. */
public final class OldPolicies {
  /** OpenLDAP writes it, and enforces pwdMaxIdle, only if its setting lastbind is on. */
  public static final String LAST_SUCCESS = "pwdlastsuccess";

  /** An entry that is one of them has one of these attributes. */
  public static final Set<String> SIGNS =
      Set.of(
          "pwdattribute",
          "pwdmaxage",
          "pwdlockoutduration",
          "accountinactivitylimit",
          "krbpwdmaxfailure",
          "krbmaxpwdlife",
          "passwordexp",
          "passwordlockout",
          "passwordchecksyntax",
          "ipauserauthtype",
          "maxpwdage",
          "lockoutduration",
          "msds-passwordsettingsprecedence",
          "grouptype",
          LAST_SUCCESS,
          "nsrolefilter",
          "nsroledn",
          "cosattribute",
          "nsaccountlock");

  /** The roles that 389 Directory Server's tools make, which ldapsearch leaves out of an export. */
  private static final Set<Rdn> USUAL_DISABLED_ROLES =
      Set.of(Rdn.of("cn=nsManagedDisabledRole"), Rdn.of("cn=nsDisabledRole"));

  private static final String PRECEDENCE = "msDS-PasswordSettingsPrecedence";

  public enum Kind {
    /** The password policy of OpenLDAP and OpenDJ. */
    PASSWORD("pwdPolicySubentry", "ds-pwp-password-policy-dn"),
    /** 389 Directory Server's password policy for a user or a subtree. */
    DS389("pwdPolicySubentry"),
    /** 389 Directory Server's account policy. */
    INACTIVITY("acctPolicySubentry"),
    KERBEROS("krbPwdPolicyReference"),
    /** FreeIPA's settings, if they ask every user for a second factor. */
    IPA_SETTINGS,
    /** Active Directory's password policy for some accounts and groups. */
    FINE_GRAINED,
    /** An Active Directory domain's top entry. */
    DOMAIN,
    /** A role that is held through a filter or through other roles. */
    ROLE,
    /** A class of service, which gives the entries beside it the nsAccountLock of a template. */
    LOCKING_SERVICE,
    LOCKED_TEMPLATE;

    /** The attributes by which an account names one. */
    @SuppressWarnings("ImmutableEnumChecker") // The list is never changed.
    private final List<String> references;

    Kind(String... references) {
      this.references = List.of(references);
    }
  }

  private final Map<Kind, Map<Dn, OldEntry>> byKind = new EnumMap<>(Kind.class);
  private final DomainGroups groups = new DomainGroups();
  private volatile boolean recordsSignIns;

  /** Whether an account past its idle limit was admitted, since no sign-in was known yet. */
  private boolean sparedIdleAccount;

  /** The fine-grained policies, by each account or group that they name. */
  private final Map<Dn, List<OldEntry>> applied = new HashMap<>();

  /** Null for any other entry. */
  public static @Nullable Kind kindOf(OldEntry entry) {
    if (entry.dn().isWithin(Layout.CONFIG)) {
      return null;
    } else if (entry.has("pwdAttribute") || entry.isA("pwdPolicy")) {
      return Kind.PASSWORD;
    } else if (entry.has("accountInactivityLimit") && !entry.has("userPassword")) {
      return Kind.INACTIVITY;
    } else if (entry.isA("passwordPolicy") && entry.hasAny(SIGNS)) {
      return Kind.DS389;
    } else if (entry.has("krbPwdMaxFailure")
        || (entry.isA("krbPwdPolicy") && entry.has("krbMaxPwdLife"))) {
      return Kind.KERBEROS;
    } else if (entry.isA("ipaGuiConfig") && entry.has("ipaUserAuthType")) {
      return Kind.IPA_SETTINGS;
    } else if (entry.has(PRECEDENCE)) {
      return Kind.FINE_GRAINED;
    } else if ((entry.has("maxPwdAge") || entry.has("lockoutDuration"))
        && !entry.isA("builtinDomain")) {
      return Kind.DOMAIN;
    } else if (entry.has("nsRoleFilter") || entry.isA("nsNestedRoleDefinition")) {
      return Kind.ROLE;
    } else if (entry.values("cosAttribute").stream()
        .anyMatch(value -> value.matches("(?i)nsAccountLock\\b.*"))) {
      return Kind.LOCKING_SERVICE;
    }
    return entry.isA("cosTemplate") && entry.isTrue("nsAccountLock") ? Kind.LOCKED_TEMPLATE : null;
  }

  /** Keeps the record if it is one of them. */
  public void offer(LdifRecord record) throws LdifException {
    if (record.fields().stream()
        .noneMatch(field ->
            SIGNS.contains(
                Bookkeeping.withoutChangeNumbers(field.name()).toLowerCase(Locale.ROOT)))) {
      return;
    }
    OldEntry entry = new OldEntry(record);
    recordsSignIns |= entry.has(LAST_SUCCESS);
    Kind kind = kindOf(entry);
    if (kind == Kind.LOCKING_SERVICE && entry.has("cosIndirectSpecifier")) {
      throw new LdifException(
          entry.line(),
          "an import cannot follow an indirect class of service for nsAccountLock; export with ldapsearch, which writes nsAccountLock into each entry");
    }
    if (kind == Kind.FINE_GRAINED) {
      for (Dn whom : entry.names("msDS-PSOAppliesTo")) {
        applied.computeIfAbsent(whom, _ -> new ArrayList<>()).add(entry);
      }
    } else if (DomainGroups.isOne(entry)) {
      groups.add(entry);
    }
    if (kind != null) {
      byKind.computeIfAbsent(kind, _ -> new HashMap<>()).put(entry.dn(), entry);
    }
  }

  /**
   * After the last offer from a file, which may lack memberOf. A running server always gives that,
   * and its groups' members may have changed since they were offered.
   */
  void readMembers() {
    groups.resolve(applied.keySet());
  }

  /** Whether the entry may decide about accounts, and was not offered. */
  public boolean lacks(OldEntry entry) {
    if (isUnforeseenSignIn(entry)) {
      return true;
    }
    return kindOf(entry) instanceof Kind kind
        ? !all(kind).containsKey(entry.dn())
        : !applied.isEmpty()
            && DomainGroups.isOne(entry)
            && !groups.contains(entry.dn())
            && leadsToPolicy(entry);
  }

  private boolean isUnforeseenSignIn(OldEntry entry) {
    return !recordsSignIns
        && entry.has(LAST_SUCCESS)
        && all(Kind.PASSWORD).values().stream()
            .anyMatch(policy -> policy.isFromOpenLdap() && OldBars.sets(policy, "pwdMaxIdle"));
  }

  /**
   * Learns from the entry that sign-ins were recorded. False if an account has been admitted that
   * this would have barred. Any thread.
   */
  public boolean takeSignIn(OldEntry entry) {
    if (!isUnforeseenSignIn(entry)) {
      return true;
    }
    synchronized (this) {
      recordsSignIns = !sparedIdleAccount;
      return recordsSignIns;
    }
  }

  /** For an account that is past the policy's idle limit. Any thread. */
  synchronized boolean barsIdleAccount(OldEntry policy) {
    boolean bars = recordsSignIns || !policy.isFromOpenLdap();
    sparedIdleAccount |= !bars;
    return bars;
  }

  private boolean leadsToPolicy(OldEntry group) {
    return applied.containsKey(group.dn())
        || groups.of(group).stream().anyMatch(applied::containsKey);
  }

  /** One that names the account comes before those of its groups. A computer has none. */
  private @Nullable OldEntry fineGrained(OldEntry account) throws LdifException {
    if (applied.isEmpty() || OldBars.isComputer(account)) {
      return null;
    }
    OldEntry own = foremost(Set.of(account.dn()));
    return own != null ? own : foremost(groups.of(account));
  }

  /** The lowest precedence wins, and then the lowest objectGUID ([MS-ADTS] 3.1.1.4.5.36). */
  private @Nullable OldEntry foremost(Set<Dn> named) throws LdifException {
    OldEntry best = null;
    for (Dn whom : named) {
      for (OldEntry policy : applied.getOrDefault(whom, List.of())) {
        best = best == null || precedes(policy, best) ? policy : best;
      }
    }
    return best;
  }

  private static boolean precedes(OldEntry one, OldEntry other) throws LdifException {
    int order = Long.compare(one.number(PRECEDENCE), other.number(PRECEDENCE));
    return order != 0 ? order < 0 : Arrays.compareUnsigned(guid(one), guid(other)) < 0;
  }

  private static byte[] guid(OldEntry policy) {
    return policy.fields("objectGUID").stream().map(Field::value).findAny().orElse(new byte[0]);
  }

  /** Whether an entry can be barred by its place or by its ordinary attributes. */
  public boolean reachAnyEntry() {
    return byKind.containsKey(Kind.ROLE)
        || byKind.containsKey(Kind.LOCKING_SERVICE)
        || byKind.containsKey(Kind.DS389)
        || byKind.containsKey(Kind.IPA_SETTINGS);
  }

  public Map<Dn, OldEntry> all(Kind kind) {
    return byKind.getOrDefault(kind, Map.of());
  }

  /** The policy that the account names, or else that of its place, or else the default one. */
  @Nullable OldEntry governing(OldEntry account, Kind kind) throws LdifException {
    if (kind == Kind.FINE_GRAINED) {
      return fineGrained(account);
    } else if (named(account, kind) instanceof Dn named) {
      return all(kind).get(named);
    } else if (kind != Kind.DS389) {
      return defaultOf(kind);
    }
    // A subtree's policy lies in a container at the top of that subtree.
    return all(kind).values().stream()
        .filter(policy -> account.dn().isWithin(policy.dn().parent().parent()))
        .filter(policy -> !isForOneUser(policy))
        .max(Comparator.comparingInt(policy -> policy.dn().size()))
        .orElse(null);
  }

  /** A policy's name holds the DN that it is for, after the kind of the policy. */
  private static boolean isForOneUser(OldEntry policy) {
    Dn target = Dn.parseOrNull(policy.dn().rdn().avas().getFirst().value());
    return target == null || !target.parent().equals(policy.dn().parent().parent());
  }

  private static @Nullable Dn named(OldEntry account, Kind kind) {
    for (String reference : kind.references) {
      for (Dn named : account.names(reference)) {
        return named;
      }
    }
    return null;
  }

  boolean namesMissingPolicy(OldEntry account) {
    return named(account, Kind.PASSWORD) instanceof Dn named
        && !all(Kind.PASSWORD).containsKey(named)
        && !all(Kind.DS389).containsKey(named);
  }

  /**
   * The old server's settings, which name the default, are in no export. It is taken to be the only
   * policy, or the only one called default or global. MIT Kerberos has none, and FreeIPA's is
   * global.
   */
  @Nullable OldEntry defaultOf(Kind kind) {
    Map<Dn, OldEntry> policies = all(kind);
    List<OldEntry> defaults =
        policies.values().stream()
            .filter(policy -> {
              String name = policy.dn().rdn().normalized();
              return kind == Kind.KERBEROS
                  ? name.equals("cn=global_policy")
                  : policies.size() == 1 || name.contains("default") || name.contains("global");
            })
            .toList();
    return defaults.size() == 1 && kind != Kind.DS389 && kind != Kind.FINE_GRAINED
        ? defaults.getFirst()
        : null;
  }

  /** Whether a role or a class of service gives the account nsAccountLock. */
  boolean disables(OldEntry account) throws LdifException {
    Set<Dn> roles = rolesOf(account);
    if (roles.stream()
        .anyMatch(role -> !role.isRoot() && USUAL_DISABLED_ROLES.contains(role.rdn()))) {
      return true;
    }
    for (OldEntry service : all(Kind.LOCKING_SERVICE).values()) {
      if (account.dn().isWithin(service.dn().parent())
          && all(Kind.LOCKED_TEMPLATE).values().stream()
              .anyMatch(template -> selects(service, template, account, roles))) {
        return true;
      }
    }
    return false;
  }

  /**
   * A pointer names its template. A classic service names their parent, and a specifier picks one.
   */
  private static boolean selects(
      OldEntry service, OldEntry template, OldEntry account, Set<Dn> roles) {
    List<String> specifiers = service.values("cosSpecifier");
    if (specifiers.isEmpty()) {
      return service.names("cosTemplateDn").contains(template.dn());
    }
    return service.names("cosTemplateDn").contains(template.dn().parent())
        && (service.has("cosSpecifier", "nsRole")
            ? template.names("cn").stream().anyMatch(roles::contains)
            : account.values(specifiers.getFirst()).stream()
                .anyMatch(value -> template.has("cn", value)));
  }

  private Set<Dn> rolesOf(OldEntry account) throws LdifException {
    Set<Dn> held = new HashSet<>(account.names("nsRoleDN"));
    held.addAll(account.names("nsRole"));
    for (int known = -1; known < held.size(); ) {
      known = held.size();
      for (OldEntry role : all(Kind.ROLE).values()) {
        if (!held.contains(role.dn())
            && account.dn().isWithin(role.dn().parent())
            && (role.names("nsRoleDN").stream().anyMatch(held::contains)
                || passesFilter(role, account))) {
          held.add(role.dn());
        }
      }
    }
    return held;
  }

  private static boolean passesFilter(OldEntry role, OldEntry account) throws LdifException {
    for (Field filter : role.fields("nsRoleFilter")) {
      try {
        return account.matches(Filter.create(filter.text()));
      } catch (LDAPException e) {
        throw new LdifException(
            filter.line(),
            "this nsRoleFilter may disable accounts, and cannot be followed: "
                + Findings.printable(String.valueOf(e.getMessage())));
      }
    }
    return false;
  }
}
