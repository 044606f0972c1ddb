package dev.ratchet.directory.entry;

import dev.ratchet.schema.Dn;
import dev.ratchet.schema.Rdn;
import org.jspecify.annotations.Nullable;

/**
 * How a rule shows a scope whose entry is deleted: as its last name below {@code cn=deleted}, where
 * no entry can lie. Left out like other values, it would make the rule, and any copy of it, look
 * like one about everything.
 */
public final class DeletedScope {
  private static final Dn BIN = Dn.of("cn=deleted");

  private DeletedScope() {}

  /** Null if the scope is no such value. */
  public static @Nullable Dn lastName(Dn scope) {
    return scope.isWithin(BIN) && !scope.equals(BIN) ? below(Dn.ROOT, scope, 1) : null;
  }

  static Dn shown(@Nullable Dn lastName) {
    return lastName == null ? BIN : below(BIN, lastName, 0);
  }

  private static Dn below(Dn top, Dn name, int skipped) {
    Dn dn = top;
    for (Rdn rdn : name.rdns().subList(0, name.size() - skipped).reversed()) {
      dn = dn.child(rdn);
    }
    return dn;
  }
}
