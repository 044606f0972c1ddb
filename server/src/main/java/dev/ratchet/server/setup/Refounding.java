package dev.ratchet.server.setup;

import dev.ratchet.directory.Directory;
import dev.ratchet.disk.DataDirectory;
import dev.ratchet.disk.DiskLimits;
import dev.ratchet.disk.JournalListener;
import dev.ratchet.peer.trust.ClusterSecret;
import dev.ratchet.replication.record.Identity;
import dev.ratchet.schema.Dn;
import dev.ratchet.server.config.ConfigException;
import dev.ratchet.store.StoreSettings;
import dev.ratchet.transfer.storage.Storage;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.UUID;

/**
 * Makes a new cluster of a data directory that holds an import and nothing since. The disk may be
 * an old image of a founder whose cluster lives on, so it becomes a founder again only under new
 * credentials, which that cluster's servers refuse.
 *
 * @param hostNames for the certificate that clients see
 */
public record Refounding(Path data, Path credentials, List<String> hostNames) {
  private static final long CACHE_BYTES = 64 << 20;

  /** Returns the base DN. */
  public Dn run(FoundingTicket ticket) throws IOException {
    Credentials.requireOutside(credentials, data);
    if (!DataDirectory.isUsed(data)) {
      throw nothingToKeep();
    }
    try (DataDirectory directory =
        DataDirectory.ofAnyCluster(data, DiskLimits.of(Long.MAX_VALUE, 0))) {
      Storage storage =
          Storage.open(directory, StoreSettings.forMemory(CACHE_BYTES), JournalListener.NONE);
      try {
        return found(storage, ticket);
      } finally {
        storage.close(false);
      }
    }
  }

  private Dn found(Storage storage, FoundingTicket ticket) throws IOException {
    Directory entries = storage.directory().orElseThrow(this::nothingToKeep);
    // The first voter set is a cluster's first change.
    if (storage.disk().journal().lastUsn() > 0 || entries.appliedUsn() > 0) {
      throw new ConfigException(
          data + " has been part of a running cluster, so it cannot be founded again");
    }
    if (Credentials.exist(credentials)) {
      throw new ConfigException(
          "founding again needs new credentials: move %s away, or choose another directory"
              .formatted(credentials.resolve(Credentials.SECRET)));
    }
    ClusterSecret secret = Credentials.create(credentials, UUID.randomUUID(), hostNames);
    // In this order, so that a crash never leaves a founder of the old cluster.
    DataDirectory.reassign(storage.disk(), secret.clusterId().toString());
    ticket.putOn(storage.disk());
    storage.disk().saveIdentity(Identity.founding());
    return entries.base();
  }

  private ConfigException nothingToKeep() {
    return new ConfigException(data + " holds no entries to keep");
  }
}
