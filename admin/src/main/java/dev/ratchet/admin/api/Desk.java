package dev.ratchet.admin.api;

import dev.ratchet.security.signin.WrongPasswords;
import java.util.List;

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
   */
  public record Person(
      Found entry,
      List<Detail> details,
      List<String> obstacles,
      boolean staysBarred,
      List<WrongPasswords.Source> wrongPasswords,
      List<Found> groups) {}

  /**
   * Something to do to an account.
   *
   * @param kind unlock, reset, disable, enable, undelete, join or leave
   * @param group for the last two, and otherwise empty
   */
  public record Action(String id, String kind, String group) {}

  /** What became of an action. A reset gives the new password. */
  public record Done(String message, String password) {}
}
