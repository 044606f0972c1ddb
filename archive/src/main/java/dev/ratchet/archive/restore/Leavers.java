package dev.ratchet.archive.restore;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.ratchet.directory.Directory;
import dev.ratchet.directory.entry.Entry;
import dev.ratchet.schema.Dn;
import dev.ratchet.state.change.Edit;
import dev.ratchet.state.change.MemberKind;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Who has left a group after a moment, and is in it again once that moment is restored. */
final class Leavers {
  private record Step(long group, long millis, boolean joins, Edit edit) {}

  /** A value is the entry that it stands for, or else its normalized text. */
  private record Place(long group, MemberKind kind, Object member) {}

  private record Shown(Place place, String name) {}

  private final List<Step> steps = new ArrayList<>();

  void add(long group, long millis, Edit edit) {
    switch (edit) {
      case Edit.Member it when it.kind().namesEntries() ->
          steps.add(new Step(group, millis, it.present(), it));
      case Edit.MemberName it -> steps.add(new Step(group, millis, it.present(), it));
      default -> {}
    }
  }

  /** One write may take a member out by name, and put it in by reference. */
  Stream<Undone.Deed> in(Directory restored) {
    Map<Place, Step> last = new HashMap<>();
    Map<Place, String> names = new HashMap<>();
    for (Step step : steps) {
      if (restored.get(step.group) instanceof Entry group
          && shown(step.edit, group, restored) instanceof Shown(Place place, String name)) {
        names.put(place, name);
        last.merge(
            place,
            step,
            (old, next) ->
                old.millis > next.millis || (old.millis == next.millis && old.joins) ? old : next);
      }
    }
    return last.entrySet().stream()
        .filter(each -> !each.getValue().joins)
        .map(each ->
            new Undone.Deed(
                each.getKey().group,
                each.getValue().millis,
                "%s removed: %s"
                    .formatted(each.getKey().kind.attribute(), names.get(each.getKey()))));
  }

  /** Null unless the restored group has that member. */
  private static @Nullable Shown shown(Edit edit, Entry group, Directory restored) {
    if (edit instanceof Edit.Member link) {
      return shown(group, link.kind(), restored.get(link.target()));
    }
    Edit.MemberName it = (Edit.MemberName) edit;
    String text = new String(it.value(), UTF_8);
    if (it.kind().namesEntries()
        && Dn.parseOrNull(text) instanceof Dn dn
        && restored.get(dn) instanceof Entry member) {
      return shown(group, it.kind(), member);
    }
    return group.hasMemberName(it.kind(), it.key())
        ? new Shown(new Place(group.id(), it.kind(), HexFormat.of().formatHex(it.key())), text)
        : null;
  }

  private static @Nullable Shown shown(Entry group, MemberKind kind, @Nullable Entry member) {
    return member != null && group.hasMember(kind, member)
        ? new Shown(new Place(group.id(), kind, member.id()), member.toString())
        : null;
  }
}
