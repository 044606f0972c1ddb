package dev.ratchet.archive.folder;

import dev.ratchet.model.ByteReader;
import dev.ratchet.model.ByteWriter;
import dev.ratchet.replication.record.Position;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What is known of about a second of the archive without a key. It holds no directory text.
 *
 * @param millis the cluster's time, after all of its changes were saved
 * @param oneSiteMillis the pieces so far have all that some site had saved by then, or 0
 * @param allSitesMillis the same for every site
 * @param heads those that its changes have moved
 * @param pools the ID pools that they claim
 * @param base a backup that was finished meanwhile
 */
public record Piece(
    long millis,
    long oneSiteMillis,
    long allSitesMillis,
    List<Position> heads,
    BitSet pools,
    @Nullable Start start,
    @Nullable Base base) {
  public boolean breaks() {
    return start != null && start.cause().breaks();
  }

  static Piece read(ByteReader in) {
    return new Piece(
        in.varLong(),
        in.varLong(),
        in.varLong(),
        in.list(Position::read),
        readPools(in),
        in.flag() ? Start.read(in) : null,
        in.flag() ? Base.read(in) : null);
  }

  private static BitSet readPools(ByteReader in) {
    BitSet pools = new BitSet();
    in.list(ByteReader::varInt).forEach(pools::set);
    return pools;
  }

  void write(ByteWriter out) {
    out.varLong(millis).varLong(oneSiteMillis).varLong(allSitesMillis).list(heads, Position::write);
    out.list(pools.stream().boxed().toList(), (pool, to) -> to.varLong(pool)).flag(start != null);
    if (start != null) {
      start.write(out);
    }
    out.flag(base != null);
    if (base != null) {
      base.write(out);
    }
  }
}
