package dev.ratchet.reference.model;

import dev.ratchet.reference.model.Handles.Kind;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.Stream;

/** Which account a name other than a DN means, as docs/active-directory.md has it. */
public record AccountNames(View view) {
  /** The base's. */
  public static final String DOMAIN = "h";

  /** The ways to give a name such as {@code ann}. */
  public enum Form {
    UID,
    LOGON,
    PRINCIPAL,
    TICKET
  }

  /** All that have the name, and so none signs in if they are several. Empty if that is open. */
  public Optional<List<String>> holders(Form form, String name) {
    Function<String, Truth> logon = account -> hasLogonName(account, name);
    Function<String, Truth> principal = account -> hasPrincipal(account, name);
    try {
      return Optional.of(
          switch (form) {
            case UID -> all(account -> view.has(account, Attribute.UID, name));
            case LOGON -> all(logon);
            case PRINCIPAL -> all(principal).isEmpty() ? all(logon) : all(principal);
            case TICKET -> all(logon).isEmpty() ? all(principal) : all(logon);
          });
    } catch (Undecided undecided) {
      return Optional.empty();
    }
  }

  /** Whether a ticket for one of a deleted account's names now finds a role's holder. */
  boolean hasGuardedNamesake(String deleted) {
    return view.takesTickets()
        && view.all(Kind.UNIQUE_RULE).isEmpty()
        && Stream.of(Attribute.LOGON_NAME, Attribute.UID)
            .flatMap(attribute -> view.sureValues(deleted, attribute).stream())
            .filter(name -> hasLogonName(deleted, name).holds())
            .flatMap(name -> all(account -> hasLogonName(account, name)).stream())
            .anyMatch(account -> new Rights(view, account).holdsRole().holds());
  }

  /** The manual does not say whether an account that has lost its DN keeps its other names. */
  private List<String> all(Function<String, Truth> has) {
    return view.all(Kind.PERSON).stream()
        .filter(it -> has.apply(it).and(view.tree.isLoser(it) ? Truth.MAYBE : Truth.YES).holds())
        .toList();
  }

  private Truth hasLogonName(String account, String name) {
    boolean stored = view.hasAny(account, Attribute.LOGON_NAME).holds();
    return view.has(account, stored ? Attribute.LOGON_NAME : Attribute.UID, name);
  }

  private Truth hasPrincipal(String account, String name) {
    return view.hasAny(account, Attribute.PRINCIPAL)
            .or(view.hasAny(account, Attribute.LOGON_NAME))
            .holds()
        ? view.has(account, Attribute.PRINCIPAL, name + "@" + DOMAIN)
        : view.has(account, Attribute.UID, name);
  }
}
