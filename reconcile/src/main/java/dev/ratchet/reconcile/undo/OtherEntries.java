package dev.ratchet.reconcile.undo;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.ratchet.directory.Directory;
import dev.ratchet.directory.entry.Entry;
import dev.ratchet.reconcile.plan.MovePlanner;
import dev.ratchet.reconcile.plan.SchemaCheck;
import dev.ratchet.schema.Types;
import dev.ratchet.write.PosixNumber;
import dev.ratchet.write.request.Mod;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * What the other entries have once the undo has settled names and numbers. A dry run cannot read
 * that from the directory.
 *
 * @param renumbered for each kind of number, the entryUUIDs of the entries that get another
 */
record OtherEntries(
    Directory directory,
    MovePlanner moves,
    UniqueHolders unique,
    UidTakers uidTakers,
    Map<PosixNumber, Set<String>> renumbered) {
  /** Null unless the edits give the entry a unique number that another keeps. */
  @Nullable String takenNumber(Entry entry, List<Mod> edits) {
    for (PosixNumber number : PosixNumber.values()) {
      if (numberAfter(number, entry, edits) instanceof byte[] wanted
          && !Arrays.equals(wanted, numberAfter(number, entry, List.of()))
          && number.holders(directory, wanted).stream().anyMatch(holder -> keeps(holder, number))) {
        return number.taken(new String(wanted, UTF_8));
      }
    }
    return null;
  }

  private byte @Nullable [] numberAfter(PosixNumber number, Entry entry, List<Mod> edits) {
    return number.appliesTo(
            SchemaCheck.after(entry, Types.OBJECT_CLASS.attr(), edits), directory.schema())
        ? SchemaCheck.after(entry, number.type().attr(), edits).stream().findFirst().orElse(null)
        : null;
  }

  private boolean keeps(UUID holder, PosixNumber number) {
    return directory.get(holder) instanceof Entry live
        && moves.isLive(live.id())
        && !renumbered.getOrDefault(number, Set.of()).contains(holder.toString());
  }
}
