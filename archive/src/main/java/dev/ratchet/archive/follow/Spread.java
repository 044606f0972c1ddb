package dev.ratchet.archive.follow;

import dev.ratchet.archive.folder.Piece;
import dev.ratchet.archive.wire.Heads;
import dev.ratchet.replication.record.Position;
import java.util.List;

/**
 * Which of the archive's changes have reached every site. They count once a server that had them
 * has heard every site, and has then done so again.
 */
final class Spread {
  private final Heads common = new Heads(List.of());
  private Heads heardOnce = new Heads(List.of());
  private Heads unheard = new Heads(List.of());

  void resume(Piece piece) {
    common.raise(piece.common());
    unheard.raise(piece.heads());
  }

  /** Takes the next piece's heads, and returns those that have become common. */
  List<Position> pass(List<Position> moved, boolean everySite) {
    unheard.raise(moved);
    if (!everySite) {
      return List.of();
    }
    List<Position> spread = common.lacking(heardOnce.all());
    common.raise(spread);
    heardOnce = unheard;
    unheard = new Heads(List.of());
    return spread;
  }

  List<Position> common() {
    return common.all();
  }
}
