package dev.ratchet.interop.importing;

import dev.ratchet.directory.index.Catalog;
import dev.ratchet.interop.foreign.AccountState;
import dev.ratchet.interop.foreign.ImportClock;
import dev.ratchet.interop.foreign.ImportedPolicies;
import dev.ratchet.interop.foreign.ImportedReadRules;
import dev.ratchet.interop.foreign.Layout;
import dev.ratchet.interop.foreign.LeftBehind;
import dev.ratchet.interop.foreign.OldAci;
import dev.ratchet.interop.foreign.OldBars;
import dev.ratchet.interop.foreign.OldEntry;
import dev.ratchet.interop.foreign.OldPolicies;
import dev.ratchet.interop.ldif.Findings;
import dev.ratchet.interop.ldif.LdifRecord;
import dev.ratchet.schema.Attr;
import dev.ratchet.schema.AttributeType;
import dev.ratchet.schema.Dn;
import dev.ratchet.schema.Rdn;
import dev.ratchet.security.policy.ForeignAttributes;
import dev.ratchet.security.policy.ForeignAttributes.Treatment;
import dev.ratchet.security.policy.SignInTerms;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Carries over whom the old server barred and what it hid. Any thread may call it. */
final class OldRestrictions {
  private static final Set<String> HIDING_ATTRIBUTES =
      Set.of("aci", "isdeleted", "isrecycled", "nsds5replconflict", "ds-sync-conflict");
  private static final List<String> HIDDEN_CLASSES = List.of("ldapSubEntry", "subentry");

  /** What an old policy can ask for, and a ratchetPolicy cannot. */
  private static final List<String> UNMATCHED_SETTINGS =
      List.of(
          """
          pwdMaxIdle pwdMaxLength pwdSafeModify pwdMinDelay pwdGraceExpiry pwdCheckModule
          pwdUseCheckModule accountInactivityLimit krbPwdMinDiffChars pwdProperties
          passwordMinCategories passwordMinDigits passwordMinUppers passwordMinSpecials
          msDS-PasswordComplexityEnabled
          """
              .split("\\s+", 0));

  /** Where FreeIPA keeps people who have not started yet, and those who have left. */
  private static final List<String> INACTIVE_CONTAINERS =
      List.of("cn=staged users", "cn=deleted users");

  private final Layout layout;
  private final Findings findings;
  private final ImportedReadRules rules;
  private final @Nullable ImportedPolicies newPolicies;
  private final List<Dn> inactive;
  private final ImportClock clock = new ImportClock();

  /** {@code newPolicies} is told of each account that may have a policy of its own. */
  OldRestrictions(
      Dn base,
      Layout layout,
      Findings findings,
      ImportedReadRules rules,
      @Nullable ImportedPolicies newPolicies) {
    this.newPolicies = newPolicies;
    this.layout = layout;
    this.findings = findings;
    this.rules = rules;
    Dn provisioning = base.child(Rdn.of("cn=provisioning")).child(Rdn.of("cn=accounts"));
    inactive = INACTIVE_CONTAINERS.stream().map(name -> provisioning.child(Rdn.of(name))).toList();
  }

  /** Ratchet's export has no bookkeeping, whatever its schema calls an attribute. */
  boolean isOwn(AttributeType type) {
    return layout.hasOwnRules()
        && type.known()
        && !type.standIn()
        && !Catalog.COMPUTED.contains(type);
  }

  /** Warns once of what the attribute shows to be missing from the file. */
  void met(AttributeType type) {
    if (!layout.isOwnExport() && LeftBehind.warning(type.key()) instanceof String warning) {
      findings.warn(warning);
    }
  }

  ImportClock clock() {
    return clock;
  }

  /** Most entries have no such attribute or class, and need no closer look. */
  boolean isSign(AttributeType type) {
    return OldBars.isSign(type.key(), layout.policies())
        || ForeignAttributes.treatment(type.key()) == Treatment.TERM
        || OldPolicies.SIGNS.contains(type.key())
        || HIDING_ATTRIBUTES.contains(type.key());
  }

  static boolean isSign(String objectClass) {
    return HIDDEN_CLASSES.stream().anyMatch(objectClass::equalsIgnoreCase);
  }

  /** Adds to the attributes what keeps the entry barred. False if the entry is a deleted one. */
  boolean carryOver(LdifRecord record, boolean anySign, Map<Attr, List<byte[]>> attributes)
      throws IOException {
    if (!layout.isOwnExport()) {
      UrlGroups.carryOver(record, attributes, findings);
    }
    Dn dn = record.dn();
    OldPolicies policies = layout.policies();
    boolean isInactive = dn.isWithin(inactive.getFirst()) || dn.isWithin(inactive.getLast());
    if (anySign && layout.isOwnExport() && !layout.hasOwnRules()) {
      // An export for OpenLDAP has a lockout only in that server's form.
      new AccountState(new OldEntry(record), attributes, findings, clock).keepTemporaryLockout();
    }
    if (layout.isOwnExport()
        || dn.isWithin(Layout.CONFIG)
        || !(anySign || isInactive || policies.reachAnyEntry())) {
      return true;
    }
    OldEntry entry = new OldEntry(record);
    if (entry.isTrue("isDeleted") || entry.isTrue("isRecycled")) {
      return false;
    }
    if (!policies.takeSignIn(entry)) {
      throw new ImportPass.WrongLayout(
          entry.line(),
          "this first pwdLastSuccess shows that pwdMaxIdle bars accounts which a pipe cannot give again; import from a file");
    } else if (policies.lacks(entry)) {
      throw new ImportPass.WrongLayout(
          entry.line(),
          "this policy or role may bar accounts that came before it, which a pipe cannot give again; import from a file");
    } else if (OldPolicies.kindOf(entry) != null) {
      reportUnmatched(entry);
    }
    AccountState state = new AccountState(entry, attributes, findings, clock);
    new OldBars(entry, policies, state).translate();
    if (entry.isAccount() || entry.has("userAccountControl")) {
      reportFactors(record, attributes);
    }
    if (newPolicies != null) {
      newPolicies.add(entry);
    }
    boolean conflict = entry.has("nsds5ReplConflict") || entry.has("ds-sync-conflict");
    state.disableIf(entry.isAccount() && conflict, "a replication conflict on the old server");
    state.disableIf(entry.isAccount() && isInactive, "its place among the staged or deleted users");
    // 389 Directory Server shows a glue entry, which stands in for the lost parent of live ones.
    if ((conflict && !entry.isA("glue"))
        || inactive.contains(dn)
        || HIDDEN_CLASSES.stream().anyMatch(entry::isA)) {
      rules.hide(dn);
      findings.add(entry.line(), "hid an entry that the old server left out of searches");
    }
    entry.fields("aci").forEach(aci -> new OldAci(dn, aci).translate(rules, findings));
    return true;
  }

  /** They are kept as they are, and the sign-in reads them. */
  private void reportFactors(LdifRecord record, Map<Attr, List<byte[]>> attributes) {
    attributes.forEach((attr, values) -> {
      if (SignInTerms.isFactor(attr.type().key(), values)
          && !attr.key().equals(SignInTerms.TOKEN)) {
        findings.add(
            record.line(),
            "WARNING: the account cannot sign in, since its "
                + attr
                + " asks for a second factor, and Ratchet checks none");
      }
    });
  }

  private void reportUnmatched(OldEntry policy) {
    for (String setting : UNMATCHED_SETTINGS) {
      if (policy.has(setting)
          && Stream.of("0", "FALSE", "off").noneMatch(off -> policy.has(setting, off))) {
        findings.add(policy.line(), "WARNING: this policy's " + setting + " is not carried over");
      }
    }
    if (policy.has("pwdAllowUserChange", "FALSE") || policy.has("passwordChange", "off")) {
      findings.add(policy.line(), "WARNING: this policy's accounts can now change their passwords");
    }
  }
}
