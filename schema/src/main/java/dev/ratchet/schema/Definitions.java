package dev.ratchet.schema;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Writes schema elements in the form of RFC 4512, section 4.1. */
public final class Definitions {
  static final String STAND_IN_ARC = StandardSchema.RATCHET_ARC + "4.";

  /** An attribute type with this before an option's name declares that option. */
  static final String OPTION_PREFIX = "option-";

  private static final String WIDENS = " X-WIDENS 'built-in'";
  private static final String SUBSTITUTE_ARC = StandardSchema.RATCHET_ARC + "5.";

  private Definitions() {}

  /** A definition that accepts any value and ignores case. A real one of that name replaces it. */
  public static String standInType(String name) {
    return "( %s NAME '%s' EQUALITY caseIgnoreMatch SUBSTR caseIgnoreSubstringsMatch SYNTAX %s )"
        .formatted(standInOid("type", name), name, Syntax.DIRECTORY_STRING.oid());
  }

  /** A definition that allows any attribute. A real one of that name replaces it. */
  public static String standInClass(String name) {
    return "( %s NAME '%s' SUP top AUXILIARY )".formatted(standInOid("class", name), name);
  }

  /** A definition that lets writes use an attribute option, such as {@code app-wiki}. */
  public static String standInOption(String option) {
    return standInType(OPTION_PREFIX + option);
  }

  /** A definition by which a built-in class takes entries that have these attributes too. */
  public static String widening(
      ObjectClass builtIn, Collection<AttributeType> must, Collection<AttributeType> may) {
    Set<AttributeType> optional = new LinkedHashSet<>(may);
    optional.removeIf(builtIn::allows);
    optional.removeAll(must);
    return start(builtIn.oid(), builtIn.names())
        + list("MUST", new LinkedHashSet<>(must))
        + list("MAY", optional)
        + WIDENS
        + " )";
  }

  public static boolean isWidening(String definition) {
    return definition.contains(WIDENS);
  }

  public static boolean isStandIn(String definition) {
    return definition.contains(STAND_IN_ARC);
  }

  /** The first word of a definition, or a bare OID itself. */
  public static String oid(String definition) {
    return definition.replaceFirst("(?s)^[\\s(]*([^\\s)]*).*", "$1");
  }

  /** For a definition whose own OID is taken. Every server arrives at the same one. */
  static String substituteOid(String name) {
    return SUBSTITUTE_ARC + number(StringPrep.key(name));
  }

  private static String standInOid(String kind, String name) {
    return STAND_IN_ARC + number(kind + StringPrep.key(name));
  }

  private static long number(String text) {
    return UUID.nameUUIDFromBytes(text.getBytes(UTF_8)).getLeastSignificantBits()
        & Integer.MAX_VALUE;
  }

  static Map<String, List<String>> publish(Schema schema) {
    Map<String, List<String>> entry = new LinkedHashMap<>();
    entry.put("objectClass", List.of("top", "subentry", "subschema"));
    entry.put("cn", List.of("schema"));
    entry.put(
        "ldapSyntaxes",
        Stream.of(Syntax.values())
            .map(syntax -> "( %s DESC '%s' )".formatted(syntax.oid(), syntax.description()))
            .toList());
    entry.put("matchingRules", matchingRules());
    entry.put("attributeTypes", schema.types().stream().map(Definitions::describe).toList());
    entry.put("objectClasses", schema.objectClasses().stream().map(Definitions::describe).toList());
    return entry;
  }

  private static List<String> matchingRules() {
    List<String> rules = new ArrayList<>();
    for (MatchingRule rule : MatchingRule.values()) {
      addRule(rules, rule.equalityOid, rule.stem, rule.syntax);
      addRule(rules, rule.orderingOid, rule.stem + "Ordering", rule.syntax);
      addRule(rules, rule.substringOid, rule.stem + "Substrings", Syntax.SUBSTRING_ASSERTION);
    }
    for (FilterRule rule : FilterRule.values()) {
      addRule(rules, rule.oid, rule.ruleName.replace("Match", ""), rule.syntax);
    }
    return rules;
  }

  private static void addRule(
      List<String> rules, @Nullable String oid, String stem, Syntax syntax) {
    if (oid != null) {
      rules.add("( %s NAME '%sMatch' SYNTAX %s )".formatted(oid, stem, syntax.oid()));
    }
  }

  private static String describe(AttributeType type) {
    StringBuilder out = start(type.oid(), type.names());
    if (type.supertype() != null) {
      out.append(" SUP ").append(type.supertype());
    }
    MatchingRule rule = type.rule();
    out.append(type.equality() == null ? "" : " EQUALITY " + rule.stem + "Match");
    out.append(
        type.ordering() == null || rule.orderingOid == null
            ? ""
            : " ORDERING " + rule.stem + "OrderingMatch");
    out.append(
        type.substring() == null || rule.substringOid == null
            ? ""
            : " SUBSTR " + rule.stem + "SubstringsMatch");
    out.append(" SYNTAX ").append(type.syntax().oid());
    out.append(type.singleValued() ? " SINGLE-VALUE" : "");
    // RFC 4512 lets only an operational type say that it is read-only.
    if (type.operational()) {
      out.append(type.userModifiable() ? "" : " NO-USER-MODIFICATION");
      out.append(" USAGE directoryOperation");
    }
    return out.append(" )").toString();
  }

  private static String describe(ObjectClass objectClass) {
    Set<AttributeType> must = new LinkedHashSet<>(objectClass.required());
    Set<AttributeType> may = new LinkedHashSet<>(objectClass.allowed());
    may.removeAll(must);
    for (ObjectClass superclass : objectClass.superclasses()) {
      must.removeAll(superclass.required());
      may.removeAll(superclass.allowed());
    }
    return start(objectClass.oid(), objectClass.names())
        + list("SUP", objectClass.superclasses())
        + " "
        + objectClass.kind()
        + list("MUST", must)
        + list("MAY", may)
        + " )";
  }

  private static StringBuilder start(String oid, List<String> names) {
    String quoted = names.stream().collect(Collectors.joining("' '", "'", "'"));
    return new StringBuilder("( ")
        .append(oid)
        .append(" NAME ")
        .append(names.size() == 1 ? quoted : "( " + quoted + " )");
  }

  private static String list(String keyword, Collection<?> elements) {
    String names = elements.stream().map(Object::toString).collect(Collectors.joining(" $ "));
    return elements.isEmpty()
        ? ""
        : " " + keyword + " " + (elements.size() == 1 ? names : "( " + names + " )");
  }
}
