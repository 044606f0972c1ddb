package dev.ratchet.interop.foreign;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.ratchet.directory.load.Loader;
import dev.ratchet.interop.foreign.ImportedReadRules.ReadRule;
import dev.ratchet.interop.foreign.OldPolicies.Kind;
import dev.ratchet.interop.ldif.Findings;
import dev.ratchet.interop.ldif.LdifException;
import dev.ratchet.schema.Attr;
import dev.ratchet.schema.Dn;
import dev.ratchet.schema.Schema;
import dev.ratchet.schema.Types;
import dev.ratchet.security.policy.Policies;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import org.jspecify.annotations.Nullable;

/**
 * Turns the old server's password policies into {@code ratchetPolicy} entries. An old account named
 * its policy, and a new policy lists its accounts, so any thread may add one.
 */
public final class ImportedPolicies {
  private static final List<Kind> KINDS =
      List.of(Kind.PASSWORD, Kind.DS389, Kind.KERBEROS, Kind.FINE_GRAINED, Kind.DOMAIN);

  private static final Map<String, String> NEVER_EXPIRING = Map.of("pwdMaxAge", "0");

  private final OldPolicies old;

  /** By {@link CarriedPolicy#description}. */
  private final Map<String, Queue<byte[]>> accounts = new ConcurrentHashMap<>();

  private final @Nullable OldEntry general;
  private final boolean generalExpires;

  public ImportedPolicies(OldPolicies old) throws LdifException {
    this.old = old;
    Kind kind =
        KINDS.stream().filter(each -> decides(old.defaultOf(each), each)).findFirst().orElse(null);
    general = kind == null ? null : old.defaultOf(kind);
    generalExpires =
        kind != null && general != null && PolicySettings.of(general, kind).maxAge() > 0;
  }

  /** OpenLDAP only stores the policies of other products. */
  private static boolean decides(@Nullable OldEntry policy, Kind kind) {
    return policy != null && (kind == Kind.PASSWORD || !policy.isFromOpenLdap());
  }

  public void add(OldEntry account) throws LdifException {
    if (policyOf(account) instanceof String policy) {
      accounts
          .computeIfAbsent(policy, _ -> new ConcurrentLinkedQueue<>())
          .add(account.dn().toString().getBytes(UTF_8));
    }
  }

  /** The description of the policy that must list the account, or null if none must. */
  public @Nullable String policyOf(OldEntry account) throws LdifException {
    if (!account.isAccount() && !account.has("userAccountControl")) {
      return null;
    }
    for (Kind kind : KINDS) {
      OldEntry policy = old.governing(account, kind);
      if (policy != null && decides(policy, kind) && !policy.equals(general)) {
        return descriptionOf(policy);
      }
    }
    return generalExpires && (old.namesMissingPolicy(account) || OldBars.isComputer(account))
        ? CarriedPolicy.NO_EXPIRY
        : null;
  }

  private static String descriptionOf(OldEntry policy) {
    return CarriedPolicy.MADE_FROM + policy.dn();
  }

  /** Every policy that {@link #policyOf} may give, and the general one. */
  public List<CarriedPolicy> all() throws LdifException {
    List<CarriedPolicy> all = new ArrayList<>();
    for (Kind kind : KINDS) {
      for (OldEntry policy : old.all(kind).values()) {
        if (decides(policy, kind)) {
          PolicySettings settings = PolicySettings.of(policy, kind);
          all.add(
              new CarriedPolicy(
                  descriptionOf(policy),
                  policy.equals(general),
                  settings.attributes(false, 0),
                  settings.attributes(true, 0)));
        }
      }
    }
    all.add(new CarriedPolicy(CarriedPolicy.NO_EXPIRY, false, NEVER_EXPIRING, NEVER_EXPIRING));
    return all;
  }

  /**
   * Adds the policies under names that are not {@code taken}, and returns what to tell the user.
   *
   * @param leastLength of a password, where the old policy set none; 0 for any
   */
  public List<String> writeTo(Loader loader, Set<Dn> taken, int leastLength) throws LdifException {
    List<String> report = new ArrayList<>();
    Dn generalDn = Dn.of(Policies.GENERAL);
    for (Kind kind : KINDS) {
      List<OldEntry> policies = new ArrayList<>(old.all(kind).values());
      policies.sort(Comparator.comparingLong(OldEntry::line));
      for (OldEntry policy : policies) {
        if (decides(policy, kind)) {
          boolean isGeneral = policy.equals(general) && taken.add(generalDn);
          Dn dn = isGeneral ? generalDn : freeName("imported-policy-" + policy.line(), taken);
          Collection<byte[]> members = isGeneral ? List.of() : members(policy, kind);
          var settings = PolicySettings.of(policy, kind).attributes(isGeneral, leastLength);
          settings.put("description", descriptionOf(policy));
          write(loader, dn, settings, members);
          report.add(
              Findings.printable(
                  "made the password policy %s from %s, for %s"
                      .formatted(
                          dn,
                          policy.dn(),
                          isGeneral
                              ? "all accounts that have no other"
                              : "%,d members".formatted(members.size()))));
        }
      }
    }
    if (leastLength > 0 && taken.add(generalDn)) {
      write(loader, generalDn, Map.of("pwdMinLength", Integer.toString(leastLength)), List.of());
    }
    if (accounts.get(CarriedPolicy.NO_EXPIRY) instanceof Queue<byte[]> neverExpiring) {
      Dn dn = freeName(CarriedPolicy.NO_EXPIRY, taken);
      write(loader, dn, NEVER_EXPIRING, neverExpiring);
      report.add(
          "made the password policy %s, for %,d accounts whose passwords are not known to expire"
              .formatted(dn, neverExpiring.size()));
    }
    return report;
  }

  /** FreeIPA names a group's policy after the group, and gives it out by a class of service. */
  private Collection<byte[]> members(OldEntry policy, Kind kind) {
    List<byte[]> members = new ArrayList<>();
    if (accounts.get(descriptionOf(policy)) instanceof Queue<byte[]> named) {
      members.addAll(named);
    }
    Dn container = policy.dn().parent().parent();
    if (kind == Kind.KERBEROS
        && container.toString().startsWith("cn=kerberos,")
        && !policy.dn().rdn().normalized().startsWith("cn=default ")) {
      String group = policy.dn().rdn() + ",cn=groups,cn=accounts," + container.parent();
      members.add(group.getBytes(UTF_8));
    }
    return members;
  }

  private static Dn freeName(String wanted, Set<Dn> taken) {
    return ReadRule.dn(ReadRule.freeName(wanted, taken::add));
  }

  private static void write(
      Loader loader, Dn dn, Map<String, String> settings, Collection<byte[]> members) {
    Map<Attr, List<byte[]>> entry = new LinkedHashMap<>();
    entry.put(
        Types.OBJECT_CLASS.attr(), List.of("top".getBytes(UTF_8), "ratchetPolicy".getBytes(UTF_8)));
    entry.put(Types.CN.attr(), List.of(dn.rdn().avas().getFirst().value()));
    settings.forEach(
        (name, value) -> entry.put(Schema.standard().attr(name), List.of(value.getBytes(UTF_8))));
    entry.put(Types.MEMBER.attr(), List.copyOf(members));
    loader.add(dn, entry, 0);
  }
}
