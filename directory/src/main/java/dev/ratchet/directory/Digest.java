package dev.ratchet.directory;

import dev.ratchet.directory.state.Row;
import dev.ratchet.directory.state.SharedRecord;
import dev.ratchet.directory.state.StateCodec;
import dev.ratchet.directory.storage.Family;
import dev.ratchet.directory.storage.Keys;
import dev.ratchet.directory.storage.Store;
import dev.ratchet.model.ByteWriter;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.function.LongPredicate;

/**
 * Hashes of entries that are equal on servers that have applied the same changes, in any order. A
 * hash covers the name, values, memberships and stamps, and nothing that tidying or a purge alters.
 * A member by reference counts in the member's hash; one by name, in the group's.
 */
public final class Digest {
  private static final int REMEMBERED_GROUPS = 1 << 16;

  /** Says whether to go on. */
  public interface Visitor {
    boolean visit(long id, long hash);
  }

  private Digest() {}

  /** Visits the live entries with IDs in [fromId, toId], in order. All IDs are positive. */
  public static void scan(Directory directory, long fromId, long toId, Visitor visitor) {
    if (toId < Math.max(fromId, 0)) {
      return;
    }
    Store store = directory.shown().store();
    MessageDigest sha = sha256();
    ByteWriter content = new ByteWriter();
    byte[] key = new byte[Long.BYTES];
    long[] liveGroups =
        new long[(int) Math.min(toId - Math.max(fromId, 0), REMEMBERED_GROUPS - 1) + 1];
    LongPredicate groupLives =
        group -> {
          int slot = Math.floorMod(group, liveGroups.length);
          if (liveGroups[slot] != group && store.row(group) != null) {
            liveGroups[slot] = group;
          }
          return liveGroups[slot] == group;
        };
    store
        .database()
        .sweep(
            Family.ENTRIES,
            Keys.number(Math.max(fromId, 0)),
            Keys.after(Keys.number(toId)),
            at -> {
              at.key(key);
              long id = Keys.lastNumber(key);
              Row row = Row.live(id, StateCodec.fold(at.value()));
              if (row == null) {
                return true;
              }
              SharedRecord.write(row, groupLives, content.clear().raw(key));
              sha.update(content.array(), 0, content.size());
              if (row.isGroup()) {
                store
                    .database()
                    .scanNames(
                        Keys.namedMembers(id),
                        member -> {
                          sha.update(
                              new ByteWriter().bytes(member.key()).bytes(member.value()).toArray());
                          return true;
                        });
              }
              return visitor.visit(id, Keys.numberAt(sha.digest(), 0));
            });
  }

  static MessageDigest sha256() {
    try {
      return MessageDigest.getInstance("SHA-256");
    } catch (NoSuchAlgorithmException e) {
      throw new AssertionError("every JDK has SHA-256", e);
    }
  }
}
