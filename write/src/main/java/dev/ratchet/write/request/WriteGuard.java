package dev.ratchet.write.request;

import com.unboundid.ldap.sdk.LDAPException;
import dev.ratchet.directory.entry.Entry;
import dev.ratchet.schema.Attr;
import dev.ratchet.schema.AttributeType;
import dev.ratchet.schema.FilterTarget;
import dev.ratchet.schema.Schema;
import dev.ratchet.state.change.Edit;
import dev.ratchet.state.change.EntryId;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The caller's rights, asked about the very entries that a write will change. */
public interface WriteGuard {
  /** For a write that no access rule limits. */
  WriteGuard NONE = new PermissiveGuard() {};

  /**
   * Throws if the write may not be made where its names now lead. It is called at the start of each
   * try, and never on the replica's thread.
   */
  default void begin() throws LDAPException {}

  /**
   * Throws if the entry may not be modified, renamed or deleted as asked. It is called for each
   * entry of a tree delete, and never on the replica's thread.
   */
  void allow(Entry target) throws LDAPException;

  /** Throws if a modify of the definitions may not give this schema. It may run on any thread. */
  default void allowSchema(Schema next) throws LDAPException {}

  /** The ID of the entry that the caller is signed in as, which a tombstone keeps. */
  default long author() {
    return EntryId.NONE;
  }

  /** The same for the account, if any, that acts for the author. The history keeps it. */
  default long proxy() {
    return EntryId.NONE;
  }

  /** The last check, for a refusal that must be seen only if the write would otherwise be made. */
  default void confirm() throws Refusal {}

  /** Whether {@link #amend} looks at the entry's members, which must then be shown. */
  default boolean readsMembers() {
    return false;
  }

  /** The types of which the write may give its entry no value that another entry has. */
  default Set<AttributeType> uniqueTypes() {
    return Set.of();
  }

  /** Whether an assertion may test the attribute. It may be called on the replica's thread. */
  boolean readable(Entry entry, AttributeType type);

  /** The entry for an assertion that may lead on to other entries. */
  default FilterTarget asSeen(Entry entry) {
    return entry;
  }

  /**
   * What a modify does to the entry as the write finds it, after every write that is stamped before
   * it. It may be called more than once, on the replica's thread too, and the last call counts.
   */
  default List<Mod> amend(Entry current, List<Mod> mods) throws LDAPException {
    return mods;
  }

  /** Whether a modify that leaves the attribute without values must stamp nothing on it. */
  default boolean keepsAbsent(Entry current, Attr attr) {
    return false;
  }

  /** A checked edit as it goes into the change, which may be with a version of its own. */
  default Edit versioned(Edit edit, Entry current, long timeMillis) {
    return edit;
  }

  /**
   * Whether {@link #versioned} will put its edit of the attribute above what the entry has. The
   * change's own version then need not pass that. It is asked after {@link #amend}.
   */
  default boolean givesVersionTo(Attr attr) {
    return false;
  }

  /**
   * Edits with versions of their own, which join a modify's change. It is asked just before the
   * stamp, so it is the last that the guard hears of a write that is saved.
   */
  default List<Edit> ownEdits(Entry current, long timeMillis) {
    return List.of();
  }

  /** A modify's checked edits as they go into its change. */
  default List<Edit> complete(List<Edit> checked, Entry current, long timeMillis) {
    List<Edit> edits = new ArrayList<>(checked.size());
    for (Edit edit : checked) {
      edits.add(versioned(edit, current, timeMillis));
    }
    edits.addAll(ownEdits(current, timeMillis));
    return edits;
  }

  /** The guard of one entry of a write that has several. */
  default WriteGuard forPart(ParsedWrite part) throws LDAPException {
    return this;
  }

  /**
   * The change's version. Its stamp must beat those on what it writes, whose highest version is
   * {@code seen}.
   *
   * @param current null for an add
   */
  default long version(@Nullable Entry current, long seen, long timeMillis) {
    return Math.max(seen + 1, timeMillis);
  }
}
