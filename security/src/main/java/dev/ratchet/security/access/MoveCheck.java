package dev.ratchet.security.access;

import static dev.ratchet.write.request.Refusal.denied;

import com.unboundid.ldap.sdk.ResultCode;
import dev.ratchet.directory.Directory;
import dev.ratchet.directory.entry.Entry;
import dev.ratchet.schema.AttributeType;
import dev.ratchet.schema.Dn;
import dev.ratchet.security.policy.Grants;
import dev.ratchet.security.policy.ReadRule;
import dev.ratchet.security.policy.Rights;
import dev.ratchet.security.policy.Role;
import dev.ratchet.security.policy.Scopes;
import dev.ratchet.write.request.RdnRules;
import dev.ratchet.write.request.Refusal;

/** What a rename of {@code target} does to the rules that cover it and the entries below it. */
record MoveCheck(Entry target, Entry parent, Dn newDn, Rights rights, Directory directory) {
  void check() throws Refusal {
    for (long id : rights.readRules().strays()) {
      if (directory.get(id) instanceof Entry stray && stray.isWithin(target.id())) {
        throw Refusal.of(
            rights.administrator()
                ? ResultCode.UNWILLING_TO_PERFORM
                : ResultCode.INSUFFICIENT_ACCESS_RIGHTS,
            "a rule or a policy would stop working; add it again under cn=config, and delete it here");
      }
    }
    for (ReadRule rule : rights.readRules().all()) {
      if (rights.administrator()) {
        requireNewNames(rule);
      } else if (touchesScope(rule) || !mayCross(rule)) {
        throw denied("only an administrator can move entries into or out of a read rule's scope");
      }
    }
    Grants grants = rights.grants();
    if (!rights.administrator()
        && ((grants.has(Role.PASSWORD_READER, parent) && !grants.has(Role.PASSWORD_READER, target))
            || (grants.readsKeysOf(parent) && !grants.readsKeysOf(target)))) {
      throw denied("the move would show you these entries' secrets");
    }
  }

  /** A namesake of a scope is hidden only by its name. The scope's own entry needs none. */
  private void requireNewNames(ReadRule rule) throws Refusal {
    Dn from = Scopes.writtenName(target.place());
    for (Scopes.Top top : rule.scopes().tops()) {
      boolean hasNamesake = directory.get(top.name()) instanceof Entry it && it.id() != top.id();
      if (top.name().isWithin(from) && (top.awaited() || hasNamesake)) {
        Dn moved = RdnRules.moved(top.name(), from, writtenNewDn());
        if (!rule.scopes().hasName(moved)) {
          throw Refusal.of(
              ResultCode.UNWILLING_TO_PERFORM,
              "the read rule %s has to follow: first add to it ratchetScope: %s"
                  .formatted(rule.name(), moved));
        }
      }
    }
  }

  private Dn writtenNewDn() {
    return Scopes.writtenName(parent.place()).child(newDn.rdn());
  }

  private boolean touchesScope(ReadRule rule) {
    Dn from = Scopes.writtenName(target.place());
    Dn to = writtenNewDn();
    return rule.scopes().tops().stream()
        .anyMatch(top -> top.name().isWithin(from) || top.name().isWithin(to));
  }

  /** No scope moves, so what holds for the target holds for all below it. */
  private boolean mayCross(ReadRule rule) {
    if (rule.hidingDepth(target) == rule.hidingDepth(parent)
        && rule.openingDepth(target) == rule.openingDepth(parent)) {
      return true;
    }
    boolean inBoth = covers(rule, target) && covers(rule, parent);
    return (rights.grants().readRules().contains(rule.id()) || (inBoth && isAlone(rule)))
        && (rule.openingDepth(parent) == Scopes.NOT_COVERED || readsAlready(rule));
  }

  private static boolean covers(ReadRule rule, Entry entry) {
    return rule.hidingDepth(entry) != Scopes.NOT_COVERED;
  }

  /** Whether no other rule competes with it, so that the depth of its scope decides nothing. */
  private boolean isAlone(ReadRule rule) {
    return rule.openingDepth(target) != Scopes.NOT_COVERED
        && rule.openingDepth(parent) != Scopes.NOT_COVERED
        && rights.readRules().all().stream()
            .noneMatch(other ->
                other.id() != rule.id()
                    && other.attributes().isEmpty() == rule.attributes().isEmpty()
                    && covers(other, target));
  }

  /** A deeper rule that admits the mover would overrule one that does not. */
  private boolean readsAlready(ReadRule rule) {
    for (String key : rights.readRules().attributes()) {
      AttributeType type = directory.schema().type(key);
      if (rule.isAbout(type) && type.known() && !rights.reads(target, type)) {
        return !rule.admits(rights);
      }
    }
    return true;
  }
}
