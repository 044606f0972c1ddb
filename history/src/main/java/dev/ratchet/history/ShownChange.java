package dev.ratchet.history;

import java.util.List;

/**
 * An event as people and scripts read it. Entries go by their present names.
 *
 * @param author a DN, {@code operator:USER@HOST}, or {@code server} for what a server did by itself
 * @param proxy the DN of the account that acted for the author, or empty
 * @param command the operator's command that made it, if that was undo, recover or follow
 * @param oldDn empty unless it is a rename
 * @param newDn empty unless it is an add or a rename
 */
public record ShownChange(
    String time,
    String dn,
    String author,
    String proxy,
    String command,
    String server,
    String operation,
    String oldDn,
    String newDn,
    List<Values> attributes) {
  /**
   * One attribute's part in it.
   *
   * @param oldValues those that it removed
   * @param newValues those that it added
   * @param note why values are missing, or empty
   */
  public record Values(String name, List<String> oldValues, List<String> newValues, String note) {}
}
