package dev.ratchet.reference.model;

import dev.ratchet.reference.model.Handles.Kind;
import java.util.List;

/** What read rules let one account see. It is sure only of what at most one rule covers. */
final class Visibility {
  private final View view;
  private final String account;
  private final Truth administrator;

  Visibility(View view, String account) {
    this.view = view;
    this.account = account;
    administrator =
        account.equals(Handles.ADMIN) ? Truth.YES : new Rights(view, account).isAdministrator();
  }

  Truth ofEntry(String entry) {
    if (administrator == Truth.YES || !view.tree.isLive(entry)) {
      return Truth.YES;
    }
    boolean inConfig = Handles.isNumbered(entry) && view.tree.parent(entry).equals(Handles.CONFIG);
    return administrator.or(
        inConfig ? new Rights(view, account).audits() : by(rulesOn(List.of()), entry));
  }

  Truth ofAttribute(String entry, Attribute attribute) {
    if (administrator == Truth.YES) {
      return Truth.YES;
    } else if (attribute == Attribute.HOURS) {
      // The import hides the attributes that it defines.
      return administrator;
    } else if (attribute.isSecret()) {
      Truth reads = new Rights(view, account).readsPasswords().and(ofEntry(entry));
      Truth shown = reads.and(new SignIns(view, entry).showsHashes());
      return administrator.or(attribute == Attribute.DRIFT ? shown.and(Truth.MAYBE) : shown);
    }
    Truth shown = administrator.or(by(rulesOn(List.of(attribute.ldapName)), entry));
    Truth members = attribute == Attribute.MEMBER_END ? membersOf(entry) : Truth.YES;
    return ofEntry(entry).and(shown).and(members);
  }

  /** A value that names a hidden entry is hidden with it. */
  Truth ofValue(String entry, Attribute attribute, String value) {
    Truth target =
        switch (attribute.syntax) {
          case ENTRY ->
              Name.isOne(value)
                  ? ofEntry(Name.parse(value).parent()).or(Truth.MAYBE)
                  : ofEntry(value);
          case END -> ofEntry(value.split("@", 2)[1]).or(Truth.MAYBE);
          default -> Truth.YES;
        };
    return ofAttribute(entry, attribute).and(target).and(ofComputed(entry, attribute));
  }

  Truth ofMembership(String group, String member) {
    boolean isRule = view.tree.parent(group).equals(Handles.CONFIG);
    return ofEntry(member).and(membersOf(group).or(isRule ? Truth.MAYBE : Truth.NO));
  }

  private Truth membersOf(String group) {
    return ofAttribute(group, Attribute.MEMBER).and(ofComputed(group, Attribute.MEMBER));
  }

  /** Whom a URL finds depends on what the account may read. */
  private Truth ofComputed(String entry, Attribute attribute) {
    boolean computed = Kind.DYNAMIC_GROUP.has(entry) && attribute == Attribute.MEMBER;
    return computed && !view.all(Kind.READ_RULE).isEmpty()
        ? administrator.or(Truth.MAYBE)
        : Truth.YES;
  }

  private List<String> rulesOn(List<String> attributes) {
    return view.all(Kind.READ_RULE).stream()
        .filter(rule -> view.sureValues(rule, Attribute.RULE_ATTRIBUTE).equals(attributes))
        .toList();
  }

  private Truth by(List<String> rules, String entry) {
    List<String> covering = rules.stream().filter(it -> covers(it, entry) != Truth.NO).toList();
    List<Truth> verdicts =
        covering.stream()
            .map(rule -> view.admits(rule, account).or(covers(rule, entry).not()))
            .distinct()
            .toList();
    return verdicts.isEmpty()
        ? Truth.YES
        : verdicts.size() == 1 ? verdicts.getFirst() : Truth.MAYBE;
  }

  /** A lost entry lies in every scope. A scope that is deleted goes on hiding its name. */
  Truth covers(String rule, String entry) {
    List<String> scopes = view.sureValues(rule, Attribute.SCOPE);
    if (scopes.isEmpty()) {
      return Truth.MAYBE;
    }
    return view.tree.subtree(Handles.LOST_AND_FOUND).contains(entry)
            || view.tree.subtree(scopes.getFirst()).contains(entry)
        ? Truth.YES
        : view.tree.isInPlace(entry) ? Truth.NO : Truth.MAYBE;
  }
}
