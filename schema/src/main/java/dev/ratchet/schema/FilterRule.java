package dev.ratchet.schema;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.function.BiPredicate;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** The rules that have no normal form, so that only an extensible match can name them. */
public enum FilterRule {
  BIT_AND("integerBitAndMatch", "1.2.840.113556.1.4.803", Syntax.INTEGER),
  BIT_OR("integerBitOrMatch", "1.2.840.113556.1.4.804", Syntax.INTEGER),
  IN_CHAIN("inChainMatch", Filter.InChain.OID, Syntax.DN),
  DN_ONE_LEVEL("dnOneLevelMatch", "1.3.6.1.4.1.4203.666.4.8", Syntax.DN),
  DN_SUBTREE("dnSubtreeMatch", "1.3.6.1.4.1.4203.666.4.9", Syntax.DN),
  DN_SUBORDINATE("dnSubordinateMatch", "1.3.6.1.4.1.4203.666.4.10", Syntax.DN),
  DN_SUPERIOR("dnSuperiorMatch", "1.3.6.1.4.1.4203.666.4.11", Syntax.DN),
  FIRST_INTEGER("integerFirstComponentMatch", "2.5.13.29", Syntax.INTEGER),
  FIRST_STRING("directoryStringFirstComponentMatch", "2.5.13.31", Syntax.DIRECTORY_STRING),
  WORD("wordMatch", "2.5.13.32", Syntax.DIRECTORY_STRING),
  KEYWORD("keywordMatch", "2.5.13.33", Syntax.DIRECTORY_STRING),
  CERTIFICATE_LIST("certificateListExactMatch", "2.5.13.38", Syntax.CERTIFICATE_LIST);

  /** The other rules of RFC 4523 and of OpenLDAP, by their OIDs. */
  private static final Map<String, String> UNSUPPORTED =
      Map.ofEntries(
          Map.entry("2.5.13.22", "presentationAddressMatch"),
          Map.entry("2.5.13.24", "protocolInformationMatch"),
          Map.entry("2.5.13.35", "certificateMatch"),
          Map.entry("2.5.13.36", "certificatePairExactMatch"),
          Map.entry("2.5.13.37", "certificatePairMatch"),
          Map.entry("2.5.13.39", "certificateListMatch"),
          Map.entry("2.5.13.40", "algorithmIdentifierMatch"),
          Map.entry("2.5.13.42", "attributeCertificateMatch"),
          Map.entry("2.5.13.45", "attributeCertificateExactMatch"),
          Map.entry("1.2.36.79672281.1.13.3", "rdnMatch"),
          Map.entry("1.3.6.1.4.1.4203.666.4.4", "directoryStringApproxMatch"),
          Map.entry("1.3.6.1.4.1.4203.666.4.5", "IA5StringApproxMatch"),
          Map.entry("1.3.6.1.4.1.4203.666.4.12", "authzMatch"),
          Map.entry("1.3.6.1.4.1.4203.666.4.13", "privateKeyMatch"),
          Map.entry("1.3.6.1.4.1.4203.666.11.2.2", "CSNMatch"),
          Map.entry("1.3.6.1.4.1.4203.666.11.2.3", "CSNOrderingMatch"),
          Map.entry("1.3.6.1.4.1.4203.666.11.2.5", "CSNSIDMatch"));

  private static final Pattern FIRST_COMPONENT =
      Pattern.compile("\\s*[({]?\\s*(?:'([^']*)'|\"([^\"]*)\"|([^\\s,)}]+))");

  final String ruleName;
  final String oid;
  final Syntax syntax;

  FilterRule(String ruleName, String oid, Syntax syntax) {
    this.ruleName = ruleName;
    this.oid = oid;
    this.syntax = syntax;
  }

  static @Nullable FilterRule named(String id) {
    for (FilterRule rule : values()) {
      if (id.equals(rule.oid) || id.equalsIgnoreCase(rule.ruleName)) {
        return rule;
      }
    }
    return null;
  }

  /**
   * Whether it is a standard rule that no filter can use here. Its request must be refused, since
   * an empty answer would say that nothing matches.
   */
  public static boolean isUnsupported(String id) {
    return UNSUPPORTED.containsKey(id)
        || UNSUPPORTED.values().stream().anyMatch(id::equalsIgnoreCase);
  }

  /** A syntax with components is not built in, so the first-component rules take any own type. */
  boolean appliesTo(AttributeType type) {
    return syntax.compares(type)
        || ((this == FIRST_INTEGER || this == FIRST_STRING) && type.id() < 0);
  }

  /** Null if the asserted value is malformed. */
  @Nullable ValueTest test(byte[] asserted, Schema schema) {
    return switch (this) {
      case BIT_AND -> bits(asserted, (held, mask) -> (held & mask) == mask);
      case BIT_OR -> bits(asserted, (held, mask) -> (held & mask) != 0);
      case IN_CHAIN -> names(asserted, schema::isSameName);
      case DN_SUBTREE -> names(asserted, schema::isWithin);
      case DN_ONE_LEVEL ->
          names(asserted, (held, top) -> !held.isRoot() && schema.isSameName(held.parent(), top));
      case DN_SUBORDINATE ->
          names(asserted, (held, top) -> !held.isRoot() && schema.isWithin(held.parent(), top));
      case DN_SUPERIOR ->
          names(asserted, (held, low) -> !low.isRoot() && schema.isWithin(low.parent(), held));
      case FIRST_INTEGER -> firstComponent(MatchingRule.INTEGER, asserted);
      case FIRST_STRING -> firstComponent(MatchingRule.CASE_IGNORE, asserted);
      case WORD, KEYWORD -> {
        List<String> wanted = words(asserted);
        yield wanted.isEmpty()
            ? null
            : ofCopy(held -> Collections.indexOfSubList(words(held), wanted) >= 0);
      }
      case CERTIFICATE_LIST -> {
        byte[] wanted = Certificates.listIdentity(asserted);
        yield wanted == null
            ? null
            : ofCopy(held -> Arrays.equals(Certificates.listIdentity(held), wanted));
      }
    };
  }

  /** Null if the rule cannot read the asserted value. */
  static @Nullable ValueTest firstComponent(MatchingRule rule, byte[] asserted) {
    byte[] wanted = rule.prepare(asserted);
    return wanted == null
        ? null
        : ofCopy(held -> {
          Matcher first = FIRST_COMPONENT.matcher(new String(held, UTF_8));
          for (int group = 1; first.lookingAt() && group <= first.groupCount(); group++) {
            if (first.group(group) instanceof String component) {
              return Arrays.equals(rule.prepare(component.getBytes(UTF_8)), wanted);
            }
          }
          return false;
        });
  }

  /** Null if the asserted value is no DN. */
  static @Nullable ValueTest names(byte[] asserted, BiPredicate<Dn, Dn> relation) {
    Dn other = Dn.parseOrNull(asserted);
    return other == null ? null : new NameRelation(other, relation);
  }

  private interface BitTest {
    boolean test(long held, long mask);
  }

  private static @Nullable ValueTest bits(byte[] asserted, BitTest test) {
    Long mask = number(asserted);
    return mask == null
        ? null
        : ofCopy(held -> number(held) instanceof Long bits && test.test(bits, mask));
  }

  private static @Nullable Long number(byte[] value) {
    try {
      return Long.valueOf(new String(value, UTF_8));
    } catch (NumberFormatException e) {
      return null;
    }
  }

  private static List<String> words(byte[] value) {
    String text = new String(MatchingRule.CASE_IGNORE.preparePart(value, true, true), UTF_8);
    return Arrays.stream(text.split("[^\\p{L}\\p{M}\\p{N}]+"))
        .filter(word -> !word.isEmpty())
        .toList();
  }

  private static ValueTest ofCopy(Predicate<byte[]> test) {
    return (buffer, offset, length) ->
        test.test(Arrays.copyOfRange(buffer, offset, offset + length));
  }
}
