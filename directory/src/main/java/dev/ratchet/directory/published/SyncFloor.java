package dev.ratchet.directory.published;

import dev.ratchet.directory.state.Row;
import dev.ratchet.directory.storage.Database;
import dev.ratchet.directory.storage.Family;
import dev.ratchet.directory.storage.KeyValueBatch;
import dev.ratchet.directory.storage.Keys;
import dev.ratchet.model.ByteReader;
import dev.ratchet.model.ByteWriter;

/**
 * Makes many entries count as changed without writing to each, so that a client that polls by
 * uSNChanged or modifyTimestamp misses nothing. An entry that is as the import left it stays so
 * after a re-seed, since every copy holds it alike.
 *
 * @param usnOffset added to each USN that clients see. A re-seed brings another server's numbering,
 *     and this lifts it above all that the old store showed.
 * @param seededSeconds when the last re-seed brought its changes here
 * @param groupsUsn the last batch that may have changed the member list of any group, or any value
 *     that names an entry
 * @param groupsSeconds when that batch arrived
 */
public record SyncFloor(long usnOffset, long seededSeconds, long groupsUsn, long groupsSeconds) {
  public static SyncFloor read(Database database) {
    return decode(database.get(Family.META, Keys.Meta.SYNC_FLOOR.key()));
  }

  public static SyncFloor decode(byte[] bytes) {
    ByteReader in = new ByteReader(bytes);
    return in.hasMore()
        ? new SyncFloor(in.varLong(), in.varLong(), in.varLong(), in.varLong())
        : new SyncFloor(0, 0, 0, 0);
  }

  public byte[] encode() {
    ByteWriter out = new ByteWriter().varLong(usnOffset).varLong(seededSeconds);
    return out.varLong(groupsUsn).varLong(groupsSeconds).toArray();
  }

  /** Counts every group as changed by that USN. */
  public SyncFloor withGroupsAt(long usn) {
    return max(new SyncFloor(0, 0, usn, 0));
  }

  public void save(KeyValueBatch batch) {
    batch.put(Family.META, Keys.Meta.SYNC_FLOOR.key(), encode());
  }

  public SyncFloor max(SyncFloor other) {
    return new SyncFloor(
        Math.max(usnOffset, other.usnOffset),
        Math.max(seededSeconds, other.seededSeconds),
        Math.max(groupsUsn, other.groupsUsn),
        Math.max(groupsSeconds, other.groupsSeconds));
  }

  /** The USN that clients see for a position in the journal. */
  public long clientUsn(long journalUsn) {
    return journalUsn + usnOffset;
  }

  /** The first position in the journal that clients see as this USN or a later one. */
  public long journalUsn(long clientUsn) {
    return Math.max(1, clientUsn - usnOffset);
  }

  /** {@code refers} is whether the entry is a group, or has values that name other entries. */
  public long usnChanged(Row row, boolean refers) {
    long usn = refers ? Math.max(row.usn(), groupsUsn) : row.usn();
    return usn == 0 ? 0 : clientUsn(usn);
  }

  /** When the entry's last change counts as having reached this server. */
  public long arrivedSeconds(Row row, boolean refers) {
    long seconds = Math.max(row.arrivedSeconds(), refers ? groupsSeconds : 0);
    return usnChanged(row, refers) == 0 ? seconds : Math.max(seconds, seededSeconds);
  }
}
