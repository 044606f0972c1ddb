package dev.ratchet.reconcile.recover;

import dev.ratchet.directory.entry.Entry;
import dev.ratchet.reconcile.plan.Policy;
import dev.ratchet.reconcile.write.CopiedEntry;
import dev.ratchet.schema.Attr;
import dev.ratchet.schema.AttributeType;
import dev.ratchet.schema.Rdn;
import dev.ratchet.security.access.ReadAccess;
import dev.ratchet.security.policy.BarAttributes;
import dev.ratchet.security.policy.RuleLimit;
import dev.ratchet.security.policy.SignInTerms;
import dev.ratchet.state.change.EntryId;
import java.util.Arrays;
import java.util.List;
import java.util.Set;

/**
 * How much of a backup's copy an entry gets.
 *
 * @param named the attributes that the operator asked for, or none for the whole entry
 * @param options the names as they were given. One with an option leaves the rest of its type.
 * @param doubtful see {@link RenamedAttributes}
 */
record BackupPolicy(Set<AttributeType> named, Set<Attr> options, Set<AttributeType> doubtful)
    implements Policy {
  @Override
  public boolean wholeEntries() {
    return named.isEmpty();
  }

  @Override
  public boolean covers(AttributeType type) {
    return isAsked(type) && !doubtful.contains(type);
  }

  /** Unless they are asked for, an old password must not work again, nor a bar change. */
  @Override
  public boolean overwrites(Attr attr, CopiedEntry copy, Entry held, Rdn name) {
    if (!wholeEntries()) {
      List<Attr> asked = options.stream().filter(it -> it.type().equals(attr.type())).toList();
      return asked.isEmpty() || asked.stream().anyMatch(it -> it.selects(attr));
    } else if (held.id() == EntryId.SCHEMA) {
      return attr.type().operational() && attr.type().userModifiable();
    }
    return !attr.type().operational()
        && !ReadAccess.secret(attr.type())
        && (!BarAttributes.changes(held, attr, copy.values(attr)) || awaitsToken(attr, copy, held))
        && !isOfNewerToken(attr, copy, held)
        && (name.equals(copy.dn.rdn()) || !copy.names(attr, name));
  }

  @Override
  public List<String> withheld(CopiedEntry copy, Entry held) {
    return copy.attributeNames().stream()
        // An account that was only unlocked or enabled since is no reason to fail.
        .filter(attr -> !attr.type().operational() || SignInTerms.isTerm(attr.type()))
        .filter(attr -> !overwrites(attr, copy, held, copy.dn.rdn()))
        .filter(attr -> BarAttributes.lifts(attr.type(), copy.values(attr), held.values(attr)))
        .map(attr ->
            "left out the backup's bar in %1$s, which --attribute %1$s puts back".formatted(attr))
        .toList();
  }

  /** A token's secret stays, and makes the right codes only with its own parameters. */
  private static boolean isOfNewerToken(Attr attr, CopiedEntry copy, Entry held) {
    if (!SignInTerms.isOfFactor(attr.type()) || SignInTerms.isTerm(attr.type())) {
      return false;
    }
    Attr secret = held.schema().attr("oathSecret");
    return held.first(secret) instanceof byte[] kept
        && copy.values(secret).stream().noneMatch(old -> Arrays.equals(old, kept));
  }

  /** An account that was added again before its token names none until now. */
  private static boolean awaitsToken(Attr attr, CopiedEntry copy, Entry held) {
    return Arrays.equals(held.first(attr), RuleLimit.SCOPE.nothing())
        && !copy.values(attr).isEmpty();
  }

  List<String> remarks() {
    return doubtful.stream()
        .filter(this::isAsked)
        .map(type -> "left out " + type + ", whose name or OID has passed to another attribute")
        .toList();
  }

  private boolean isAsked(AttributeType type) {
    return wholeEntries() || named.contains(type);
  }
}
