package dev.ratchet.directory.recycle;

import com.unboundid.ldap.sdk.Filter;
import com.unboundid.util.StaticUtils;
import dev.ratchet.directory.Directory;
import dev.ratchet.directory.change.EntryId;
import dev.ratchet.directory.entry.Entry;
import dev.ratchet.directory.recycle.RecycleBin.Choice;
import dev.ratchet.directory.recycle.RecycleBin.Item;
import dev.ratchet.directory.search.Access;
import dev.ratchet.directory.search.Cursor;
import dev.ratchet.directory.search.Scope;
import dev.ratchet.directory.state.Deletion;
import dev.ratchet.model.Stamp;
import dev.ratchet.schema.Dn;
import dev.ratchet.schema.Rdn;
import dev.ratchet.schema.Types;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * What to bring back at and below an entry. People who left before the mistake must stay deleted,
 * so without a time this is only the last run of deletes, even if that has been undone already.
 */
public final class SubtreeChoice {
  /** A client that deletes a subtree entry by entry does not pause for longer. */
  private static final long PAUSE_MILLIS = 10_000;

  private static final int REACH_FACTOR = 16;

  /** One entry's delete. The item is null if it has been undone, which forgets its author. */
  private record Event(Stamp stamp, @Nullable Item item) {}

  private record Claim(long parent, Rdn rdn) {}

  private final Directory directory;
  private final RecycleBin bin;
  private final long top;
  private final List<Item> all;
  private final List<Item> chosen = new ArrayList<>();
  private @Nullable Instant doubtfulSince;

  /** {@code top} is a live entry, or one in the bin. */
  public SubtreeChoice(Directory directory, long top, @Nullable Instant since) {
    this.directory = directory;
    this.top = top;
    bin = new RecycleBin(directory);
    Dn name = bin.nameOf(top);
    all = bin.newest(item -> item.dn().isWithin(name) && descends(item), Integer.MAX_VALUE).items();
    if (since != null) {
      all.stream()
          .filter(item -> item.deletedMillis() >= since.toEpochMilli())
          .forEach(chosen::add);
    } else if (!all.isEmpty()) {
      chooseFrom(lastStretch());
    }
    if (bin.get(top) instanceof Item own && chosen.stream().noneMatch(item -> item.id() == top)) {
      chosen.add(own);
    }
    chosen.replaceAll(item -> item.id() == top ? bin.markedIfLost(item) : item);
  }

  /** False if neither the entry nor one below it has a delete to undo or already undone. */
  public boolean isFound() {
    return !all.isEmpty() || (directory.get(top) instanceof Entry live && live.state().undeleted());
  }

  /** The start of a run that is partly undone and cannot be told from others' deletes, or null. */
  public @Nullable Instant doubtfulSince() {
    return doubtfulSince;
  }

  /** Parents first, each under the name that it is to have. */
  public Choice choice() {
    Map<Claim, Item> holders = new HashMap<>();
    for (Item item : chosen) {
      holders.merge(claimOf(item), item, (a, b) -> b.nameStamp().beats(a.nameStamp()) ? b : a);
    }
    Set<Long> ids = chosen.stream().map(Item::id).collect(Collectors.toSet());
    Map<Long, Dn> names = new HashMap<>();
    List<Item> items = new ArrayList<>();
    for (Item item : chosen.stream().sorted(Comparator.comparingInt(i -> i.dn().size())).toList()) {
      Dn parent = ids.contains(item.parent()) ? names.get(item.parent()) : item.dn().parent();
      Item holder = holders.getOrDefault(claimOf(item), item);
      boolean lost = holder.id() != item.id();
      if (parent != null && (!lost || item.lostTo(holder))) {
        Dn dn = parent.child((lost ? item.asLoser() : item).dn().rdn());
        names.put(item.id(), dn);
        items.add(item.named(dn));
      }
    }
    return new Choice(items, all.size() - items.size());
  }

  private static Claim claimOf(Item item) {
    return new Claim(item.parent(), item.dn().rdn());
  }

  /** By IDs, since an earlier subtree may have had the same name. */
  private boolean descends(Item item) {
    long at = item.id();
    for (int level = item.dn().size(); level > 0 && at != top; level--) {
      at =
          directory.get(at) instanceof Entry live
              ? live.parentId()
              : bin.get(at) instanceof Item deleted ? deleted.parent() : EntryId.NONE;
    }
    return at == top;
  }

  /** The newest deletes with no pause between them, newest first, undone ones included. */
  private List<Event> lastStretch() {
    for (long reach = 2 * PAUSE_MILLIS; ; reach *= REACH_FACTOR) {
      long from = Math.max(0, all.getFirst().deletedMillis() - reach);
      List<Event> events = undoneSince(from);
      all.forEach(item -> events.add(new Event(item.deletion().stamp(), item)));
      events.sort(
          Comparator.<Event>comparingLong(event -> event.stamp.timeMillis())
              .thenComparingLong(event -> event.stamp.originUsn())
              .reversed());
      int end = 1;
      while (end < events.size()
          && events.get(end - 1).stamp.timeMillis() - events.get(end).stamp.timeMillis()
              <= PAUSE_MILLIS) {
        end++;
      }
      if (from == 0 || events.get(end - 1).stamp.timeMillis() - PAUSE_MILLIS >= from) {
        return events.subList(0, end);
      }
    }
  }

  /** An entry's modifyTimestamp is never before a delete that it has had, whatever the clocks. */
  private List<Event> undoneSince(long millis) {
    List<Event> undone = new ArrayList<>();
    if (directory.get(top) instanceof Entry live) {
      Filter changed =
          Filter.createGreaterOrEqualFilter(
              Types.MODIFY_TIMESTAMP.name(),
              StaticUtils.encodeGeneralizedTime(millis / 1000 * 1000));
      Cursor cursor =
          directory.search(
              live,
              Scope.SUBTREE,
              dev.ratchet.schema.Filter.compile(changed, directory.schema()),
              Access.ALL);
      while (!cursor.done()) {
        if (cursor.next() instanceof Entry entry && entry.state().undeleted()) {
          Deletion last = entry.state().deletions().getLast();
          undone.add(new Event(last.stamp(), null));
        }
      }
    }
    return undone;
  }

  /**
   * A run has one author. A tree delete takes many entries in each change, so a change of a single
   * entry is no part of one.
   */
  private void chooseFrom(List<Event> stretch) {
    Map<Stamp, Integer> sizes = new HashMap<>();
    stretch.forEach(event -> sizes.merge(event.stamp, 1, Integer::sum));
    Event last = stretch.getFirst();
    boolean tree = sizes.getOrDefault(last.stamp, 0) > 1;
    for (Event event : stretch) {
      if (!(event.item instanceof Item item) || (tree && sizes.getOrDefault(event.stamp, 0) == 1)) {
        continue;
      }
      if (last.item instanceof Item newest) {
        if (item.deletion().author() == newest.deletion().author()) {
          chosen.add(item);
        }
      } else if (!tree) {
        doubtfulSince = Instant.ofEpochMilli(stretch.getLast().stamp.timeMillis());
      } else if (event.stamp.origin().equals(last.stamp.origin())) {
        chosen.add(item);
      }
    }
  }
}
