package dev.ratchet.schema;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * An extensible match (RFC 4511, 4.5.1.7.7).
 *
 * @param id the name or OID of its rule, or null for the attribute's equality rule
 * @param inDn whether the values in the entry's name count too
 */
record ExtensibleMatch(FilterCompiler compiler, @Nullable String id, byte[] value, boolean inDn) {
  private static final Pattern BAD_ESCAPE = Pattern.compile("\\\\(?!2[aA]|5[cC])");

  /** For a match that names no attribute: whether RFC 4517 lets its rule compare this syntax. */
  boolean covers(Syntax syntax) {
    if (id == null) {
      return false;
    } else if (FilterRule.named(id) instanceof FilterRule rule) {
      return rule.syntax.includes(syntax);
    }
    MatchingRule rule = MatchingRule.named(id);
    rule = rule == null ? MatchingRule.withSubstringName(id) : rule;
    return rule != null && rule.syntax.includes(syntax);
  }

  Filter on(Attr attr) {
    Filter onValues = onValues(attr);
    if (!inDn || attr.hasOptions() || onValues.equals(Filter.Constant.UNDEFINED)) {
      return onValues;
    }
    List<Filter> terms = new ArrayList<>(List.of(onValues));
    ValueTest test =
        onValues instanceof Filter.Extensible term
            ? term.valueTest()
            : onValues instanceof ValueTest own ? own : comparison(attr.type().rule(), false);
    if (test != null) {
      terms.add(new Filter.Extensible(attr, test, true));
    }
    return FilterCompiler.anyOf(terms);
  }

  private Filter onValues(Attr attr) {
    AttributeType type = attr.type();
    if (id == null) {
      return compiler.equal(attr, value);
    } else if (FilterRule.named(id) instanceof FilterRule rule) {
      if (rule == FilterRule.IN_CHAIN) {
        Dn dn = type.holdsNames() ? Dn.parseOrNull(value) : null;
        return dn == null ? Filter.Constant.UNDEFINED : new Filter.InChain(attr, dn);
      }
      return term(attr, rule.appliesTo(type) ? rule.test(value, compiler.schema()) : null);
    } else if (MatchingRule.withSubstringName(id) instanceof MatchingRule rule) {
      return rule.appliesTo(type) ? substring(attr, rule) : Filter.Constant.UNDEFINED;
    } else if (MatchingRule.named(id) instanceof MatchingRule rule && rule.appliesTo(type)) {
      boolean less = rule.isOrderingName(id);
      if (!less && !inDn && value.length > 0 && isStricter(rule, type.equality())) {
        // The first term changes no answer, and lets an index find the candidates.
        return new Filter.And(
            List.of(compiler.equal(attr, value), term(attr, comparison(rule, false))));
      }
      return rule == type.equality() && !less
          ? compiler.equal(attr, value)
          : term(attr, comparison(rule, less));
    }
    return Filter.Constant.UNDEFINED;
  }

  private static boolean isStricter(MatchingRule rule, @Nullable MatchingRule than) {
    return rule == MatchingRule.CASE_EXACT
        && (than == MatchingRule.CASE_IGNORE || than == MatchingRule.CASE_IGNORE_IA5);
  }

  static Filter term(Attr attr, @Nullable ValueTest test) {
    return test == null ? Filter.Constant.UNDEFINED : new Filter.Extensible(attr, test, false);
  }

  private @Nullable ValueTest comparison(MatchingRule rule, boolean less) {
    byte[] wanted = rule.prepare(value);
    if (wanted == null || !rule.isAssertion(value)) {
      return null;
    }
    return (buffer, offset, length) -> {
      byte[] held = rule.prepare(buffer, offset, length);
      return held != null
          && (less ? Arrays.compareUnsigned(held, wanted) < 0 : Arrays.equals(held, wanted));
    };
  }

  /** The value has the syntax Substring Assertion (RFC 4517, 3.3.30). */
  private Filter substring(Attr attr, MatchingRule rule) {
    String text = new String(value, ISO_8859_1);
    if (!text.contains("*") || text.contains("**") || BAD_ESCAPE.matcher(text).find()) {
      return Filter.Constant.UNDEFINED;
    }
    List<byte[]> parts =
        Arrays.stream(text.split("\\*", -1))
            .map(part -> part.replaceAll("\\\\2[aA]", "*").replaceAll("\\\\5[cC]", "\\\\"))
            .map(part -> part.getBytes(ISO_8859_1))
            .toList();
    Filter.Substring term =
        Filter.Substring.of(
            attr,
            rule,
            parts.getFirst().length == 0 ? null : parts.getFirst(),
            parts.subList(1, parts.size() - 1),
            parts.getLast().length == 0 ? null : parts.getLast());
    // An index holds values as their type's own rule prepares them.
    return rule == attr.type().substring() ? term : term(attr, term);
  }
}
