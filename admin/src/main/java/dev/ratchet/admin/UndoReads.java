package dev.ratchet.admin;

import dev.ratchet.reconcile.api.Undoing;
import dev.ratchet.reconcile.undo.AuthorUndo;
import dev.ratchet.security.access.ReadTrail;

/**
 * Audits what an undo tells of entries. Its answer leaves as the work goes on, so it has the two
 * lines of a long search.
 */
final class UndoReads implements AutoCloseable {
  private final AuthorUndo undo;
  private final ReadLines lines;
  private String lastDn = "";

  UndoReads(AuthorUndo undo, ReadLines lines) {
    this.undo = undo;
    this.lines = lines;
  }

  /** Comes before the line leaves. */
  void tells(Undoing.Line line) {
    if (line.dn().isEmpty() || line.dn().equals(lastDn)) {
      return;
    }
    lines.trail().sends(null);
    if (lastDn.isEmpty()) {
      noteAttributes();
      lines.begin();
    }
    lastDn = line.dn();
  }

  private void noteAttributes() {
    ReadTrail trail = lines.trail();
    undo.attributes().forEach(type -> trail.tests(type, null, false));
  }

  @Override
  public void close() {
    noteAttributes();
    lines.close();
  }
}
