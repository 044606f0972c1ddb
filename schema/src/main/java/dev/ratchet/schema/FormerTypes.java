package dev.ratchet.schema;

import com.unboundid.ldap.sdk.LDAPException;
import com.unboundid.ldap.sdk.schema.AttributeTypeDefinition;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.BinaryOperator;
import java.util.function.Function;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** What the stamps on cn=schema tell of the attribute definitions that held before. */
public final class FormerTypes {
  static final FormerTypes NONE = new FormerTypes(Map.of(), Map.of(), 0);

  /** Values that these call equal were equal under a stand-in too, and with no definition. */
  private static final Set<MatchingRule> TEXT_RULES =
      EnumSet.of(
          MatchingRule.CASE_IGNORE,
          MatchingRule.CASE_IGNORE_IA5,
          MatchingRule.CASE_EXACT,
          MatchingRule.CASE_EXACT_IA5);

  private static final String RULE_NOTE = "ratchet-rule ";
  private static final Pattern NOTED = Pattern.compile(RULE_NOTE + "(\\S+) (\\w+) (\\d{1,18})");

  private record Former(String text, AttributeTypeDefinition definition, long untilMillis) {}

  private final Map<String, Long> addedMillis;
  private final long forgottenMillis;

  /** By the keys of their names and OIDs. A stand-in is here even if it has not been removed. */
  private final Map<String, List<Former>> formers = new HashMap<>();

  /**
   * The same for the others that are stored. Of two that were added across a cut, only one holds.
   */
  private final Map<String, List<Former>> stored = new HashMap<>();

  /** By the keys of their names. */
  private final Map<String, List<RulePeriod>> notedRules = new HashMap<>();

  /**
   * @param addedMillis when each stored definition was added, by its text
   * @param removedMillis when each other was removed
   * @param forgottenMillis up to when removed definitions may be missing
   */
  public FormerTypes(
      Map<String, Long> addedMillis, Map<String, Long> removedMillis, long forgottenMillis) {
    this.addedMillis = addedMillis;
    this.forgottenMillis = forgottenMillis;
    removedMillis.forEach((text, untilMillis) -> add(text, untilMillis, formers));
    addedMillis
        .keySet()
        .forEach(text -> add(text, 0, Definitions.isStandIn(text) ? formers : stored));
  }

  /** What a change of definitions stores among the removed ones, to note a type's rule so far. */
  public static String ruleNote(AttributeType type) {
    return RULE_NOTE + type.key() + " " + type.rule().name() + " " + type.ruleSinceMillis();
  }

  /** The rules that changes of definitions have noted for these names. */
  List<RulePeriod> rules(List<String> names) {
    return names.stream()
        .flatMap(name -> notedRules.getOrDefault(StringPrep.key(name), List.of()).stream())
        .sorted(Comparator.comparingLong(RulePeriod::untilMillis).thenComparing(RulePeriod::rule))
        .toList();
  }

  private void addRule(Matcher note, long untilMillis) {
    for (MatchingRule rule : MatchingRule.values()) {
      if (rule.name().equals(note.group(2))) {
        notedRules
            .computeIfAbsent(StringPrep.key(note.group(1)), _ -> new ArrayList<>(1))
            .add(new RulePeriod(rule, Long.parseLong(note.group(3)), untilMillis));
      }
    }
  }

  private void add(String text, long untilMillis, Map<String, List<Former>> byName) {
    Matcher note = NOTED.matcher(text);
    if (note.matches()) {
      addRule(note, untilMillis);
      return;
    }
    try {
      var definition = new AttributeTypeDefinition(text);
      Former former = new Former(text, definition, Definitions.isStandIn(text) ? 0 : untilMillis);
      for (String name : namesAndOid(definition).toList()) {
        byName.computeIfAbsent(StringPrep.key(name), _ -> new ArrayList<>(1)).add(former);
      }
    } catch (LDAPException malformed) {
      // It never held.
    }
  }

  boolean isEmpty() {
    return formers.isEmpty();
  }

  /** The names and OIDs of the former definitions that had this one. */
  Stream<String> synonyms(String name) {
    return under(name).stream().flatMap(former -> namesAndOid(former.definition));
  }

  boolean wasFirstName(String name) {
    return everUnder(name)
        .anyMatch(former -> former.definition.getNameOrOID().equalsIgnoreCase(name));
  }

  /** See {@link Schema#addedAsName}. */
  long addedAsName(String one, String other) {
    OptionalLong alone = lastWithout(one, other);
    OptionalLong otherAlone = lastWithout(other, one);
    return alone.isPresent() && otherAlone.isPresent()
        ? Long.MAX_VALUE
        : alone.orElse(otherAlone.orElse(Math.min(forgottenMillis, firstKnown(one))));
  }

  /** The earliest moment at which a definition that is not forgotten is known to have held. */
  private long firstKnown(String name) {
    return everUnder(name)
        .mapToLong(former -> addedMillis.getOrDefault(former.text, former.untilMillis))
        .min()
        .orElse(Long.MAX_VALUE);
  }

  /** The texts of the first removed definition with this name, and the last with each name list. */
  Stream<String> datingName(String name) {
    Comparator<Former> byEnd =
        Comparator.comparingLong(Former::untilMillis).thenComparing(Former::text);
    Map<List<String>, Former> last = new HashMap<>();
    for (Former former : under(name)) {
      last.merge(List.of(former.definition.getNames()), former, BinaryOperator.maxBy(byEnd));
    }
    return Stream.concat(under(name).stream().min(byEnd).stream(), last.values().stream())
        .map(Former::text);
  }

  /** When the last definition ended that had the name, and lacked the other. */
  private OptionalLong lastWithout(String name, String other) {
    return everUnder(name)
        .filter(former -> namesAndOid(former.definition).noneMatch(other::equalsIgnoreCase))
        .mapToLong(Former::untilMillis)
        .max();
  }

  /**
   * Since when no values under these names are known to have been told apart by another rule.
   *
   * @param text the definition that gives the rule
   * @param types finds a supertype
   */
  long ruleSince(
      String text,
      Collection<String> names,
      MatchingRule rule,
      Function<String, @Nullable AttributeType> types) {
    long since = forgottenMillis;
    for (String name : names) {
      for (Former former : under(name)) {
        String superName = former.definition.getSuperiorType();
        AttributeType supertype = superName == null ? null : types.apply(superName);
        if (Additions.equality(former.definition, supertype) == rule) {
          long inherited = Additions.inheritedSince(former.definition, supertype);
          since = Math.max(since, Math.min(former.untilMillis, inherited));
        } else {
          // A removal's stamp does not say when the next definition came.
          long next = TEXT_RULES.contains(rule) ? 0 : addedMillis.getOrDefault(text, 0L);
          since = Math.max(since, Math.max(former.untilMillis, next));
        }
      }
    }
    return since;
  }

  /** The same for a name that has no definition now. One that never had any has no known rule. */
  long ruleSince(String name, Function<String, @Nullable AttributeType> types) {
    return under(name).isEmpty()
        ? Long.MAX_VALUE
        : ruleSince("", List.of(name), MatchingRule.CASE_IGNORE, types);
  }

  private List<Former> under(String name) {
    return isEmpty() ? List.of() : formers.getOrDefault(StringPrep.key(name), List.of());
  }

  private Stream<Former> everUnder(String name) {
    return Stream.concat(
        under(name).stream(), stored.getOrDefault(StringPrep.key(name), List.of()).stream());
  }

  private static Stream<String> namesAndOid(AttributeTypeDefinition definition) {
    return Stream.concat(Stream.of(definition.getNames()), Stream.of(definition.getOID()));
  }
}
