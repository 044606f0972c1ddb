package dev.ratchet.server.setup;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import dev.ratchet.platform.PrivateFiles;
import dev.ratchet.replication.identity.LostPools;
import dev.ratchet.replication.ledger.Claims;
import dev.ratchet.replication.ledger.Ledger;
import dev.ratchet.replication.ledger.PoolRange;
import dev.ratchet.replication.port.Tuning;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Base64;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.UUID;

/**
 * A note of the ID pools that a cluster has claimed, or is about to. It lies among the credentials,
 * which outlast the data directory. So a whole restore or a reopen on this host can skip what its
 * disk does not know of: the numbers of a long time, and those of another restore.
 */
public final class UsedPools {
  private static final List<PoolRange> RANGES = PoolRange.all(Tuning.DEFAULT.poolCount());

  private final Path credentials;
  private final Path file;
  private final String head;
  private BitSet noted = new BitSet();
  private int coveredClaims = -1;

  public UsedPools(Path credentials, UUID cluster) {
    this.credentials = credentials;
    file = credentials.resolve("used-numbers");
    head = cluster + " ";
  }

  /** It is empty if this host has no readable note of this cluster. */
  public BitSet read() throws IOException {
    String text = Files.isReadable(file) ? Files.readString(file, ISO_8859_1) : "";
    try {
      return text.startsWith(head)
          ? BitSet.valueOf(Base64.getDecoder().decode(text.substring(head.length())))
          : new BitSet();
    } catch (IllegalArgumentException e) {
      throw new IOException(file + " is damaged; copy it from another server, or delete it", e);
    }
  }

  /**
   * The next note, if one is due. It stays more than a window ahead of the claims. For the
   * replica's thread.
   */
  public Optional<BitSet> due(Ledger ledger) {
    Claims claims = ledger.claims();
    if (claims.count() == coveredClaims) {
      return Optional.empty();
    }
    BitSet lacking = claims.takenAndNext(3 * Claims.WINDOW_POOLS / 2, RANGES);
    lacking.andNot(noted);
    if (lacking.isEmpty()) {
      coveredClaims = claims.count();
      return Optional.empty();
    }
    return Optional.of(claims.takenAndNext(Claims.NOTED_POOLS, RANGES));
  }

  /**
   * Adds to the note, which may have the pools of a history that this disk never knew. A host that
   * supplies the credentials read-only keeps none.
   */
  public void write(BitSet pools) throws IOException {
    if (Files.isWritable(credentials)) {
      BitSet all = notedBesides(pools);
      all.or(pools);
      PrivateFiles.replace(file, head + Base64.getEncoder().encodeToString(all.toByteArray()));
    }
    noted = pools;
  }

  /** A note that no restore could use any more begins again. */
  private BitSet notedBesides(BitSet pools) {
    BitSet others = readIfSound();
    others.andNot(pools);
    return LostPools.canSkip(others.cardinality(), Tuning.DEFAULT.poolCount())
        ? others
        : new BitSet();
  }

  /** A damaged note counts as none. */
  public BitSet readIfSound() {
    try {
      return read();
    } catch (IOException damaged) {
      return new BitSet();
    }
  }
}
