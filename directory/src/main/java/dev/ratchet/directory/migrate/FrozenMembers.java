package dev.ratchet.directory.migrate;

import com.unboundid.ldap.sdk.ResultCode;
import dev.ratchet.directory.entry.Entry;
import dev.ratchet.directory.entry.Members;
import dev.ratchet.schema.Types;
import dev.ratchet.state.EntryState;
import dev.ratchet.state.MemberLink;
import dev.ratchet.state.change.EntryId;
import dev.ratchet.state.change.MemberKind;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ExecutionException;
import java.util.stream.Gatherers;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * Removes from dynamic groups the members that an earlier release's import computed and stored. A
 * rule or policy goes by stored members, so one that such a group is in gets them itself first.
 */
record FrozenMembers(Entries directory) implements Repair {
  private static final int AT_ONCE = 10_000;

  @Override
  public long[] suspects() {
    return directory.computedGroups();
  }

  @Override
  public boolean mend(Entry entry, Mender mender) throws InterruptedException, ExecutionException {
    boolean computed =
        entry.hasUrls() && LongStream.of(suspects()).anyMatch(id -> id == entry.id());
    return !computed || removeFrom(entry, mender);
  }

  private boolean removeFrom(Entry group, Mender mender)
      throws InterruptedException, ExecutionException {
    Stream<byte[]> imported =
        LongStream.of(Members.linked(directory.published(), group, MemberKind.MEMBER).ids())
            .mapToObj(directory::get)
            .flatMap(Stream::ofNullable)
            .filter(member ->
                member.state().link(group.id(), MemberKind.MEMBER) instanceof MemberLink link
                    && link.stamp().equals(EntryState.IMPORTED))
            .map(Entry::dnBytes);
    for (List<byte[]> names : imported.gather(Gatherers.windowFixed(AT_ONCE)).toList()) {
      for (long id : holdersOf(group, new HashSet<>())) {
        if (directory.get(id) instanceof Entry rule
            && rule.isWithin(EntryId.CONFIG)
            && !edit(rule, /* add= */ true, names, mender)) {
          return false;
        }
      }
      if (!edit(group, /* add= */ false, names, mender)) {
        return false;
      }
    }
    return true;
  }

  /** At any depth, and only by values that refer to an entry, since no other gives a right. */
  private Set<Long> holdersOf(Entry member, Set<Long> found) {
    for (MemberKind kind : List.of(MemberKind.MEMBER, MemberKind.UNIQUE_MEMBER)) {
      for (long id : member.linkedGroups(kind)) {
        if (directory.get(id) instanceof Entry holder && found.add(id)) {
          holdersOf(holder, found);
        }
      }
    }
    return found;
  }

  private static boolean edit(Entry group, boolean add, List<byte[]> names, Mender mender)
      throws InterruptedException, ExecutionException {
    List<Values> edits = List.of(new Values(add, Types.MEMBER.attr(), names));
    return mender
        .make(new Mending(group, edits, /* backdated= */ true, /* ifUnchanged= */ false))
        .equals(ResultCode.SUCCESS);
  }
}
