package dev.ratchet.replication.join;

import dev.ratchet.model.ByteReader;
import dev.ratchet.model.ByteWriter;
import dev.ratchet.model.RunId;
import dev.ratchet.replication.ledger.Timeline;
import dev.ratchet.replication.record.Position;
import java.util.BitSet;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * What an archive tells one run that waits at its gate.
 *
 * @param timeline the archive's
 * @param unheld the changes that the run lacks, and must have to open
 * @param pools all that the archive has seen claimed
 * @param millis the latest time in its folder, or 0 if that is empty
 */
public record Testimony(
    RunId run, Timeline timeline, List<Position> unheld, BitSet pools, long millis) {
  /**
   * How one server compares with an archive's heads.
   *
   * @param waits whether it has use for a testimony
   */
  public record Holding(
      RunId run, Timeline timeline, boolean serves, boolean waits, List<Position> lacking) {
    public static Holding read(ByteReader in) {
      return new Holding(
          RunId.read(in), Timeline.read(in), in.flag(), in.flag(), in.list(Position::read));
    }

    public void write(ByteWriter out) {
      run.write(out);
      timeline.write(out);
      out.flag(serves).flag(waits).list(lacking, Position::write);
    }
  }

  /**
   * A run must have what no server was found to hold, and what its own server has held before. Only
   * answers that were given after that run began can speak for it.
   */
  public static List<Position> unheld(
      Holding waiting, Collection<Holding> answers, Collection<Position> heldBefore) {
    // Safety rule: archive-is-heard.
    Set<Position> unheld = new HashSet<>(waiting.lacking);
    for (Holding other : answers) {
      if (other.timeline.equals(waiting.timeline)) {
        unheld.retainAll(new HashSet<>(other.lacking));
      }
    }
    unheld.addAll(heldBefore);
    return waiting.lacking.stream().filter(unheld::contains).distinct().toList();
  }

  /** An archive of format 6 sends no time, and a server of that format reads none. */
  public static Testimony read(ByteReader in) {
    return new Testimony(
        RunId.read(in),
        Timeline.read(in),
        in.list(Position::read),
        BitSet.valueOf(in.bytes()),
        in.hasMore() ? in.varLong() : Long.MAX_VALUE);
  }

  public void write(ByteWriter out) {
    run.write(out);
    timeline.write(out);
    out.list(unheld, Position::write).bytes(pools.toByteArray()).varLong(millis);
  }
}
