package dev.ratchet.directory.change;

import dev.ratchet.model.Stamp;
import java.util.List;
import java.util.UUID;

/** What a change does to one entry. A tree delete is a list of {@link Delete}s. */
public sealed interface Op {
  /** See {@link EntryId}. */
  long id();

  /** entryUUID and the two timestamps are not edits: they come from here and from the stamps. */
  record Add(long id, UUID uuid, Name name, List<Edit> edits) implements Op {}

  record Modify(long id, List<Edit> edits) implements Op {}

  /** A rename or a move, with the edits that it makes to the naming attributes. */
  record Rename(long id, Name name, List<Edit> edits) implements Op {}

  record Delete(long id) implements Op {}

  /** Fixes the loss of a name conflict, for as long as the entry's name has this stamp. */
  record Mark(long id, Stamp nameStamp) implements Op {}
}
