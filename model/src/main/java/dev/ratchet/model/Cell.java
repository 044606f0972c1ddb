package dev.ratchet.model;

/**
 * What one edit overwrites: an attribute of an entry, or one value of it where values merge. The
 * numbers mean nothing to replication.
 *
 * @param attribute or {@link #ALL}
 * @param value or {@link #ALL}
 */
public record Cell(long entry, long attribute, long value) {
  public static final long ALL = 0;

  public static Cell read(ByteReader in) {
    return new Cell(in.varLong(), in.fixed64(), in.fixed64());
  }

  public void write(ByteWriter out) {
    out.varLong(entry).fixed64(attribute).fixed64(value);
  }

  public boolean overlaps(Cell other) {
    return entry == other.entry && meet(attribute, other.attribute) && meet(value, other.value);
  }

  private static boolean meet(long one, long other) {
    return one == other || one == ALL || other == ALL;
  }
}
