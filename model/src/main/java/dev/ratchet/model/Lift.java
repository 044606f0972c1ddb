package dev.ratchet.model;

import java.util.List;

/**
 * A conditional write's leap from the stamp that it read in a cell up to a version. Any edit in
 * between was passed unseen.
 */
public record Lift(Cell cell, Stamp read, long version) {
  public static Lift read(ByteReader in) {
    return new Lift(Cell.read(in), Stamp.read(in), in.varLong());
  }

  public void write(ByteWriter out) {
    cell.write(out);
    read.write(out);
    out.varLong(version);
  }

  /**
   * Whether these lifts have passed a plain edit. A lift of a whole attribute comes with one for
   * each value that had a later stamp, and those are the ones that count for their values.
   */
  public static boolean anyPasses(List<Lift> lifts, Cell edited, Stamp stamp) {
    return lifts.stream()
        .filter(lift -> lift.passes(edited, stamp))
        .anyMatch(lift ->
            edited.value() == Cell.ALL
                || lifts.stream().noneMatch(own -> own.hasRead(edited, stamp, lift.version)));
  }

  private boolean passes(Cell edited, Stamp stamp) {
    return cell.overlaps(edited) && stamp.beats(read) && stamp.version() <= version;
  }

  private boolean hasRead(Cell edited, Stamp stamp, long liftedTo) {
    return cell.equals(edited) && version == liftedTo && !stamp.beats(read);
  }
}
