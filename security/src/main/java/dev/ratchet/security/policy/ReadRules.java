package dev.ratchet.security.policy;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.ratchet.directory.entry.Entry;
import dev.ratchet.directory.tree.Place;
import dev.ratchet.schema.AttributeType;
import dev.ratchet.schema.Dn;
import dev.ratchet.schema.Rdn;
import dev.ratchet.schema.Types;
import dev.ratchet.schema.View;
import dev.ratchet.state.change.EntryId;
import dev.ratchet.state.change.Removals;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;

/**
 * All read rules, for callers who are no administrators. Of the rules that cover something, those
 * with the deepest scope decide, and it is enough that one of them admits the caller. What no rule
 * covers is for everyone who has signed in.
 */
public final class ReadRules {
  /** What the rules with the deepest scope say. */
  private record Ruling(int depth, boolean shown) {
    static final Ruling NONE = new Ruling(Scopes.NOT_COVERED, false);

    boolean decides() {
      return depth != Scopes.NOT_COVERED;
    }
  }

  private static final Rdn LOST_AND_FOUND = Rdn.of("cn=LostAndFound");
  private static final String CONFLICT_MARK = Place.CONFLICT_MARK.toLowerCase(Locale.ROOT);

  private final List<ReadRule> all;
  private final Set<Long> strays;
  private final long scopesDigest;
  private final List<ReadRule> onEntries = new ArrayList<>();
  private final Map<String, List<ReadRule>> onAttribute = new HashMap<>();
  private final List<ReadRule> anonymous = new ArrayList<>();

  /** {@code strays} are the rules and policies that lie under cn=LostAndFound. */
  ReadRules(List<ReadRule> rules, Set<Long> strays) {
    all = rules;
    this.strays = strays;
    List<String> terms =
        rules.stream().flatMap(rule -> rule.scopes().terms()).distinct().sorted().toList();
    scopesDigest = Removals.hash(List.of(terms, new TreeSet<>(strays)).toString().getBytes(UTF_8));
    for (ReadRule rule : rules) {
      if (rule.attributes().isEmpty()) {
        onEntries.add(rule);
      }
      for (ReadRule part : List.of(rule, rule.forHeirs())) {
        for (String key : part.attributes()) {
          onAttribute.computeIfAbsent(key, _ -> new ArrayList<>()).add(part);
        }
      }
      if (rule.audience().contains(ReadRule.Audience.ANONYMOUS)) {
        anonymous.add(rule);
      }
    }
  }

  public List<ReadRule> all() {
    return all;
  }

  public Set<Long> strays() {
    return strays;
  }

  /** Whether nothing is hidden from anyone who has signed in. */
  public boolean isEmpty() {
    return all.isEmpty() && strays.isEmpty();
  }

  /** While this stays the same, a name lies in the same scopes. */
  public long scopesDigest() {
    return scopesDigest;
  }

  /** The keys of the types that any rule names. */
  public Set<String> attributes() {
    return onAttribute.keySet();
  }

  /** A rule that opens some attributes to anonymous callers also shows them those entries. */
  public boolean showEntry(Entry entry, Rights rights) {
    if (!strays.isEmpty() && strays.contains(entry.id())) {
      return false;
    }
    Ruling ruling = ruling(onEntries, entry, rights);
    return ruling.decides()
        ? ruling.shown
        : !rights.caller().isAnonymous() || ruling(anonymous, entry, rights).shown;
  }

  /**
   * Whether the name lies in a scope whose entry is deleted, and which no rule opens to the caller.
   */
  public boolean hideByDeletedScope(Dn name, Rights rights) {
    Map<Dn, Boolean> admitted = new HashMap<>();
    for (ReadRule rule : onEntries) {
      rule.scopes().tops().stream()
          .filter(top -> top.deleted() && name.isWithin(top.name()))
          .forEach(top -> admitted.merge(top.name(), rule.admits(rights), Boolean::logicalOr));
    }
    return admitted.containsValue(false);
  }

  /** Whether any entry under the base may be hidden from the caller. */
  public boolean mayHideAny(Rights rights) {
    return rights.caller().isAnonymous()
        || !strays.isEmpty()
        || onEntries.stream().anyMatch(rule -> !rule.admits(rights));
  }

  /** False if the name alone shows that its entry is not hidden, which saves reading that. */
  public boolean mayHide(Dn name, Rights rights) {
    if (rights.caller().isAnonymous()) {
      return true;
    }
    for (Dn at = name; !at.isRoot(); at = at.parent()) {
      if (isDisplaced(at.rdn())) {
        return true;
      }
      for (ReadRule rule : onEntries) {
        if (rule.scopes().everywhere() || rule.scopes().hasName(at)) {
          return true;
        }
      }
    }
    return false;
  }

  /** Whether a name with this RDN may not be the one that its entry was given. */
  private static boolean isDisplaced(Rdn rdn) {
    return rdn.equals(LOST_AND_FOUND)
        || new String(rdn.avas().getFirst().value(), UTF_8)
            .toLowerCase(Locale.ROOT)
            .contains(CONFLICT_MARK);
  }

  /** Whether a rule may hide any group's members from the caller. */
  public boolean mayHideMembers(Rights rights) {
    return !onAttribute.isEmpty()
        && (mayHide(Types.MEMBER, rights) || mayHide(Types.UNIQUE_MEMBER, rights));
  }

  private boolean mayHide(AttributeType type, Rights rights) {
    return onAttribute.getOrDefault(type.key(), List.of()).stream()
            .anyMatch(rule -> !rule.admits(rights))
        || (type.supertype() instanceof AttributeType above && mayHide(above, rights));
  }

  /**
   * A rule that hides a group's list of members hides the group in an entry's memberOf too, unless
   * a rule on memberOf shows that entry's and may overrule it.
   */
  public boolean hideMembership(Entry member, Entry group, AttributeType list, Rights rights) {
    Ruling onList = ruling(list, group, rights);
    return onList.decides()
        && !onList.shown
        && (onList.depth == ReadRule.OUTRANKS_ALL
            || !ruling(Types.MEMBER_OF, member, rights).shown);
  }

  /** The same for a deleted group, by the scopes that no live entry above its name stands for. */
  public boolean hideMembershipByName(Entry member, Dn group, AttributeType list, Rights rights) {
    boolean displaced = group.rdns().stream().anyMatch(ReadRules::isDisplaced);
    return all.stream()
        .filter(rule -> rule.isAbout(list) && !rule.admits(rights))
        .filter(rule ->
            rule.scopes().tops().stream()
                .anyMatch(
                    top -> displaced || (top.id() == EntryId.NONE && group.isWithin(top.name()))))
        .anyMatch(rule ->
            rule.audience().contains(ReadRule.Audience.NOBODY_ELSE)
                || !ruling(Types.MEMBER_OF, member, rights).shown);
  }

  boolean showAttribute(Entry entry, AttributeType type, Rights rights) {
    // Without its definition, nobody can tell whether it is a subtype of something hidden.
    if (!type.known()) {
      return false;
    }
    Ruling deepest = ruling(type, entry, rights);
    // A view that no rule names is hidden with the attributes that it is made from.
    if (!deepest.decides() && !onAttribute.isEmpty() && hidesASource(entry, type, rights)) {
      return false;
    }
    return deepest.decides()
        ? deepest.shown
        : !rights.caller().isAnonymous()
            || type.equals(Types.OBJECT_CLASS)
            || ruling(onEntries, entry, rights).shown;
  }

  private boolean hidesASource(Entry entry, AttributeType type, Rights rights) {
    return type.view() instanceof View view
        ? !view.sources().allMatch(source -> showAttribute(entry, source, rights))
        : type.equals(Types.STRUCTURAL_OBJECT_CLASS)
            && !showAttribute(entry, Types.OBJECT_CLASS, rights);
  }

  /** Whether a subtree that is open to the caller lies below the name, which so is no secret. */
  public boolean leadsToOpenScope(Dn dn, Rights rights) {
    return (rights.caller().isAnonymous() ? anonymous : onEntries)
        .stream()
            .anyMatch(rule ->
                rule.opens()
                    && rule.admits(rights)
                    && rule.scopes().tops().stream()
                        .anyMatch(top -> !top.deleted() && top.name().parent().isWithin(dn)));
  }

  /** Among equally deep scopes, rules on the type itself come before those on its supertype. */
  private Ruling ruling(AttributeType type, Entry entry, Rights rights) {
    Ruling deepest = Ruling.NONE;
    for (AttributeType at = type; at != null && !onAttribute.isEmpty(); at = at.supertype()) {
      Ruling ruling = ruling(onAttribute.getOrDefault(at.key(), List.of()), entry, rights);
      deepest = ruling.depth > deepest.depth ? ruling : deepest;
    }
    return deepest;
  }

  private static Ruling ruling(List<ReadRule> rules, Entry entry, Rights rights) {
    Ruling ruling = Ruling.NONE;
    for (int i = 0; i < rules.size(); i++) {
      ReadRule rule = rules.get(i);
      boolean admits = rule.admits(rights, entry);
      int depth = admits ? rule.openingDepth(entry) : rule.hidingDepth(entry);
      if (depth > ruling.depth || (admits && depth == ruling.depth && ruling.decides())) {
        ruling = new Ruling(depth, admits);
      }
    }
    return ruling;
  }
}
