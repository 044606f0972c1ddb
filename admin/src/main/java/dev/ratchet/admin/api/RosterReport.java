package dev.ratchet.admin.api;

import java.util.List;

/**
 * The cluster's servers and its recent joins, reverts and clones, as one server knows them.
 *
 * @param conflicts entries that have lost their name or their parent, or share a number
 */
public record RosterReport(List<Member> members, List<IdentityChange> timeline, long conflicts) {

  /** The servers that have been declared gone. */
  public record Removed(List<Member> members) {}

  /** A server took a new invocation ID. The kind is joined, cloned or reverted. */
  public record IdentityChange(
      long timeMillis, Member server, String kind, String invocationId, String reason) {}
}
