package dev.ratchet.server.history;

import dev.ratchet.replication.port.ReplicaStatus;
import dev.ratchet.replication.record.ServerEntry;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Collectors;

/** Which servers keep the history. Every server works that out from the same entries. */
final class Keepers {
  /** So that a site which is cut off records its own changes even while one of them is down. */
  private static final int IN_A_SITE = 2;

  /** So that one can be reverted while another is down, with no other site to hold the history. */
  private static final int IN_THE_ONLY_SITE = 3;

  private Keepers() {}

  /** The oldest servers of each site, with the asking server first and then its own site's. */
  static List<ServerEntry> of(ReplicaStatus status) {
    Collection<List<ServerEntry>> sites =
        status.servers().stream().collect(Collectors.groupingBy(ServerEntry::site)).values();
    return sites.stream()
        .flatMap(site ->
            site.stream()
                .sorted(
                    Comparator.comparingLong(ServerEntry::joinedMillis)
                        .thenComparing(ServerEntry::address))
                .limit(sites.size() == 1 ? IN_THE_ONLY_SITE : IN_A_SITE))
        .sorted(
            Comparator.comparing((ServerEntry keeper) -> !keeper.address().equals(status.address()))
                .thenComparing(keeper -> !keeper.site().equals(status.site()))
                .thenComparingLong(ServerEntry::joinedMillis))
        .toList();
  }
}
