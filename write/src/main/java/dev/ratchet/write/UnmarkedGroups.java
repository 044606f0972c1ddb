package dev.ratchet.write;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.ratchet.directory.Directory;
import dev.ratchet.directory.entry.Entry;
import dev.ratchet.directory.search.Cursor;
import dev.ratchet.directory.search.Scope;
import dev.ratchet.schema.Filter;
import dev.ratchet.schema.Schema;
import dev.ratchet.schema.Types;
import dev.ratchet.state.MemberEnd;
import dev.ratchet.state.change.EntryId;
import dev.ratchet.write.request.Mod;
import dev.ratchet.write.request.ParsedWrite;
import dev.ratchet.write.request.WriteGuard;
import dev.ratchet.write.request.WriteOptions;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ExecutionException;

/**
 * Gives the class by which ends are found to the groups that an earlier release imported without
 * it. Nothing stores whether that is done, so each run of a server reads every group once.
 */
final class UnmarkedGroups {
  private static final WriteOptions PERMISSIVE = new WriteOptions(null, false, false, true, false);
  private static final Mod MARK =
      new Mod(Mod.Kind.ADD, Types.OBJECT_CLASS.attr(), List.of(MemberEnd.CLASS.getBytes(UTF_8)));

  private final Directory directory;
  private final Writer writer;
  private final Set<Long> left = new HashSet<>();
  private boolean listed;

  UnmarkedGroups(Writer writer, Directory directory) {
    this.directory = directory;
    this.writer = writer;
  }

  void markAll() throws InterruptedException, ExecutionException {
    if (!listed) {
      list(EntryId.CONFIG);
      list(EntryId.BASE);
      listed = true;
    }
    for (long id : List.copyOf(left)) {
      if (!(directory.get(id) instanceof Entry group)
          || group.hasClass(MemberEnd.CLASS)
          || writer
              .write(
                  new ParsedWrite.Modify(group.dn(), List.of(MARK)),
                  PERMISSIVE.unlessRenamed(Map.of(id, group.dn())),
                  WriteGuard.NONE)
              .get()
              .saved()) {
        left.remove(id);
      }
    }
  }

  private void list(long top) {
    Schema schema = directory.schema();
    Filter groups =
        new Filter.Or(
            schema.objectClasses().stream()
                .filter(each -> each.allows(Types.MEMBER) || each.allows(Types.UNIQUE_MEMBER))
                .map(each ->
                    Filter.compile(
                        com.unboundid.ldap.sdk.Filter.equals("objectClass", each.name()), schema))
                .toList());
    Cursor cursor =
        directory.search(
            Objects.requireNonNull(directory.get(top)),
            Scope.SUBTREE,
            groups,
            (entry, _) -> entry.row().attribute(Types.MEMBER_END.name()) != null);
    while (!cursor.done()) {
      if (cursor.next() instanceof Entry group) {
        left.add(group.id());
      }
    }
  }
}
