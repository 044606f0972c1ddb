package dev.ratchet.security.access;

import dev.ratchet.directory.Directory;
import dev.ratchet.directory.entry.Entry;
import dev.ratchet.directory.search.Access;
import dev.ratchet.directory.search.Cursor;
import dev.ratchet.directory.search.Scope;
import dev.ratchet.directory.sync.Baseline;
import dev.ratchet.directory.sync.ChangedEntries;
import dev.ratchet.directory.sync.Dependencies;
import dev.ratchet.schema.Filter;
import dev.ratchet.security.policy.Configuration;
import dev.ratchet.security.signin.Way;
import dev.ratchet.state.change.EntryId;
import java.time.Duration;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.PrimitiveIterator;
import java.util.Set;
import java.util.concurrent.ConcurrentSkipListSet;
import org.jspecify.annotations.Nullable;

/**
 * When time alone takes an account's secrets from their readers, as when it ends, expires or
 * becomes dormant. No change tells a feed of that. All feeds of a server share this, and do its
 * work a step at a time, so it costs nothing while no feed reads secrets. An account may be named
 * whose time has since been put off.
 */
public final class Closings {
  /** How far around the present one reading of all entries looks. It bounds the memory. */
  private static final long REACH_MILLIS = Duration.ofDays(1).toMillis();

  private static final List<Way> WAYS = List.of(Way.HASH, Way.KEY, Way.OTHER_SECRET);

  private record Closing(long millis, long account) {
    static final Comparator<Closing> ORDER =
        Comparator.comparingLong(Closing::millis).thenComparingLong(Closing::account);
  }

  /** Those after one time and up to another, as of a journal position and of these guards. */
  private record Known(
      long after, long until, long usn, List<String> guards, NavigableSet<Closing> all) {
    boolean spans(long since, long now) {
      return after <= since && now <= until;
    }

    Set<Closing> between(long since, long now) {
      return all.subSet(
          new Closing(since + 1, Long.MIN_VALUE),
          new Closing(Math.max(since, now) + 1, Long.MIN_VALUE));
    }
  }

  /** What is left to do before {@code next} holds. */
  private sealed interface Work {}

  private record Scan(Known next, Cursor entries) implements Work {}

  private record Gathering(Known next, ChangedEntries changes) implements Work {}

  private record Review(Known next, PrimitiveIterator.OfLong changed) implements Work {}

  private final Directory directory;
  private final Configuration configuration;
  private volatile @Nullable Known known;
  private @Nullable Work work;

  Closings(Directory directory, Configuration configuration) {
    this.directory = directory;
    this.configuration = configuration;
  }

  /** False if {@link #between} would give no account. It does not wait. */
  public boolean mayHaveAny(long since, long now) {
    return !(known instanceof Known held && held.spans(since, now))
        || !held.between(since, now).isEmpty();
  }

  /**
   * The accounts that close after one time and up to another, by all changes up to {@code usn}.
   * Null if it has done a little work, and must be asked again.
   */
  public synchronized long @Nullable [] between(long since, long now, long usn, ReadAccess reader) {
    Known held = known;
    boolean spans = held != null && held.spans(since, now);
    if (held != null && spans && held.usn >= usn) {
      return held.between(since, now).stream().mapToLong(Closing::account).toArray();
    }
    // A step that throws must not leave work with a gap in it.
    Work last = work;
    work = null;
    work = last != null ? step(last) : begin(spans ? held : null, since, now, reader);
    return null;
  }

  private Work begin(@Nullable Known held, long since, long now, ReadAccess reader) {
    long usn = directory.appliedUsn();
    List<String> guards = reader.guards().toList();
    if (held == null || !held.guards.equals(guards)) {
      return scan(Math.min(since, now - REACH_MILLIS), now + REACH_MILLIS, usn, guards);
    }
    var groups = new Dependencies(Filter.Constant.TRUE, _ -> false, reader::guardsSecrets);
    var all = new ChangedEntries.Content(EntryId.BASE, Scope.SUBTREE, _ -> true, _ -> true, groups);
    return new Gathering(
        new Known(held.after, held.until, usn, guards, held.all),
        new ChangedEntries(directory, all, new Baseline(held.usn + 1, Set.of())));
  }

  private Scan scan(long after, long until, long usn, List<String> guards) {
    Entry base = Objects.requireNonNull(directory.get(EntryId.BASE));
    return new Scan(
        new Known(after, until, usn, guards, new ConcurrentSkipListSet<>(Closing.ORDER)),
        directory.search(base, Scope.SUBTREE, Filter.Constant.TRUE, Access.ALL));
  }

  private @Nullable Work step(Work last) {
    return switch (last) {
      case Scan(Known next, Cursor entries) ->
          entries.done() ? finish(next) : note(entries.next(), next, last);
      case Review(Known next, PrimitiveIterator.OfLong changed) ->
          changed.hasNext() ? note(directory.get(changed.nextLong()), next, last) : finish(next);
      case Gathering(Known next, ChangedEntries changes) -> {
        if (changes.step()) {
          yield last;
        }
        yield changes.unknown()
            ? scan(next.after, next.until, next.usn, next.guards)
            : new Review(next, Arrays.stream(changes.present()).iterator());
      }
    };
  }

  private @Nullable Work finish(Known next) {
    known = next;
    return null;
  }

  private Work note(@Nullable Entry account, Known next, Work rest) {
    for (Way way : WAYS) {
      if (account != null
          && way.staysClosed(account, configuration, next.until)
          && !way.staysClosed(account, configuration, next.after)) {
        next.all.add(new Closing(closingTime(way, account, next.after, next.until), account.id()));
      }
    }
    return rest;
  }

  /** A way that stays closed never opens by time, so halving finds the moment. */
  private long closingTime(Way way, Entry account, long open, long closed) {
    long middle = open + (closed - open) / 2;
    if (middle == open) {
      return closed;
    }
    return way.staysClosed(account, configuration, middle)
        ? closingTime(way, account, open, middle)
        : closingTime(way, account, middle, closed);
  }
}
