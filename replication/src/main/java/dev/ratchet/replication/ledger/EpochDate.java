package dev.ratchet.replication.ledger;

import dev.ratchet.model.ByteReader;
import dev.ratchet.model.ByteWriter;
import dev.ratchet.replication.record.EpochRank;
import dev.ratchet.replication.record.ServerEntry;
import java.util.List;

/**
 * Dates a journal's epoch. Its number comes from one reading of one clock, but it began before any
 * of its servers joined. So it is no later than the second earliest of their times, which a single
 * wrong clock among three cannot move far. It always follows the epoch of its backup.
 */
final class EpochDate {
  private EpochRank rank = EpochRank.NONE;
  private long earliest;

  EpochRank rank() {
    return rank;
  }

  /** Without format 3 the number is the date, since older servers compare nothing else. */
  void begin(long number, boolean corrected) {
    earliest = corrected ? rank.date() + 1 : number;
    rank = new EpochRank(number, number);
  }

  void joined(Roster roster) {
    if (rank.date() > earliest) {
      List<Long> times = roster.active().stream().map(ServerEntry::joinedMillis).sorted().toList();
      if (times.size() > 1) {
        long second = times.get(1) << EpochRank.RANDOM_BITS;
        rank = new EpochRank(Math.clamp(second, earliest, rank.date()), rank.number());
      }
    }
  }

  void write(ByteWriter out) {
    out.varLong(earliest).varLong(rank.date());
  }

  /** Follows the {@link #begin} of the summary's epoch. */
  void read(ByteReader in) {
    earliest = in.varLong();
    rank = new EpochRank(in.varLong(), rank.number());
  }
}
