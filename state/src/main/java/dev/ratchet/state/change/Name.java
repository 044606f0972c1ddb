package dev.ratchet.state.change;

import dev.ratchet.model.ByteReader;
import dev.ratchet.model.ByteWriter;

/**
 * An entry's place in the tree, which is stamped as one attribute.
 *
 * @param rdn as it is shown
 * @param normalizedRdn as it is compared
 */
public record Name(long parent, String rdn, String normalizedRdn) {
  public static Name read(ByteReader in) {
    long parent = in.varLong();
    String rdn = in.text();
    String normalized = in.text();
    return new Name(parent, rdn, normalized.isEmpty() ? rdn : normalized);
  }

  static void skip(ByteReader in) {
    in.varLong();
    in.skip(in.varInt());
    in.skip(in.varInt());
  }

  public void write(ByteWriter out) {
    out.varLong(parent).text(rdn).text(normalizedRdn.equals(rdn) ? "" : normalizedRdn);
  }
}
