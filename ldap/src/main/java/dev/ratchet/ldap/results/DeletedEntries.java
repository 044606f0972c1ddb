package dev.ratchet.ldap.results;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.unboundid.ldap.sdk.LDAPException;
import com.unboundid.ldap.sdk.ResultCode;
import dev.ratchet.directory.Directory;
import dev.ratchet.directory.entry.Entry;
import dev.ratchet.directory.index.IdSet;
import dev.ratchet.directory.published.PublishedState;
import dev.ratchet.directory.recycle.RecycleBin;
import dev.ratchet.directory.recycle.Tombstone;
import dev.ratchet.directory.recycle.Tombstones;
import dev.ratchet.directory.search.Scope;
import dev.ratchet.directory.tree.FormerNames;
import dev.ratchet.schema.Dn;
import dev.ratchet.security.access.ReadAccess;
import dev.ratchet.state.change.Edit;
import dev.ratchet.state.change.Op;
import dev.ratchet.store.Ids;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What the show-deleted control adds to a search, once its live entries are over: those in its
 * scope that are or have been deleted, and that it has not had.
 */
public final class DeletedEntries {
  private final Directory directory;
  private final Entry base;
  private final Scope scope;
  private final IdSet had = new IdSet();
  private long @Nullable [] ids;
  private int next;

  /** The base is live or deleted. */
  public DeletedEntries(Directory directory, Entry base, Scope scope) {
    this.directory = directory;
    this.base = base;
    this.scope = scope;
  }

  public static LDAPException needsRole() {
    return new LDAPException(
        ResultCode.INSUFFICIENT_ACCESS_RIGHTS, "deleted entries need the role reader");
  }

  /** The deleted entry that last had this name, if the caller may see it. */
  public static @Nullable Entry named(Directory directory, Dn dn, ReadAccess access) {
    return new RecycleBin(directory).lastHolder(dn) instanceof RecycleBin.Item item
            && inBin(directory, item.id()) instanceof Entry entry
            && access.follows(entry)
        ? entry
        : null;
  }

  /** For an entry that the search has had while it was live. */
  void passOver(long id) {
    had.add(id);
  }

  void putBack(long id) {
    had.remove(id);
  }

  boolean done() {
    return ids != null && next == ids.length;
  }

  /** Null means "call again", unless {@link #done}. */
  @Nullable Found next() {
    if (ids == null) {
      // In this order, an entry that is undeleted meanwhile is in one of the lists.
      long[] deleted = Tombstones.since(directory.published(), 0);
      long[] returned = new FormerNames(directory.published().store()).returned();
      ids = new Ids().addAll(deleted).addAll(returned).sorted();
      return null;
    }
    long id = ids[next++];
    return had.contains(id) ? null : inScope(id);
  }

  record Found(Entry entry, boolean isLive) {}

  /** It is read again if it may have been deleted, undeleted or renamed meanwhile. */
  @Nullable Found inScope(long id) {
    PublishedState published = directory.published();
    while (true) {
      long usn = published.appliedUsn();
      if (find(id) instanceof Found found && isInScope(found.entry.dn())) {
        return found;
      } else if (!published.history().mayHaveChanged(id, usn) && published.renamedUsn() <= usn) {
        return null;
      }
      var _ = published.betweenBatches(published::appliedUsn);
    }
  }

  private @Nullable Found find(long id) {
    return inBin(directory, id) instanceof Entry kept
        ? new Found(kept, false)
        : directory.get(id) instanceof Entry live ? new Found(live, true) : null;
  }

  /** Under the name that an undelete would give it. */
  private static @Nullable Entry inBin(Directory directory, long id) {
    if (!(Tombstone.of(directory, id) instanceof Tombstone kept)) {
      return null;
    }
    Edit mark = new Edit.Replace("isDeleted", List.of("TRUE".getBytes(UTF_8)));
    return kept.asItWas()
        .after(new Op.Modify(id, List.of(mark)), kept.deletions().getLast().stamp());
  }

  long heldBytes() {
    return had.heldBytes() + (ids == null ? 0 : (long) Long.BYTES * ids.length);
  }

  private boolean isInScope(Dn dn) {
    Dn top = (find(base.id()) instanceof Found now ? now.entry : base).dn();
    int depth = dn.size() - top.size();
    return dn.isWithin(top)
        && switch (scope) {
          case BASE -> depth == 0;
          case ONE -> depth == 1;
          case SUBTREE -> true;
          case CHILDREN -> depth > 0;
        };
  }
}
