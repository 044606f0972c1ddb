package dev.ratchet.directory.index;

import dev.ratchet.model.ByteReader;
import dev.ratchet.model.ByteWriter;
import dev.ratchet.schema.AttributeType;
import dev.ratchet.schema.MatchingRule;
import java.util.Locale;

/**
 * One index of this server.
 *
 * @param number the start of its keys, which is never used again
 * @param attribute the attribute type's key
 * @param rule all else that decides its keys, such as the matching rule; another needs another
 *     index
 * @param grams whether it holds three-byte pieces of values, and not whole ones
 * @param ready false while it is being built, when it is written but not read
 */
public record Index(int number, String attribute, String rule, boolean grams, boolean ready) {
  /**
   * The rule of an index that lists, under one term, the entries that may have several values of a
   * single-valued type. An import, an option or an earlier definition can give them those. For a
   * member attribute it lists the entries that have it with an option, as 0.4.0 allowed.
   */
  static final String SEVERAL = "SEVERAL";

  /** Ends the rule of an index whose terms have lost their invisible characters. */
  private static final String MAPPED = "/4518";

  static Index unbuilt(int number, AttributeType type, boolean grams) {
    String rule = ruleOf(type) + (type.rule().dropsInvisibles() ? MAPPED : "");
    return new Index(number, type.key(), rule, grams, false);
  }

  static Index ofSeveral(int number, AttributeType type) {
    return new Index(number, type.key(), definitionOf(type) + SEVERAL, false, false);
  }

  private static String ruleOf(AttributeType type) {
    return definitionOf(type) + type.rule().name();
  }

  /**
   * What an administrator's definition adds: the names that values may be stored under, and more.
   */
  private static String definitionOf(AttributeType type) {
    String names =
        Catalog.hasOwnAliases(type)
            ? String.join(",", type.names()).toLowerCase(Locale.ROOT) + ":"
            : "";
    boolean plain =
        type.id() < 0 && type.equality() == MatchingRule.DN && !Catalog.followsNames(type);
    return plain ? names + "plain:" : names;
  }

  /** Whether the terms of older values may still have characters that the type's rule drops. */
  boolean keepsInvisibles(AttributeType type) {
    return type.rule().dropsInvisibles() && !rule.endsWith(MAPPED) && !listsSeveral();
  }

  public boolean listsSeveral() {
    return rule.endsWith(SEVERAL);
  }

  boolean listsSeveral(AttributeType type) {
    return listsSeveral() && rule.equals(definitionOf(type) + SEVERAL);
  }

  static Index read(ByteReader in) {
    return new Index(in.varInt(), in.text(), in.text(), in.flag(), in.flag());
  }

  void write(ByteWriter out) {
    out.varLong(number).text(attribute).text(rule).flag(grams).flag(ready);
  }

  boolean holds(AttributeType type, boolean pieces) {
    return holds(type.key(), ruleOf(type), pieces);
  }

  boolean holds(String otherAttribute, String otherRule, boolean pieces) {
    return grams == pieces
        && attribute.equals(otherAttribute)
        && (extendsRule(rule, otherRule) || extendsRule(otherRule, rule));
  }

  private static boolean extendsRule(String rule, String stem) {
    return rule.startsWith(stem)
        && (rule.length() == stem.length() || rule.startsWith(MAPPED, stem.length()));
  }

  Index asMapped() {
    return new Index(number, attribute, rule + MAPPED, grams, ready);
  }

  Index asReady() {
    return new Index(number, attribute, rule, grams, true);
  }

  Index asUnready() {
    return new Index(number, attribute, rule, grams, false);
  }
}
