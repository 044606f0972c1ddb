package dev.ratchet.ldap.results;

import com.unboundid.ldap.sdk.LDAPException;
import dev.ratchet.directory.entry.Entry;
import dev.ratchet.directory.search.Cursor;
import dev.ratchet.security.access.ReadAccess;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** All of a search's matches in sorted order, of which each request gets a {@link ListWindow}. */
final class VirtualList implements Ordering {
  private final Cursor cursor;
  private final ServerSideSort heap;
  private final List<ServerSideSort.Row> rows = new ArrayList<>();
  private ListWindow window;
  private @Nullable Iterator<ServerSideSort.Row> unsent;

  VirtualList(Cursor cursor, ServerSideSort heap, ListWindow window) {
    this.cursor = cursor;
    this.heap = heap;
    this.window = window;
  }

  void moveTo(ListWindow next) {
    window = next;
    unsent = null;
  }

  @Override
  public boolean done() {
    return unsent != null && !unsent.hasNext();
  }

  @Override
  public @Nullable Entry next(ReadAccess access) throws LDAPException {
    if (!cursor.done()) {
      if (cursor.next() instanceof Entry match) {
        heap.add(match, access);
      }
    } else if (!heap.isEmpty()) {
      rows.add(heap.takeFirst());
    } else if (unsent == null) {
      unsent = window.cut(rows, heap).iterator();
    } else {
      return cursor.again(unsent.next().id());
    }
    return null;
  }

  @Override
  public long heldBytes() {
    return heap.heldBytes();
  }
}
