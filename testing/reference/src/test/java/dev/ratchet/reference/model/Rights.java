package dev.ratchet.reference.model;

import dev.ratchet.reference.model.Handles.Kind;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/** What roles allow, as far as docs/security.md decides it in plain cases. */
public final class Rights {
  private static final Set<Attribute> PLAIN =
      Set.of(
          Attribute.DESCRIPTION,
          Attribute.DISPLAY_NAME,
          Attribute.COUNTER,
          Attribute.MANAGER,
          Attribute.SEE_ALSO,
          Attribute.MEMBER,
          Attribute.UNIQUE_MEMBER,
          Attribute.MEMBER_END,
          Attribute.MEMBER_UID);
  private static final Set<Attribute> BARS =
      Set.of(Attribute.DISABLED, Attribute.START, Attribute.END);

  private final View view;
  private final String account;

  public Rights(View view, String account) {
    this.view = view;
    this.account = account;
  }

  /** For a group, whether a role is held through it. */
  public Truth holdsRole() {
    return view.all(Kind.ACCESS_RULE).stream().map(this::holds).reduce(Truth.NO, Truth::or);
  }

  /**
   * Whether its secrets are kept as those of a role's holder are. Whether a delete can still be
   * undone is not modelled.
   */
  Truth isGuarded() {
    return view.all(Kind.ACCESS_RULE).stream()
        .map(rule -> view.reaches(rule, account))
        .reduce(view.mayRegainRule(account) ? Truth.MAYBE : Truth.NO, Truth::or);
  }

  Truth readsPasswords() {
    return rules("password-reader").map(this::holds).reduce(Truth.NO, Truth::or);
  }

  /** An auditor reads cn=config. Like a monitor and an operator, it gains no other right. */
  public Truth audits() {
    return rules("auditor").map(this::holds).reduce(Truth.NO, Truth::or);
  }

  public Truth isAdministrator() {
    return rules("administrator")
        .filter(rule -> !view.hasHad(rule, Attribute.SCOPE))
        .map(this::holds)
        .reduce(Truth.NO, Truth::or);
  }

  /** The request is one that the administrator could make. */
  void check(Step step) {
    String entry = step.subject();
    List<Attribute> edited = step.edits().stream().map(Edit::attribute).toList();

    Undecided.unless(!entry.equals(account) || !edited.contains(Attribute.PASSWORD));
    if (isAdministrator().holds()) {
      return;
    }
    if (step.verb().equals("undelete")) {
      refuseUnless(covers(view.tree.name(entry).parent(), "help-desk"));
      refuseUnless(!Kind.PERSON.has(entry) || !new AccountNames(view).hasGuardedNamesake(entry));
      throw new Undecided();
    }
    Undecided.unless(view.all(Kind.READ_RULE).isEmpty());
    if (entry.equals(account) && edited.contains(Attribute.SSH_KEY)) {
      Undecided.unless(edited.size() == 1 && !holdsRole().holds());
      return;
    }
    boolean moves = step.verb().equals("add") || step.verb().equals("rename");
    String parent = moves ? Name.parse(step.words().get(1)).parent() : entry;
    String place = step.verb().equals("add") ? parent : entry;
    if (step.verb().equals("modify") && edited.size() == 1 && !covers(place, "administrator")) {
      checkOneEdit(step.edits().getFirst(), entry);
      return;
    }
    Undecided.unless(!step.verb().equals("modify") || covers(place, "administrator"));
    refuseUnless(covers(place, "administrator") && covers(parent, "administrator"));
    if (!step.verb().equals("add")) {
      List<String> reached =
          step.verb().equals("modify") ? List.of(entry) : view.tree.subtree(entry);
      refuseUnless(reached.stream().noneMatch(this::isProtected));
    }
    Undecided.unless(!moves && PLAIN.containsAll(edited) && view.all(Kind.POLICY).isEmpty());
  }

  private void checkOneEdit(Edit edit, String entry) {
    if (edit.attribute() == Attribute.PASSWORD) {
      refuseUnless(covers(entry, "help-desk") && !isProtected(entry));
      Undecided.unless(edit.kind() == Edit.Kind.REPLACE);
    } else if (Attribute.MEMBERS.contains(edit.attribute())
        || edit.attribute() == Attribute.MEMBER_END) {
      refuseUnless(owns(entry) && !isProtected(entry));
      Undecided.unless(view.all(Kind.POLICY).isEmpty());
    } else {
      Undecided.unless(edit.attribute() != Attribute.MEMBER_UID);
      refuseUnless(BARS.contains(edit.attribute()) && covers(entry, "personnel"));
      Undecided.unless(!isProtected(entry));
    }
  }

  private boolean owns(String group) {
    if (rules("group-owner").noneMatch(rule -> inScope(rule, group))) {
      return false;
    }
    Undecided.unless(
        view.values(group, Attribute.OWNER).keySet().stream().noneMatch(Kind.GROUP::has));
    Truth trusted = view.isTrusted(group, List.of(Attribute.OWNER), account);
    return view.has(group, Attribute.OWNER, account).and(trusted).holds();
  }

  /** Whether the account has the right to make a request, whatever its values. */
  public Truth allows(Step request) {
    try {
      check(request);
      return Truth.YES;
    } catch (Refused refused) {
      return Truth.NO;
    } catch (Undecided undecided) {
      return Truth.MAYBE;
    }
  }

  /** A value that gives no right may still protect its entry. */
  private boolean isProtected(String entry) {
    boolean holder = new Rights(view, entry).holdsRole().holds();
    Undecided.unless(holder || !new Rights(view, entry).isGuarded().holds());
    return holder;
  }

  private boolean covers(String entry, String role) {
    return rules(role).filter(rule -> holds(rule).holds()).anyMatch(rule -> inScope(rule, entry));
  }

  private boolean inScope(String rule, String entry) {
    Undecided.unless(view.tree.isInPlace(entry));
    List<String> scopes =
        view.hasHad(rule, Attribute.SCOPE)
            ? view.sureValues(rule, Attribute.SCOPE)
            : List.of(Handles.BASE);
    return scopes.stream().anyMatch(scope -> view.tree.subtree(scope).contains(entry));
  }

  private Truth holds(String rule) {
    return view.admits(rule, account);
  }

  private Stream<String> rules(String role) {
    return view.all(Kind.ACCESS_RULE).stream().filter(rule -> roleOf(rule).equals(role));
  }

  private String roleOf(String rule) {
    return view.sureValues(rule, Attribute.ROLE).getFirst();
  }

  private static void refuseUnless(boolean allowed) {
    Refused.when(!allowed, Refused.NO_RIGHT);
  }
}
