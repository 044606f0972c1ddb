package dev.ratchet.archive.folder;

import dev.ratchet.model.ByteReader;
import dev.ratchet.model.ByteWriter;
import dev.ratchet.replication.ledger.Timeline;
import java.util.List;

/**
 * A piece from which the archive can be read without those before it. A backup belongs to each. Its
 * piece has every head, and every ID pool that the archive has seen.
 *
 * @param lostMillis when the archive last held writes that the cluster then lost, or 0
 * @param gapMillis when the last gap or loss ended, or 0
 */
public record Start(
    Cause cause, String cluster, Timeline timeline, long lostMillis, long gapMillis) {
  /** The order is part of the format. */
  public enum Cause {
    NEXT_BACKUP,
    /** The archive is new, or an operator has given up writes. */
    NEW_TIMELINE,
    /** No server had the next changes in its journal, or the archive's own files were damaged. */
    GAP,
    /** The cluster lacks writes that the archive has, and no operator has said so. */
    LOSS,
    /**
     * The changes since the last backup would slow a restore. Its backup is kept only for a while.
     */
    MANY_CHANGES;

    /** Whether the changes from here on do not follow those before. */
    public boolean breaks() {
      return this != NEXT_BACKUP && this != MANY_CHANGES;
    }
  }

  private static final List<Cause> CAUSES = List.of(Cause.values());

  static Start read(ByteReader in) {
    return new Start(
        CAUSES.get(in.varInt()), in.text(), Timeline.read(in), in.varLong(), in.varLong());
  }

  void write(ByteWriter out) {
    timeline.write(out.varLong(CAUSES.indexOf(cause)).text(cluster));
    out.varLong(lostMillis).varLong(gapMillis);
  }
}
