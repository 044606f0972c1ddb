package dev.ratchet.simulator.world;

import dev.ratchet.model.ByteReader;
import dev.ratchet.model.ByteWriter;
import dev.ratchet.model.Cell;
import dev.ratchet.model.Change;
import dev.ratchet.model.Step;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What a change writes, in the seeds that check the order of writes. It follows the {@link
 * SimEdit}. Each cell's value is the request that wrote it last.
 */
public record SimValues(int request, long dateMillis, List<Edit> edits) {
  private static final long SUBJECT = 1;

  /** A write of one cell, or of all that it overlaps. */
  public record Edit(Cell cell, @Nullable Step step) {}

  /** Null for any other change. */
  public static @Nullable SimValues of(Change change) {
    if (change.control()) {
      return null;
    }
    ByteReader in = new ByteReader(change.payload());
    SimEdit edit = SimEdit.read(in);
    boolean modifies =
        edit.kind() == SimEdit.Kind.MODIFY || edit.kind() == SimEdit.Kind.CONDITIONAL;
    return modifies && edit.subject() == SUBJECT
        ? new SimValues(
            edit.request(),
            in.varLong(),
            in.list(each -> new Edit(Cell.read(each), each.flag() ? Step.read(each) : null)))
        : null;
  }

  public byte[] encode(SimEdit.Kind kind) {
    return new ByteWriter()
        .raw(new SimEdit(request, kind, SUBJECT).encode(0))
        .varLong(dateMillis)
        .list(edits, SimValues::write)
        .toArray();
  }

  private static void write(Edit edit, ByteWriter out) {
    edit.cell.write(out);
    out.flag(edit.step != null);
    if (edit.step != null) {
      edit.step.write(out);
    }
  }
}
