package dev.ratchet.reconcile.undo;

import com.unboundid.ldap.sdk.LDAPException;
import dev.ratchet.directory.Directory;
import dev.ratchet.history.Event;
import dev.ratchet.history.Gap;
import dev.ratchet.history.History;
import dev.ratchet.history.Query;
import dev.ratchet.history.ValueChange;
import dev.ratchet.schema.Schema;
import dev.ratchet.schema.Types;
import dev.ratchet.state.change.MemberKind;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Semaphore;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/**
 * Reads one entry's events within a bound. A short history is read whole. Of a long one, it keeps
 * the attributes that void changes bear on, and as much from before those changes as fits.
 */
final class EventReader {
  /** Hundreds of entries are worked on at once, and each may have this much without asking. */
  private static final long SHORT_BYTES = 64 << 10;

  /** What the long histories of all undos in this process may take together. */
  private static final int LONG_KIB = (int) (Runtime.getRuntime().maxMemory() / 6 / 1024);

  private static final Semaphore FREE_KIB = new Semaphore(LONG_KIB, true);
  private static final ScopedValue<Long> ROOM = ScopedValue.newInstance();
  private static final int BYTES_AN_OBJECT = 160;

  /**
   * An undo and a server give their writes the least versions that will do, but know all before.
   */
  private static final Comparator<Event> OLDEST_FIRST =
      Comparator.comparingLong((Event event) ->
              UndoSpan.isOfUndo(event) || event.author().isServer()
                  ? Math.max(event.stamp().version(), event.stamp().timeMillis())
                  : event.stamp().version())
          .thenComparing(Event::stamp);

  /** Ends a step that needs more room than it has asked for. */
  private static final class RoomNeeded extends RuntimeException {
    private static final long serialVersionUID = 1L;

    final int kib;

    RoomNeeded(long bytes) {
      super(null, null, false, false);
      kib = (int) Math.min(LONG_KIB, 2 * bytes / 1024);
    }
  }

  private final History history;
  private final long entry;
  private final Directory directory;
  private final VoidChanges voids;
  private final long sinceMillis;

  /** The attributes that void changes bear on, and the time of the first such change. */
  private final Set<String> needed = new HashSet<>();

  private long firstVoidMillis = Long.MAX_VALUE;
  private long bytes;

  /** What lies before a gap that ended by {@code sinceMillis} may have been overwritten in it. */
  EventReader(
      History history, long entry, Directory directory, VoidChanges voids, long sinceMillis) {
    this.history = history;
    this.entry = entry;
    this.directory = directory;
    this.voids = voids;
    this.sinceMillis = sinceMillis;
  }

  /** A step that meets a long history begins again, once there is room for that. */
  static void withRoom(UndoRun.Step step) throws LDAPException {
    for (int kib = 0; ; ) {
      int taken = kib;
      if (taken > 0) {
        FREE_KIB.acquireUninterruptibly(taken);
      }
      try {
        var _ =
            ScopedValue.where(ROOM, Math.max(SHORT_BYTES, (long) taken << 10))
                .call(() -> {
                  step.take();
                  return true;
                });
        return;
      } catch (RoomNeeded more) {
        kib = more.kib;
      } finally {
        FREE_KIB.release(taken);
      }
    }
  }

  /** Only within {@link #withRoom}. */
  EntryEvents read() {
    return read(ROOM.get(), ROOM.get() < (long) LONG_KIB << 10);
  }

  EntryEvents readWithin(long room) {
    return read(room, false);
  }

  private EntryEvents read(long room, boolean mayAskForMore) {
    List<Event> events = new ArrayList<>();
    List<Gap> gaps =
        forEach(event -> {
          bytes += sizeOf(event, value -> BYTES_AN_OBJECT / 4 + value.length);
          if (voids.test(event) || mayTurn(event)) {
            EntryPast.attributesOf(event, directory.schema()).forEach(needed::add);
            firstVoidMillis = Math.min(firstVoidMillis, event.stamp().timeMillis());
          }
          if (bytes <= room) {
            events.add(event);
          }
        });
    if (bytes <= room) {
      return sorted(events, gaps);
    } else if (mayAskForMore) {
      throw new RoomNeeded(bytes);
    }
    events.clear();
    return readNeeded(room);
  }

  /** Successive replaces list the same values, which are held once. */
  private EntryEvents readNeeded(long room) {
    if (needed.stream().anyMatch(name -> MemberKind.of(name) != null)) {
      needed.add(Types.MEMBER_END.name());
    }
    needed.add(EntryPast.IDLE_LIMIT);
    Map<ByteBuffer, byte[]> held = new HashMap<>();
    UnaryOperator<List<byte[]>> once =
        values -> values.stream().map(it -> held.getOrDefault(ByteBuffer.wrap(it), it)).toList();
    List<Event> events = new ArrayList<>();
    bytes = 0;
    List<Gap> gaps =
        forEachOf(
            needed::contains,
            event -> {
              if (bytes <= room) {
                bytes +=
                    sizeOf(
                        event,
                        value ->
                            held.putIfAbsent(ByteBuffer.wrap(value), value) == null
                                ? BYTES_AN_OBJECT + value.length
                                : Long.BYTES);
              }
              if (bytes <= room) {
                events.add(event.with(event.values().stream().map(it -> it.map(once)).toList()));
              } else if (event.stamp().timeMillis() >= firstVoidMillis) {
                throw new UndoRun.UnreadableException(
                    "its changes are too many for this server's memory; use ratchet recover");
              }
            });
    return sorted(events, gaps);
  }

  /** Its adds, deletes and uses, with the changes of these attributes alone. */
  EntryEvents outline(String... attributes) {
    List<Event> events = new ArrayList<>();
    return sorted(events, forEachOf(Set.of(attributes)::contains, events::add));
  }

  /** An event that writes none of them only shows a use, so the newest of a series will do. */
  private List<Gap> forEachOf(Predicate<String> attributes, Consumer<Event> visitor) {
    boolean[] hasUse = {false};
    return forEach(whole -> {
      boolean isEdit = whole.kind() == Event.Kind.MODIFY || whole.kind() == Event.Kind.MEMBERSHIP;
      Event event =
          whole.kind() == Event.Kind.RENAME || whole.kind() == Event.Kind.MEMBERSHIP
              ? whole
              : whole.with(
                  whole.values().stream().filter(it -> attributes.test(it.attribute())).toList());
      if (!isEdit || (event.kind() == Event.Kind.MODIFY && !event.values().isEmpty())) {
        hasUse[0] = false;
        visitor.accept(event);
      } else if (!hasUse[0] && !voids.test(event) && Life.isUse(event)) {
        hasUse[0] = true;
        visitor.accept(event);
      }
    });
  }

  /** Newest first. */
  private List<Gap> forEach(Consumer<Event> visitor) {
    Schema schema = directory.schema();
    return history.forEach(
        new Query(entry, null, 0, Long.MAX_VALUE, ""),
        event -> visitor.accept(withPresentNames(event, schema)));
  }

  /** Whether it may end otherwise although it counts: by the undo of an undo, or as a removal. */
  private boolean mayTurn(Event event) {
    return event.stamp().timeMillis() >= sinceMillis
        && (voids.wasEverVoid(event) || event.values().stream().anyMatch(AbsentMembers::takesOut));
  }

  private static long sizeOf(Event event, ToLongFunction<byte[]> sizeOfValue) {
    long size = 2 * BYTES_AN_OBJECT;
    for (ValueChange change : event.values()) {
      size += BYTES_AN_OBJECT;
      for (List<byte[]> values :
          List.of(change.before(), change.after(), change.addedAgain(), change.removedAgain())) {
        for (byte[] value : values) {
          size += sizeOfValue.applyAsLong(value);
        }
      }
    }
    return size;
  }

  private EntryEvents sorted(List<Event> events, List<Gap> gaps) {
    VoidChanges known = voids.knowing(events);
    long gapEndMillis = 0;
    for (Gap gap : gaps) {
      if (gap.toMillis() < sinceMillis) {
        events.removeIf(event -> event.stamp().timeMillis() < gap.toMillis());
      } else {
        gapEndMillis = Math.max(gapEndMillis, gap.toMillis());
      }
    }
    events.sort(OLDEST_FIRST);
    return new EntryEvents(events, known, gapEndMillis);
  }

  private static Event withPresentNames(Event event, Schema schema) {
    Map<String, ValueChange> changes = new LinkedHashMap<>();
    for (ValueChange change : event.values()) {
      String name = schema.attr(change.attribute()).name();
      changes.merge(
          name,
          new ValueChange(name, change.form(), change.before(), change.after(), change.detail()),
          EventReader::joined);
    }
    return event.with(List.copyOf(changes.values()));
  }

  /** The first write under a new name also empties the old one. */
  private static ValueChange joined(ValueChange one, ValueChange other) {
    return new ValueChange(
        one.attribute(),
        Collections.max(List.of(one.form(), other.form())),
        Stream.concat(one.before().stream(), other.before().stream()).toList(),
        Stream.concat(one.after().stream(), other.after().stream()).toList(),
        other.detail());
  }
}
