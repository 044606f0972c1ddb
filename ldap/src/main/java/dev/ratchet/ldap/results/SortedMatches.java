package dev.ratchet.ldap.results;

import com.unboundid.ldap.sdk.LDAPException;
import dev.ratchet.directory.Directory;
import dev.ratchet.directory.entry.Entry;
import dev.ratchet.directory.index.IdSet;
import dev.ratchet.directory.search.Cursor;
import dev.ratchet.directory.search.ValueOrder;
import dev.ratchet.schema.Filter;
import dev.ratchet.security.access.ReadAccess;
import dev.ratchet.store.CachedStore;
import org.jspecify.annotations.Nullable;

/**
 * A search's matches in sorted order. Two sources feed one heap: the search's own cursor, and the
 * index of the first sort key. The least row leaves once the index has passed it, or once the
 * cursor has found every match. So the index only makes rows leave sooner, and the cursor alone
 * answers for none being missed.
 *
 * <p>Nothing says in advance which source is cheaper. The cursor therefore takes steps for each
 * entry that the index gave in vain, and more the further the client reads.
 */
final class SortedMatches implements Ordering {
  /** A result this small is sorted before the index could help. */
  private static final int CURSORS_HEAD_START = 1_024;

  private static final int ROWS_FOR_ANOTHER_STEP = 256;

  /** The cursor reads neighbours together, where the index needs a block for each entry. */
  private static final int STEPS_AN_UNCACHED_ENTRY = 12;

  private final CachedStore store;
  private final Cursor cursor;
  private final ServerSideSort heap;
  private final @Nullable ValueOrder index;
  private final boolean wantsFirstFew;
  private final IdSet found = new IdSet();
  private int cursorSteps = CURSORS_HEAD_START;
  private int rowsGiven;

  /** Without {@code wantsFirstFew}, the index is read only to keep the heap within its limit. */
  SortedMatches(
      Directory directory,
      Filter filter,
      Cursor cursor,
      ServerSideSort heap,
      boolean wantsFirstFew) {
    store = directory.published().store();
    this.cursor = cursor;
    this.heap = heap;
    this.wantsFirstFew = wantsFirstFew;
    index = cursor.quick() ? null : heap.indexOfFirstKey(directory, filter);
  }

  @Override
  public boolean done() {
    return cursor.done() && heap.isEmpty();
  }

  @Override
  public @Nullable Entry next(ReadAccess access) throws LDAPException {
    if (cursor.done() || (index != null && heap.startsWithin(index))) {
      rowsGiven++;
      return cursor.again(heap.removeFirst());
    }
    boolean prefersIndex = (wantsFirstFew && cursorSteps == 0) || heap.isNearlyFull();
    if (index != null && prefersIndex && index.hasNext()) {
      long id = index.next();
      if (!found.contains(id)) {
        int steps = store.cachedRecord(id) == null ? STEPS_AN_UNCACHED_ENTRY : 1;
        if (!add(cursor.again(id), access)) {
          cursorSteps = steps + rowsGiven / ROWS_FOR_ANOTHER_STEP;
        }
      }
    } else {
      cursorSteps = Math.max(0, cursorSteps - 1);
      add(cursor.next(), access);
    }
    return null;
  }

  private boolean add(@Nullable Entry match, ReadAccess access) throws LDAPException {
    if (match == null || (index != null && !found.add(match.id()))) {
      return false;
    }
    heap.add(match, access);
    return true;
  }

  @Override
  public long heldBytes() {
    return heap.heldBytes() + (index == null ? 0 : ValueOrder.HELD_BYTES + found.heldBytes());
  }
}
