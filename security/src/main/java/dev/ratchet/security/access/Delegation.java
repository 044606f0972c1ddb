package dev.ratchet.security.access;

import dev.ratchet.directory.entry.Bars;
import dev.ratchet.directory.entry.Entry;
import dev.ratchet.schema.AttributeType;
import dev.ratchet.schema.Types;
import dev.ratchet.security.policy.Configuration;
import dev.ratchet.security.policy.Grants;
import dev.ratchet.security.policy.Role;
import dev.ratchet.write.request.Mod;
import java.util.List;
import java.util.Set;

/** Which modifies of other entries a caller may make who does not administer those. */
record Delegation(long caller, Grants grants, Configuration configuration) {
  private static final Set<String> HELP_DESK =
      Set.of(
          "userpassword",
          "shadowlastchange",
          "pwdreset",
          "pwdaccountlockedtime",
          "pwdlastset",
          "lockouttime");
  private static final Set<AttributeType> PERSONNEL =
      Set.of(Types.NS_ACCOUNT_LOCK, Types.PWD_START_TIME, Types.PWD_END_TIME);

  /**
   * For an entry that holds no role. Each modification may rest on another of the caller's roles.
   */
  boolean allows(Entry target, List<Mod> mods) {
    return mods.isEmpty()
        ? grants.looksAfter(target)
        : mods.stream()
            .allMatch(mod ->
                asHelpDesk(target, mod)
                    || asPersonnel(target, mod)
                    || asEditor(target, mod)
                    || asOwner(target, mod));
  }

  /** A leaver must be stopped whatever roles she holds, unless she is an administrator. */
  boolean onlyDisables(Entry target, List<Mod> mods) {
    return !mods.isEmpty()
        && grants.has(Role.PERSONNEL, target)
        && mods.stream()
            .allMatch(mod ->
                mod.attr().equals(Types.NS_ACCOUNT_LOCK.attr())
                    && mod.kind() != Mod.Kind.DELETE
                    && mod.values().size() == 1
                    && Bars.isTrue(mod.values().getFirst()))
        && !target.dn().equals(configuration.rootDn())
        && !configuration.grants(target.id()).has(Role.ADMINISTRATOR);
  }

  /** The help desk lifts a lockout, but sets none. */
  private boolean asHelpDesk(Entry target, Mod mod) {
    return HELP_DESK.contains(mod.attr().key())
        && grants.has(Role.HELP_DESK, target)
        && (!mod.attr().type().equals(Types.PWD_ACCOUNT_LOCKED_TIME)
            || mod.kind() == Mod.Kind.DELETE
            || mod.values().isEmpty());
  }

  private boolean asPersonnel(Entry target, Mod mod) {
    return PERSONNEL.contains(mod.attr().type()) && grants.has(Role.PERSONNEL, target);
  }

  /** The schema may have made an attribute a secret since a rule named it. */
  private boolean asEditor(Entry target, Mod mod) {
    if (mod.attr().type().equals(Types.MEMBER_END)) {
      return grants.edits(
          target, target.hasClass("groupOfUniqueNames") ? Types.UNIQUE_MEMBER : Types.MEMBER);
    }
    return grants.edits(target, mod.attr().type()) && !ReadAccess.secret(mod.attr().type());
  }

  private boolean asOwner(Entry target, Mod mod) {
    return MemberEndEdits.editsMembers(mod) && configuration.isOwner(caller, target);
  }
}
