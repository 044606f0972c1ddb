package dev.ratchet.write;

import dev.ratchet.directory.Directory;
import dev.ratchet.directory.dynamic.DynamicGroup;
import dev.ratchet.directory.dynamic.DynamicGroups;
import dev.ratchet.directory.entry.Entry;
import dev.ratchet.directory.entry.Members;
import dev.ratchet.schema.Types;
import dev.ratchet.state.EntryState;
import dev.ratchet.state.MemberLink;
import dev.ratchet.state.change.EntryId;
import dev.ratchet.state.change.MemberKind;
import dev.ratchet.write.request.Mod;
import dev.ratchet.write.request.ParsedWrite;
import dev.ratchet.write.request.WriteGuard;
import dev.ratchet.write.request.WriteOptions;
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
final class FrozenMembers {
  private static final int AT_ONCE = 10_000;

  /**
   * Every server may do this work, and a late one must not undo what clients did after the first.
   */
  private static final WriteOptions PERMISSIVE =
      new WriteOptions(null, false, false, true, false).backdated(Long.MAX_VALUE);

  private final Directory directory;
  private final Writer writer;

  FrozenMembers(Writer writer, Directory directory) {
    this.directory = directory;
    this.writer = writer;
  }

  /** False if it is worth trying again. */
  boolean removeAll() throws InterruptedException, ExecutionException {

    boolean done = true;
    for (DynamicGroup group : new DynamicGroups(directory).all()) {
      if (directory.get(group.id()) instanceof Entry entry
          && group.urls().size() == entry.values(DynamicGroup.URL).size()
          && !DynamicGroup.mayStoreMembers(
              entry.values(Types.OBJECT_CLASS.attr()), directory.schema())) {
        done &= removeFrom(entry);
      }
    }
    return done;
  }

  private boolean removeFrom(Entry group) throws InterruptedException, ExecutionException {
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
            && !edit(rule, Mod.Kind.ADD, names)) {
          return false;
        }
      }
      if (!edit(group, Mod.Kind.DELETE, names)) {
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

  private boolean edit(Entry group, Mod.Kind kind, List<byte[]> names)
      throws InterruptedException, ExecutionException {
    ParsedWrite update =
        new ParsedWrite.Modify(group.dn(), List.of(new Mod(kind, Types.MEMBER.attr(), names)));
    return writer.write(update, PERMISSIVE, WriteGuard.NONE).get().saved();
  }
}
