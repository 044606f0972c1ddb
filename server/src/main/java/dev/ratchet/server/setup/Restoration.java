package dev.ratchet.server.setup;

import dev.ratchet.disk.DataDirectory;
import dev.ratchet.disk.DiskLimits;
import dev.ratchet.disk.FileDisk;
import dev.ratchet.disk.JournalListener;
import dev.ratchet.peer.ServingPeers;
import dev.ratchet.peer.trust.Keyring;
import dev.ratchet.replication.identity.WholeRestore;
import dev.ratchet.replication.ledger.Ledger;
import dev.ratchet.replication.port.Tuning;
import dev.ratchet.server.config.Config;
import java.io.IOException;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** Turns an unpacked backup into the first data directory of a {@link WholeRestore}. */
public final class Restoration {
  private static final int POOLS = Tuning.DEFAULT.poolCount();

  private Restoration() {}

  private interface Step {
    void take(FileDisk disk) throws IOException;
  }

  /** Given the server's configuration, it refuses while that server could close a serving one. */
  public static void beginEpoch(Path data, @Nullable Config server, FoundingTicket ticket)
      throws IOException {
    begin(
        data,
        disk -> {
          BitSet used = new BitSet();
          if (server != null) {
            Ledger backup = Ledger.open(disk);
            Keyring keyring = Credentials.load(server.credentials());
            requireCurrentSecret(backup, keyring, server);
            requireNoneServing(backup, keyring, server);
            used = new UsedPools(server.credentials(), keyring.clusterId()).read();
          }
          ticket.putOn(disk);
          WholeRestore.begin(
              disk, false, used, POOLS, System.currentTimeMillis(), new SecureRandom());
        });
  }

  static void beginFork(Path data, UUID cluster, FoundingTicket ticket) throws IOException {
    begin(
        data,
        disk -> {
          ticket.putOn(disk);
          WholeRestore.beginFork(
              disk, cluster, POOLS, System.currentTimeMillis(), new SecureRandom());
        });
  }

  /** Only the first start on a restored disk tells for sure which server founds the epoch. */
  public static void readmitFounder(FileDisk disk, String address) {
    if (disk.identity().filter(stored -> stored.founder() && stored.address().isEmpty()).isPresent()
        && WholeRestore.readmitFounder(
            disk, address, System.currentTimeMillis(), new SecureRandom())) {
      disk.journal().awaitSync();
    }
  }

  private static void requireCurrentSecret(Ledger backup, Keyring keyring, Config server)
      throws IOException {
    if (new EndedSecrets(keyring, backup.roster().marks()::under).mayIncludeOwn()) {
      throw new IOException(
          "%s holds cluster secret %d, which had been replaced before this backup, and would work again. Copy the current %s to every server first. If that is lost, see docs/secrets.md"
              .formatted(
                  server.credentials(), keyring.inUse().label().number(), Keyring.FILE_NAME));
    }
  }

  private static void requireNoneServing(Ledger backup, Keyring keyring, Config server)
      throws IOException {
    Set<String> known = new HashSet<>(server.peers());
    backup.roster().active().forEach(entry -> known.add(entry.address()));
    List<String> serving =
        ServingPeers.among(known, new Setup(server).peers(server.address(), () -> keyring));
    if (!serving.isEmpty()) {
      throw new IOException(
          "these servers still serve, or run a release that cannot be asked, and the restore would give up their writes: %s. Stop them first. To rehearse, restore without --whole and run 'ratchet fork'"
              .formatted(String.join(", ", serving)));
    }
  }

  private static void begin(Path data, Step step) throws IOException {
    try (DataDirectory directory =
        DataDirectory.ofAnyCluster(data, DiskLimits.of(Long.MAX_VALUE, 0))) {
      FileDisk disk = directory.open(directory.current(), JournalListener.NONE);
      try {
        step.take(disk);
      } catch (IOException | RuntimeException e) {
        disk.close();
        throw e;
      }
      directory.switchTo(disk);
    }
  }
}
