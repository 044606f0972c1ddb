package dev.ratchet.reconcile.undo;

import dev.ratchet.directory.Directory;
import dev.ratchet.directory.entry.BoundName;
import dev.ratchet.directory.entry.Entry;
import dev.ratchet.directory.entry.NameSpans;
import dev.ratchet.directory.recycle.Tombstone;
import dev.ratchet.history.Event;
import dev.ratchet.history.History;
import dev.ratchet.history.ValueChange;
import dev.ratchet.history.ValueChange.Form;
import dev.ratchet.state.change.MemberKind;
import dev.ratchet.store.Ids;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.LongStream;

/**
 * A replace of members leaves those alone that are deleted. If only a void change had deleted one,
 * the replace would have taken it out. Safe for any thread, once all deletes are noted.
 */
final class AbsentMembers {
  private final Directory directory;
  private final History history;
  private final VoidChanges voids;

  /** By group, the entries with a void delete that it has or may have had as members. */
  private final Map<Long, Ids> byGroup = new HashMap<>();

  AbsentMembers(Directory directory, History history, VoidChanges voids) {
    this.directory = directory;
    this.history = history;
    this.voids = voids;
  }

  static boolean isReplace(ValueChange change) {
    return change.form() != Form.EDITED
        && MemberKind.of(change.attribute()) instanceof MemberKind kind
        && kind.namesEntries();
  }

  /** Returns the entry's groups that are live or in the bin. */
  long[] noteVoidDelete(long id) {
    if (!(Subject.evenIfDeleted(directory, id) instanceof Entry member)) {
      return new long[0];
    }
    Ids found = new Ids();
    member.state().links().forEach(link -> found.add(link.group()));
    if (directory.published().anyDanglingName()) {
      NameSpans texts =
          new NameSpans(directory.published().store())
              .add(member.name().normalizedRdn())
              .addFormer(id);
      MemberKind.OF_ENTRIES.forEach(kind -> texts.collect(kind, found, Integer.MAX_VALUE));
    }
    long[] groups =
        LongStream.of(found.sorted())
            .distinct()
            .filter(it -> directory.get(it) != null || Tombstone.of(directory, it) != null)
            .toArray();
    for (long group : groups) {
      byGroup.computeIfAbsent(group, _ -> new Ids()).add(id);
    }
    return groups;
  }

  /** Gives, for each replace of the group's members, those whom a void delete may have hidden. */
  Function<Word, List<byte[]>> of(long group) {
    Map<Long, EntryEvents> lives = new HashMap<>();
    long[] members = byGroup.get(group) instanceof Ids ids ? ids.toArray() : new long[0];
    return replace ->
        LongStream.of(members)
            .filter(id -> isHidden(lives.computeIfAbsent(id, this::lifeOf), replace))
            .mapToObj(id -> BoundName.of(id).bytes())
            .toList();
  }

  private EntryEvents lifeOf(long id) {
    return new EventReader(history, id, directory, voids, 0).outline();
  }

  /**
   * Clocks differ, so a replace may be dated before a delete that it has seen. One that lists all
   * that it found shows by itself whether it did.
   */
  private boolean isHidden(EntryEvents member, Word replace) {
    long millis = replace.event().stamp().timeMillis();
    boolean wouldBeDeleted = false;
    boolean isHidden = false;
    for (Event event : member.all().stream().filter(Life::isOf).toList()) {
      boolean isDelete = event.kind() == Event.Kind.DELETE;
      if (event.stamp().timeMillis() <= millis) {
        wouldBeDeleted = member.isVoid(event) ? wouldBeDeleted : isDelete;
        isHidden = isDelete;
      } else if (isDelete && replace.change().form() == Form.REPLACED) {
        isHidden |=
            voids.inForce().stream().anyMatch(it -> it.covers(event) && it.sinceMillis() <= millis);
      }
    }
    return isHidden && !wouldBeDeleted;
  }
}
