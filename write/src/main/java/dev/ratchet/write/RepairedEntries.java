package dev.ratchet.write;

import dev.ratchet.directory.Directory;
import dev.ratchet.directory.dynamic.DynamicGroup;
import dev.ratchet.directory.dynamic.DynamicGroups;
import dev.ratchet.directory.entry.Entry;
import dev.ratchet.directory.migrate.Entries;
import dev.ratchet.directory.published.PublishedState;
import dev.ratchet.directory.search.Cursor;
import dev.ratchet.directory.search.Scope;
import dev.ratchet.schema.Filter;
import dev.ratchet.schema.Types;
import org.jspecify.annotations.Nullable;

/** The directory, as {@link Repairs} read it. */
record RepairedEntries(Directory directory) implements Entries {
  @Override
  public PublishedState published() {
    return directory.published();
  }

  @Override
  public @Nullable Entry get(long id) {
    return directory.get(id);
  }

  @Override
  public Cursor search(Entry top, Filter filter) {
    return directory.search(top, Scope.SUBTREE, filter, (_, _) -> true);
  }

  @Override
  public long[] computedGroups() {
    return new DynamicGroups(directory)
        .all().stream()
            .filter(group ->
                get(group.id()) instanceof Entry entry
                    && group.urls().size() == entry.values(DynamicGroup.URL).size()
                    && !DynamicGroup.mayStoreMembers(
                        entry.values(Types.OBJECT_CLASS.attr()), schema()))
            .mapToLong(DynamicGroup::id)
            .toArray();
  }
}
