package dev.ratchet.directory.dynamic;

import dev.ratchet.directory.Directory;
import dev.ratchet.directory.entry.EntriesOfClass;
import dev.ratchet.schema.Types;
import dev.ratchet.state.change.EntryId;
import dev.ratchet.store.RowWatch;
import java.util.Collection;
import java.util.Optional;

/** A directory's dynamic groups as they are now. Safe for any thread. */
public final class DynamicGroups {
  private final Directory directory;
  private final EntriesOfClass<DynamicGroup> entries;

  public DynamicGroups(Directory directory) {
    this.directory = directory;
    entries =
        new EntriesOfClass<>(
            directory.published(),
            DynamicGroup.CLASS,
            id ->
                Optional.ofNullable(directory.getEvenIfHidden(id))
                    .filter(entry -> entry.isWithin(EntryId.BASE) && entry.hasUrls())
                    .filter(entry ->
                        DynamicGroup.isAmong(
                            entry.values(Types.OBJECT_CLASS.attr()), entry.schema()))
                    .map(entry -> new DynamicGroup(entry, directory)));
  }

  Directory directory() {
    return directory;
  }

  /** True in most directories, whose reads then cost nothing more. */
  public boolean isEmpty() {
    return entries.current().listed().length == 0;
  }

  /** Of all their URLs, as {@link MemberUrl#size} counts. */
  public long size() {
    return entries.current().byId().values().stream().mapToLong(DynamicGroup::size).sum();
  }

  /** The calling read comes to depend on each of them, since any may have just lost a member. */
  public Collection<DynamicGroup> all() {
    EntriesOfClass.Known<DynamicGroup> now = entries.current();
    RowWatch watch = RowWatch.CURRENT.orElse(RowWatch.NONE);
    for (long id : now.listed()) {
      watch.read(id);
    }
    return now.byId().values();
  }
}
