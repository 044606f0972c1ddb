package dev.ratchet.schema;

import java.util.Arrays;
import java.util.function.BiPredicate;

/** Tests how a held name, which the relation is given first, lies to an asserted one. */
public record NameRelation(Dn asserted, BiPredicate<Dn, Dn> relation) implements ValueTest {
  @Override
  public boolean test(byte[] buffer, int offset, int length) {
    return Dn.parseOrNull(Arrays.copyOfRange(buffer, offset, offset + length)) instanceof Dn held
        && relation.test(held, asserted);
  }
}
