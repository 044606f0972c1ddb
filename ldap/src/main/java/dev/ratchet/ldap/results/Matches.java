package dev.ratchet.ldap.results;

import com.unboundid.ldap.sdk.LDAPException;
import dev.ratchet.directory.Directory;
import dev.ratchet.directory.entry.Entry;
import dev.ratchet.directory.published.Dependence;
import dev.ratchet.directory.search.Access;
import dev.ratchet.directory.search.Cursor;
import dev.ratchet.directory.search.Scope;
import dev.ratchet.schema.Filter;
import dev.ratchet.security.access.ReadAccess;
import dev.ratchet.security.access.ReadTrail;
import dev.ratchet.store.RowWatch;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The entries that a search finds, across its slices and pages. Between them it keeps only IDs, and
 * reads and checks each entry again when its turn comes, so none is older than the session has
 * seen.
 */
public final class Matches {
  private static final long NONE = -1;

  /** Replaced for each page, so that a right that is taken away is gone at the next one. */
  public volatile ReadAccess access;

  /** How many entries the client has been sent, on all pages. */
  public long sent;

  /** What its filter takes. */
  public long filterBytes;

  /** That of the first page. */
  public final ReadTrail trail;

  private final Directory directory;
  private final Cursor cursor;
  private final Filter filter;
  private final long begunAtUsn;
  private @Nullable Ordering sorted;
  private long putBack = NONE;
  private @Nullable DeletedEntries deleted;

  /** Whether the live entries are over, and the deleted ones have begun. */
  private boolean inBin;

  /** Reads the last match of the bin, if that has been undeleted. */
  private @Nullable Cursor returned;

  public Matches(
      Directory directory,
      Entry base,
      Scope scope,
      Filter filter,
      ReadAccess access,
      @Nullable ServerSideSort sorter,
      boolean wantsFirstFew) {
    this.access = access;
    this.trail = access.trail();
    this.filter = filter;
    this.begunAtUsn = directory.appliedUsn();
    this.directory = directory;
    this.cursor = search(base, scope);
    this.sorted =
        sorter == null ? null : new SortedMatches(directory, filter, cursor, sorter, wantsFirstFew);
  }

  private Cursor search(Entry base, Scope scope) {
    return directory.search(
        base, scope, filter, Access.of(asked -> access.forIndexes(asked), this::passes));
  }

  /** A sort sends its entries too long after it reads them to gain from this. */
  public void expect(EntryWriter writer) {
    if (sorted == null) {
      cursor.expect(writer::shows);
    }
  }

  /** Before any other use of unsorted matches: they are to be a window of the sorted list. */
  public void list(Entry base, ServerSideSort sorter, ListWindow window) {
    sorted =
        new VirtualList(
            cursor, sorter, window, new ListChanges(base.id(), filter, sorter, access, begunAtUsn));
  }

  /**
   * Before any other use of unsorted matches: these are to follow the live ones, or replace them.
   */
  public void addDeleted(DeletedEntries entries, boolean alone) {
    inBin = alone;
    deleted = entries;
  }

  /** Moves to another window of the list. False if the list must be made anew. */
  public boolean scroll(ListWindow window, Directory directory, ReadAccess now) {
    if (sorted instanceof VirtualList list && list.moveTo(window, directory, now)) {
      sent = 0;
      return true;
    }
    return false;
  }

  public boolean quick() {
    return deleted == null && cursor.quick();
  }

  public boolean nextIsQuick() {
    return deleted == null && cursor.nextIsQuick();
  }

  public boolean done() {
    return putBack == NONE
        && (deleted != null ? deleted.done() : sorted == null ? cursor.done() : sorted.done());
  }

  /** Does a bounded amount of work. Null means "call again", unless {@link #done}. */
  public @Nullable Entry next() throws LDAPException {
    if (deleted != null && !access.followsChanges()) {
      throw DeletedEntries.needsRole();
    } else if (deleted != null && (inBin || (putBack == NONE && cursor.done()))) {
      return nextDeleted(deleted);
    } else if (putBack != NONE) {
      long id = putBack;
      putBack = NONE;
      return cursor.again(id);
    }
    Entry next = sorted == null ? cursor.next() : sorted.next(access);
    if (next != null) {
      // A scan does not ask the store for single entries.
      Dependence.shows(next.id());
    }
    return next;
  }

  /** It comes without secrets, which no filter can test either. */
  private @Nullable Entry nextDeleted(DeletedEntries bin) {
    inBin = true;
    DeletedEntries.Found found = putBack == NONE ? bin.next() : bin.inScope(putBack);
    putBack = NONE;
    if (RowWatch.CURRENT.orElse(RowWatch.NONE) instanceof Dependence dependence) {
      dependence.onEverything();
    }
    returned = found != null && found.isLive() ? search(found.entry(), Scope.BASE) : null;
    if (returned != null) {
      return returned.next();
    } else if (found == null || !access.follows(found.entry())) {
      return null;
    }
    Entry kept = found.entry();
    Entry entry = kept.without(held -> ReadAccess.secret(kept.schema().attr(held.name()).type()));
    return access.matches(filter, entry) ? entry : null;
  }

  /** See {@link Cursor#read}. The entry is the one that {@link #next} just returned. */
  public boolean read(Entry entry, Consumer<Entry> reader, Runnable undo) {
    Cursor source = inBin ? returned : cursor;
    if (source == null) {
      reader.accept(entry);
    } else if (!source.read(entry, reader, undo)) {
      return false;
    }
    if (deleted != null && !inBin) {
      deleted.passOver(entry.id());
    }
    return true;
  }

  /** Makes the entry that {@link #next} just returned the next one again. */
  public void putBack(Entry entry) {
    putBack = entry.id();
    if (deleted != null) {
      deleted.putBack(putBack);
    }
  }

  public Filter filter() {
    return filter;
  }

  public Cursor cursor() {
    return cursor;
  }

  public long heldBytes() {
    return filterBytes
        + cursor.heldBytes()
        + (sorted == null ? 0 : sorted.heldBytes())
        + (deleted == null ? 0 : deleted.heldBytes());
  }

  private boolean passes(Entry entry) {
    ReadAccess rights = access;
    return rights.entry(entry) && rights.matches(filter, entry);
  }
}
