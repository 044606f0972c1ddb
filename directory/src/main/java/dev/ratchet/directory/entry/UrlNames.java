package dev.ratchet.directory.entry;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.unboundid.ldap.sdk.Filter;
import com.unboundid.ldap.sdk.LDAPException;
import com.unboundid.ldap.sdk.LDAPURL;
import dev.ratchet.schema.Dn;
import dev.ratchet.schema.Schema;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.function.UnaryOperator;

/** The names of entries in an LDAP URL: its base, and the values of its filter's terms on DNs. */
final class UrlNames {
  private static final int BASE = 0;
  private static final int FILTER = 3;
  private static final String UNESCAPED = "-._~!$&'()*+,;=";

  private final Schema schema;
  private final UnaryOperator<Dn> names;
  private boolean changed;

  private UrlNames(Schema schema, UnaryOperator<Dn> names) {
    this.schema = schema;
    this.names = names;
  }

  /** A part in which no name changes stays as it was written, and so does a malformed URL. */
  static String replace(String text, Schema schema, UnaryOperator<Dn> names) {
    try {
      LDAPURL url = new LDAPURL(text.strip());
      if (url.hostProvided()) {
        return text;
      }
      UrlNames inBase = new UrlNames(schema, names);
      UrlNames inFilter = new UrlNames(schema, names);
      String base = inBase.replace(url.getBaseDN().toString());
      Filter filter = inFilter.replace(url.getFilter());
      if (!inBase.changed && !inFilter.changed) {
        return text;
      }
      String[] parts = text.split("\\?", -1);
      if (inBase.changed) {
        parts[BASE] = url.getScheme() + ":///" + escaped(base);
      }
      if (inFilter.changed) {
        parts[FILTER] = escaped(filter.toString());
      }
      return String.join("?", parts);
    } catch (LDAPException malformed) {
      return text;
    }
  }

  /** The SDK would write a letter beyond U+FFFF as two question marks. */
  private static String escaped(String text) {
    StringBuilder escaped = new StringBuilder();
    for (byte b : text.getBytes(UTF_8)) {
      if (b > 0 && (Character.isLetterOrDigit(b) || UNESCAPED.indexOf(b) >= 0)) {
        escaped.append((char) b);
      } else {
        escaped.append('%').append(HexFormat.of().toHexDigits(b));
      }
    }
    return escaped.toString();
  }

  private String replace(String name) {
    if (Dn.parseOrNull(name) instanceof Dn dn
        && !dn.isRoot()
        && names.apply(dn) instanceof Dn other
        && !schema.isSameName(dn, other)) {
      changed = true;
      return other.toString();
    }
    return name;
  }

  private Filter replace(Filter filter) throws LDAPException {
    List<Filter> terms = new ArrayList<>();
    for (Filter term : filter.getComponents()) {
      terms.add(replace(term));
    }
    String attribute = filter.getAttributeName();
    boolean onNames = attribute != null && schema.attr(attribute).type().holdsNames();
    return switch (filter.getFilterType()) {
      case Filter.FILTER_TYPE_AND -> Filter.and(terms);
      case Filter.FILTER_TYPE_OR -> Filter.or(terms);
      case Filter.FILTER_TYPE_NOT -> Filter.not(replace(filter.getNOTComponent()));
      case Filter.FILTER_TYPE_EQUALITY, Filter.FILTER_TYPE_APPROXIMATE_MATCH ->
          onNames ? Filter.equals(attribute, replace(filter.getAssertionValue())) : filter;
      case Filter.FILTER_TYPE_EXTENSIBLE_MATCH ->
          onNames
              ? Filter.extensibleMatch(
                  attribute,
                  filter.getMatchingRuleID(),
                  filter.getDNAttributes(),
                  replace(filter.getAssertionValue()))
              : filter;
      default -> filter;
    };
  }
}
