package dev.ratchet.write;

import dev.ratchet.directory.entry.Entry;
import dev.ratchet.state.change.Edit;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * A checked write that lacks only what the sequencer gives.
 *
 * @param before the entry that was edited, or null for an add
 * @param numbers the attributes that still need a number from the pool
 * @param seenVersion the highest version on anything that the write overwrites
 * @param memberVersions those of the member values that it overwrites
 */
record Plan(
    @Nullable Entry before,
    List<Edit> edits,
    List<PosixNumber> numbers,
    long seenVersion,
    Set<Long> memberVersions) {
  Plan(@Nullable Entry before, List<Edit> edits, List<PosixNumber> numbers, long seenVersion) {
    this(before, edits, numbers, seenVersion, Set.of());
  }
}
