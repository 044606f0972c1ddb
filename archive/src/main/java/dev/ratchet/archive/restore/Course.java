package dev.ratchet.archive.restore;

import static dev.ratchet.replication.identity.ClusterClock.TOLERANCE_MILLIS;

import dev.ratchet.archive.folder.Piece;
import dev.ratchet.archive.folder.Start;
import dev.ratchet.archive.folder.StoredPiece;
import dev.ratchet.archive.wire.Heads;
import dev.ratchet.replication.record.Position;
import java.util.ArrayList;
import java.util.List;

/** Where the cluster's clock went back, and where it lost writes, by the heads of all pieces. */
final class Course {
  /**
   * A step of the clock to before the moment.
   *
   * @param number the first piece with the lower time
   * @param passedAt the first piece with a time from the moment on, or else {@code number}
   * @param belowMillis the time of the piece before that one
   */
  record Step(long number, long fromMillis, long toMillis, long passedAt, long belowMillis) {}

  /** Everything before the break is dated before {@code millis}. */
  record Loss(long millis, List<Position> writes) {}

  final List<Step> steps = new ArrayList<>();
  private final List<Loss> losses = new ArrayList<>();
  private final long untilMillis;
  private Heads heads = new Heads(List.of());
  private Heads writes = new Heads(List.of());
  private long epoch;
  private long latestMillis;
  private long belowMillis;
  private long passedAt;

  Course(long untilMillis) {
    this.untilMillis = untilMillis;
  }

  /** Returns whether the clock has gone back. */
  boolean take(StoredPiece stored) {
    Piece piece = stored.piece();
    if (piece.start() instanceof Start start) {
      heads = new Heads(piece.heads());
      if (start.timeline().epoch() != epoch) {
        losses.clear();
      } else if (piece.breaks()) {
        losses.add(new Loss(latestMillis + 1, heads.lacking(writes.all())));
      }
      epoch = start.timeline().epoch();
      writes = new Heads(List.of());
    }
    heads.raise(piece.heads());
    writes.raise(piece.writes());
    if (latestMillis < untilMillis) {
      belowMillis = latestMillis;
      passedAt = stored.number();
    }
    boolean wentBack = piece.millis() < latestMillis - TOLERANCE_MILLIS;
    if (wentBack && piece.millis() < untilMillis) {
      steps.add(new Step(stored.number(), latestMillis, piece.millis(), passedAt, belowMillis));
    }
    latestMillis = wentBack ? piece.millis() : Math.max(latestMillis, piece.millis());
    return wentBack;
  }

  /** When it lost those that have not come back, since the last whole restore. */
  List<Long> lossMillis() {
    return losses.stream().filter(loss -> !heads.hold(loss.writes)).map(Loss::millis).toList();
  }
}
