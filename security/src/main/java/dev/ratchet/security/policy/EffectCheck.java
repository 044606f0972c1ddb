package dev.ratchet.security.policy;

import static dev.ratchet.write.request.Refusal.require;
import static java.nio.charset.StandardCharsets.UTF_8;

import dev.ratchet.directory.entry.Entry;
import dev.ratchet.schema.AttributeType;
import dev.ratchet.schema.Dn;
import dev.ratchet.schema.Schema;
import dev.ratchet.schema.Types;
import dev.ratchet.schema.View;
import dev.ratchet.security.policy.ForeignAttributes.Treatment;
import dev.ratchet.state.change.MemberKind;
import dev.ratchet.write.request.Mod;
import dev.ratchet.write.request.Refusal;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Refuses a bar, a factor or a policy's setting that would be stored and have no effect. */
public final class EffectCheck {
  private static final Set<AttributeType> STATE =
      Set.of(
          Types.NS_ACCOUNT_LOCK,
          Types.PWD_ACCOUNT_LOCKED_TIME,
          Types.PWD_START_TIME,
          Types.PWD_END_TIME,
          Types.PWD_RESET);

  /** What a policy has beside its settings. */
  private static final Set<String> POLICY_PARTS =
      Set.of("objectclass", "cn", "description", "member", "ratchetmemberend", "ratchetidlesince");

  /** Entries whose values another server passes on to accounts. */
  private static final Set<String> TEMPLATES = Set.of("ipaguiconfig", "costemplate");

  private EffectCheck() {}

  /** The values that an entry gets through its name are not translated, so none may need that. */
  public static void checkName(List<Mod> values) throws Refusal {
    for (Mod mod : values) {
      AttributeType type = mod.attr().type();
      Treatment treatment = ForeignAttributes.treatment(type.key());
      require(
          mod.kind() == Mod.Kind.DELETE || treatment == null || treatment == Treatment.FOR_CLIENTS,
          type + " cannot be part of a name");
    }
  }

  /**
   * Throws for the first such value. Deleting one is always allowed.
   *
   * @param current null for an add
   */
  public static void check(
      Dn dn, @Nullable Entry current, List<Mod> mods, Configuration configuration) throws Refusal {
    Dn rootDn = configuration.rootDn();
    boolean policy = !dn.isWithin(rootDn.parent()) && isPolicy(dn, current, mods);
    for (Mod mod : mods) {
      if (mod.kind() == Mod.Kind.DELETE || mod.values().isEmpty()) {
        continue;
      }
      checkUniqueRule(mod, dn.isWithin(rootDn.parent()), current, mods);
      AttributeType type = mod.attr().type();
      Treatment treatment = ForeignAttributes.treatment(type.key());
      if (treatment == Treatment.REFUSED) {
        require(
            mod.values().stream()
                .allMatch(value -> ForeignAttributes.holdsAnyway(type.key(), text(value))),
            type + " would have no effect on this server");
      } else if (mod.attr().view() == View.OWN_NAME) {
        require(
            mod.values().stream().allMatch(value -> Objects.equals(dn, Dn.parseOrNull(value))),
            type + " is always the entry's own name");
      } else if (PolicySetting.named(type.key()) != null) {
        // An OpenLDAP consumer needs a copy of the general policy among the entries.
        require(
            policy || configuration.generalPolicySays(type.key(), text(mod.values().getFirst())),
            type + " has an effect only in a ratchetPolicy under cn=config");
        requirePlain(mod);
      } else if (policy && GeneralSetting.isOne(type)) {
        require(
            dn.equals(Dn.of(Policies.GENERAL)),
            type + " has an effect only in " + Policies.GENERAL);
        requirePlain(mod);
      } else if (policy) {
        require(POLICY_PARTS.contains(type.key()), "a password policy has no setting " + type);
      } else if (STATE.contains(type)
          || treatment == Treatment.VIEW
          || treatment == Treatment.TERM) {
        checkState(mod);
        if (bars(mod)) {
          require(
              !dn.equals(rootDn),
              "the administrator cannot be barred, so " + type + " would have no effect");
          require(
              classes(current, mods).noneMatch(EffectCheck::isTemplate),
              type + " has an effect only in the account itself");
        }
      }
    }
  }

  private static void checkUniqueRule(
      Mod mod, boolean inBase, @Nullable Entry current, List<Mod> mods) throws Refusal {
    if (mod.attr().type().equals(Types.OBJECT_CLASS)) {
      require(
          !inBase || mod.values().stream().noneMatch(Configuration::isUniqueRule),
          "a unique rule belongs under cn=config");
    } else if (!inBase
        && mod.attr().equals(RuleLimit.ATTRIBUTES.attr())
        && classes(current, mods).anyMatch(Configuration::isUniqueRule)) {
      for (byte[] name : mod.values()) {
        AttributeType type = ReadRule.type(name, Schema.standard());
        require(
            !type.holdsNames() && !type.operational() && MemberKind.of(type.name()) == null,
            type + " cannot be made unique");
      }
    }
  }

  private static void checkState(Mod mod) throws Refusal {
    AttributeType type = mod.attr().type();
    byte[] value = mod.values().getFirst();
    requirePlain(mod);
    require(mod.kind() != Mod.Kind.INCREMENT, type + " cannot be incremented");
    require(
        !type.equals(Types.NS_ACCOUNT_LOCK) || Account.isBoolean(value),
        type + " must be TRUE or FALSE");
    require(
        !type.key().equals(SignInTerms.HOURS) || value.length == SignInTerms.HOURS_BYTES,
        type + " must have " + SignInTerms.HOURS_BYTES + " bytes");
  }

  private static boolean bars(Mod mod) {
    AttributeType type = mod.attr().type();
    return type.key().equals(SignInTerms.HOURS)
        || SignInTerms.isFactor(type.key(), mod.values())
        || (STATE.contains(type) && !text(mod.values().getFirst()).equalsIgnoreCase("false"));
  }

  private static boolean isTemplate(byte[] objectClass) {
    return TEMPLATES.contains(text(objectClass).toLowerCase(Locale.ROOT));
  }

  private static boolean isPolicy(Dn dn, @Nullable Entry current, List<Mod> mods) {
    return dn.equals(Dn.of(Policies.GENERAL)) || classes(current, mods).anyMatch(Policies::isClass);
  }

  private static Stream<byte[]> classes(@Nullable Entry current, List<Mod> mods) {
    Stream<byte[]> given =
        mods.stream()
            .filter(mod -> mod.attr().type().equals(Types.OBJECT_CLASS))
            .flatMap(mod -> mod.values().stream());
    List<byte[]> held = current == null ? List.of() : current.values(Types.OBJECT_CLASS.attr());
    return Stream.concat(given, held.stream());
  }

  private static void requirePlain(Mod mod) throws Refusal {
    require(!mod.attr().hasOptions(), mod.attr().type() + " takes no options");
  }

  private static String text(byte[] value) {
    return new String(value, UTF_8).strip();
  }
}
