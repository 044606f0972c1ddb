package dev.ratchet.replication.port;

import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.function.Function;

/** The machine and process around a replica. */
public interface Host {
  /** The wall clock, which may be wrong and may jump. */
  long timeMillis();

  /** A clock that only goes forward. */
  long uptimeMillis();

  /** How much the machine's time service has added to the uptime by running it fast or slow. */
  long slewedMillis();

  /** At least 16 bytes read from the operating system now, not from a generator in memory. */
  byte[] entropy();

  /** Reads the generation token afresh. Constant when there is no token source. */
  byte[] token();

  /** Whether a token that an earlier run stored, perhaps in an earlier boot, shows no revert. */
  default boolean sameGeneration(byte[] stored, byte[] current) {
    return Arrays.equals(stored, current);
  }

  /** For a start on a founder's disk: takes its ticket for this address, if that is still free. */
  Ticket takeTicket();

  /** Called before the first voter set is written. */
  void spendTicket();

  /** Whether a notice that the host once gave {@code Replica.secretReplaced} still applies. */
  default boolean lacksSecret(String notice) {
    return false;
  }

  /** Whether the marks, which a host wrote, prove that this host's secret was replaced. */
  default boolean lacksSecret(Function<String, Map<String, Long>> marksUnder) {
    return false;
  }

  /**
   * The ID pools that this host has seen in use, in whichever history. The caller may change it.
   */
  default BitSet notedPools() {
    return new BitSet();
  }

  /** The addresses of the read-only servers that may be answering, and may not read that format. */
  default List<String> olderFollowers(int format) {
    return List.of();
  }

  /** The catch-up is over, and the store is used as a serving server's from now on. */
  void endCatchUp();

  /** Whether a port that could open now should wait. The host gives a turn when that ends. */
  default boolean warmsUp() {
    return false;
  }

  /**
   * Opens the LDAP port, after {@link #endCatchUp}. Both may be called twice, first for reads only.
   */
  void serve();

  /**
   * Ends the run: drop clients and links, close the store without writing, reopen the disk, and
   * start a new replica. The old replica ignores further events.
   */
  void restart(String reason);

  /**
   * Copies a checkpoint of that server to a staging directory, in the background: its entries, then
   * its summary, then its journal up to its synced end, but not its identity. Then posts {@code
   * Replica.seedFetched} or {@code Replica.seedFailed}.
   */
  void fetchSeed(String address, boolean betweenSites);

  /** How that copy stands. */
  Intake seedIntake();

  /** Syncs the staged disk, makes it the data directory atomically, and then acts as a restart. */
  void switchTo(Disk staged);

  void discard(Disk staged);

  /** One line for the server's log. */
  void note(Notice notice, String text);
}
