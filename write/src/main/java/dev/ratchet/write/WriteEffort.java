package dev.ratchet.write;

import dev.ratchet.directory.Directory;
import dev.ratchet.directory.entry.Entry;
import dev.ratchet.state.change.MemberKind;
import dev.ratchet.write.request.Mod;
import dev.ratchet.write.request.ParsedWrite;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Judges how much work a write's check is, which decides on which thread it may run. */
final class WriteEffort {
  /** More values than this take over a millisecond, which is too long for a network thread. */
  private static final int MAX_INLINE_VALUES = 128;

  /** Counting a larger entry's values is itself too much for a network thread. */
  private static final int MAX_INLINE_ENTRY_BYTES = 16 << 10;

  /** An edit passes over all of an attribute's values, and so many take some milliseconds. */
  private static final int MANY_STORED_VALUES = 2048;

  private static final int MAX_INLINE_CHILDREN = 16;

  private WriteEffort() {}

  /** Whether the calling thread may check it, though others wait for that thread. */
  static boolean isSlight(WriteJob job, Directory directory) {
    return !asksForMuch(job, directory)
        && !(directory.get(job.update().dn()) instanceof Entry target && isLarge(target));
  }

  /** Whether it may take so long that other writes should not queue behind it. */
  static boolean isBulky(WriteJob job, Directory directory) {
    return job.update() instanceof ParsedWrite.Rename
        || asksForMuch(job, directory)
        || crowdedTarget(job, directory) != null;
  }

  /** The entry that it is about, if that {@link #hasManyValues}. */
  static @Nullable Entry crowdedTarget(WriteJob job, Directory directory) {
    return directory.get(job.update().dn()) instanceof Entry target && hasManyValues(target)
        ? target
        : null;
  }

  static boolean hasManyValues(Entry entry) {
    return isLarge(entry)
        && entry.state().attributes().stream()
                .mapToInt(attribute -> attribute.values().size())
                .sum()
            > MANY_STORED_VALUES;
  }

  private static boolean isLarge(Entry entry) {
    return entry.storedBytes() > MAX_INLINE_ENTRY_BYTES;
  }

  private static boolean isShallow(Entry top, Directory directory) {
    long[] children = directory.children(top.id(), MAX_INLINE_CHILDREN + 1);
    return children.length <= MAX_INLINE_CHILDREN
        && Arrays.stream(children).allMatch(id -> directory.children(id, 1).length == 0);
  }

  private static boolean asksForMuch(WriteJob job, Directory directory) {
    if (job.update() instanceof ParsedWrite.Rename rename) {
      // A move may have to find how many levels lie below the entry.
      return directory.get(rename.dn()) instanceof Entry top && !isShallow(top, directory);
    }
    if (job.update() instanceof ParsedWrite.Joint joint) {
      return joint.parts().size() > 1;
    }
    int values = 0;
    for (Mod mod : job.update().mods()) {
      boolean clears = mod.kind() == Mod.Kind.REPLACE || mod.values().isEmpty();
      if (clears && MemberKind.of(mod.attr().name()) != null) {
        return true;
      }
      values += mod.values().size();
    }
    return values > MAX_INLINE_VALUES || job.options().treeDelete();
  }
}
