package dev.ratchet.directory.tree;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.ratchet.schema.Dn;
import dev.ratchet.state.Row;
import dev.ratchet.state.change.EntryId;
import java.util.Arrays;

/**
 * Guesses which entry a name means, from the last few thousand that searches found. A sign-in binds
 * to the name that it was just given and then asks for its groups. A right guess saves reading the
 * name's own record. Every guess is checked against the entry, so threads share the table without a
 * lock.
 */
public final class RecentlyFound {
  private static final int SLOT_BITS = 12;
  private static final byte[] NO_SUFFIX = {};

  /** Pairs of an RDN's hash and an ID. */
  private final long[] slots = new long[2 << SLOT_BITS];

  public void note(Row row) {
    int hash = Arrays.hashCode(row.rdnAnd(NO_SUFFIX));
    slots[slot(hash)] = hash;
    slots[slot(hash) + 1] = row.id();
  }

  /** {@link EntryId#NONE} if it has no guess. */
  public long guess(Dn dn) {
    int hash = Arrays.hashCode(dn.rdn().toString().getBytes(UTF_8));
    return slots[slot(hash)] == hash ? slots[slot(hash) + 1] : EntryId.NONE;
  }

  private static int slot(int hash) {
    return 2 * ((hash * 0x9E3779B9) >>> (Integer.SIZE - SLOT_BITS));
  }
}
