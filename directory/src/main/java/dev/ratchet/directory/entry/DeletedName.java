package dev.ratchet.directory.entry;

import dev.ratchet.schema.AttributeType;
import dev.ratchet.schema.Dn;
import dev.ratchet.schema.Rdn;
import dev.ratchet.schema.Types;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * How a rule's scope or an account's token is shown once its entry is deleted: as its last name
 * below {@code cn=deleted}, where no entry can lie. Left out like other values, it would make the
 * rule look like one about everything, and the account like one that needs only its password.
 */
public final class DeletedName {
  private static final Set<String> KEYS =
      Set.of(Types.RULE_SCOPE.key(), "oathtotptoken", "oathhotptoken");
  private static final Dn BIN = Dn.of("cn=deleted");

  private DeletedName() {}

  /** Whether the attribute's values are shown in this way. */
  public static boolean isKeptIn(AttributeType type) {
    return KEYS.contains(type.key());
  }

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
