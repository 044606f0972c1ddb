package dev.ratchet.write;

import dev.ratchet.directory.entry.Entry;
import dev.ratchet.model.Stamp;
import dev.ratchet.state.change.Edit;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A checked write that lacks only what the sequencer gives.
 *
 * @param before the entry that was edited, or null for an add
 * @param numbers the attributes that still need a number from the pool
 * @param seenVersion the highest version on anything that the write overwrites
 * @param memberStamps those of the member values that it overwrites, if it may need a step
 */
record Plan(
    @Nullable Entry before,
    List<Edit> edits,
    List<PosixNumber> numbers,
    long seenVersion,
    Map<ReadKey, Stamp> memberStamps) {
  Plan(@Nullable Entry before, List<Edit> edits, List<PosixNumber> numbers, long seenVersion) {
    this(before, edits, numbers, seenVersion, Map.of());
  }
}
