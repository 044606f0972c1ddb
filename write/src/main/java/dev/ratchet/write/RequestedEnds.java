package dev.ratchet.write;

import com.unboundid.ldap.sdk.ResultCode;
import dev.ratchet.directory.entry.EndedMembers;
import dev.ratchet.state.GroupEnds;
import dev.ratchet.state.MemberEnd;
import dev.ratchet.state.StoredEnd;
import dev.ratchet.write.request.Mod;
import dev.ratchet.write.request.Refusal;
import dev.ratchet.write.request.ValueList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Plays a request's modifications of ratchetMemberEnd on the ends that the group shows. */
final class RequestedEnds {
  private final Reads reads;
  private final GroupEnds held;
  private final Predicate<StoredEnd> shown;
  private final Map<UUID, Set<MemberEnd>> wanted = new LinkedHashMap<>();
  private final Set<UUID> added = new HashSet<>();
  private boolean replaced;

  RequestedEnds(Reads reads, GroupEnds held, Predicate<StoredEnd> shown) {
    this.reads = reads;
    this.held = held;
    this.shown = shown;
  }

  /** A member's new end takes the place of its old one. */
  void play(Mod mod, boolean permissive) throws Refusal {
    if (mod.kind() == Mod.Kind.REPLACE || mod.values().isEmpty()) {
      replaced = true;
      added.clear();
      wanted.clear();
      held.all().forEach(end -> wanted.put(end.end().member(), new HashSet<>()));
    }
    Map<UUID, Set<MemberEnd>> given = new LinkedHashMap<>();
    for (byte[] value : mod.values()) {
      if (!(EndedMembers.parse(value, reads.directory().published()) instanceof MemberEnd end)) {
        throw Refusal.of(ResultCode.CONSTRAINT_VIOLATION, MemberEnd.SYNTAX);
      } else if (mod.kind() != Mod.Kind.DELETE) {
        given.computeIfAbsent(end.member(), _ -> new HashSet<>()).add(end);
      } else if (!wanted.computeIfAbsent(end.member(), this::shownOf).remove(end) && !permissive) {
        throw ValueList.noSuchValue(mod.attr());
      }
    }
    wanted.putAll(given);
    if (mod.kind() == Mod.Kind.ADD) {
      added.addAll(given.keySet());
    }
  }

  private Set<MemberEnd> shownOf(UUID member) {
    return held.of(member).stream()
        .filter(shown)
        .map(StoredEnd::end)
        .collect(Collectors.toCollection(HashSet::new));
  }

  /** Those of whose ends it says anything. */
  Set<UUID> members() {
    return wanted.keySet();
  }

  /** The member's ends afterwards, or null if it leaves them alone. */
  @Nullable Set<MemberEnd> of(UUID member) {
    return wanted.get(member);
  }

  /** An add is stamped even if it changes nothing. What a replace only writes back is not. */
  boolean adds(UUID member) {
    return added.contains(member);
  }

  boolean replacesAll() {
    return replaced;
  }
}
