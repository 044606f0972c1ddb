package dev.ratchet.admin.api;

import dev.ratchet.security.signin.WrongPasswords;
import java.util.List;
import java.util.Objects;

/**
 * The bodies of the help desk's page. An entry goes by its key, as text, so a rename changes
 * nothing.
 */
public final class Desk {
  private Desk() {}

  /**
   * An entry in a list.
   *
   * @param about what tells it from its namesakes
   * @param editable whether it is a group whose members the user may change
   */
  public record Found(
      String id, String dn, String name, boolean deleted, String about, boolean editable) {}

  /** With {@code more}, the search was too wide to list them all. */
  public record Results(List<Found> entries, boolean more) {}

  public record Detail(String name, String value) {}

  /**
   * One account.
   *
   * @param obstacles a sentence for each reason why it cannot sign in
   * @param staysBarred whether one of those lasts until somebody changes the account
   * @param state differs after each write of its password, and each disable or enable
   * @param passwordState differs after each write of its password
   * @param actions the kinds of {@link Action} on it to which the user has the right
   * @param doubt why all this may be out of date, or empty
   */
  public record Person(
      Found entry,
      List<Detail> details,
      List<String> obstacles,
      boolean staysBarred,
      List<WrongPasswords.Source> wrongPasswords,
      List<Found> groups,
      String state,
      String passwordState,
      List<String> actions,
      String doubt) {}

  /**
   * One of a group's members.
   *
   * @param id empty for a value that names no entry
   */
  public record Member(String id, String name, String attribute, String value) {}

  /**
   * One group.
   *
   * @param tooLarge whether its members are too many to list, so that none is given
   * @param dynamic whether a memberURL gives it members, which are not listed
   */
  public record Group(
      Found entry, List<Member> members, boolean tooLarge, boolean dynamic, String doubt) {}

  /** The removal of a {@link Member} that has no ID. */
  public record Removal(String group, String attribute, String value) {}

  /**
   * Something to do to an account.
   *
   * @param kind unlock, reset, disable, enable, undelete, join or leave
   * @param group for the last two, and otherwise empty
   * @param state as the page showed it, which a reset and an enable need to be so still. A request
   *     may leave it out.
   */
  public record Action(String id, String kind, String group, String state) {
    public Action {
      state = Objects.requireNonNullElse(state, "");
    }

    public Action(String id, String kind, String group) {
      this(id, kind, group, "");
    }
  }

  /**
   * What became of an action. A reset gives the new password, which holds as long as the account
   * has that {@link Person#passwordState}.
   */
  public record Done(String message, String password, String passwordState) {
    public Done(String message) {
      this(message, "", "");
    }
  }
}
