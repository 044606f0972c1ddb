package dev.ratchet.reconcile.undo;

import dev.ratchet.history.AuthorFilter;
import dev.ratchet.history.Event;
import dev.ratchet.history.Query;
import dev.ratchet.state.change.Author;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Whose changes of which time an undo takes back. Its writes carry that, for later runs. */
record UndoSpan(long sinceMillis, long untilMillis, String author) {
  static UndoSpan of(Query undone) {
    return new UndoSpan(
        undone.sinceMillis(), undone.untilMillis(), Objects.requireNonNull(undone.author()).key());
  }

  /** Null unless the command is an undo. */
  static @Nullable UndoSpan of(Author.Command command) {
    String[] parts = command.subject().split(" ", 3);
    return parts.length < 3
        ? null
        : new UndoSpan(Long.parseLong(parts[0]), Long.parseLong(parts[1]), parts[2]);
  }

  /** As an {@link Author.Command#subject}. */
  String subject() {
    return sinceMillis + " " + untilMillis + " " + author;
  }

  /** Whether it is one of those changes, or a write of an undo of all or some of them. */
  boolean takesBack(Event event) {
    long time = event.stamp().timeMillis();
    return (time >= sinceMillis
            && time <= untilMillis
            && AuthorFilter.ofKey(author).matches(event.author()))
        || includes(of(event.author().command()));
  }

  boolean includes(@Nullable UndoSpan other) {
    return other != null
        && author.equals(other.author)
        && sinceMillis <= other.sinceMillis
        && other.untilMillis <= untilMillis;
  }
}
