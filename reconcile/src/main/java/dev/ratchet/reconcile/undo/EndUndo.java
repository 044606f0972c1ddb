package dev.ratchet.reconcile.undo;

import dev.ratchet.directory.Directory;
import dev.ratchet.directory.entry.EndedMembers;
import dev.ratchet.directory.entry.Entry;
import dev.ratchet.directory.entry.EntryFinder;
import dev.ratchet.directory.entry.ShownEnds;
import dev.ratchet.directory.recycle.RecycleBin;
import dev.ratchet.schema.Attr;
import dev.ratchet.schema.Dn;
import dev.ratchet.schema.Types;
import dev.ratchet.state.GroupEnds;
import dev.ratchet.state.MemberEnd;
import dev.ratchet.state.MemberLink;
import dev.ratchet.state.change.EntryId;
import dev.ratchet.state.change.MemberKind;
import dev.ratchet.store.Ids;
import dev.ratchet.write.request.Mod;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.function.LongPredicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The ends that a group's members would have without the void changes. */
final class EndUndo {
  private static final Attr ENDS = Types.MEMBER_END.attr();

  private final Entry group;
  private final Directory directory;
  private final GroupEnds stored;
  private final Map<Long, List<MemberEnd>> wanted = new HashMap<>();
  private final Set<MemberEnd> byVoid = new HashSet<>(0);
  private final long nowMillis;
  private final LongPredicate isLive;

  EndUndo(Subject subject, Directory directory, long nowMillis, LongPredicate isLive) {
    this.isLive = isLive;
    group = subject.entry();
    this.directory = directory;
    this.nowMillis = nowMillis;
    stored = new ShownEnds(new EntryFinder(directory.published())).stored(group);
    if (subject.past().attribute(ENDS.name()) instanceof AttributePast past) {
      past.due().stream()
          .filter(cell -> !cell.isWanted)
          .flatMap(cell -> Stream.ofNullable(parse(cell.value)))
          .forEach(byVoid::add);
      for (byte[] value : past.wanted()) {
        if (parse(value) instanceof MemberEnd end
            && directory.get(end.member()) instanceof Entry member) {
          wanted.computeIfAbsent(member.id(), _ -> new ArrayList<>(1)).add(end);
        }
      }
    }
  }

  private @Nullable MemberEnd parse(byte[] value) {
    return EndedMembers.parse(value, directory.published());
  }

  /** Such a member would have left by now in any case. */
  boolean hasPassed(long member) {
    return wanted.getOrDefault(member, List.of()).stream()
        .anyMatch(end -> end.millis() <= nowMillis);
  }

  /** Those whom a void end has taken out, of which no server has saved a notice yet. */
  List<Entry> justEnded(MemberKind kind) {
    List<Entry> members = new ArrayList<>(0);
    for (byte[] value : byVoid.isEmpty() ? List.<byte[]>of() : group.values(ENDS)) {
      if (parse(value) instanceof MemberEnd end
          && end.millis() <= nowMillis
          && byVoid.contains(end)
          && directory.get(end.member()) instanceof Entry member
          && !hasPassed(member.id())
          && member.state().link(group.id(), kind) instanceof MemberLink link
          && link.present()) {
        members.add(member);
      }
    }
    return members;
  }

  /** The ends of returning members go in their own write, since without them they last for good. */
  List<Mod> withEnds(Mod members) {
    List<byte[]> ends =
        (wanted.isEmpty() ? Stream.<Entry>empty() : returning(members))
            .flatMap(member -> wanted.getOrDefault(member.id(), List.of()).stream())
            .map(MemberEnd::value)
            .toList();
    return ends.isEmpty() ? List.of(members) : List.of(members, new Mod(Mod.Kind.ADD, ENDS, ends));
  }

  /** The version that the write must pass, to take away the ends that its returning members had. */
  long versionOfOldEnds(Mod members) {
    return (stored.isEmpty() ? Stream.<Entry>empty() : returning(members))
        .flatMap(member -> stored.of(member.uuid()).stream())
        .mapToLong(end -> end.stamp().version())
        .reduce(0, Math::max);
  }

  private Stream<Entry> returning(Mod members) {
    return members.values().stream()
        .filter(_ -> members.kind() == Mod.Kind.ADD)
        .flatMap(name -> Stream.ofNullable(Dn.parseOrNull(name)))
        .flatMap(dn -> Stream.ofNullable(directory.get(dn)));
  }

  /** Whether the value is the end of a live entry that is no member now. */
  boolean isOfOutsider(Attr attr, byte[] value) {
    return attr.equals(ENDS)
        && parse(value) instanceof MemberEnd end
        && directory.get(end.member()) instanceof Entry member
        && !Ids.contains(member.groups(), group.id());
  }

  /**
   * The member whose end the value is, if that stays deleted. No write removes such a member, so
   * without its end an undelete would make it one for good.
   */
  @Nullable UUID deletedMember(Attr attr, byte[] value) {
    if (!attr.equals(ENDS) || !(parse(value) instanceof MemberEnd end)) {
      return null;
    }
    long id =
        directory.get(end.member()) instanceof Entry live
            ? live.id()
            : new RecycleBin(directory).withUuid(end.member().toString())
                    instanceof RecycleBin.Item kept
                ? kept.id()
                : EntryId.NONE;
    return id != EntryId.NONE && isLive.test(id) ? null : end.member();
  }
}
