package dev.ratchet.history;

import dev.ratchet.model.Stamp;
import java.util.List;
import java.util.function.Consumer;

/** A keeper's own history, as an undo reads it. Safe for any thread. */
public interface History {
  /** Records what the server shows by now. */
  void catchUp();

  Page page(Query query);

  /** Whether the events of the change with this stamp are recorded. */
  boolean holds(Stamp stamp);

  /** Visits all entries' events from that time on, in no particular order. */
  void scan(long sinceMillis, Consumer<Event> visitor);

  /** Visits the events of all pages, and returns the gaps. */
  default List<Gap> forEach(Query query, Consumer<Event> visitor) {
    for (Page page = page(query); ; page = page(query.after(page))) {
      page.events().forEach(visitor);
      if (page.cursor().isEmpty()) {
        return page.gaps();
      }
    }
  }
}
