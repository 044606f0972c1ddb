package dev.ratchet.reference.model;

import java.util.Locale;

/** An RDN below an entry. A history writes it as {@code uid=ann,u1}. */
public record Name(Attribute attribute, String value, String parent) {
  public static boolean isOne(String text) {
    return text.contains(",");
  }

  public static Name parse(String text) {
    String[] parts = text.split("[=,]", 3);
    return new Name(Attribute.named(parts[0].toLowerCase(Locale.ROOT)), parts[1], parts[2]);
  }

  public String rdn() {
    return attribute + "=" + value;
  }

  Name below(String other) {
    return new Name(attribute, value, other);
  }

  boolean isSameAs(Name other) {
    return isSameRdnAs(other) && parent.equals(other.parent);
  }

  boolean isSameRdnAs(Name other) {
    return attribute == other.attribute && value.equalsIgnoreCase(other.value);
  }

  @Override
  public String toString() {
    return rdn() + "," + parent;
  }
}
