package dev.ratchet.admin.api;

import dev.ratchet.replication.identity.Suspicion;
import java.util.List;
import java.util.Objects;

/**
 * The cluster's servers and its recent joins, reverts and clones, as one server knows them.
 *
 * @param conflicts entries that have lost their name or their parent, or share a number
 * @param withOldSecret the addresses of those that may still accept a removed server's secret
 */
public record RosterReport(
    List<Member> members,
    List<IdentityChange> timeline,
    long conflicts,
    List<String> withOldSecret,
    Safeguards safeguards) {

  /** An older server leaves the last two out. */
  public RosterReport {
    withOldSecret = Objects.requireNonNullElse(withOldSecret, List.of());
    safeguards = Objects.requireNonNullElse(safeguards, Safeguards.NONE);
  }

  /** The servers that have been declared gone. */
  public record Removed(List<Member> members) {}

  /** A server took a new invocation ID. The kind is joined, cloned or a {@link #kindOf}. */
  public record IdentityChange(
      long timeMillis, Member server, String kind, String invocationId, String reason) {
    /** For a server that the cluster had known before. */
    public static String kindOf(String reason) {
      return switch (reason) {
        case Suspicion.EMPTY_DISK, Suspicion.DAMAGED_DATA -> "re-seeded";
        case Suspicion.NO_TOKEN -> "restarted";
        default -> "reverted";
      };
    }
  }
}
