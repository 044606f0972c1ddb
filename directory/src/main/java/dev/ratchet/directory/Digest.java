package dev.ratchet.directory;

import dev.ratchet.directory.state.EntryState;
import dev.ratchet.directory.state.StateCodec;
import dev.ratchet.directory.storage.Family;
import dev.ratchet.directory.storage.Keys;
import dev.ratchet.directory.storage.Store;
import dev.ratchet.model.ByteWriter;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;

/**
 * Hashes of entries that are equal on servers that have applied the same changes, in any order. A
 * hash covers the name, values, memberships and stamps, and nothing that tidying or a purge alters.
 * A member by reference counts in the member's hash; one by name, in the group's.
 */
public final class Digest {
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
    store
        .database()
        .sweep(
            Family.ENTRIES,
            Keys.number(Math.max(fromId, 0)),
            Keys.after(Keys.number(toId)),
            at -> {
              long id = Keys.lastNumber(at.key());
              EntryState state = StateCodec.decode(at.value());
              if (!state.live()) {
                return true;
              }
              state.dropLocalFields();
              state.keepLinks(group -> store.row(group) != null);
              sha.update(Keys.number(id));
              sha.update(StateCodec.encode(state));
              if (state.isGroup()) {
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
