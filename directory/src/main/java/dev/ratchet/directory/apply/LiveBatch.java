package dev.ratchet.directory.apply;

import dev.ratchet.directory.index.Catalog;
import dev.ratchet.model.Change;
import dev.ratchet.state.EntryState;
import dev.ratchet.state.change.Op;
import dev.ratchet.state.change.Payload;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Consecutive changes, as one write to a memory table. */
final class LiveBatch {
  /** So few that their objects stay in the processor's cache, and die young. */
  private static final int CHUNK_CHANGES = 512;

  /** From this many, the writes are sorted. Fewer are one chunk, and too far apart to gain. */
  private static final int SORTED_CHANGES = 64;

  private static final int TYPICAL_CHANGE_BYTES = 256;

  /** Of the sorted writes, the share that the commit may add without a copy. */
  private static final int SPARE_SHARE = 8;

  final long firstUsn;
  final List<Change> changes;
  final EncodedChanges encoded;

  LiveBatch(Catalog catalog, long firstUsn, List<Change> changes, long nowSeconds) {
    this.firstUsn = firstUsn;
    this.changes = changes;
    encoded = new EncodedChanges(catalog, nowSeconds, TYPICAL_CHANGE_BYTES * (changes.size() + 1));
    for (int from = 0; from < changes.size(); from += CHUNK_CHANGES) {
      encode(
          firstUsn + from, changes.subList(from, Math.min(from + CHUNK_CHANGES, changes.size())));
    }
  }

  /** Readies it for a commit. A layer's builder sorts the writes of many batches itself. */
  LiveBatch sorted() {
    if (changes.size() >= SORTED_CHANGES) {
      encoded.writes = encoded.writes.sorted(encoded.writes.bytes() / SPARE_SHARE);
    }
    encoded.sort();
    return this;
  }

  private void encode(long chunkUsn, List<Change> chunk) {
    Map<Long, EntryState> states = HashMap.newHashMap(chunk.size());
    EncodedChanges.Links links = (id, link) -> encoded.link(id, link, stateOf(id, states));
    long usn = chunkUsn;
    for (Change change : chunk) {
      for (Op op : change.control() ? List.<Op>of() : Payload.decode(change.payload())) {
        encoded.apply(op, change.stamp(), usn, stateOf(op.id(), states));
        EncodedChanges.linksOf(op, change.stamp(), links);
      }
      usn++;
    }

    states.forEach(encoded::append);
  }

  private static EntryState stateOf(long id, Map<Long, EntryState> states) {
    return states.computeIfAbsent(id, _ -> new EntryState());
  }

  long lastUsn() {
    return firstUsn + changes.size() - 1;
  }
}
