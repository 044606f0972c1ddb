package dev.ratchet.directory.dynamic;

import dev.ratchet.directory.Directory;
import dev.ratchet.directory.entry.Entry;
import dev.ratchet.schema.Times;
import dev.ratchet.schema.Types;
import java.time.InstantSource;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.stream.Stream;

/**
 * The memberships that are stored although their time is up. Reads leave them out, so an end needs
 * no write and no other server to take effect. Safe for any thread.
 */
public final class EndedMembers {
  /** It holds until one of the groups changes, or the next end comes. */
  private record Known(
      Map<Long, List<MemberEnd>> ends, long nextMillis, Map<Long, Set<UUID>> ended) {}

  private final EntriesOfClass<List<MemberEnd>> groups;
  private final InstantSource clock;
  private volatile Known known = new Known(Map.of(), Times.NEVER, Map.of());

  public EndedMembers(Directory directory, InstantSource clock) {
    this.clock = clock;
    groups =
        new EntriesOfClass<>(
            directory,
            MemberEnd.CLASS,
            group -> Optional.of(endsIn(group, directory)).filter(ends -> !ends.isEmpty()));
  }

  private static List<MemberEnd> endsIn(Entry group, Directory directory) {
    return group.values(Types.MEMBER_END.attr()).stream()
        .flatMap(value -> Stream.ofNullable(MemberEnd.parse(value, directory)))
        .toList();
  }

  /** The members' entryUUIDs, by their groups' IDs. Nearly always empty. */
  @SuppressWarnings("ReferenceEquality")
  public Map<Long, Set<UUID>> now() {
    Map<Long, List<MemberEnd>> ends = groups.current().byId();
    if (ends.isEmpty()) {
      return Map.of();
    }
    Known last = known;
    long now = clock.millis();
    if (last.ends != ends || now >= last.nextMillis) {
      last = at(ends, now);
      known = last;
    }
    return last.ended;
  }

  private static Known at(Map<Long, List<MemberEnd>> ends, long now) {
    Map<Long, Set<UUID>> ended = new HashMap<>();
    long next = Times.NEVER;
    for (var group : ends.entrySet()) {
      for (MemberEnd end : group.getValue()) {
        if (end.millis() <= now) {
          ended.computeIfAbsent(group.getKey(), _ -> new HashSet<>()).add(end.member());
        } else {
          next = Math.min(next, end.millis());
        }
      }
    }
    return new Known(ends, next, ended);
  }
}
