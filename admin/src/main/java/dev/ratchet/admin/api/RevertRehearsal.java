package dev.ratchet.admin.api;

import java.util.List;

/**
 * A server's word on whether it would open after a revert. Servers are named by address.
 *
 * @param missing those that it would wait for, and that do not answer it now
 * @param allReverted whether no server would be left to vouch for it
 * @param archiveNeedsThem whether the archive could get its next changes from no other server
 */
public record RevertRehearsal(
    boolean opens, List<String> missing, boolean allReverted, boolean archiveNeedsThem) {
  /** The servers that are to be reverted together. */
  public record Plan(List<String> servers) {}
}
