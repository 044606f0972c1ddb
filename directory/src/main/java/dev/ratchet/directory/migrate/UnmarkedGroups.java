package dev.ratchet.directory.migrate;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.unboundid.ldap.sdk.ResultCode;
import dev.ratchet.directory.entry.Entry;
import dev.ratchet.directory.search.Cursor;
import dev.ratchet.schema.Filter;
import dev.ratchet.schema.Schema;
import dev.ratchet.schema.Types;
import dev.ratchet.state.MemberEnd;
import dev.ratchet.state.change.EntryId;
import dev.ratchet.store.Ids;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.ExecutionException;

/**
 * Gives the class by which ends are found to the groups that an earlier release imported without
 * it. Finding them reads every group.
 */
record UnmarkedGroups(Entries directory) implements Repair {
  private static final Values MARK =
      new Values(
          /* add= */ true, Types.OBJECT_CLASS.attr(), List.of(MemberEnd.CLASS.getBytes(UTF_8)));

  @Override
  public long[] suspects() {
    Ids found = new Ids();
    list(EntryId.CONFIG, found);
    list(EntryId.BASE, found);
    return found.toArray();
  }

  @Override
  public boolean mend(Entry group, Mender mender) throws InterruptedException, ExecutionException {
    return !hasEnds(group)
        || group.hasClass(MemberEnd.CLASS)
        || mender
            .make(
                new Mending(group, List.of(MARK), /* backdated= */ false, /* ifUnchanged= */ false))
            .equals(ResultCode.SUCCESS);
  }

  private static boolean hasEnds(Entry entry) {
    return entry.row().attribute(Types.MEMBER_END.name()) != null;
  }

  private void list(long top, Ids found) {
    Schema schema = directory.schema();
    Filter groups =
        new Filter.Or(
            schema.objectClasses().stream()
                .filter(each -> each.allows(Types.MEMBER) || each.allows(Types.UNIQUE_MEMBER))
                // A filter on these finds nearly the whole directory.
                .filter(each -> !each.isSuppliedPerson())
                .map(each ->
                    Filter.compile(
                        com.unboundid.ldap.sdk.Filter.equals("objectClass", each.name()), schema))
                .toList());
    Cursor cursor = directory.search(Objects.requireNonNull(directory.get(top)), groups);
    while (!cursor.done()) {
      if (cursor.next() instanceof Entry group && hasEnds(group)) {
        found.add(group.id());
      }
    }
  }
}
