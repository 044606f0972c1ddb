package dev.ratchet.directory.entry;

import dev.ratchet.directory.published.PublishedState;
import dev.ratchet.directory.published.TimedGroups;
import dev.ratchet.schema.Times;
import dev.ratchet.state.GroupEnds;
import dev.ratchet.state.MemberEnd;
import java.time.Instant;
import java.time.InstantSource;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the ends of every group that has any. Reads leave out a member whose time is up, so an end
 * needs no write and no other server to take effect. A group's ends are read once after each change
 * of it, and only for a question about that group.
 */
public final class EndedMembers implements TimedGroups {
  /** It holds until a group changes or is read, or the time leaves [from, until). */
  private record Period(long version, Map<Long, Group> groups, long reads, long from, long until) {}

  private final PublishedState published;
  private final EntriesOfClass<Group> groups;
  private final InstantSource clock;
  private final AtomicLong reads = new AtomicLong();
  private final AtomicLong versions = new AtomicLong();
  private volatile Period period = new Period(0, Map.of(), 0, 0, 0);

  public EndedMembers(PublishedState published, InstantSource clock) {
    this.published = published;
    this.clock = clock;
    groups = new EntriesOfClass<>(published, MemberEnd.CLASS, id -> Optional.of(new Group(id)));
  }

  /** Where nobody has given the store a clock, as in a backup, only saved ends have come. */
  public static TimedGroups of(PublishedState published) {
    return published.timedGroups(() -> new EndedMembers(published, () -> Instant.EPOCH));
  }

  /** A client's value, in which a DN means the entry that has it now. */
  public static @Nullable MemberEnd parse(byte[] value, PublishedState published) {
    return MemberEnd.parse(
        value, dn -> Optional.ofNullable(new EntryFinder(published).entry(dn)).map(Entry::uuid));
  }

  @Override
  public Set<Long> ids() {
    return groups.current().byId().keySet();
  }

  @Override
  public GroupEnds endsOf(long group) {
    return groups.current().byId().get(group) instanceof Group known
        ? known.ends()
        : GroupEnds.NONE;
  }

  @Override
  public long nowMillis() {
    return clock.millis();
  }

  /** How often it has read all the ends of a group. */
  public long reads() {
    return reads.get();
  }

  /** No answer rests on the ends of a group that has not been read. */
  @Override
  @SuppressWarnings("ReferenceEquality")
  public long version() {
    Map<Long, Group> all = groups.current().byId();
    if (all.isEmpty()) {
      return 0;
    } else if (!published.knowsTime.getAsBoolean()) {
      return versions.incrementAndGet();
    }
    Period last = period;
    long read = reads.get();
    long now = clock.millis();
    if (last.groups == all && last.reads == read && last.from <= now && now < last.until) {
      return last.version;
    }
    long from = Long.MIN_VALUE;
    long until = Times.NEVER;
    for (Group group : all.values()) {
      if (group.ends instanceof GroupEnds ends) {
        int come = ends.countUpTo(now);
        if (come > 0) {
          from = Math.max(from, ends.all().get(come - 1).end().millis());
        }
        if (come < ends.all().size()) {
          until = Math.min(until, ends.all().get(come).end().millis());
        }
      }
    }
    Period next = new Period(versions.incrementAndGet(), all, read, from, until);
    period = next;
    return next.version;
  }

  /** One group, until it changes. */
  private final class Group {
    private final long id;
    private volatile @Nullable GroupEnds ends;
    private volatile long checkedUsn;

    Group(long id) {
      this.id = id;
    }

    GroupEnds ends() {
      return ends instanceof GroupEnds known
              && (known.unread().isEmpty() || checkedUsn == published.seenUsn())
          ? known
          : read();
    }

    /** An imported end may name an entry that is added later. */
    private synchronized GroupEnds read() {
      long usn = published.appliedUsn();
      ShownEnds reader = new ShownEnds(new EntryFinder(published));
      GroupEnds known = ends;
      if (known == null || known.unread().stream().anyMatch(reader::canRead)) {
        known =
            reader.lookup().evenIfHidden(id) instanceof Entry group
                ? reader.stored(group)
                : GroupEnds.NONE;
        ends = known;
        reads.incrementAndGet();
      }
      checkedUsn = usn;
      return known;
    }
  }
}
