package dev.ratchet.directory.entry;

import dev.ratchet.schema.Attr;
import dev.ratchet.schema.ValueTest;
import dev.ratchet.state.Ber;
import java.util.List;

/** An attribute with at least one value, as a range of bytes that a response can copy. */
public record Attribute(Attr attr, byte[] ber, int berOffset, int berLength) {
  /** Takes an attribute's parts, so that none has to be made. */
  public interface Test {
    boolean test(Attr attr, byte[] ber, int berOffset, int berLength);
  }

  public static Attribute of(Attr attr, List<byte[]> values) {
    byte[] ber = Ber.attribute(attr.name(), values);
    return new Attribute(attr, ber, 0, ber.length);
  }

  public List<byte[]> values() {
    return Ber.values(ber, berOffset);
  }

  public boolean anyValue(ValueTest test) {
    return Ber.anyValue(ber, berOffset, test);
  }
}
