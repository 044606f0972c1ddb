package dev.ratchet.archive.folder;

import dev.ratchet.model.ByteReader;
import dev.ratchet.model.ByteWriter;
import dev.ratchet.model.Format;
import dev.ratchet.replication.ledger.Timeline;
import java.util.List;

/**
 * A piece from which the archive can be read without those before it. A backup belongs to each. Its
 * piece has every head, and every ID pool that the archive has seen.
 *
 * @param gapMillis when the last gap or loss ended, or 0
 * @param latestMillis the latest time that any piece before it had, which a clock may since have
 *     gone back from
 * @param recipients names the keys that all from here on is encrypted to
 */
public record Start(
    Cause cause,
    String cluster,
    Timeline timeline,
    long gapMillis,
    long latestMillis,
    String recipients) {
  /** The order is part of the format. */
  public enum Cause {
    NEXT_BACKUP,
    /** The archive is new, or an operator has given up writes. */
    NEW_TIMELINE,
    /** No server had the next changes in its journal, or the archive's own files were damaged. */
    GAP,
    /** The cluster lacks writes that the archive has. */
    LOSS,
    /**
     * The changes since the last backup would slow a restore. Its backup is kept only for a while.
     */
    MANY_CHANGES,
    /** The cluster lacks only some of the core's own records, so the heads go back before those. */
    LOST_RECORDS,
    /** The last backup is encrypted to other keys than the changes from here on. */
    NEW_KEY;

    /** Whether the changes from here on do not follow those before. */
    public boolean breaks() {
      return this == NEW_TIMELINE || this == GAP || this == LOSS;
    }
  }

  private static final List<Cause> CAUSES = List.of(Cause.values());

  static Start read(ByteReader in, int format) {
    Cause cause = CAUSES.get(in.varInt());
    String cluster = in.text();
    Timeline timeline = Timeline.read(in);
    if (format < Format.SEVENTH) {
      var _ = in.varLong(); // The time of a loss, which the heads show.
      return new Start(cause, cluster, timeline, in.varLong(), 0, "unknown");
    }
    return new Start(cause, cluster, timeline, in.varLong(), in.varLong(), in.text());
  }

  void write(ByteWriter out) {
    timeline.write(out.varLong(CAUSES.indexOf(cause)).text(cluster));
    out.varLong(gapMillis).varLong(latestMillis).text(recipients);
  }
}
