package dev.ratchet.directory.recycle;

import dev.ratchet.directory.Directory;
import dev.ratchet.directory.entry.Entry;
import dev.ratchet.directory.recycle.RecycleBin.Choice;
import dev.ratchet.directory.recycle.RecycleBin.Item;
import dev.ratchet.schema.Dn;
import dev.ratchet.state.change.EntryId;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * What to bring back at and below an entry. People who left before the mistake must stay deleted,
 * so without a time this is only the {@link LastTreeDelete}, even if that has been undone already.
 */
public final class SubtreeChoice {
  private record Claim(long parent, String key) {}

  private final Directory directory;
  private final RecycleBin bin;
  private final long top;
  private final List<Item> all;
  private final List<Item> chosen = new ArrayList<>();
  private boolean needsTime;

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
      Optional<List<Item>> tree = new LastTreeDelete(directory, top, all).items();
      needsTime = tree.isEmpty();
      tree.ifPresent(chosen::addAll);
    }
    if (!needsTime
        && bin.get(top) instanceof Item own
        && chosen.stream().noneMatch(item -> item.id() == top)) {
      chosen.add(own);
    }
    chosen.replaceAll(item -> item.id() == top ? bin.markedIfLost(item) : item);
  }

  /** False if neither the entry nor one below it has a delete to undo or already undone. */
  public boolean isFound() {
    return !all.isEmpty() || (directory.get(top) instanceof Entry live && live.state().undeleted());
  }

  /** The deletes among which only a time can choose, newest first. None if the choice is made. */
  public List<Item> undecided() {
    return needsTime ? all : List.of();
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
      if (parent != null && (!lost || item.lostTo(holder, directory))) {
        Dn dn = parent.child((lost ? item.asLoser() : item).dn().rdn());
        names.put(item.id(), dn);
        items.add(item.named(dn));
      }
    }
    return new Choice(items, all.size() - items.size());
  }

  private Claim claimOf(Item item) {
    return new Claim(item.parent(), RecycleBin.keyOf(item.dn().rdn(), directory));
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
}
