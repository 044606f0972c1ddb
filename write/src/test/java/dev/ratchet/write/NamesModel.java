package dev.ratchet.write;

import dev.ratchet.write.fixture.WritableStore;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** What one group's values stand for, going by the writes that a server has. */
final class NamesModel {
  static final long NOBODY = -1;

  /** An entry, or if it is {@link #NOBODY} a name in a unit. */
  record Target(long id, long unit, String rdn) {
    static Target entry(long id) {
      return new Target(id, NOBODY, "");
    }
  }

  /** {@code since} is when a rename or an undelete gave a value that target, or 0. */
  private record Meaning(Target target, long since, WritableStore movedBy) {}

  /** Only takers of the name from the time {@code from} count. Format 2 writes plain text. */
  private record Form(Target written, long from, boolean plain) {}

  private record Value(String attribute, Form form) {}

  /** {@code time} tells every event from the others. */
  private record Event<T>(T what, long time, WritableStore origin, Set<WritableStore> knownTo) {}

  private record Take(Target name, long id, boolean byAdd) {}

  private final List<Event<Take>> takes = new ArrayList<>();
  private final List<Event<Value>> adds = new ArrayList<>();
  private final List<Event<Value>> removals = new ArrayList<>();

  /** Each ends the adds that it accepts, whatever they come to stand for. */
  private final List<Event<Predicate<Event<Value>>>> endings = new ArrayList<>();

  /** The times of the moves that a server has said that it had seen. */
  private final List<Event<Long>> seenMoves = new ArrayList<>();

  private long time;

  void took(WritableStore server, Target name, long id, boolean byAdd) {
    takes.add(event(server, new Take(name, id, byAdd)));
  }

  boolean knowsTaker(WritableStore server, Target name) {
    return known(server, takes).anyMatch(take -> take.what.name.equals(name));
  }

  void add(WritableStore server, String attribute, Target target, boolean plain) {
    edited(server, attribute);
    named(server, target, plain);
    long from = knowsTaker(server, target) ? time : 0;
    adds.add(event(server, new Value(attribute, new Form(target, from, plain))));
  }

  /** It removes each form that the server shows, and the entry's own. */
  void remove(WritableStore server, String attribute, Target target) {
    List<Event<Value>> seen =
        live(server, attribute).filter(add -> meaning(server, add).target.equals(target)).toList();
    edited(server, attribute);
    named(server, target, false);
    endings.add(event(server, seen::contains));
    seen.forEach(add -> removals.add(event(server, add.what)));
    if (target.id != NOBODY) {
      removals.add(event(server, new Value(attribute, new Form(target, 0, false))));
    }
  }

  void replace(WritableStore server, String attribute, Target target) {
    long now = time;
    endings.add(event(server, add -> add.what.attribute.equals(attribute) && add.time <= now));
    add(server, attribute, target, false);
  }

  /** Entries that are deleted are among them. */
  List<Target> targets(WritableStore server, String attribute) {
    return live(server, attribute).map(add -> meaning(server, add).target).distinct().toList();
  }

  void tellAll(List<WritableStore> servers) {
    Stream.of(takes, adds, removals, endings)
        .forEach(events -> events.forEach(event -> event.knownTo().addAll(servers)));
  }

  /** An edit of the group's own record ends for good the values in it that are overruled. */
  private void edited(WritableStore server, String attribute) {
    if (!attribute.equals("member")) {
      List<Event<Value>> overruled =
          known(server, adds)
              .filter(add -> !add.what.attribute.equals("member") && isRemoved(server, add))
              .toList();
      endings.add(event(server, overruled::contains));
    }
  }

  private Stream<Event<Value>> live(WritableStore server, String attribute) {
    return known(server, adds)
        .filter(add -> add.what.attribute.equals(attribute) && !isRemoved(server, add))
        .filter(add -> known(server, endings).noneMatch(ending -> ending.what.test(add)));
  }

  private boolean isRemoved(WritableStore server, Event<Value> add) {
    Meaning added = meaning(server, add);
    return !add.what.form.plain
        && known(server, removals)
            .filter(removal ->
                removal.time > add.time
                    && !removal.what.form.plain
                    && removal.what.attribute.equals(add.what.attribute))
            .anyMatch(removal -> {
              Meaning removed = meaning(server, removal);
              return removed.equals(added)
                  || (removed.target.equals(added.target)
                      && !removal.origin.equals(add.origin)
                      && isSurelyKnown(added, removal)
                      && isSurelyKnown(removed, add));
            });
  }

  /** An edit of a value says which moves of the value's entry its server has seen. */
  private void named(WritableStore server, Target target, boolean plain) {
    known(server, takes)
        .filter(take -> !plain && take.what.id == target.id && !take.what.byAdd)
        .toList()
        .forEach(move -> seenMoves.add(event(server, move.time)));
  }

  private boolean isSurelyKnown(Meaning meaning, Event<?> write) {
    return meaning.since == 0
        || (meaning.movedBy.equals(write.origin) && write.time > meaning.since)
        || seenMoves.stream()
            .anyMatch(seen ->
                seen.what == meaning.since
                    && seen.origin.equals(write.origin)
                    && seen.time < write.time);
  }

  private Meaning meaning(WritableStore server, Event<Value> value) {
    Form form = value.what.form;
    return known(server, takes)
        .filter(take -> take.what.name.equals(form.written) && take.time > form.from)
        .findFirst()
        .map(take ->
            take.what.byAdd
                ? new Meaning(Target.entry(take.what.id), 0, null)
                : new Meaning(Target.entry(take.what.id), take.time, take.origin))
        .orElse(new Meaning(form.written, 0, null));
  }

  private <T> Event<T> event(WritableStore server, T what) {
    return new Event<>(what, ++time, server, new HashSet<>(Set.of(server)));
  }

  private static <T> Stream<Event<T>> known(WritableStore server, List<Event<T>> events) {
    return events.stream().filter(event -> event.knownTo.contains(server));
  }
}
