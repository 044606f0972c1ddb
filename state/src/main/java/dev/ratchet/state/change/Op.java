package dev.ratchet.state.change;

import dev.ratchet.model.Stamp;
import java.util.List;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** What a change does to one entry. A small tree delete is a list of {@link Delete}s. */
public sealed interface Op {
  /** See {@link EntryId}. */
  long id();

  /** entryUUID and the two timestamps are not edits: they come from here and from the stamps. */
  record Add(long id, UUID uuid, Name name, List<Edit> edits) implements Op {}

  record Modify(long id, List<Edit> edits) implements Op {}

  /**
   * A rename or a move, with the edits that it makes to the naming attributes.
   *
   * @param given for an undelete that only claims the name again, the stamp with which the entry
   *     got it. Any rename that beats that stamp decides the name.
   */
  record Rename(long id, Name name, List<Edit> edits, @Nullable Stamp given) implements Op {
    public Rename(long id, Name name, List<Edit> edits) {
      this(id, name, edits, null);
    }

    public Rename with(List<Edit> other) {
      return new Rename(id, name, other, given);
    }
  }

  /**
   * A delete with an author leaves a tombstone that keeps the entry. Format 1 has no author, and
   * its tombstone keeps nothing.
   *
   * @param author the ID of the entry that the client was signed in as
   * @param tree the stamp of the {@link HideTree} that it carries out, if any
   * @param ownStamp whether it is a delete in its own right, which an undelete must have seen.
   *     Under format 4 even a step of a tree delete is.
   */
  record Delete(long id, @Nullable Long author, @Nullable Stamp tree, boolean ownStamp)
      implements Op {
    public Delete(long id, @Nullable Long author, @Nullable Stamp tree) {
      this(id, author, tree, true);
    }

    public Delete(long id, @Nullable Long author) {
      this(id, author, null);
    }

    public Delete(long id) {
      this(id, null);
    }
  }

  /**
   * Begins a tree delete that is too large for one change. Its entries and all below them are
   * hidden from now on. Later changes delete them from the leaves up, and the top's delete ends the
   * hiding.
   *
   * @param deletes how many the top has had so far
   * @param proxy the account, if any, that acts for the author
   * @param entries all that it deletes, with the top. Format 4 lists none: it takes whatever its
   *     steps find below the top, and ends with any further delete of that.
   */
  record HideTree(long id, long author, int deletes, long proxy, IdRanges entries) implements Op {
    public HideTree(long id, long author, int deletes) {
      this(id, author, deletes, EntryId.NONE, IdRanges.NONE);
    }

    public boolean isListed() {
      return !entries.isEmpty();
    }

    /** Whether it hides the entry, wherever that is. */
    public boolean names(long entry) {
      return entry == id || entries.contains(entry);
    }
  }

  /** Cancels exactly these deletes. A {@link Rename} in the same change claims the name again. */
  record Undelete(long id, List<Stamp> deletes) implements Op {}

  /**
   * The entry gives up a DN under format 2, which ends every earlier member value that has that DN
   * as text.
   *
   * @param dnHash the {@link Removals#hash} of its normal form. With a comma in front, that stands
   *     for every DN below the entry.
   */
  record Vacate(long id, long dnHash) implements Op {}

  /**
   * The entry gives up a name, or is renamed to it. Values that hold that name as text go on
   * standing for this entry.
   *
   * @param since the version at which it took a name that it gives up
   */
  record HeldName(long id, Name name, long since, Event event) implements Op {
    /** The order is part of the format. */
    public enum Event {
      DELETE,
      RENAME,
      RENAME_OF_CONTAINER,
      /** A rename on another server may take it away again, without ever having seen it. */
      TAKE,
      /** It gives up a name that a conflict or a cycle of moves had kept it from showing. */
      LOSS,
      /** It is added by a server that knows of no earlier add under format 3. */
      FIRST_ADD,
      /** It is undeleted. */
      RETURN,
      /** It comes as a conflict's loser, so its claim from {@code since} takes no value. */
      NO_HOLDER,
      /** It takes a name with invisible characters, and its server knows of no look-alike. */
      SOLE_NAME,
      /** Later changes carry members that it had at the delete of version {@code since}. */
      MEMBERS_FOLLOW,
      /** This change carries the last of them. */
      MEMBERS_END,
      /** It is renamed or deleted by a server that knows of no earlier such record. */
      FIRST_RENAME
    }
  }

  /**
   * Part of another server's state of the entry, with the stamps that it has there. An undelete
   * carries these, for servers that have purged the tombstone.
   *
   * @param state encoded as a stored record is
   */
  record Merge(long id, byte[] state, List<StampedName> names) implements Op {}

  /** The last word on a member value that is kept as a name. */
  record StampedName(Edit.MemberName edit, Stamp stamp) {}

  /** Fixes the loss of a name conflict, for as long as the entry's name has this stamp. */
  record Mark(long id, Stamp nameStamp) implements Op {}
}
