package dev.ratchet.directory.published;

import dev.ratchet.model.DoubtedEntries;
import dev.ratchet.model.ReadStart;
import dev.ratchet.store.Ids;
import dev.ratchet.store.RowWatch;
import java.util.function.LongPredicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Finds the newest change that a read may depend on, so that its answer can wait until the whole
 * site shows that change. For one thread at a time.
 *
 * <p>A read depends on each entry that it asks for. That covers what it does not find: names and
 * index keys stay until their change is common and folded, so it comes upon the entry that no
 * longer matches.
 */
public final class Dependence implements RowWatch {
  /** A read of more entries that have just changed depends on all changes up to theirs. */
  private static final int MOST_CHANGED = 64;

  private final StoreHistory history;
  private final ReadStart start;
  private final PublishedState published;
  private long usn;

  /** It may depend on any change up to here, and on a later one only through {@link #changed}. */
  private long floorUsn;

  private @Nullable Ids changed;
  private boolean showsDoubt;
  private boolean ofGroups;
  private boolean ignoresOtherMembers;

  /** The changes that were common at the start are of no interest. */
  public Dependence(PublishedState published, ReadStart start) {
    this.published = published;
    history = published.history();
    this.start = start;
    usn = start.commonUsn();
    floorUsn = usn;
  }

  public <T extends @Nullable Object, X extends Throwable> T watch(
      ScopedValue.CallableOp<T, X> reads) throws X {
    return ScopedValue.where(CURRENT, this).call(reads);
  }

  /**
   * For reads that take only the names of groups, and which groups hold them. A large group always
   * has someone joining, which is nothing to its other members.
   */
  public static <T extends @Nullable Object> T ofGroups(Supplier<T> reads) {
    if (!(CURRENT.orElse(NONE) instanceof Dependence dependence) || dependence.ofGroups) {
      return reads.get();
    }
    dependence.ofGroups = true;
    try {
      return reads.get();
    } finally {
      dependence.ofGroups = false;
    }
  }

  /**
   * Says that the rest of this thread's read takes no entry's dates, and asks of a group's members
   * only whether a named one is among them. It reads that one too, and so depends on its groups.
   */
  public static void ignoreOtherMembers() {
    if (CURRENT.orElse(NONE) instanceof Dependence dependence) {
      dependence.ignoresOtherMembers = true;
    }
  }

  @Override
  public void read(long id) {
    DoubtedEntries doubted = start.doubted();
    if (!doubted.isEmpty() && !showsDoubt) {
      // Every search below a unit reads that, and takes only its name.
      showsDoubt =
          doubted.values().contains(id)
              || (!ofGroups && doubted.edited().contains(id) && isLeaf(id));
    }
    if (mayGrow()) {
      long last = history.relinkedUsn(id);
      if (!ofGroups) {
        last =
            Math.max(
                last, ignoresOtherMembers ? history.valueEditedUsn(id) : history.writtenUsn(id));
      }
      if (last > floorUsn) {
        noteChanged(id, last);
      }
    }
  }

  private boolean isLeaf(long id) {
    return ScopedValue.where(CURRENT, NONE).call(() -> published.tree().children(id, 1)).length
        == 0;
  }

  /** Says that this thread's read gives out or tests the values of an entry. */
  public static void shows(long id) {
    RowWatch watch = CURRENT.orElse(NONE);
    watch.read(id);
    if (watch instanceof Dependence dependence && !dependence.start.doubted().isEmpty()) {
      dependence.showsDoubt |= dependence.start.doubted().edited().contains(id);
    }
  }

  private void noteChanged(long id, long lastUsn) {
    usn = Math.max(usn, lastUsn);
    changed = changed == null ? new Ids() : changed;
    if (changed.size() < MOST_CHANGED) {
      changed.add(id);
    } else {
      floorUsn = usn;
    }
  }

  /** Whether it has met one of the {@link DoubtedEntries}. */
  public boolean showsDoubt() {
    return showsDoubt;
  }

  /** Whether any entry is in doubt, or has changed since what the read is known to depend on. */
  public boolean mayGrow() {
    return history.editedAtUsn() > floorUsn || !start.doubted().isEmpty();
  }

  /** The same for names and groups. */
  public boolean mayGrowByGroups() {
    return history.relinkedAtUsn() > floorUsn;
  }

  /** For a read that takes other ways to its entries, or other threads. */
  public void onEverything() {
    usn = Math.max(usn, history.editedAtUsn());
    floorUsn = usn;
  }

  /** As of the read's end. */
  public long usn() {
    return Math.max(usn, history.sweepingUsn());
  }

  /** Tells the changes that the read may show anything of, as of its end. For any thread. */
  public LongPredicate changes() {
    long anyUsn = Math.max(floorUsn, history.sweepingUsn());
    long[] ids = changed == null ? new long[0] : changed.sorted();
    return change -> change <= anyUsn || history.mayHaveWritten(change, ids);
  }

  /**
   * Whether the read may show a write that has turned out never to count, or stays in doubt. To be
   * asked once the read waits for nothing more.
   */
  public boolean restsOnPassedWrite() {
    return restsOnPassedWrite(start.commonUsn(), usn());
  }

  /** The same for a read of the entries as they were between two USNs. */
  public boolean restsOnPassedWrite(long fromUsn, long toUsn) {
    // Safety rule: reads-wait-for-doubts.
    return showsDoubt
        || (!start.passedSince().isEmpty()
            && start
                .passedSince()
                .anyShownAt(
                    fromUsn,
                    change ->
                        change > start.commonUsn() && change <= toUsn && changes().test(change)));
  }
}
