package dev.ratchet.archive.restore;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.mapping;
import static java.util.stream.Collectors.toSet;

import dev.ratchet.archive.folder.Piece;
import dev.ratchet.replication.identity.ClusterClock;
import dev.ratchet.replication.ledger.Ledger;
import dev.ratchet.replication.record.PackedChanges;
import dev.ratchet.replication.record.ServerEntry;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.UUID;

/**
 * The sites that lost all their servers before the archive had their writes up to a moment. A piece
 * that says "every site" speaks only of the servers that the cluster then listed.
 */
final class Absences {
  private final long untilMillis;
  private final Ledger ledger;

  /** Up to when the archive had each one's writes, or 0. */
  private final Map<String, Long> absent = new TreeMap<>();

  private Map<String, Set<UUID>> present = Map.of();
  private Map<String, Set<UUID>> beforeCut = Map.of();
  private long revision = -1;

  /** A server may pass over a site just before it gives the removal, so a claim counts late. */
  private long heardMillis;

  private long claimedMillis;

  Absences(Ledger backup, long untilMillis) {
    this.untilMillis = untilMillis;
    ledger = Ledger.ofSummary(Optional.of(backup.summarize()));
    look();
  }

  /** For each block that continues the backup. */
  void add(PackedChanges block) {
    ledger.append(block);
    look();
  }

  /** After the piece's blocks. */
  void passed(Piece piece) {
    if (piece.oneSiteMillis() > 0) {
      boolean cut = piece.oneSiteMillis() - piece.allSitesMillis() > ClusterClock.TOLERANCE_MILLIS;
      beforeCut = !cut ? Map.of() : beforeCut.isEmpty() ? present : beforeCut;
      heardMillis = Math.max(heardMillis, claimedMillis);
      claimedMillis = piece.allSitesMillis();
    }
  }

  private void look() {
    if (heardMillis >= untilMillis || revision == ledger.roster().revision()) {
      return;
    }
    revision = ledger.roster().revision();
    present =
        ledger.roster().active().stream()
            .collect(groupingBy(ServerEntry::site, mapping(ServerEntry::invocationId, toSet())));
    for (ServerEntry server : ledger.roster().lastEntries()) {
      Set<UUID> now = present.getOrDefault(server.site(), Set.of());
      if (Collections.disjoint(now, beforeCut.getOrDefault(server.site(), now))) {
        absent.putIfAbsent(server.site(), heardMillis);
      }
    }
  }

  boolean isEmpty() {
    return absent.isEmpty();
  }

  List<String> warnings() {
    return absent.entrySet().stream()
        .map(site ->
            "The site %s lost all its servers, and writes that it saved alone%s may be missing."
                .formatted(site.getKey(), Plan.since(site.getValue())))
        .toList();
  }
}
