package dev.ratchet.replication.identity;

import dev.ratchet.model.Change;
import dev.ratchet.model.Format;
import dev.ratchet.model.RunId;
import dev.ratchet.model.Stamp;
import dev.ratchet.replication.ledger.Ledger;
import dev.ratchet.replication.ledger.Marks;
import dev.ratchet.replication.port.Disk;
import dev.ratchet.replication.record.Batch;
import dev.ratchet.replication.record.Control;
import dev.ratchet.replication.record.Control.Departure;
import dev.ratchet.replication.record.Control.Epoch;
import dev.ratchet.replication.record.Identity;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.UUID;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/**
 * Makes a restored backup the first disk of a new epoch. Its server founds the cluster again, with
 * the backup's entries, and no disk of another epoch can replicate with those that copy it.
 */
public final class WholeRestore {
  /** An epoch's number is above that of its backup, by enough to tell it from its rivals. */
  private static final int RANDOM_BITS = 48;

  private static final String BEGAN = "began epoch ";

  private WholeRestore() {}

  /** When the last one was made, or 0 if none was, or it left no date. */
  public static long lastMillis(Ledger ledger) {
    return ledger.roster().marks().get(BEGAN + ledger.epoch());
  }

  /**
   * The caller syncs the journal, before any server may find the disk.
   *
   * @param readmitAll whether the backup's removed servers may join again
   * @param used pools that are known from elsewhere than the backup to have been in use
   */
  public static void begin(
      Disk disk,
      boolean readmitAll,
      BitSet used,
      int poolCount,
      long timeMillis,
      RandomGenerator random) {
    begin(disk, readmitAll, used, poolCount, timeMillis, random, () -> anyRun(random));
  }

  /** The same, for a copy that becomes that new cluster. */
  public static void beginFork(
      Disk disk, UUID cluster, int poolCount, long timeMillis, RandomGenerator random) {
    begin(disk, true, new BitSet(), poolCount, timeMillis, random, () -> originOfFork(cluster));
  }

  /** Every vector of a cluster that began as a fork has the origin that its ID gives. */
  public static RunId originOfFork(UUID cluster) {
    return new RunId(cluster.getMostSignificantBits(), cluster.getLeastSignificantBits());
  }

  private static RunId anyRun(RandomGenerator random) {
    return new RunId(random.nextLong(), random.nextLong());
  }

  private static void begin(
      Disk disk,
      boolean readmitAll,
      BitSet used,
      int poolCount,
      long timeMillis,
      RandomGenerator random,
      Supplier<RunId> origin) {
    Ledger ledger = Ledger.open(disk);
    List<Departure> readmissions =
        readmitAll
            ? ledger.roster().removed().stream().map(each -> readmission(ledger, each)).toList()
            : List.of();
    // Safety rules: one-epoch, going-back-skips-pools.
    long number = ledger.epoch() + 1 + (random.nextLong() >>> (Long.SIZE - RANDOM_BITS));
    List<Integer> skipped =
        ledger.claims().lacking(LostPools.after(ledger, used, poolCount, timeMillis), 0, poolCount);
    // The window moves at random, or two restores of one backup would share it.
    Epoch epoch = new Epoch(number, skipped, random.nextInt(poolCount));
    // The epoch goes last, since it forgets the servers that are let back.
    List<Control> records =
        Stream.<Control>concat(
                readmissions.stream(),
                Stream.of(
                    new Control.Upgrade(Format.NEWEST),
                    Marks.record(BEGAN + number, timeMillis),
                    epoch))
            .toList();
    append(disk, ledger, records, timeMillis, origin.get());
    disk.saveIdentity(Identity.founding());
  }

  /**
   * Lets back the server that first starts on the disk, if the backup lists it as removed. Nobody
   * else could, since the others start empty. If so, the caller syncs the journal.
   */
  public static boolean readmitFounder(
      Disk disk, String address, long timeMillis, RandomGenerator random) {
    Ledger ledger = Ledger.open(disk);
    boolean removed = ledger.roster().isDeclaredGone(address);
    if (removed) {
      append(disk, ledger, List.of(readmission(ledger, address)), timeMillis, anyRun(random));
    }
    return removed;
  }

  private static Departure readmission(Ledger ledger, String address) {
    return new Departure(address, ledger.roster().version(address) + 1, false);
  }

  private static void append(
      Disk disk, Ledger ledger, List<Control> records, long timeMillis, RunId run) {
    List<Change> changes = new ArrayList<>();
    for (Control record : records) {
      long previousUsn = changes.isEmpty() ? 0 : changes.getLast().originUsn();
      Stamp stamp = new Stamp(0, timeMillis, run, ledger.lastUsn() + changes.size() + 1);
      changes.add(new Change(stamp, previousUsn, true, record.encode()));
    }
    disk.journal()
        .append(new Batch(ledger.lastUsn(), timeMillis, changes, List.of(), List.of(), run));
  }
}
