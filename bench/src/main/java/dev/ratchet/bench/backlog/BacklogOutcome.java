package dev.ratchet.bench.backlog;

import dev.ratchet.bench.history.Event;
import dev.ratchet.bench.history.History;
import dev.ratchet.bench.history.Key;
import dev.ratchet.bench.history.Verdict;
import dev.ratchet.bench.hospital.Hospital;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Holds a whole replica against what a backlog must leave. Comparing replicas is not enough, since
 * they all take a backlog in by the same code.
 */
public final class BacklogOutcome {
  private static final int LISTED = 20;

  private final Backlog backlog;

  /** By user, the last version of the password, or 0. */
  private final long[] versions;

  private final BitSet coversEdited = new BitSet();
  private final BitSet coversDue = new BitSet();
  private final BitSet coversFound = new BitSet();

  /** Whether each device must be present. One that is found is taken out. */
  private final Map<Long, Boolean> devices = new HashMap<>();

  private final List<String> violations = new ArrayList<>();
  private long wrong;

  public BacklogOutcome(Hospital hospital, Backlog backlog) {
    this.backlog = backlog;
    versions = new long[hospital.users()];
    BacklogWrites writes = new BacklogWrites(hospital, backlog);
    for (long index = 0; index < backlog.changes(); index++) {
      BacklogWrites.Write write = writes.at(index);
      switch (write.key().kind()) {
        case PASSWORD -> versions[(int) write.owner()] = write.value();
        case COVER -> {
          coversEdited.set((int) write.owner());
          coversDue.set((int) write.owner(), write.value() == Key.PRESENT);
        }
        case DEVICE -> devices.put(write.key().number(), write.value() == Key.PRESENT);
      }
    }
  }

  /**
   * Leaves out what clients did to a key before the backlog wrote it. Behind a cut a session may
   * still read a membership as it was, until it has read the backlog's value or written its own.
   */
  public History withoutOverwritten(History history) {
    Set<Map.Entry<Long, Key>> current = new HashSet<>();
    List<Event> standing = new ArrayList<>();
    for (Event event : history.events()) {
      Map.Entry<Long, Key> view = Map.entry(event.session(), event.key());
      if (!wrote(event.key())) {
        standing.add(event);
      } else if (event.micros() >= backlog.madeMicros()
          && (current.contains(view) || !readsReplacedCover(event))) {
        current.add(view);
        standing.add(event);
      }
    }
    return new History(standing, history.identities(), history.rejoins());
  }

  private boolean readsReplacedCover(Event event) {
    return event.type() == Event.Type.READ
        && event.key().kind() == Key.Kind.COVER
        && coversDue.get((int) event.key().number()) != (event.value() == Key.PRESENT);
  }

  private boolean wrote(Key key) {
    return switch (key.kind()) {
      case PASSWORD -> versions[(int) key.number()] != 0;
      case COVER -> coversEdited.get((int) key.number());
      case DEVICE -> devices.containsKey(key.number());
    };
  }

  /** Takes each password's version, and each cover duty and device that is present. */
  public void found(Key key, long value) {
    switch (key.kind()) {
      case PASSWORD -> {
        long due = key.number() < versions.length ? versions[(int) key.number()] : 0;
        if (due != 0 && !backlog.allowsVersion(due, value)) {
          differs(key, due, value);
        }
      }
      case COVER -> coversFound.set((int) key.number());
      case DEVICE -> {
        if (Boolean.FALSE.equals(devices.remove(key.number()))) {
          differs(key, Key.ABSENT, value);
        }
      }
    }
  }

  /** {@code followed} has the keys that clients have used since, which the history answers for. */
  public Verdict verdict(Set<Key> followed) {
    coversEdited.stream()
        .filter(user -> coversDue.get(user) != coversFound.get(user))
        .mapToObj(user -> new Key(Key.Kind.COVER, user))
        .filter(key -> !followed.contains(key))
        .forEach(key -> {
          boolean due = coversDue.get((int) key.number());
          differs(key, due ? Key.PRESENT : Key.ABSENT, due ? Key.ABSENT : Key.PRESENT);
        });
    devices.forEach((number, due) -> {
      if (due) {
        differs(new Key(Key.Kind.DEVICE, number), Key.PRESENT, Key.ABSENT);
      }
    });
    if (wrong > LISTED) {
      violations.add("and %,d more".formatted(wrong - LISTED));
    }
    String evidence = "all that %,d generated changes leave".formatted(backlog.changes());
    return new Verdict("Backlog", evidence, violations);
  }

  private void differs(Key key, long due, long found) {
    if (++wrong <= LISTED) {
      violations.add(
          "%s was left as %s, but is %s".formatted(key, key.describe(due), key.describe(found)));
    }
  }
}
