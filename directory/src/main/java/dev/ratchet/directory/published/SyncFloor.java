package dev.ratchet.directory.published;

import dev.ratchet.model.ByteReader;
import dev.ratchet.model.ByteWriter;
import dev.ratchet.state.Row;
import dev.ratchet.store.Database;
import dev.ratchet.store.Family;
import dev.ratchet.store.KeyValueBatch;
import dev.ratchet.store.Keys;
import java.util.function.LongSupplier;

/**
 * Makes many entries count as changed without writing to each, so that a client that polls by
 * uSNChanged or modifyTimestamp misses nothing. An entry that is as the import left it stays so
 * after a re-seed, since every copy holds it alike.
 *
 * @param usnOffset added to each USN that clients see. A re-seed brings another server's numbering,
 *     and this lifts it above all that the old store showed.
 * @param seededSeconds when the last re-seed brought its changes here, or guessed dates were
 *     settled
 * @param groupsUsn the last batch that may have changed the member list of any group, or any value
 *     that names an entry
 * @param groupsSeconds when that batch arrived
 * @param orphansUsn the last batch that may have changed what is shown in LostAndFound
 * @param orphansSeconds when that batch arrived
 * @param displacedUsn the last batch that showed an entry under another name without renaming it,
 *     and did not date those below it
 * @param timeLapses rises with the first batch that is dated by a guess, and again with the next
 *     that is not
 */
public record SyncFloor(
    long usnOffset,
    long seededSeconds,
    long groupsUsn,
    long groupsSeconds,
    long orphansUsn,
    long orphansSeconds,
    long displacedUsn,
    long timeLapses) {
  public SyncFloor(long usnOffset, long seededSeconds, long groupsUsn, long groupsSeconds) {
    this(usnOffset, seededSeconds, groupsUsn, groupsSeconds, 0, 0, 0, 0);
  }

  public boolean hasGuessedDates() {
    return timeLapses % 2 == 1;
  }

  /** For the batch that begins or ends a time of guessed dates. */
  public SyncFloor afterLapse() {
    return max(new SyncFloor(0, 0, 0, 0, 0, 0, 0, timeLapses + 1));
  }

  SyncFloor seededAt(long seconds) {
    return max(new SyncFloor(0, seconds, 0, 0));
  }

  public static SyncFloor read(Database database) {
    return decode(database.get(Family.META, Keys.Meta.SYNC_FLOOR.key()));
  }

  public static SyncFloor decode(byte[] bytes) {
    ByteReader in = new ByteReader(bytes);
    LongSupplier next = () -> in.hasMore() ? in.varLong() : 0;
    return new SyncFloor(
        next.getAsLong(),
        next.getAsLong(),
        next.getAsLong(),
        next.getAsLong(),
        next.getAsLong(),
        next.getAsLong(),
        next.getAsLong(),
        next.getAsLong());
  }

  public byte[] encode() {
    ByteWriter out = new ByteWriter().varLong(usnOffset).varLong(seededSeconds);
    out.varLong(groupsUsn).varLong(groupsSeconds);
    out.varLong(orphansUsn).varLong(orphansSeconds).varLong(displacedUsn);
    return out.varLong(timeLapses).toArray();
  }

  public void save(KeyValueBatch batch) {
    batch.put(Family.META, Keys.Meta.SYNC_FLOOR.key(), encode());
  }

  public SyncFloor max(SyncFloor other) {
    return new SyncFloor(
        Math.max(usnOffset, other.usnOffset),
        Math.max(seededSeconds, other.seededSeconds),
        Math.max(groupsUsn, other.groupsUsn),
        Math.max(groupsSeconds, other.groupsSeconds),
        Math.max(orphansUsn, other.orphansUsn),
        Math.max(orphansSeconds, other.orphansSeconds),
        Math.max(displacedUsn, other.displacedUsn),
        Math.max(timeLapses, other.timeLapses));
  }

  /** The USN that clients see for a position in the journal. */
  public long clientUsn(long journalUsn) {
    return journalUsn + usnOffset;
  }

  /** The first position in the journal that clients see as this USN or a later one. */
  public long journalUsn(long clientUsn) {
    return Math.max(1, clientUsn - usnOffset);
  }

  /**
   * The uSNChanged that the entry shows.
   *
   * @param refers whether the entry is a group, or has values that name other entries
   * @param lost whether it is LostAndFound, or is shown directly below that
   */
  public long usnChanged(Row row, boolean refers, boolean lost) {
    long usn = Math.max(row.usn(), Math.max(refers ? groupsUsn : 0, lost ? orphansUsn : 0));
    return usn == 0 ? 0 : clientUsn(usn);
  }

  /** When the entry's last change counts as having reached this server. */
  public long arrivedSeconds(Row row, boolean refers, boolean lost) {
    long seconds = Math.max(row.arrivedSeconds(), refers ? groupsSeconds : 0);
    seconds = Math.max(seconds, lost ? orphansSeconds : 0);
    return usnChanged(row, refers, lost) == 0 ? seconds : Math.max(seconds, seededSeconds);
  }
}
