package dev.ratchet.directory.published;

import dev.ratchet.store.Ids;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLongArray;
import org.jspecify.annotations.Nullable;

/**
 * What the latest batches changed. Whatever keeps something that it read from the store notes
 * {@link PublishedState#appliedUsn} before reading, and later asks here what has happened since. A
 * batch is entered before it is written, so no reader can have seen what the history does not yet
 * hold.
 *
 * <p>Each kind of event has a ring of its own, so that a flood of one cannot push out another. An
 * answer of null means that the history no longer reaches back that far.
 */
public final class StoreHistory {
  /** A minute of 1,000 events a second, in 1.5 MB. */
  static final int CAPACITY = 1 << 16;

  private static final int RENAMES = 1 << 13;
  private static final int TOUCH_BITS = 17;
  private static final long EVERY_GROUP = -1;

  /** Entries share the slots. */
  private final AtomicLongArray lastWritten = new AtomicLongArray(1 << TOUCH_BITS);

  /** The same without the edits of a group's members by reference. */
  private final AtomicLongArray lastValueEdited = new AtomicLongArray(1 << TOUCH_BITS);

  /** The same for an entry's name, its being live, and the groups that hold it. */
  private final AtomicLongArray lastRelinked = new AtomicLongArray(1 << TOUCH_BITS);

  /** Tagged with the group. */
  private final RecentEntries memberships = new RecentEntries(CAPACITY);

  private final RecentEntries written = new RecentEntries(CAPACITY);
  private final RecentEntries renames = new RecentEntries(RENAMES);
  private final RecentEntries unindexed = new RecentEntries(CAPACITY);

  /** Each by the USN up to which its fold went, since the keys that it lost were stale by then. */
  private final RecentEntries folded = new RecentEntries(CAPACITY);

  private final RecentTexts texts = new RecentTexts();
  private final EndedTexts endedTexts = new EndedTexts(this);
  private final Version groupVersion = new Version();
  private final Version configVersion = new Version();
  private volatile long editedAtUsn;
  private volatile long relinkedAtUsn;
  private volatile long sweepingUsn;
  private volatile long allWrittenUsn;
  private volatile long unindexedAtUsn;
  private long foldedUsn;
  private volatile long unlistedAtUsn;
  private volatile long nameTakenAtUsn;
  private volatile long undeletedAtUsn;

  /** For the writer. */
  void publish(BatchEffects effects, Runnable write) {
    groupVersion.begin(effects.regroups());
    configVersion.begin(effects.configures());
    if (effects.entries().length > lastWritten.length()) {
      allWrittenUsn = effects.usn();
    } else {
      for (long id : effects.entries()) {
        lastWritten.setRelease(slot(id), effects.usn());
        if (!Ids.contains(effects.editedOnlyInMembers(), id)) {
          lastValueEdited.setRelease(slot(id), effects.usn());
        }
      }
      written.addAll(effects.usn(), EVERY_GROUP, effects.entries());
    }
    remember(effects);
    noteRelinked(effects);
    texts.add(effects.usn(), effects.texts());
    endedTexts.outdate(effects.usn(), effects.texts());
    write.run();
    groupVersion.end();
    configVersion.end();
  }

  private void noteRelinked(BatchEffects effects) {
    long usn = effects.usn();
    editedAtUsn = effects.entries().length > 0 ? usn : editedAtUsn;
    relinkedAtUsn = effects.regroups() ? usn : relinkedAtUsn;
    if (effects.reshapes()
        || effects.unlisted()
        || effects.undeletes()
        || effects.configures()
        || allWrittenUsn == usn) {
      sweepingUsn = usn;
      return;
    }
    for (long[] ids : List.of(effects.renamed(), effects.deleted())) {
      Arrays.stream(ids).forEach(id -> lastRelinked.setRelease(slot(id), usn));
    }
    for (int i = 1; i < effects.links().length; i += 2) {
      lastRelinked.setRelease(slot(effects.links()[i]), usn);
    }
  }

  /** That of the last change on which any read may depend, whichever entries it asks for. */
  long sweepingUsn() {
    return sweepingUsn;
  }

  /** That of the last batch that wrote an entry. */
  long editedAtUsn() {
    return editedAtUsn;
  }

  long relinkedAtUsn() {
    return relinkedAtUsn;
  }

  /** At least the USN of the entry's last change. */
  long writtenUsn(long id) {
    return lastWritten.get(slot(id));
  }

  /** The same, but for changes that only made other entries join or leave it. */
  long valueEditedUsn(long id) {
    return lastValueEdited.get(slot(id));
  }

  /** At least the USN at which it was last renamed or deleted, or joined or left a group. */
  long relinkedUsn(long id) {
    return lastRelinked.get(slot(id));
  }

  /** False only if the change with that USN wrote none of these sorted entries. */
  boolean mayHaveWritten(long usn, long[] sortedIds) {
    return usn <= allWrittenUsn || written.firstFromHasAny(usn, sortedIds);
  }

  /** For the writer, before a batch after which any entry may count as deleted. */
  public void noteAllChanged(long usn) {
    allWrittenUsn = usn;
  }

  /** For the writer, before a mount, whose effects do not list its entries. */
  public void noteMount(long usn, boolean renamesAny) {
    allWrittenUsn = usn;
    editedAtUsn = usn;
    nameTakenAtUsn = usn;
    if (renamesAny) {
      renames.forgetBefore(usn);
    }
  }

  /** For the writer, before these entries lose keys that have been stale since that USN. */
  @SuppressWarnings("NonAtomicVolatileUpdate") // One thread writes.
  public void noteFolded(long usn, long[] entries) {
    if (entries.length > 0) {
      foldedUsn = Math.max(foldedUsn, usn);
      folded.addAll(foldedUsn, EVERY_GROUP, entries);
      unindexedAtUsn = Math.max(unindexedAtUsn, foldedUsn);
    }
  }

  private void noteUnindexed(long usn, long[] entries) {
    if (entries.length > 0) {
      unindexed.addAll(usn, EVERY_GROUP, entries);
      unindexedAtUsn = usn;
    }
  }

  private void remember(BatchEffects effects) {
    long usn = effects.usn();
    if (effects.undeletes()) {
      undeletedAtUsn = usn;
    }
    renames.addAll(usn, EVERY_GROUP, effects.renamed());
    noteUnindexed(usn, effects.unindexed());
    if (effects.reshapes() || effects.unlisted()) {
      unlistedAtUsn = usn;
    }
    if (effects.takesNames()) {
      nameTakenAtUsn = usn;
    }
    if (effects.reshapes() || effects.links().length / 2 + effects.deleted().length > CAPACITY) {
      memberships.forgetBefore(usn);
      return;
    }
    long[] links = effects.links();
    for (int i = 0; i < links.length; i += 2) {
      memberships.add(usn, links[i], links[i + 1]);
    }
    memberships.addAll(usn, EVERY_GROUP, effects.renamed());
    memberships.addAll(usn, EVERY_GROUP, effects.deleted());
  }

  public RecentTexts texts() {
    return texts;
  }

  public EndedTexts endedTexts() {
    return endedTexts;
  }

  /** False only if the entry's record is as it was at that USN. */
  public boolean mayHaveChanged(long id, long usn) {
    return lastWritten.get(slot(id)) > usn || allWrittenUsn > usn;
  }

  /** Null too if other entries may have new names, or if the configuration has changed. */
  public long @Nullable [] writtenSince(long usn) {
    return Math.max(sweepingUsn, allWrittenUsn) > usn ? null : written.since(usn, (_, _) -> true);
  }

  /** The entries that were renamed or moved. */
  public long @Nullable [] renamedSince(long usn) {
    return renames.since(usn, (_, _) -> true);
  }

  /** The entries with IDs in [from, to) that have lost an index key through a later change. */
  public long @Nullable [] unindexedSince(long usn, long from, long to) {
    if (unindexedAtUsn <= usn) {
      return new long[0];
    }
    RecentEntries.Test within = (_, id) -> id >= from && id < to;
    return unindexed.since(usn, within) instanceof long[] atOnce
            && folded.since(usn, within) instanceof long[] later
        ? new Ids().addAll(atOnce).addAll(later).sorted()
        : null;
  }

  /** Whether entries may have other names, groups or named values with their records unchanged. */
  public boolean anyMayShowOtherwiseSince(long usn) {
    return unlistedAtUsn > usn;
  }

  /** Whether a name that had no holder may have one. */
  public boolean nameTakenSince(long usn) {
    return nameTakenAtUsn > usn;
  }

  /** The entries that may have joined or left those groups by reference. */
  public long @Nullable [] regroupedSince(long usn, Set<Long> groups) {
    return memberships.since(usn, (tag, _) -> groups.contains(tag));
  }

  /** Whether an entry that was not live may be live again. */
  public boolean undeletedSince(long usn) {
    return undeletedAtUsn > usn;
  }

  /** The entries that may have joined or left the group, and the members with new names. */
  public long @Nullable [] membersChangedSince(long usn, long group, long[] members) {
    return memberships.since(
        usn, (tag, id) -> tag == group || (tag == EVERY_GROUP && Ids.contains(members, id)));
  }

  /** How many events {@link #membersChangedSince} has ever had to remember. */
  long membershipEvents() {
    return memberships.count();
  }

  /** Rises when any entry's groups, or any name, may have changed. */
  public long groupVersion() {
    return groupVersion.get();
  }

  /** Rises when an entry outside the base changes. */
  public long configVersion() {
    return configVersion.get();
  }

  private static int slot(long id) {
    return (int) ((id * 0x9E3779B97F4A7C15L) >>> (Long.SIZE - TOUCH_BITS));
  }
}
