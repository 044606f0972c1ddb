package dev.ratchet.schema;

import static com.unboundid.ldap.sdk.Filter.FILTER_TYPE_AND;
import static com.unboundid.ldap.sdk.Filter.FILTER_TYPE_EXTENSIBLE_MATCH;
import static com.unboundid.ldap.sdk.Filter.FILTER_TYPE_GREATER_OR_EQUAL;
import static com.unboundid.ldap.sdk.Filter.FILTER_TYPE_LESS_OR_EQUAL;
import static com.unboundid.ldap.sdk.Filter.FILTER_TYPE_NOT;
import static com.unboundid.ldap.sdk.Filter.FILTER_TYPE_OR;
import static com.unboundid.ldap.sdk.Filter.FILTER_TYPE_PRESENCE;
import static com.unboundid.ldap.sdk.Filter.FILTER_TYPE_SUBSTRING;
import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Turns a parsed filter into a {@link Filter}. Whatever cannot be decided becomes UNDEFINED. */
final class FilterCompiler {
  private static final int TERM_BYTES = 128;
  private static final int NAME_LEVEL_BYTES = 192;

  private final Schema schema;

  FilterCompiler(Schema schema) {
    this.schema = schema;
  }

  Schema schema() {
    return schema;
  }

  Filter compile(com.unboundid.ldap.sdk.Filter filter) {
    return switch (filter.getFilterType()) {
      case FILTER_TYPE_AND -> allOf(components(filter));
      case FILTER_TYPE_OR -> anyOf(components(filter));
      case FILTER_TYPE_NOT -> not(compile(filter.getNOTComponent()));
      default ->
          AmbiguousName.isAskedBy(filter) ? compile(AmbiguousName.expand(filter)) : item(filter);
    };
  }

  long weigh(com.unboundid.ldap.sdk.Filter filter) {
    long bytes = TERM_BYTES;
    switch (filter.getFilterType()) {
      case FILTER_TYPE_AND, FILTER_TYPE_OR -> {
        for (com.unboundid.ldap.sdk.Filter component : filter.getComponents()) {
          bytes += weigh(component);
        }
      }
      case FILTER_TYPE_NOT -> bytes += weigh(filter.getNOTComponent());
      default ->
          bytes =
              AmbiguousName.isAskedBy(filter)
                  ? weigh(AmbiguousName.expand(filter))
                  : weighItem(filter);
    }
    return bytes;
  }

  private long weighItem(com.unboundid.ldap.sdk.Filter filter) {
    String name = filter.getAttributeName();
    AttributeType type = name == null ? null : schema.attr(name).type();
    long bytes = TERM_BYTES + (name == null ? 0L : name.length());
    bytes += length(filter.getSubInitialBytes()) + length(filter.getSubFinalBytes());
    for (byte[] part : filter.getSubAnyBytes()) {
      bytes += TERM_BYTES / 4 + part.length;
    }
    if (filter.getAssertionValueBytes() instanceof byte[] value) {
      bytes += 2L * value.length;
      if (type == null || type.holdsNames()) {
        for (byte b : value) {
          bytes += b == '=' ? NAME_LEVEL_BYTES : 0;
        }
      }
    }
    return bytes * (type == null ? schema.types().size() : 1 + schema.subtypes(type).size());
  }

  private static long length(byte @Nullable [] part) {
    return part == null ? 0 : part.length;
  }

  private List<Filter> components(com.unboundid.ldap.sdk.Filter filter) {
    List<Filter> terms = new ArrayList<>(filter.getComponents().length);
    for (com.unboundid.ldap.sdk.Filter component : filter.getComponents()) {
      terms.add(compile(component));
    }
    return terms;
  }

  private static Filter allOf(List<Filter> terms) {
    return terms.isEmpty()
        ? Filter.Constant.TRUE
        : terms.size() == 1 ? terms.getFirst() : new Filter.And(terms);
  }

  static Filter anyOf(List<Filter> terms) {
    return terms.isEmpty()
        ? Filter.Constant.FALSE
        : terms.size() == 1 ? terms.getFirst() : new Filter.Or(terms);
  }

  private static Filter not(Filter term) {
    return term instanceof Filter.Constant constant
        ? new Filter.Constant(constant.truth().negate())
        : new Filter.Not(term);
  }

  private Filter item(com.unboundid.ldap.sdk.Filter filter) {
    String name = filter.getAttributeName();
    if (name == null) {
      return everyType(filter);
    }
    Attr attr = schema.attr(name);
    if (!attr.type().known()) {
      return schema.termOnUnknownName();
    }
    Filter own = leaf(attr, filter);
    List<AttributeType> subtypes = schema.subtypes(attr.type());
    // Active Directory's clients mean the entry by distinguishedName, and not the groups that hold
    // it.
    if (subtypes.isEmpty() || attr.view() == View.OWN_NAME) {
      return own;
    }
    List<Filter> terms = new ArrayList<>(List.of(own));
    for (AttributeType subtype : subtypes) {
      terms.add(leaf(attr.withType(subtype), filter));
    }
    return terms.stream().allMatch(term -> term instanceof Filter.Constant)
            && terms.contains(Filter.Constant.UNDEFINED)
        ? Filter.Constant.UNDEFINED
        : anyOf(terms);
  }

  /** An extensible match that names no attribute tries each one that its rule can compare. */
  private Filter everyType(com.unboundid.ldap.sdk.Filter filter) {
    ExtensibleMatch match = extensible(filter);
    List<Filter> terms = new ArrayList<>();
    for (AttributeType type : schema.types()) {
      if (!type.operational() && match.covers(type.syntax())) {
        terms.add(match.on(type.attr()));
      }
    }
    return terms.isEmpty() ? Filter.Constant.UNDEFINED : anyOf(terms);
  }

  private Filter leaf(Attr attr, com.unboundid.ldap.sdk.Filter filter) {
    return switch (filter.getFilterType()) {
      case FILTER_TYPE_PRESENCE -> new Filter.Present(attr);
      case FILTER_TYPE_SUBSTRING -> substring(attr, filter);
      case FILTER_TYPE_GREATER_OR_EQUAL -> range(attr, true, filter.getAssertionValueBytes());
      case FILTER_TYPE_LESS_OR_EQUAL -> range(attr, false, filter.getAssertionValueBytes());
      case FILTER_TYPE_EXTENSIBLE_MATCH -> extensible(filter).on(attr);
      // RFC 4511 lets an approximate match be an equality match.
      default -> equal(attr, filter.getAssertionValueBytes());
    };
  }

  Filter equal(Attr attr, byte[] given) {
    byte[] value = inShownForm(attr, given);
    MatchingRule rule = attr.type().equality();
    // Other values that break the syntax are compared all the same, as an import may hold them.
    if (rule == null || (value.length == 0 && !attr.type().syntax().accepts(value))) {
      return Filter.Constant.UNDEFINED;
    } else if (attr.type().equals(Types.OBJECT_CLASS)) {
      return schema.instancesOf(new String(value, UTF_8));
    } else if (attr.view() == View.CATEGORY) {
      return ExtensibleMatch.term(attr, Category.Test.of(value, schema));
    } else if (attr.type().equals(Types.STRUCTURAL_OBJECT_CLASS)) {
      return ExtensibleMatch.term(attr, subclassesOf(new String(value, UTF_8).strip()));
    } else if (rule == MatchingRule.DEFINITION && value.length > 0 && value[0] != '(') {
      return definition(attr, new String(value, UTF_8).strip());
    } else if (attr.type().holdsNames() && Dn.parseOrNull(value) instanceof Dn dn) {
      return name(new Filter.Equal(attr, value, dn.normalized().getBytes(UTF_8), dn), dn);
    }
    byte[] prepared = rule.prepare(value);
    if (prepared == null) {
      return Filter.Constant.UNDEFINED;
    }
    Filter term = new Filter.Equal(attr, value, prepared, null);
    // A malformed assertion is never false, or its negation would admit the certificate's holder.
    return rule.isAssertion(value) ? term : anyOf(List.of(term, Filter.Constant.UNDEFINED));
  }

  /** A SID may be asserted as text or as bytes. */
  private static byte[] inShownForm(Attr attr, byte[] value) {
    if (attr.type().equals(Types.OBJECT_SID)) {
      return Objects.requireNonNullElse(BinaryIds.sidText(value), value);
    }
    return attr.view() == View.TOKEN_GROUPS ? BinaryIds.sidBytes(value) : value;
  }

  private @Nullable ValueTest subclassesOf(String name) {
    ObjectClass wanted = schema.objectClass(name);
    return wanted == null
        ? null
        : (buffer, offset, length) ->
            schema.objectClass(new String(buffer, offset, length, UTF_8))
                    instanceof ObjectClass held
                && held.isSubclassOf(wanted);
  }

  /** Memberships are found through their entries, which the store tells apart itself. */
  private Filter name(Filter.Equal term, Dn dn) {
    AttributeType type = term.attr().type();
    if (schema.distinction(dn).isEmpty()
        || ValueSet.listsMembers(type)
        || type.equals(Types.MEMBER_OF)) {
      return term;
    }
    ValueTest exact = FilterRule.names(term.value(), schema::isSameName);
    return allOf(List.of(term, ExtensibleMatch.term(term.attr(), exact)));
  }

  /** A definition goes by its OID, or by the name of what it defines. */
  private Filter definition(Attr attr, String id) {
    String oid =
        attr.type().equals(Types.OBJECT_CLASSES) && schema.objectClass(id) instanceof ObjectClass of
            ? of.oid()
            : schema.type(id).oid();
    return ExtensibleMatch.term(
        attr, FilterRule.firstComponent(MatchingRule.CASE_IGNORE, oid.getBytes(UTF_8)));
  }

  private static Filter range(Attr attr, boolean greater, byte[] value) {
    MatchingRule rule = attr.type().ordering();
    byte[] prepared = rule == null ? null : rule.prepare(value);
    return prepared == null ? Filter.Constant.UNDEFINED : new Filter.Range(attr, greater, prepared);
  }

  private static Filter substring(Attr attr, com.unboundid.ldap.sdk.Filter filter) {
    MatchingRule rule = attr.type().substring();
    return rule == null
        ? Filter.Constant.UNDEFINED
        : Filter.Substring.of(
            attr,
            rule,
            filter.getSubInitialBytes(),
            Arrays.asList(filter.getSubAnyBytes()),
            filter.getSubFinalBytes());
  }

  private ExtensibleMatch extensible(com.unboundid.ldap.sdk.Filter filter) {
    return new ExtensibleMatch(
        this,
        filter.getMatchingRuleID(),
        filter.getAssertionValueBytes(),
        filter.getDNAttributes());
  }
}
