package dev.ratchet.security.access;

import static dev.ratchet.write.request.Refusal.require;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.unboundid.ldap.sdk.ResultCode;
import dev.ratchet.directory.Directory;
import dev.ratchet.directory.entry.Entry;
import dev.ratchet.schema.Attr;
import dev.ratchet.schema.AttributeType;
import dev.ratchet.schema.Dn;
import dev.ratchet.schema.Schema;
import dev.ratchet.schema.Types;
import dev.ratchet.security.password.KerberosRealm;
import dev.ratchet.security.password.ServiceKeytab;
import dev.ratchet.security.policy.AuditRule;
import dev.ratchet.security.policy.CertificateField;
import dev.ratchet.security.policy.CertificateFile;
import dev.ratchet.security.policy.CertificateRule;
import dev.ratchet.security.policy.ModifiedValues;
import dev.ratchet.security.policy.Policies;
import dev.ratchet.security.policy.Policy;
import dev.ratchet.security.policy.ReadRule;
import dev.ratchet.security.policy.RevocationList;
import dev.ratchet.security.policy.Role;
import dev.ratchet.security.policy.RuleLimit;
import dev.ratchet.write.request.Mod;
import dev.ratchet.write.request.ParsedWrite;
import dev.ratchet.write.request.Refusal;
import dev.ratchet.write.request.ValueList;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Refuses a rule or a policy that would be stored and then not do what its author meant. */
public final class ConfigurationCheck {
  private static final Set<String> RULE_PARTS =
      Set.of(
          "ratchetrole",
          "ratchetscope",
          "ratchetattribute",
          "ratchetaudience",
          "ratchetauthority",
          "ratchetcertificatefield",
          "ratchetrevocationlist");

  private ConfigurationCheck() {}

  public static void check(ParsedWrite update, Directory directory) throws Refusal {
    boolean inConfig = !update.dn().isWithin(directory.base());
    if (inConfig && update instanceof ParsedWrite.Add) {
      checkRole(null, update.mods());
    }
    if (inConfig || update instanceof ParsedWrite.Add) {
      if (update instanceof ParsedWrite.Add && makesReadRule(update)) {
        require(inConfig, "a read rule belongs under cn=config");
        require(
            update.mods().stream().anyMatch(ConfigurationCheck::namesSomething),
            "a read rule needs a ratchetAttribute or a ratchetScope, unless it is for anonymous callers");
      }
      require(
          !(update instanceof ParsedWrite.Add)
              || !makesGroupPolicy(update)
              || update.mods().stream().anyMatch(mod -> mod.attr().type().equals(Types.MEMBER)),
          "a password policy needs a member, unless it is named " + Policies.GENERAL);
    }
    for (Mod mod : update.mods()) {
      if (mod.kind() == Mod.Kind.ADD || mod.kind() == Mod.Kind.REPLACE) {
        String attribute = mod.attr().type().key();
        require(
            !inConfig || !isRulePart(mod) || !mod.attr().hasOptions(),
            attribute + " takes no options");
        if ((inConfig || attribute.equals("ratchetrole") || attribute.equals("objectclass"))
            && !announcesRename(update, mod, directory)) {
          for (byte[] value : mod.values()) {
            check(update.dn(), attribute, value, directory);
          }
        }
      }
    }
  }

  /** Attributes narrow only an editor, and members narrow every role but that of the owners. */
  private static void checkRole(@Nullable Entry rule, List<Mod> mods) throws Refusal {
    for (byte[] name : ModifiedValues.after(rule, Schema.standard().attr("ratchetRole"), mods)) {
      Role role = Role.named(name);
      require(
          (role == Role.EDITOR)
              != ModifiedValues.after(rule, RuleLimit.ATTRIBUTES.attr(), mods).isEmpty(),
          "the role editor needs a ratchetAttribute, and no other role takes one");
      require(
          role != Role.GROUP_OWNER
              || ModifiedValues.after(rule, Types.MEMBER.attr(), mods).isEmpty(),
          "the role group-owner is for the owners of all groups in its scope, and takes no member");
      require(
          role == null
              || !role.isOfCluster()
              || ModifiedValues.after(rule, RuleLimit.SCOPE.attr(), mods).isEmpty(),
          "the role " + role + " holds for the whole cluster, and takes no ratchetScope");
      // A rule that an earlier release stored can still gain and lose members.
      require(
          role != Role.READER
              || mods.stream().noneMatch(ConfigurationCheck::givesRoleOrScope)
              || ModifiedValues.after(rule, RuleLimit.SCOPE.attr(), mods).isEmpty(),
          "the role reader holds for the whole base, and takes no ratchetScope; hide entries by a read rule");
    }
  }

  private static boolean givesRoleOrScope(Mod mod) {
    return mod.kind() != Mod.Kind.DELETE
        && (mod.attr().key().equals("ratchetrole") || mod.attr().equals(RuleLimit.SCOPE.attr()));
  }

  /** A rule without a scope, or without attributes, is about more than any that has some. */
  static void checkLimits(Entry rule, List<Mod> mods) throws Refusal {
    checkRole(rule, mods);
    for (RuleLimit limit : RuleLimit.values()) {
      require(
          mods.stream().noneMatch(mod -> mod.attr().equals(limit.attr()))
              || !limit.wasGiven(rule)
              || !ModifiedValues.after(rule, limit.attr(), mods).isEmpty(),
          "without a " + limit.attr() + " the rule would cover more; delete the rule instead");
    }
  }

  /**
   * A rule and a stored value each know an attribute by one of its names, so those of an attribute
   * that a rule hides must stay together. One that has a single name may go altogether.
   */
  static void checkNamesKept(Set<String> ruled, Schema before, Schema after) throws Refusal {
    for (String key : ruled) {
      AttributeType type = before.type(key);
      AttributeType next = after.type(key);
      boolean deleted = !next.known() || (next.standIn() && type.known() && !type.standIn());
      boolean kept =
          !deleted
              ? type.names().stream().map(after::type).allMatch(next::equals)
                  && (!type.known() || type.standIn() || type.oid().equals(next.oid()))
              : type.names().size() == 1 && !after.type(type.oid()).known();
      if (!kept) {
        throw Refusal.of(
            ResultCode.UNWILLING_TO_PERFORM,
            "a rule names " + type + ", so it must keep its OID and all its names");
      }
    }
  }

  /** For the values that a rename adds and removes, which pass none of the other checks. */
  static void checkNewName(List<Mod> edits) throws Refusal {
    require(edits.stream().noneMatch(ConfigurationCheck::isRulePart), "name a rule by its cn");
  }

  /**
   * A copy leaves out each scope whose entry is deleted. The rule keeps those, so that it still
   * hides after an undelete.
   */
  public static ParsedWrite keepingDeletedScopes(
      ParsedWrite update, Supplier<@Nullable Entry> target, Directory directory) {
    Attr attr = RuleLimit.SCOPE.attr();
    if (!(update instanceof ParsedWrite.Modify)
        || update.mods().stream().noneMatch(mod -> mod.attr().equals(attr))
        || !(target.get() instanceof Entry rule)) {
      return update;
    }
    List<Mod> mods = new ArrayList<>();
    for (Mod mod : update.mods()) {
      if (mod.kind() != Mod.Kind.REPLACE || !mod.attr().equals(attr)) {
        mods.add(mod);
        continue;
      }
      List<byte[]> held = rule.values(attr);
      for (byte[] value : mod.values()) {
        if (ValueList.indexOf(attr, held, value) < 0) {
          mods.add(new Mod(Mod.Kind.ADD, attr, List.of(value)));
        }
      }
      for (byte[] value : held) {
        if (ValueList.indexOf(attr, mod.values(), value) < 0
            && Dn.parseOrNull(value) instanceof Dn dn
            && directory.get(dn) != null) {
          mods.add(new Mod(Mod.Kind.DELETE, attr, List.of(value)));
        }
      }
    }
    return new ParsedWrite.Modify(update.dn(), mods);
  }

  private static boolean isRulePart(Mod mod) {
    return RULE_PARTS.contains(mod.attr().type().key());
  }

  private static boolean makesReadRule(ParsedWrite update) {
    return update.mods().stream()
        .anyMatch(mod ->
            mod.attr().type().equals(Types.OBJECT_CLASS)
                && mod.values().stream().anyMatch(ReadRule::isClass));
  }

  private static boolean namesSomething(Mod mod) {
    return switch (mod.attr().key()) {
      case "ratchetattribute", "ratchetscope" -> true;
      case "ratchetaudience" ->
          mod.values().stream()
              .anyMatch(value -> ReadRule.Audience.named(value) == ReadRule.Audience.ANONYMOUS);
      default -> false;
    };
  }

  private static boolean makesGroupPolicy(ParsedWrite update) {
    return update.mods().stream()
            .anyMatch(mod ->
                mod.attr().type().equals(Types.OBJECT_CLASS)
                    && mod.values().stream().anyMatch(Policies::isClass))
        && !update.dn().equals(Dn.of(Policies.GENERAL));
  }

  /** A read rule may gain a scope that names no entry yet, so that it holds through a rename. */
  private static boolean announcesRename(ParsedWrite update, Mod mod, Directory directory) {
    return mod.kind() == Mod.Kind.ADD
        && mod.attr().key().equals("ratchetscope")
        && directory.get(update.dn()) instanceof Entry entry
        && ReadRule.read(entry, directory) instanceof ReadRule rule
        && !rule.scopes().everywhere()
        && mod.values().stream()
            .allMatch(
                value -> Dn.parseOrNull(value) instanceof Dn dn && dn.isWithin(directory.base()));
  }

  private static void check(Dn dn, String attribute, byte[] value, Directory directory)
      throws Refusal {
    String text = new String(value, UTF_8);
    switch (attribute) {
      case "ratchetrole" -> {
        require(!dn.isWithin(directory.base()), "an access rule belongs under cn=config");
        require(Role.named(value) != null, "ratchetRole must be one of " + List.of(Role.values()));
      }
      case "ratchetscope", "member" -> {
        require(
            !dn.equals(Dn.of(Policies.GENERAL)),
            Policies.GENERAL + " is for everyone; give a policy with members another name");
        Dn named = Dn.parseOrNull(value);
        require(
            named != null && named.isWithin(directory.base()) && directory.get(named) != null,
            "there is no entry " + text + " under " + directory.base());
      }
      case "ratchetattribute" -> {
        AttributeType type = ReadRule.type(value, directory.schema());
        require(type.known(), "the schema has no attribute " + text);
        require(
            !ReadAccess.secret(type),
            text + " is a secret, which only a role can open, and whose reads are always audited");
      }
      case "ratchetaudience" ->
          require(
              ReadRule.Audience.named(value) != null,
              "ratchetAudience must be one of " + List.of(ReadRule.Audience.values()));
      case "objectclass" -> {
        require(
            !Policies.isClass(value) || !dn.isWithin(directory.base()),
            "a password policy belongs under cn=config");
        require(
            !CertificateRule.isClass(value) || !dn.isWithin(directory.base()),
            "a certificate rule belongs under cn=config");
        require(
            !AuditRule.isClass(value) || !dn.isWithin(directory.base()),
            "an audit rule belongs under cn=config");
      }
      case "ratchetcertificatefield" ->
          require(
              CertificateField.named(value) != null,
              "ratchetCertificateField must be one of " + List.of(CertificateField.values()));
      case "ratchetrevocationlist" ->
          require(
              RevocationList.of(value).isWhole(),
              "ratchetRevocationList must hold whole certificate revocation lists, as PEM, DER or PKCS #7");
      case "ratchetkeytab" ->
          require(
              !ServiceKeytab.keysIn(value).isEmpty(),
              "ratchetKeytab must be the bytes of a keytab file, with an AES key of a principal ldap/HOST");
      case "ratchetkerberosstash" ->
          require(
              KerberosRealm.ofStash(value) != null,
              "ratchetKerberosStash must be the bytes of a KDC's stash file, with a master key of type aes128-cts or aes256-cts");
      case "ratchetolddirectory" ->
          require(
              text.matches("ldaps?://[^/\\s]+/?"),
              "ratchetOldDirectory must be a URL such as ldaps://dc1.example.org");
      case "ratchetoldauthority", "ratchetauthority" ->
          require(
              CertificateFile.isWhole(value) && !CertificateRule.certificatesIn(value).isEmpty(),
              directory.schema().type(attribute) + " must hold whole certificates, as PEM");
      case "ratchetoldpasswordperiod" -> requireAtMost(text, 1_000_000, "ratchetOldPasswordPeriod");
      case "pwdinhistory" -> requireAtMost(text, Policy.MAX_IN_HISTORY, "pwdInHistory");
      case "pwdmaxfailure" -> requireAtMost(text, Policy.MAX_FAILURES, "pwdMaxFailure");
      default ->
          require(
              !attribute.startsWith("pwd") || !text.startsWith("-"),
              attribute + " cannot be negative");
    }
  }

  private static void requireAtMost(String number, int most, String setting) throws Refusal {
    require(
        number.matches("[0-9]{1,9}") && Integer.parseInt(number) <= most,
        setting + " must be from 0 to " + most);
  }
}
