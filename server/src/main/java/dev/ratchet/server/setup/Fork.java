package dev.ratchet.server.setup;

import dev.ratchet.disk.DataDirectory;
import dev.ratchet.disk.DiskLimits;
import dev.ratchet.disk.DurableFiles;
import dev.ratchet.disk.FileDisk;
import dev.ratchet.disk.JournalListener;
import dev.ratchet.model.RunId;
import dev.ratchet.peer.trust.Keyring;
import dev.ratchet.replication.ledger.Ledger;
import dev.ratchet.replication.record.Batch;
import dev.ratchet.security.access.SettingEntries;
import dev.ratchet.server.config.ClusterSettings;
import dev.ratchet.server.config.Config;
import dev.ratchet.server.config.ConfigException;
import dev.ratchet.server.config.Setting;
import dev.ratchet.transfer.backup.StoredEntries;
import dev.ratchet.transfer.storage.Verification;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.UUID;

/**
 * Makes a copy of a server's data the first data directory of a separate cluster. The old
 * credentials no longer open it, and the old cluster's servers refuse the new ones.
 *
 * @param hostNames for the certificate that clients see
 */
public record Fork(Path data, Path credentials, List<String> hostNames) {
  /** Returns the directory of the fork's own certificate authority. */
  public Path run(FoundingTicket ticket) throws IOException {
    Credentials.requireOutside(credentials, data);
    if (Credentials.exist(credentials)) {
      throw new ConfigException(
          credentials
              + " already holds a cluster's credentials; name a new directory for the fork's");
    }
    if (!DataDirectory.isUsed(data)) {
      throw new ConfigException(data + " is not a server's data directory");
    }
    UUID clusterId = UUID.randomUUID();
    Path authority = Credentials.defaultAuthority(credentials);
    if (Credentials.hasAuthority(authority)) {
      // Real clients may trust that one.
      authority = Path.of(authority + "-" + clusterId);
    }
    try (DataDirectory directory =
        DataDirectory.ofAnyCluster(data, DiskLimits.of(Long.MAX_VALUE, 0))) {
      // No peer will be there to repair it.
      Verification.ofStore(DataDirectory.entriesOf(DataDirectory.stateIn(data)));
      try (FileDisk disk = directory.open(directory.current(), JournalListener.NONE)) {
        Files.createDirectories(credentials);
        Credentials.certify(credentials, Credentials.authorityIn(authority), hostNames);
        DataDirectory.reassign(disk, clusterId.toString());
        // Only now, so that the change can never reach the old cluster.
        unsetCollector(disk);
      }
    }
    // Only now, because a new epoch in the old cluster would close that cluster's servers.
    Restoration.beginFork(data, clusterId, ticket);
    // Last, so that a fork which is cut short opens for nobody, and can be run again.
    Credentials.replace(credentials, Keyring.found(clusterId));
    return authority;
  }

  /**
   * Whoever tests on the clone could administer the real cluster with them. They are not deleted
   * here, since this may be the authority's only copy. A server on loopback may share credentials
   * outside the folder of its configuration with others, as in a lab.
   */
  public static void requireOldCredentialsGone(Config own, Path config) {
    Path old = own.credentials();
    Path authority = Credentials.defaultAuthority(old);
    Path folder = config.toAbsolutePath().normalize().getParent();
    boolean shared =
        !old.toAbsolutePath().normalize().startsWith(folder)
            && own.host().matches("localhost|127\\..*|\\[?::1]?");
    if (!shared && (Credentials.exist(old) || Credentials.hasAuthority(authority))) {
      throw new ConfigException(
          "empty %s and %s first, since they control the real cluster; keep them elsewhere if this is their only copy"
              .formatted(old, authority));
    }
  }

  private void unsetCollector(FileDisk disk) throws IOException {
    ClusterSettings.forgetCopy(data);
    Path scratch = Files.createDirectories(data.resolve("fork-scratch"));
    DurableFiles.deleteChildren(scratch);
    try (StoredEntries entries = StoredEntries.open(data, scratch)) {
      UUID drawn = UUID.randomUUID();
      RunId run = new RunId(drawn.getMostSignificantBits(), drawn.getLeastSignificantBits());
      long lastUsn = Ledger.open(disk).lastUsn();
      long now = System.currentTimeMillis();
      SettingEntries.unsetting(
              Setting.AUDIT_SYSLOG.key(), entries.directory(), run, lastUsn + 1, now)
          .ifPresent(change -> {
            disk.journal()
                .append(new Batch(lastUsn, now, List.of(change), List.of(), List.of(), run));
            disk.journal().awaitSync();
          });
    } finally {
      DurableFiles.deleteChildren(scratch);
      Files.delete(scratch);
    }
  }
}
