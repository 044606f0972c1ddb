package dev.ratchet.replication.port;

import dev.ratchet.model.RunId;
import dev.ratchet.replication.record.Batch;
import dev.ratchet.replication.record.Identity;
import dev.ratchet.replication.record.LayerOffer;
import dev.ratchet.replication.record.LayerRef;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.ToLongFunction;

/** What can still be read of a damaged disk. Its files stay as they are until it is replaced. */
public interface Remains {
  /** What is wrong with the disk, for the operator. */
  String damage();

  /** Empty if it is damaged too, or if there was none. */
  Optional<byte[]> summary();

  /** Empty if it is damaged too. */
  Optional<Identity> identity();

  /** Whether the files are not known to be those for which the identity was saved. */
  boolean isCopy();

  /** Whether batches that were once durable may be missing after the journal's sound part. */
  boolean mayBeCutShort();

  /** Clients may have seen the changes up to this USN. */
  long shownUsn();

  /** From here to its end the journal is sound. What came before is trimmed or damaged. */
  long soundAfterUsn();

  /**
   * Passes over the journal's sound part, in order. It may leave out stretches before its end in
   * which every change has an origin USN of at most {@code heads} of its origin.
   */
  void replay(ToLongFunction<RunId> heads, Consumer<Batch> consumer);

  Optional<StoredLayers> layers();

  /** The damaged store's layers, which alone hold the changes that it has mounted. */
  interface StoredLayers {
    /** The sound ones with a change beyond those heads. */
    List<LayerOffer.Layer> beyond(ToLongFunction<RunId> heads);

    /** Puts the files where that disk's store mounts them from. False if that fails. */
    boolean giveTo(Disk copy, List<LayerRef> files);
  }
}
