package dev.ratchet.ldap.results;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.ratchet.directory.Directory;
import dev.ratchet.directory.entry.Entry;
import dev.ratchet.directory.recycle.RecycleBin;
import dev.ratchet.directory.recycle.Tombstone;
import dev.ratchet.directory.recycle.Tombstones;
import dev.ratchet.directory.search.Scope;
import dev.ratchet.schema.Dn;
import dev.ratchet.security.access.ReadAccess;
import dev.ratchet.state.change.Edit;
import dev.ratchet.state.change.Op;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What the show-deleted control adds to a search: the recycle bin's entries in its scope. */
public final class DeletedEntries {
  private final Directory directory;
  private final Dn base;
  private final Scope scope;
  private long @Nullable [] ids;
  private int next;

  public DeletedEntries(Directory directory, Dn base, Scope scope) {
    this.directory = directory;
    this.base = base;
    this.scope = scope;
  }

  /** Whether a deleted entry that the caller may see has the base's name. */
  public boolean includeBase(ReadAccess access) {
    return new RecycleBin(directory).lastHolder(base) instanceof RecycleBin.Item item
        && get(item.id()) instanceof Entry entry
        && access.follows(entry);
  }

  boolean done() {
    return ids != null && next == ids.length;
  }

  /** Null means "call again", unless {@link #done}. */
  @Nullable Entry next() {
    if (ids == null) {
      ids = Tombstones.since(directory.published(), 0);
      return null;
    }
    return get(ids[next++]) instanceof Entry entry && isInScope(entry.dn()) ? entry : null;
  }

  /** Under the name that an undelete would give it. Null unless it is in the bin. */
  @Nullable Entry get(long id) {
    if (!(Tombstone.of(directory, id) instanceof Tombstone kept)) {
      return null;
    }
    Edit mark = new Edit.Replace("isDeleted", List.of("TRUE".getBytes(UTF_8)));
    return kept.asItWas()
        .after(new Op.Modify(id, List.of(mark)), kept.deletions().getLast().stamp());
  }

  long heldBytes() {
    return ids == null ? 0 : (long) Long.BYTES * ids.length;
  }

  private boolean isInScope(Dn dn) {
    int depth = dn.size() - base.size();
    return dn.isWithin(base)
        && switch (scope) {
          case BASE -> depth == 0;
          case ONE -> depth == 1;
          case SUBTREE -> true;
          case CHILDREN -> depth > 0;
        };
  }
}
