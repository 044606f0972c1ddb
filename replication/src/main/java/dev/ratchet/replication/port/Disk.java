package dev.ratchet.replication.port;

import dev.ratchet.replication.record.Identity;
import java.util.Optional;

/**
 * One data directory, apart from its entries. Saves are atomic, and the identity is durable on
 * return.
 */
public interface Disk {
  Journal journal();

  /** Empty for a disk that has never been seeded; its journal and store are then empty too. */
  Optional<Identity> identity();

  /** Also records the present files as the originals, in the same atomic step. */
  void saveIdentity(Identity identity);

  /** The address at which this empty disk was first started. The first call stores it. */
  String firstAddress(String present);

  /** Whether the files are a copy of those for which the identity was saved. */
  boolean isCopy();

  /**
   * Whether that copy is a backup, which an operator has restored knowing its date. A further copy
   * of the restored files is not.
   */
  default boolean isRestored() {
    return false;
  }

  /** The core's digest of the journal up to some USN, which spares it a full replay. */
  Optional<byte[]> summary();

  /** May return before it is durable, if a crash that loses it also undoes every later trim. */
  void saveSummary(byte[] summary);

  /** False when the disk is nearly full; the replica then takes no changes. Must be cheap. */
  boolean hasRoom();

  /** About how many bytes a seed copy of this directory takes. Must be cheap. */
  long sizeBytes();

  /** Present if this is an empty disk that stands in for a damaged one. */
  Optional<Remains> remains();
}
