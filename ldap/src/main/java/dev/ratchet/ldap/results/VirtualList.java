package dev.ratchet.ldap.results;

import com.unboundid.ldap.sdk.LDAPException;
import dev.ratchet.directory.Directory;
import dev.ratchet.directory.entry.Entry;
import dev.ratchet.directory.search.Cursor;
import dev.ratchet.security.access.ReadAccess;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * All of a search's matches in sorted order, of which each request gets a {@link ListWindow}. A
 * later request reads only the entries that have changed.
 */
final class VirtualList implements Ordering {
  private final Cursor cursor;
  private final ServerSideSort heap;
  private final ListChanges changes;
  private List<ServerSideSort.Row> rows = new ArrayList<>();

  /** The last request's rows that still hold, and are yet to be merged with the heap's. */
  private List<ServerSideSort.Row> kept = List.of();

  private long[] changed = {};
  private int reread;
  private ListWindow window;
  private @Nullable Iterator<ServerSideSort.Row> unsent;

  VirtualList(Cursor cursor, ServerSideSort heap, ListWindow window, ListChanges changes) {
    this.cursor = cursor;
    this.heap = heap;
    this.window = window;
    this.changes = changes;
  }

  /** False if the list cannot be mended, or a new one would take fewer reads. */
  boolean moveTo(ListWindow next, Directory directory, ReadAccess access) {
    if (!(changes.take(directory, access) instanceof long[] ids)
        || ids.length > Math.min(cursor.examined(), ServerSideSort.MAX_ENTRIES - rows.size())) {
      return false;
    }
    changed = ids;
    reread = 0;
    window = next;
    unsent = null;
    return true;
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
    } else if (reread < changed.length) {
      if (reread == 0) {
        keepUnchanged();
      }
      if (cursor.again(changed[reread++]) instanceof Entry match) {
        heap.add(match, access);
      }
    } else if (!heap.isEmpty()) {
      ServerSideSort.Row row = heap.takeFirst();
      takeKept(-1 - Collections.binarySearch(kept, row, heap::compare));
      rows.add(row);
    } else if (!kept.isEmpty()) {
      takeKept(kept.size());
    } else if (unsent == null) {
      unsent = window.cut(rows, heap).iterator();
    } else {
      return cursor.again(unsent.next().id());
    }
    return null;
  }

  private void keepUnchanged() {
    kept = new ArrayList<>(rows.size());
    for (ServerSideSort.Row row : rows) {
      if (Arrays.binarySearch(changed, row.id()) < 0) {
        kept.add(row);
      } else {
        heap.release(row);
      }
    }
    rows = new ArrayList<>(kept.size() + changed.length);
  }

  private void takeKept(int count) {
    rows.addAll(kept.subList(0, count));
    kept = count == kept.size() ? List.of() : kept.subList(count, kept.size());
  }

  @Override
  public long heldBytes() {
    return heap.heldBytes();
  }
}
