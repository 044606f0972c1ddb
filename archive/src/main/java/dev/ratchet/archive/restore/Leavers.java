package dev.ratchet.archive.restore;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.ratchet.directory.Directory;
import dev.ratchet.directory.entry.Entry;
import dev.ratchet.directory.entry.MemberText;
import dev.ratchet.directory.entry.Members;
import dev.ratchet.schema.Dn;
import dev.ratchet.state.change.Edit;
import dev.ratchet.state.change.EntryId;
import dev.ratchet.state.change.MemberKind;
import java.util.HashMap;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Who has left a group after a moment, and is in it again once that moment is restored. */
final class Leavers {
  private record Step(long group, long millis, boolean joins, Edit edit) {}

  /** A value is the entry that it stands for, or else its normalized text. */
  private record Place(long group, MemberKind kind, Object member) {}

  private record Shown(Place place, String name) {}

  /** The last for each stored value, so that they do not grow with the number of writes. */
  private final Map<Place, Step> steps = new HashMap<>();

  /** The restored groups' values that are kept as text, by their keys and by their entries. */
  private final Map<Place, MemberText> texts = new HashMap<>();

  private final Set<Long> groupsRead = new HashSet<>();

  void add(long group, long millis, Edit edit) {
    switch (edit) {
      case Edit.Member it when it.kind().namesEntries() ->
          steps.merge(
              new Place(group, it.kind(), it.target()),
              new Step(group, millis, it.present(), it),
              Leavers::later);
      case Edit.MemberName it ->
          steps.merge(
              placeOf(group, it), new Step(group, millis, it.present(), it), Leavers::later);
      default -> {}
    }
  }

  /** One write may take a member out by name, and put it in by reference. */
  private static Step later(Step old, Step next) {
    return old.millis > next.millis || (old.millis == next.millis && old.joins) ? old : next;
  }

  private static Place placeOf(long group, Edit.MemberName text) {
    return new Place(group, text.kind(), HexFormat.of().formatHex(text.key()));
  }

  Stream<Undone.Deed> in(Directory restored) {
    Map<Place, Step> last = new HashMap<>();
    Map<Place, String> names = new HashMap<>();
    for (Step step : steps.values()) {
      if (restored.get(step.group) instanceof Entry group
          && shown(step.edit, group, restored) instanceof Shown(Place place, String name)) {
        names.put(place, name);
        last.merge(place, step, Leavers::later);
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
  private @Nullable Shown shown(Edit edit, Entry group, Directory restored) {
    if (edit instanceof Edit.Member link) {
      return shown(group, link.kind(), restored.get(link.target()), restored);
    }
    Edit.MemberName it = (Edit.MemberName) edit;
    Place place = placeOf(group.id(), it);
    if (text(place, group, restored) instanceof MemberText text) {
      return new Shown(
          text.member() == EntryId.NONE ? place : new Place(group.id(), it.kind(), text.member()),
          new String(text.shown(), UTF_8));
    }
    return it.kind().namesEntries() && Dn.parseOrNull(it.value()) instanceof Dn dn
        ? shown(group, it.kind(), restored.get(dn), restored)
        : null;
  }

  private @Nullable Shown shown(
      Entry group, MemberKind kind, @Nullable Entry member, Directory restored) {
    return member != null && holds(group, kind, member, restored)
        ? new Shown(new Place(group.id(), kind, member.id()), member.toString())
        : null;
  }

  /** By reference, or by a name that was written before the entry existed. */
  boolean holds(Entry group, MemberKind kind, Entry member, Directory restored) {
    return group.hasMember(kind, member)
        || text(new Place(group.id(), kind, member.id()), group, restored) != null;
  }

  private @Nullable MemberText text(Place place, Entry group, Directory restored) {
    if (groupsRead.add(group.id())) {
      for (MemberKind kind : MemberKind.values()) {
        Members.named(
            restored.published(),
            group,
            kind,
            text -> {
              texts.put(placeOf(group.id(), text.value()), text);
              texts.put(new Place(group.id(), kind, text.member()), text);
              return true;
            });
      }
    }
    return texts.get(place);
  }
}
