package dev.ratchet.history;

import dev.ratchet.model.Stamp;
import java.util.List;
import java.util.function.Consumer;

/** A keeper's own history, as an undo reads it. Safe for any thread. */
public interface History {
  HistoryStore store();

  /** Records what the server shows by now. */
  void catchUp();

  default Page page(Query query) {
    return store().page(query);
  }

  /** Whether the events of the change with this stamp are recorded. */
  default boolean holds(Stamp stamp) {
    return store().holds(stamp);
  }

  /** Visits all entries' events from that time on, in no particular order. */
  default void scan(long sinceMillis, Consumer<Event> visitor) {
    store().scan(sinceMillis, visitor);
  }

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
