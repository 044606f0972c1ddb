package dev.ratchet.archive.restore;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.ratchet.directory.Directory;
import dev.ratchet.directory.entry.Entry;
import dev.ratchet.state.MemberEnd;
import dev.ratchet.state.StoredEnd;
import dev.ratchet.state.change.Edit;
import dev.ratchet.state.change.MemberKind;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;

/** The expiries that clients have given memberships after a moment, and have not taken away. */
final class Expiries {
  private record Value(long group, String stored) {}

  private record Membership(long group, long member) {}

  /** When each was written. */
  private final Map<Value, Long> set = new HashMap<>();

  /** When each membership last began. */
  private final Map<Membership, Long> begun = new HashMap<>();

  /** A removal has the stored spelling, and comes after the value that it removes. */
  void add(long group, long millis, Edit.Value edit) {
    Value value = new Value(group, new String(edit.value(), UTF_8));
    if (edit.present()) {
      set.put(value, millis);
    } else {
      set.remove(value);
    }
  }

  void add(long group, long millis, Edit.Member edit) {
    if (edit.present() && edit.began() == null) {
      begun.merge(new Membership(group, edit.target()), millis, Math::max);
    }
  }

  /** Those whose members the restored groups have. */
  Stream<Undone.Deed> in(Directory restored, Leavers members) {
    return set.entrySet().stream()
        .flatMap(each -> deed(each.getKey(), each.getValue(), restored, members));
  }

  private Stream<Undone.Deed> deed(Value value, long millis, Directory restored, Leavers members) {
    byte[] shown = StoredEnd.shown(value.stored.getBytes(UTF_8));
    if (MemberEnd.parse(shown, _ -> Optional.empty()) instanceof MemberEnd end
        && restored.get(value.group) instanceof Entry group
        && restored.get(end.member()) instanceof Entry member
        && MemberKind.OF_ENTRIES.stream()
            .anyMatch(kind -> members.holds(group, kind, member, restored))
        // A server may have swept the value away before the member was added anew.
        && begun.getOrDefault(new Membership(group.id(), member.id()), 0L)
            <= Math.max(millis, end.millis())) {
      String what = "membership set to expire at %s: %s".formatted(Plan.time(end.millis()), member);
      return Stream.of(new Undone.Deed(group.id(), millis, what));
    }
    return Stream.empty();
  }
}
