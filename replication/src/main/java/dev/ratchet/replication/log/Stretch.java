package dev.ratchet.replication.log;

import dev.ratchet.model.ChangeBlock;
import dev.ratchet.replication.ledger.Ledger;
import dev.ratchet.replication.port.Journal;
import dev.ratchet.replication.record.Mount;
import dev.ratchet.replication.record.PlainChanges;
import dev.ratchet.replication.record.Position;
import java.util.List;

/**
 * What a journal has from one USN up to another, for a reader outside the core.
 *
 * @param absent if it has no changes there, each origin's last that it has trimmed or mounted
 */
public record Stretch(ChangeBlock block, List<Position> absent, long lastUsn) {
  /** The replica's thread reads them, so they are few. */
  private static final int WEIGHT = 128 << 10;

  /** It has at least one USN, and no change past {@code untilUsn}. It unpacks nothing. */
  public static Stretch after(long usn, long untilUsn, Ledger ledger, Journal journal) {
    ChangeBlock none = new PlainChanges(List.of());
    if (usn < ledger.trimmedUsn()) {
      return new Stretch(none, ledger.trimmedHeads(), ledger.trimmedUsn());
    } else if (journal.mountHolding(usn + 1) instanceof Mount.Placed placed) {
      return new Stretch(none, placed.mount().heads(), placed.lastUsn());
    }
    ChangeBlock block = journal.packedAfter(usn);
    if (block == null || usn + block.count() > untilUsn) {
      block = new PlainChanges(journal.read(usn, untilUsn, WEIGHT));
    }
    return new Stretch(block, List.of(), usn + block.count());
  }
}
