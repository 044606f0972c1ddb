package dev.ratchet.server.history;

import dev.ratchet.replication.record.ServerEntry;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Which servers keep the history. Every server works that out from the same entries. A server that
 * joins takes the role from none.
 */
final class Keepers {
  /** So that a site which is cut off records its own changes even while one of them is down. */
  private static final int IN_A_SITE = 2;

  /** So that one can be reverted while another is down, even if there is only one site. */
  private static final int IN_THE_CLUSTER = 3;

  private static final Comparator<ServerEntry> OLDEST_FIRST =
      Comparator.comparingLong(ServerEntry::joinedMillis).thenComparing(ServerEntry::address);

  private Keepers() {}

  /**
   * The oldest servers of each site and of the cluster, with the asking server first and then its
   * own site's.
   */
  static List<ServerEntry> of(List<ServerEntry> servers, String address, String site) {
    List<ServerEntry> keepers = new ArrayList<>();
    Map<String, Integer> ranks = new HashMap<>();
    for (ServerEntry server : servers.stream().sorted(OLDEST_FIRST).toList()) {
      if (ranks.merge(server.site(), 1, Integer::sum) <= IN_A_SITE
          || keepers.size() < IN_THE_CLUSTER) {
        keepers.add(server);
      }
    }
    keepers.sort(
        Comparator.comparing((ServerEntry keeper) -> !keeper.address().equals(address))
            .thenComparing(keeper -> !keeper.site().equals(site)));
    return keepers;
  }
}
