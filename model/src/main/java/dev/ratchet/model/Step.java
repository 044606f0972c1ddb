package dev.ratchet.model;

/**
 * Where a conditional write's edit lies among the stamps: so many steps after a plain one, and
 * below every plain stamp that beats that one.
 *
 * @param after has no step itself
 */
public record Step(Stamp after, long count) {
  /** Above every stamp of a lower version, and below every change that has this one. */
  public static Step startOf(long version) {
    return new Step(new Stamp(version, 0, RunId.IMPORT, 0), 1);
  }

  /** Just below this place. There an edit must beat what it follows by its own version. */
  public Step previous() {
    return new Step(after, count - 1);
  }

  public static Step read(ByteReader in) {
    return new Step(
        new Stamp(in.varLong(), in.varLong(), RunId.read(in), in.varLong()), in.varLong());
  }

  public void write(ByteWriter out) {
    after.write(out);
    out.varLong(count);
  }
}
