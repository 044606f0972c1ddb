package dev.ratchet.reconcile.recover;

import dev.ratchet.directory.change.EntryId;
import dev.ratchet.directory.entry.Entry;
import dev.ratchet.reconcile.plan.Policy;
import dev.ratchet.reconcile.write.CopiedEntry;
import dev.ratchet.schema.Attr;
import dev.ratchet.schema.AttributeType;
import dev.ratchet.schema.Rdn;
import dev.ratchet.security.access.ReadAccess;
import dev.ratchet.security.policy.BarAttributes;
import dev.ratchet.security.policy.RuleLimit;
import java.util.Arrays;
import java.util.List;
import java.util.Set;

/**
 * How much of a backup's copy an entry gets.
 *
 * @param named the attributes that the operator asked for, or none for the whole entry
 * @param doubtful see {@link RenamedAttributes}
 */
record BackupPolicy(Set<AttributeType> named, Set<AttributeType> doubtful) implements Policy {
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
      return true;
    } else if (held.id() == EntryId.SCHEMA) {
      return attr.type().operational() && attr.type().userModifiable();
    }
    return !attr.type().operational()
        && !ReadAccess.secret(attr.type())
        && (!BarAttributes.changes(held, attr, copy.values(attr)) || awaitsToken(attr, copy, held))
        && (name.equals(copy.dn.rdn()) || !copy.names(attr, name));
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
