package dev.ratchet.admin.client;

import dev.ratchet.admin.api.ServerReport;
import dev.ratchet.admin.api.ServerReport.Downtime;
import dev.ratchet.platform.Wording;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Optional;

/**
 * Finds that all servers were down together. None of them can tell a power cut from a restore of
 * all their disks that no token shows, but an operator can.
 */
final class Outage {
  private static final Duration TOLD_FOR = Duration.ofDays(1);

  private Outage() {}

  /** A server that ran through it shows that the others were only cut off. */
  static Optional<String> of(List<ServerReport> servers, long nowMillis) {
    List<Downtime> known =
        servers.stream().map(ServerReport::downtime).filter(it -> it.endMillis() > 0).toList();
    long from = known.stream().mapToLong(Downtime::diskEndMillis).max().orElse(0);
    long until = known.stream().mapToLong(Downtime::endMillis).min().orElse(0);
    if (known.size() < 2 || from == 0 || from >= until || nowMillis - until > TOLD_FOR.toMillis()) {
      return Optional.empty();
    }
    return Optional.of(
        "%s were down together, after their last change at %s and until %s. If their disks were restored meanwhile, later writes are gone and deleted users may be back."
            .formatted(
                known.size() == servers.size() ? "All servers" : "All servers that answer",
                Wording.time(Instant.ofEpochMilli(from)),
                Wording.time(Instant.ofEpochMilli(until))));
  }
}
