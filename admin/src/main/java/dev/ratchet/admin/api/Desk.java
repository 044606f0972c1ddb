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

  public record Found(String id, String dn, String name, boolean deleted) {}

  /** With {@code more}, the search was too wide to list them all. */
  public record Results(List<Found> entries, boolean more) {}

  public record Detail(String name, String value) {}

  /**
   * One account.
   *
   * @param obstacles a sentence for each reason why it cannot sign in
   * @param staysBarred whether one of those lasts until somebody changes the account
   * @param state differs after each write of its password, and each disable or enable
   */
  public record Person(
      Found entry,
      List<Detail> details,
      List<String> obstacles,
      boolean staysBarred,
      List<WrongPasswords.Source> wrongPasswords,
      List<Found> groups,
      String state) {}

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

  /** What became of an action. A reset gives the new password. */
  public record Done(String message, String password) {}
}
