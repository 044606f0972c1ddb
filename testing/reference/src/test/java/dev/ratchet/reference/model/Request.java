package dev.ratchet.reference.model;

import dev.ratchet.reference.model.Fact.Deleted;
import dev.ratchet.reference.model.Fact.How;
import dev.ratchet.reference.model.Fact.LostName;
import dev.ratchet.reference.model.Fact.Named;
import dev.ratchet.reference.model.Fact.Undeleted;
import dev.ratchet.reference.model.Fact.Value;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;

/** Judges one update by what its server shows. It throws {@link Refused} or {@link Undecided}. */
final class Request {
  final List<Fact> facts = new ArrayList<>();

  /** The attributes that its condition reads. */
  final Set<Attribute> tested = EnumSet.noneOf(Attribute.class);

  private final View view;
  private final Tree tree;
  private final Step step;
  private final String entry;

  Request(View view, Step step) {
    this.view = view;
    this.step = step;
    tree = view.tree;
    entry = step.subject();
    step.edits().forEach(edit -> new Editing(view, entry, edit.attribute()).resolve(edit));
    switch (step.verb()) {
      case "add" -> add(Name.parse(step.words().get(1)));
      case "modify" -> modify();
      case "rename" -> rename(Name.parse(step.words().get(1)));
      case "delete" -> delete();
      case "undelete" -> undelete();
      case "define" ->
          facts.add(new Fact.Defined(Handles.SCHEMA, step.says("exact"), !step.says("no-hours")));
      case "keytab" -> keytab();
      case "index" -> {}
      case "churn" -> Undecided.unless(tree.isLive(entry));
      default -> throw new IllegalArgumentException("unknown verb in: " + step);
    }
  }

  private void keytab() {
    Refused.when(!step.says("aes"), Refused.CONSTRAINT_VIOLATION);
    facts.add(new Fact.Keyed(Handles.SCHEMA));
  }

  private void add(Name name) {
    Undecided.unless(tree.isLive(name.parent()));
    Refused.when(tree.holder(name).isPresent(), Refused.NAME_TAKEN);
    facts.add(new Named(entry, name));
    facts.add(new Value(entry, name.attribute(), name.value(), How.RENAMED_TO));
    edit();
    requireUnique(name.attribute(), List.of(name.value()));
  }

  private void modify() {
    Undecided.unless(tree.isLive(entry));
    Undecided.unless(step.edits().stream().anyMatch(edit -> edit.kind() != Edit.Kind.ASSERT));
    checkCondition();
    Undecided.unless(
        step.edits().stream().noneMatch(edit -> edit.attribute() == Attribute.PASSWORD)
            || !(view.hasAny(entry, Attribute.LOCKED).holds()
                || step.edits().stream().anyMatch(edit -> edit.attribute() == Attribute.LOCKED)));
    Undecided.unless(view.has(entry, Attribute.ROLE, "group-owner") == Truth.NO);
    edit();
  }

  private void checkCondition() {
    for (Edit edit : step.edits()) {
      if (edit.kind() == Edit.Kind.ASSERT && edit.values().isEmpty()) {
        Refused.when(view.hasAny(entry, edit.attribute()).holds(), Refused.ASSERTION_FAILED);
      } else if (edit.kind() == Edit.Kind.ASSERT) {
        String value = edit.values().getFirst();
        Undecided.unless(edit.attribute().syntax != Attribute.Syntax.ENTRY || tree.isLive(value));
        Refused.when(!view.has(entry, edit.attribute(), value).holds(), Refused.ASSERTION_FAILED);
      }
      if (edit.kind() == Edit.Kind.ASSERT || edit.kind() == Edit.Kind.INCREMENT || isSwap(edit)) {
        tested.add(edit.attribute());
      }
    }
  }

  private boolean isSwap(Edit edit) {
    boolean isNumber = edit.attribute().syntax == Attribute.Syntax.NUMBER;
    return edit.kind() == Edit.Kind.DELETE
        && step.edits().stream()
            .filter(it -> it.attribute() == edit.attribute() && !it.values().isEmpty())
            .anyMatch(
                it -> it.kind() == Edit.Kind.ADD || (isNumber && it.kind() == Edit.Kind.REPLACE));
  }

  private void edit() {
    Map<Attribute, Editing> editings = new EnumMap<>(Attribute.class);
    for (Edit edit : step.edits()) {
      if (edit.kind() != Edit.Kind.ASSERT) {
        editings
            .computeIfAbsent(edit.attribute(), attribute -> new Editing(view, entry, attribute))
            .apply(edit, step.says("permissive"));
      }
    }
    Editing members = editingOf(Attribute.MEMBER, editings);
    Editing uniqueMembers = editingOf(Attribute.UNIQUE_MEMBER, editings);
    facts.addAll(members.membershipFacts(uniqueMembers));
    facts.addAll(uniqueMembers.membershipFacts(members));
    editings.forEach((attribute, editing) -> {
      if (attribute == Attribute.MEMBER_END) {
        facts.addAll(editing.endFacts(it -> members.has(it) || uniqueMembers.has(it)));
      } else {
        facts.addAll(editing.facts());
      }
    });
    if (step.verb().equals("modify")
        && editings.get(tree.name(entry).attribute()) instanceof Editing naming) {
      Undecided.unless(!tree.isLoser(entry));
      Refused.when(!naming.has(tree.name(entry).value()), Refused.NAMING_VIOLATION);
    }
    editings.forEach((attribute, editing) -> {
      if (isUnique(attribute)) {
        requireUnique(attribute, editing.gained());
      }
    });
  }

  private Editing editingOf(Attribute attribute, Map<Attribute, Editing> editings) {
    return editings.getOrDefault(attribute, new Editing(view, entry, attribute));
  }

  private void rename(Name to) {
    Undecided.unless(tree.isLive(entry) && tree.isLive(to.parent()));
    checkCondition();
    Undecided.unless(view.all(Handles.Kind.READ_RULE).stream().allMatch(this::hasNoNamesake));
    Refused.when(tree.subtree(entry).contains(to.parent()), Refused.UNWILLING);
    Refused.when(tree.holder(to).filter(it -> !it.equals(entry)).isPresent(), Refused.NAME_TAKEN);
    Name from = tree.name(entry);
    boolean keepsOld = step.says("keep");
    Undecided.unless(!keepsOld || !tree.isLoser(entry));
    Undecided.unless(to.attribute() == from.attribute());
    if (!view.has(entry, to.attribute(), to.value()).holds()) {
      requireUnique(to.attribute(), List.of(to.value()));
      facts.add(new Value(entry, to.attribute(), to.value(), How.RENAMED_TO));
    } else {
      Cell held = view.values(entry, to.attribute()).get(to.attribute().key(to.value()));
      Stream.concat(held.spellings().stream(), Stream.of(to.value()))
          .forEach(it -> facts.add(new Value(entry, to.attribute(), it, How.KEPT)));
    }
    if (!to.isSameRdnAs(from)) {
      Cell held = view.values(entry, from.attribute()).get(from.attribute().key(from.value()));
      How how = keepsOld ? How.KEPT : How.RENAMED_FROM;
      (held == null ? List.of(from.value()) : held.spellings())
          .forEach(it -> facts.add(new Value(entry, from.attribute(), it, how)));
    }
    leaveName(entry);
    facts.add(new Named(entry, to));
  }

  /** An entry that has only the name of a rule's scope cannot be renamed. */
  private boolean hasNoNamesake(String rule) {
    List<String> scopes = view.sureValues(rule, Attribute.SCOPE);
    return !scopes.isEmpty() && scopes.stream().allMatch(tree::isInPlace);
  }

  private void delete() {
    Undecided.unless(tree.isLive(entry));
    checkCondition();
    Refused.when(!step.says("tree") && !tree.children(entry).isEmpty(), Refused.NOT_A_LEAF);
    for (String doomed : tree.subtree(entry)) {
      leaveName(doomed);
      facts.add(new Deleted(doomed));
    }
  }

  /** A loser stays one, even once the winner has gone. */
  private void leaveName(String leaver) {
    Stream<String> losers =
        tree.isLoser(leaver)
            ? Stream.of(leaver).filter(tree::hasLostGivenName)
            : tree.rivals(leaver);
    losers.forEach(loser -> facts.add(new LostName(loser, tree.claimedBy(loser))));
  }

  private void undelete() {
    Undecided.unless(tree.deleted().contains(entry) && !Handles.Kind.CROWD.has(entry));
    Name name = tree.name(entry);
    Undecided.unless(tree.isLive(name.parent()));
    boolean loser = tree.hasLostForGood(entry);
    Refused.when(!loser && tree.holder(name).isPresent(), Refused.NAME_TAKEN);
    for (Attribute attribute : Attribute.values()) {
      if (isUnique(attribute)) {
        requireUnique(attribute, view.sureValues(entry, attribute));
      }
    }
    facts.add(new Undeleted(entry, name, !loser));
  }

  private boolean isUnique(Attribute attribute) {
    return view.all(Handles.Kind.UNIQUE_RULE).stream()
        .anyMatch(rule -> view.has(rule, Attribute.RULE_ATTRIBUTE, attribute.ldapName).holds());
  }

  private void requireUnique(Attribute attribute, List<String> values) {
    if (isUnique(attribute)) {
      for (String other : tree.entries()) {
        Refused.when(
            !other.equals(entry)
                && values.stream().anyMatch(value -> view.has(other, attribute, value).holds()),
            Refused.CONSTRAINT_VIOLATION);
      }
    }
  }
}
