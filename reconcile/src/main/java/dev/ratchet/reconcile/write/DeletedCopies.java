package dev.ratchet.reconcile.write;

import dev.ratchet.directory.Directory;
import dev.ratchet.directory.entry.Entry;
import dev.ratchet.directory.recycle.RecycleBin;
import dev.ratchet.directory.recycle.RecycleBin.Item;
import dev.ratchet.reconcile.api.Undo.EntryCopy;
import dev.ratchet.state.change.EntryId;
import dev.ratchet.write.request.ParsedWrite;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** What the recycle bin keeps of the copies in one request. Safe on any thread. */
public final class DeletedCopies {
  private final Directory directory;
  private final List<EntryCopy> copies;
  private @Nullable Map<UUID, Long> ids;

  public DeletedCopies(Directory directory, List<EntryCopy> copies) {
    this.directory = directory;
    this.copies = copies;
  }

  /**
   * The newest tombstone with the copy's entryUUID, under the name that it would have now. If the
   * copy had lost that name it comes back as a loser, which a tombstone of 0.4.0 does not record. A
   * name that was given since has settled that conflict.
   */
  public @Nullable Item kept(EntryCopy copy) {
    Item item =
        new RecycleBin(directory)
            .get(ids().getOrDefault(UUID.fromString(copy.uuid()), EntryId.NONE));
    return item != null
            && (copy.namedMillis() == null || copy.namedMillis() == item.nameStamp().timeMillis())
            && item.asLoser().dn().rdn().equals(Undeletes.dn(copy.dn()).rdn())
        ? item.asLoser()
        : item;
  }

  /** The key of the copy's parent, if that is live or in the bin. */
  public long idOfParent(EntryCopy copy) {
    return ids().getOrDefault(UUID.fromString(copy.parentUuid()), EntryId.NONE);
  }

  /** An entry that was added again has a new key, so this reads all of the bin, once. */
  private synchronized Map<UUID, Long> ids() {
    if (ids == null) {
      Set<UUID> wanted =
          copies.stream()
              .flatMap(copy -> Stream.of(copy.uuid(), copy.parentUuid()))
              .filter(uuid -> !uuid.isEmpty())
              .map(UUID::fromString)
              .collect(Collectors.toSet());
      Map<UUID, Long> found = new HashMap<>();
      // The live ones too, and first: any of them may be in the bin by the time that it is asked
      // for.
      for (UUID uuid : wanted) {
        if (directory.get(uuid) instanceof Entry live) {
          found.put(uuid, live.id());
        }
      }
      new RecycleBin(directory)
          .newest(item -> wanted.contains(item.uuid()), Integer.MAX_VALUE)
          .items()
          .forEach(item -> found.putIfAbsent(item.uuid(), item.id()));
      ids = found;
    }
    return ids;
  }

  /** False if the delete is too old, or the entry's parent is deleted. */
  public boolean canUndelete(Item item) {
    return new RecycleBin(directory).isWithinReach(item) && directory.get(item.parent()) != null;
  }

  public ParsedWrite.Original original(EntryCopy copy) {
    UUID uuid = UUID.fromString(copy.uuid());
    if (kept(copy) instanceof Item item) {
      return new ParsedWrite.Original(uuid, item.id(), false);
    }
    boolean recent = new RecycleBin(directory).isRecent(1000 * copy.createdSeconds());
    return new ParsedWrite.Original(uuid, copy.id(), recent && copy.id() != EntryId.NONE);
  }
}
