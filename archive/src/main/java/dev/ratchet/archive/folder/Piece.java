package dev.ratchet.archive.folder;

import dev.ratchet.model.ByteReader;
import dev.ratchet.model.ByteWriter;
import dev.ratchet.model.Format;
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
 * @param unheard the sites that lay behind then
 * @param heads those that its changes have moved
 * @param writes the same without the core's own records
 * @param common the changes that are newly known to have reached every site
 * @param pools the ID pools that they claim
 * @param base a backup that was finished meanwhile
 */
public record Piece(
    long millis,
    long oneSiteMillis,
    long allSitesMillis,
    List<String> unheard,
    List<Position> heads,
    List<Position> writes,
    List<Position> common,
    BitSet pools,
    @Nullable Start start,
    @Nullable Base base) {
  public boolean breaks() {
    return start != null && start.cause().breaks();
  }

  static Piece read(ByteReader in, int format) {
    long millis = in.varLong();
    long oneSiteMillis = in.varLong();
    long allSitesMillis = in.varLong();
    List<Position> heads = in.list(Position::read);
    boolean seventh = format >= Format.SEVENTH;
    return new Piece(
        millis,
        oneSiteMillis,
        allSitesMillis,
        seventh ? in.texts() : List.of(),
        heads,
        seventh ? in.list(Position::read) : heads,
        seventh ? in.list(Position::read) : List.of(),
        readPools(in),
        in.flag() ? Start.read(in, format) : null,
        in.flag() ? Base.read(in) : null);
  }

  private static BitSet readPools(ByteReader in) {
    BitSet pools = new BitSet();
    in.list(ByteReader::varInt).forEach(pools::set);
    return pools;
  }

  void write(ByteWriter out) {
    out.varLong(millis).varLong(oneSiteMillis).varLong(allSitesMillis).list(heads, Position::write);
    out.texts(unheard).list(writes, Position::write).list(common, Position::write);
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
