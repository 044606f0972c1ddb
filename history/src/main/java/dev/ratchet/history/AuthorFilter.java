package dev.ratchet.history;

import dev.ratchet.state.change.Author;
import dev.ratchet.state.change.EntryId;

/**
 * One account, or one person who runs commands with the cluster's secret.
 *
 * @param operator empty for an account. Without an {@code @host} it stands for any host.
 */
public record AuthorFilter(long account, String operator) {
  private static final String OPERATOR = "operator:";

  public boolean matches(Author author) {
    if (author.hasProxy() && author.proxy() == account) {
      return true;
    }
    String ran = author.command().operator();
    return author.account() == account
        && (account != EntryId.NONE || ran.equals(operator) || ran.startsWith(operator + "@"));
  }

  /** Reads what {@link #key} gave. */
  public static AuthorFilter ofKey(String key) {
    return key.startsWith(OPERATOR)
        ? new AuthorFilter(EntryId.NONE, key.substring(OPERATOR.length()))
        : new AuthorFilter(Long.parseLong(key), "");
  }

  /** The same after the account is renamed. */
  public String key() {
    return account == EntryId.NONE ? OPERATOR + operator : Long.toString(account);
  }
}
