package dev.ratchet.model;

import java.util.Collection;

/** Says that a conditional write may take any version up to its date in some cells. */
public record WriteNotice(Cell cells, long dateMillis) {
  public static WriteNotice read(ByteReader in) {
    return new WriteNotice(Cell.read(in), in.varLong());
  }

  public void write(ByteWriter out) {
    cells.write(out);
    out.varLong(dateMillis);
  }

  /** The latest date among the notices for a cell, or 0. */
  public static long latest(Collection<WriteNotice> notices, Cell cell) {
    long latest = 0;
    for (WriteNotice notice : notices) {
      latest = notice.cells.overlaps(cell) ? Math.max(latest, notice.dateMillis) : latest;
    }
    return latest;
  }

  /** Whether the conditional write could overwrite that edit without having seen it. */
  public boolean covers(Cell cell, long version) {
    return version <= dateMillis && cells.overlaps(cell);
  }
}
