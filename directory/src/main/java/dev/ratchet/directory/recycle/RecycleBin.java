package dev.ratchet.directory.recycle;

import dev.ratchet.directory.Directory;
import dev.ratchet.directory.entry.Entry;
import dev.ratchet.directory.tree.Place;
import dev.ratchet.model.Stamp;
import dev.ratchet.schema.Dn;
import dev.ratchet.schema.Rdn;
import dev.ratchet.state.Deletion;
import dev.ratchet.store.Family;
import dev.ratchet.store.Keys;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.UUID;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The deleted entries that are kept whole, for one request. Each question reads all of them. */
public final class RecycleBin {
  public static final String OUT_OF_REACH =
      "an entry can be undeleted for half of tombstone-lifetime, and that has passed";

  static final Comparator<Item> NEWEST_FIRST =
      Comparator.<Item>comparingLong(item -> item.deletion.stamp().timeMillis())
          .thenComparingLong(item -> item.deletion.stamp().originUsn())
          .reversed()
          .thenComparingInt(item -> item.dn.size());

  /**
   * A deleted entry.
   *
   * @param dn the name that it would come back under. An ancestor that is not kept is shown as
   *     LostAndFound.
   * @param deletion the latest
   * @param nameStamp which decides between two entries that claim one name
   * @param firstDeletedMillis when the earliest delete that is in force was made
   */
  public record Item(
      long id,
      UUID uuid,
      long parent,
      Dn dn,
      Deletion deletion,
      Stamp nameStamp,
      long firstDeletedMillis) {
    /** Under the name that it would show as a conflict's loser. */
    public Item asLoser() {
      return named(dn.parent().child(Place.markedRdn(dn.rdn().toString(), uuid)));
    }

    /** One that was deleted before the other came is an earlier entry, and no rival. */
    boolean lostTo(Item other, Directory directory) {
      return parent == other.parent
          && keyOf(dn.rdn(), directory).equals(keyOf(other.dn.rdn(), directory))
          && other.nameStamp.beats(nameStamp)
          && firstDeletedMillis > other.nameStamp.timeMillis();
    }

    long deletedMillis() {
      return deletion.stamp().timeMillis();
    }

    Item named(Dn other) {
      return new Item(id, uuid, parent, other, deletion, nameStamp, firstDeletedMillis);
    }
  }

  /** Some entries, and how many more were left out. */
  public record Choice(List<Item> items, long others) {}

  private final Directory directory;
  private final Map<Long, Dn> parentNames = new HashMap<>();

  public RecycleBin(Directory directory) {
    this.directory = directory;
  }

  /** The name of the orphans' container, which exists only while there are some. */
  public static Dn lostAndFound(Directory directory) {
    return directory.base().child(Rdn.of("cn=LostAndFound"));
  }

  /** Equal for the RDNs that are one name by their attributes' own rules. */
  public static String keyOf(Rdn rdn, Directory directory) {
    return rdn.normalized() + "," + directory.schema().distinction(rdn);
  }

  /** Whether a large tree delete has hidden entries that have yet to reach the bin. */
  public boolean isFilling() {
    return !directory.published().anomalies().hidden().unended().isEmpty();
  }

  /** Null unless the entry is in the bin. */
  public @Nullable Item get(long id) {
    return Tombstone.of(directory, id) instanceof Tombstone kept
        ? new Item(
            id,
            kept.uuid(),
            kept.name().parent(),
            nameOf(kept.name().parent())
                .child(kept.state().marked() ? kept.markedRdn() : Rdn.of(kept.name().rdn())),
            kept.deletions().getLast(),
            kept.state().nameStamp(),
            kept.deletions().getFirst().stamp().timeMillis())
        : null;
  }

  /** The size of an entry's record, whether it is deleted or live. It is 0 if there is none. */
  public int recordBytes(long id) {
    return directory.published().store().database().length(Family.ENTRIES, Keys.number(id));
  }

  /** The deleted entry that had the name last. A conflict's loser never had it. */
  public @Nullable Item lastHolder(Dn dn) {
    List<Item> namesakes =
        newest(item -> directory.schema().isSameName(item.dn, dn), Integer.MAX_VALUE).items;
    return namesakes.stream()
        .filter(item -> item.parent == namesakes.getFirst().parent)
        .max(Comparator.comparing(Item::nameStamp))
        .orElse(null);
  }

  public @Nullable Item withUuid(String uuid) {
    return newest(item -> item.uuid.toString().equalsIgnoreCase(uuid), 1).items.stream()
        .findFirst()
        .map(this::markedIfLost)
        .orElse(null);
  }

  /** Release 0.4.0 did not mark a loser as it deleted it, but its winner's tombstone tells. */
  Item markedIfLost(Item item) {
    Predicate<Item> won =
        other -> item.lostTo(other, directory) && other.deletedMillis() >= item.deletedMillis();
    return newest(won, 1).items.isEmpty() ? item : item.asLoser();
  }

  /** Whether its delete is recent enough to be undone. */
  public boolean isWithinReach(Item item) {
    return Tombstone.of(directory, item.id) instanceof Tombstone kept
        && isRecent(kept.deletions().getFirst().stamp().timeMillis());
  }

  /** Whether no server can have purged what happened then. */
  public boolean isRecent(long timeMillis) {
    return 1000 * directory.published().nowSeconds() - timeMillis
        <= directory.tombstoneLifetime().toMillis() / 2;
  }

  /** The name of an entry that is live or in the bin. */
  public Dn nameOf(long id) {
    Dn name = parentNames.get(id);
    if (name == null) {
      // Two moves can make a cycle, which this cuts.
      name = lostAndFound(directory);
      parentNames.put(id, name);
      if (directory.getEvenIfHidden(id) instanceof Entry live) {
        name = live.dn();
      } else if (get(id) instanceof Item deleted) {
        name = deleted.dn;
      }
      parentNames.put(id, name);
    }
    return name;
  }

  /** Up to {@code max} of the entries that pass a test, newest first. */
  public Choice newest(Predicate<Item> test, int max) {
    PriorityQueue<Item> kept = new PriorityQueue<>(NEWEST_FIRST.reversed());
    long found = 0;
    for (long id : Tombstones.since(directory.published(), 0)) {
      if (get(id) instanceof Item item && test.test(item)) {
        found++;
        kept.add(item);
        if (kept.size() > max) {
          kept.remove();
        }
      }
    }
    return new Choice(kept.stream().sorted(NEWEST_FIRST).toList(), found - kept.size());
  }
}
