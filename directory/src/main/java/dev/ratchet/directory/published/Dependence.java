package dev.ratchet.directory.published;

import dev.ratchet.store.RowWatch;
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
  private final StoreHistory history;
  private long usn;
  private boolean ofGroups;
  private boolean ignoresOtherMembers;

  /** Changes up to {@code commonUsn} are of no interest. */
  public Dependence(PublishedState published, long commonUsn) {
    history = published.history();
    usn = commonUsn;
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
    if (mayGrow()) {
      usn = Math.max(usn, history.relinkedUsn(id));
      if (!ofGroups) {
        usn =
            Math.max(
                usn, ignoresOtherMembers ? history.valueEditedUsn(id) : history.writtenUsn(id));
      }
    }
  }

  /** Whether any entry has changed since what the read is known to depend on. */
  public boolean mayGrow() {
    return history.editedAtUsn() > usn;
  }

  /** The same for names and groups. */
  public boolean mayGrowByGroups() {
    return history.relinkedAtUsn() > usn;
  }

  /** For a read that takes other ways to its entries, or other threads. */
  public void onEverything() {
    usn = Math.max(usn, history.editedAtUsn());
  }

  /** As of the read's end. */
  public long usn() {
    return Math.max(usn, history.sweepingUsn());
  }
}
