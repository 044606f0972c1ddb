package dev.ratchet.reconcile.undo;

import dev.ratchet.history.AuthorFilter;
import dev.ratchet.history.Event;
import dev.ratchet.history.Query;
import dev.ratchet.state.change.Author;
import dev.ratchet.state.change.EntryId;

/** Whose changes of which time an undo takes back. Its mark and its writes carry that. */
record UndoSpan(AuthorFilter author, long sinceMillis, long untilMillis) {
  static boolean isOfUndo(Event event) {
    return !event.author().command().subject().isEmpty();
  }

  /** That of an undo's mark or write. It does not reach into what was then the future. */
  static UndoSpan of(Event ofUndo) {
    String[] parts = ofUndo.author().command().subject().split(" ", 3);
    return new UndoSpan(
        AuthorFilter.ofKey(parts[2]),
        Long.parseLong(parts[0]),
        Math.min(Long.parseLong(parts[1]), ofUndo.stamp().timeMillis()));
  }

  /** As an {@link Author.Command#subject}. */
  String subject() {
    return sinceMillis + " " + untilMillis + " " + author.key();
  }

  boolean covers(Event event) {
    long time = event.stamp().timeMillis();
    return time >= sinceMillis && time <= untilMillis && author.matches(event.author());
  }

  boolean includes(UndoSpan other) {
    return author.equals(other.author)
        && sinceMillis <= other.sinceMillis
        && other.untilMillis <= untilMillis;
  }

  Query query() {
    return new Query(EntryId.NONE, author, sinceMillis, untilMillis, "");
  }
}
