package dev.ratchet.reconcile.write;

import dev.ratchet.directory.Directory;
import dev.ratchet.directory.entry.EndedMembers;
import dev.ratchet.directory.entry.Entry;
import dev.ratchet.reconcile.api.EntryValue;
import dev.ratchet.schema.Attr;
import dev.ratchet.schema.Dn;
import dev.ratchet.schema.Types;
import dev.ratchet.state.MemberEnd;
import dev.ratchet.state.change.MemberKind;
import dev.ratchet.store.Ids;
import dev.ratchet.write.request.Mod;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * The ends to add and to remove, so that a group has those of a backup's copy. Each goes in the
 * write that changes its member, since a member without its end is one for good.
 */
public final class EndChanges {
  public static final Attr ENDS = Types.MEMBER_END.attr();

  private final Directory directory;
  private final Map<UUID, List<Mod>> left = new LinkedHashMap<>();
  private final Map<UUID, List<Mod>> copiedEnds = new HashMap<>();

  /** Those that are in both attributes, or move between them. Their memberships and ends go on. */
  private final Set<UUID> staying = new HashSet<>();

  private @Nullable Entry group;

  public EndChanges(Directory directory) {
    this.directory = directory;
  }

  /** {@code live} is null for a group that is to be added. */
  public void plan(List<byte[]> copied, @Nullable Entry live) {
    Map<MemberEnd, byte[]> wanted = parsed(copied);
    Map<MemberEnd, byte[]> held = parsed(live == null ? List.of() : live.values(ENDS));
    note(Mod.Kind.DELETE, held, wanted, left);
    note(Mod.Kind.ADD, wanted, held, left);
    note(Mod.Kind.ADD, wanted, Map.of(), copiedEnds);
    group = live;
  }

  /** Those that go with these changes of members. The last write also gets all others. */
  public List<Mod> take(List<Mod> members, boolean isLast) {
    List<Mod> due = new ArrayList<>();
    for (UUID member : noteMembersIn(members)) {
      if (copiedEnds.containsKey(member) || !staying.contains(member)) {
        // A removal takes a member's ends, and an add begins with none.
        left.remove(member);
        due.addAll(copiedEnds.getOrDefault(member, List.of()));
      }
    }
    if (isLast) {
      left.forEach((member, its) ->
          its.stream()
              .filter(mod -> mod.kind() == Mod.Kind.ADD || isShown(member))
              .forEach(due::add));
      left.clear();
    }
    List<Mod> mods = new ArrayList<>(2);
    for (Mod.Kind kind : List.of(Mod.Kind.DELETE, Mod.Kind.ADD)) {
      List<byte[]> values =
          due.stream()
              .filter(mod -> mod.kind() == kind)
              .flatMap(mod -> mod.values().stream())
              .toList();
      if (!values.isEmpty()) {
        mods.add(new Mod(kind, ENDS, values));
      }
    }
    return mods;
  }

  private Set<UUID> noteMembersIn(List<Mod> mods) {
    Set<UUID> members = new LinkedHashSet<>();
    for (Mod mod : mods) {
      for (byte[] value : mod.values()) {
        if (!(left.isEmpty() && copiedEnds.isEmpty())
            && Dn.parseOrNull(EntryValue.partsOf(mod.attr(), value).name()) instanceof Dn dn
            && directory.get(dn) instanceof Entry member) {
          members.add(member.uuid());
          if (isInAnother(mod.attr(), member)) {
            staying.add(member.uuid());
          }
        }
      }
    }
    return members;
  }

  private boolean isInAnother(Attr attr, Entry member) {
    return group instanceof Entry held
        && isShown(member.uuid())
        && MemberKind.OF_ENTRIES.stream()
            .anyMatch(kind -> kind != MemberKind.of(attr.name()) && held.hasMember(kind, member));
  }

  /** A member that is deleted or past its end is still stored, so its end must stay. */
  private boolean isShown(UUID member) {
    return group != null
        && directory.get(member) instanceof Entry live
        && Ids.contains(live.groups(), group.id());
  }

  private static void note(
      Mod.Kind kind,
      Map<MemberEnd, byte[]> ends,
      Map<MemberEnd, byte[]> except,
      Map<UUID, List<Mod>> into) {
    ends.forEach((end, value) -> {
      if (!except.containsKey(end)) {
        into.computeIfAbsent(end.member(), _ -> new ArrayList<>(1))
            .add(new Mod(kind, ENDS, List.of(value)));
      }
    });
  }

  private Map<MemberEnd, byte[]> parsed(List<byte[]> values) {
    Map<MemberEnd, byte[]> ends = new LinkedHashMap<>();
    for (byte[] value : values) {
      if (EndedMembers.parse(value, directory.published()) instanceof MemberEnd end) {
        ends.put(end, value);
      }
    }
    return ends;
  }
}
