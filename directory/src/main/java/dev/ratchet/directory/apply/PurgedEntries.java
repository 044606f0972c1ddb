package dev.ratchet.directory.apply;

import dev.ratchet.model.ByteReader;
import dev.ratchet.model.ByteWriter;
import dev.ratchet.model.Stamp;
import dev.ratchet.state.Deletion;
import dev.ratchet.state.EntryState;
import dev.ratchet.state.MemberLink;
import dev.ratchet.state.StateCodec;
import dev.ratchet.state.change.EntryId;
import dev.ratchet.state.change.Op;
import dev.ratchet.store.Database;
import dev.ratchet.store.Family;
import dev.ratchet.store.Ids;
import dev.ratchet.store.KeyValueBatch;
import dev.ratchet.store.Keys;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;

/**
 * What is kept of a purged tombstone. An undelete carries its entry, and must not bring it back
 * here if it stays deleted elsewhere by a delete that the undelete's server had not seen.
 * Memberships are kept too, as IDs and stamps. One shows again when both its group and its member
 * are undeleted, and each undelete may come from a server that has purged the other.
 */
public final class PurgedEntries {
  private PurgedEntries() {}

  /** The ID is noted where the delete left no stamp, and where a server could derive it again. */
  public static void note(Database database, long id, EntryState tombstone, KeyValueBatch batch) {
    if (!tombstone.whole() || EntryId.isCopied(id)) {
      batch.put(Family.INDEX, noted(id), Database.NONE);
    }
    if (!tombstone.whole()) {
      for (byte[] prefix : List.of(deletes(id), parts(id))) {
        keys(database, prefix).forEach(key -> batch.delete(Family.INDEX, key));
      }
    } else {
      keep(id, tombstone, batch);
    }
    if (database.get(Family.META, returned(id)).length > 0) {
      forgetReturn(id, batch);
    }
  }

  /** Keeps the same parts of a change that arrives after the purge. */
  public static void noteLate(
      Database database, long id, EntryState fragment, KeyValueBatch batch) {
    if (!keys(database, deletes(id)).isEmpty()) {
      keep(id, fragment, batch);
    }
  }

  private static void keep(long id, EntryState state, KeyValueBatch batch) {
    for (MemberLink link : state.links()) {
      keepPart(id, part -> part.put(link), batch);
    }
    for (Deletion deletion : state.deletions()) {
      if (deletion.cancelled()) {
        Op undelete = new Op.Undelete(id, List.of(deletion.stamp()));
        keepPart(id, part -> part.apply(undelete, EntryState.IMPORTED), batch);
      } else {
        ByteWriter key = new ByteWriter().raw(deletes(id));
        deletion.stamp().write(key);
        batch.put(Family.INDEX, key.fixed64(deletion.author()).toArray(), Database.NONE);
      }
    }
  }

  private static void keepPart(long id, Consumer<EntryState> fill, KeyValueBatch batch) {
    EntryState part = new EntryState();
    fill.accept(part);
    batch.put(Family.INDEX, Keys.join(parts(id), StateCodec.encode(part)), Database.NONE);
  }

  /** Whether an undelete, on this server or another, could bring back a deleted entry. */
  public static boolean mayReturn(Database database, long id) {
    EntryState state = StateCodec.decode(database.get(Family.ENTRIES, Keys.number(id)));
    return state.isFragment() ? !keys(database, deletes(id)).isEmpty() : state.whole();
  }

  /** Notes that a purged entry has come back, with only the edits that its sender had seen. */
  static void noteReturn(long id, KeyValueBatch batch) {
    batch.put(Family.META, returned(id), Keys.number(id));
  }

  /** The entries whose return is noted. */
  public static long[] returns(Database database) {
    Ids ids = new Ids();
    byte[] all = Keys.Meta.RETURNED_AFTER_PURGE.key();
    database
        .base()
        .scan(
            Family.META, all, Keys.after(all), at -> ids.add(Keys.lastNumber(at.key())).size() > 0);
    return ids.toArray();
  }

  public static void forgetReturn(long id, KeyValueBatch batch) {
    batch.delete(Family.META, returned(id));
  }

  /** A fragment with what is kept of the entry's purged tombstones, or nothing if it had none. */
  static byte[] remainsOf(Database database, long id) {
    List<byte[]> keys = keys(database, deletes(id));
    if (keys.isEmpty() && !isNoted(database, id)) {
      return Database.NONE;
    }
    EntryState state = new EntryState();
    if (keys.isEmpty()) {
      state.apply(new Op.Delete(id), EntryState.IMPORTED);
    }
    for (byte[] key : keys) {
      ByteReader in = new ByteReader(key);
      in.skip(deletes(id).length);
      Stamp stamp = Stamp.read(in);
      state.apply(new Op.Delete(id, in.fixed64()), stamp);
    }
    for (byte[] key : keys(database, parts(id))) {
      state.absorb(Arrays.copyOfRange(key, parts(id).length, key.length));
    }
    return StateCodec.encode(state);
  }

  /** Whether a tombstone of the entry was purged with a delete of that version or a later one. */
  public static boolean anyDeleteSince(Database database, long id, long version) {
    return StateCodec.decode(remainsOf(database, id)).deletions().stream()
        .anyMatch(deletion -> deletion.stamp().version() >= version);
  }

  /** Those of the ascending IDs whose tombstones were purged. Each seek passes many. */
  static long[] among(Database database, long[] ids) {
    Ids purged = new Ids();
    for (int index : List.of(Keys.PURGED_DELETE_INDEX, Keys.PURGED_INDEX)) {
      for (int at = 0; at < ids.length; ) {
        long[] next = {Long.MAX_VALUE};
        database
            .base()
            .scan(
                Family.INDEX,
                Keys.prefix(index, Keys.number(ids[at])),
                Keys.index(index + 1),
                found -> {
                  next[0] = Keys.numberAt(found.key(), Keys.INDEX_NUMBER_BYTES);
                  return false;
                });
        int place = Arrays.binarySearch(ids, next[0]);
        if (place >= 0) {
          purged.add(next[0]);
        }
        at = place >= 0 ? place + 1 : -place - 1;
      }
    }
    return purged.sorted();
  }

  public static boolean isNoted(Database database, long id) {
    Ids ids = new Ids();
    database.sweep(Family.INDEX, noted(id), noted(id + 1), _ -> ids.add(id).size() == 0);
    return ids.size() > 0;
  }

  private static List<byte[]> keys(Database database, byte[] prefix) {
    List<byte[]> keys = new ArrayList<>(0);
    database.sweep(Family.INDEX, prefix, Keys.after(prefix), at -> keys.add(at.key()));
    return keys;
  }

  private static byte[] deletes(long id) {
    return Keys.prefix(Keys.PURGED_DELETE_INDEX, Keys.number(id));
  }

  private static byte[] parts(long id) {
    return Keys.prefix(Keys.PURGED_PART_INDEX, Keys.number(id));
  }

  private static byte[] returned(long id) {
    return Keys.Meta.RETURNED_AFTER_PURGE.key(Keys.number(id));
  }

  private static byte[] noted(long id) {
    return Keys.posting(Keys.index(Keys.PURGED_INDEX), id);
  }
}
