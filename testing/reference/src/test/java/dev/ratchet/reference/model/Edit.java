package dev.ratchet.reference.model;

import java.util.List;

/** One part of a request, such as {@code +mail=x|y} or {@code -mail}. */
public record Edit(Kind kind, Attribute attribute, List<String> values) {
  private static final String SIGNS = "+-=^?";

  /** In the order of their signs. */
  public enum Kind {
    ADD,
    DELETE,
    REPLACE,
    INCREMENT,
    ASSERT
  }

  static boolean isOne(String word) {
    return SIGNS.indexOf(word.charAt(0)) >= 0;
  }

  static Edit parse(String word) {
    String[] sides = word.substring(1).split("=", 2);
    return new Edit(
        Kind.values()[SIGNS.indexOf(word.charAt(0))],
        Attribute.named(sides[0]),
        sides.length == 1 ? List.of() : List.of(sides[1].split("\\|", -1)));
  }
}
