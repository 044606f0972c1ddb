package dev.ratchet.directory.load;

import dev.ratchet.model.Sha256;
import dev.ratchet.schema.Dn;
import dev.ratchet.schema.Schema;
import dev.ratchet.state.change.EntryId;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.security.MessageDigest;
import java.util.Arrays;

/**
 * Every imported name's entry ID, at 16 bytes a slot. Names are known by 96 bits of their SHA-256,
 * so two of 100 million coincide with a chance below one in ten trillion.
 */
final class NameTable {
  private static final int SHARD_BITS = 8;
  private static final long ID_MASK = 0xFFFFFFFFL;

  private static final ThreadLocal<MessageDigest> SHA = ThreadLocal.withInitial(Sha256::newDigest);

  private final Shard[] shards = new Shard[1 << SHARD_BITS];
  private final Schema schema;

  NameTable(Schema schema) {
    this.schema = schema;
    for (int i = 0; i < shards.length; i++) {
      shards[i] = new Shard();
    }
  }

  /** Returns false, and changes nothing, if the name is taken. */
  boolean put(Dn dn, long id) {
    ByteBuffer hash = hash(dn);
    long high = hash.getLong();
    Shard shard = shard(high);
    synchronized (shard) {
      return shard.put(high, (hash.getLong() & ~ID_MASK) | id);
    }
  }

  /** {@link EntryId#NONE} for a name that no entry has. Call it only after the last put. */
  long get(Dn dn) {
    ByteBuffer hash = hash(dn);
    long high = hash.getLong();
    Shard shard = shard(high);
    return shard.slots[shard.find(high, hash.getLong()) + 1] & ID_MASK;
  }

  /** Call it only after the last put. */
  long bytes() {
    return Arrays.stream(shards).mapToLong(shard -> (long) Long.BYTES * shard.slots.length).sum();
  }

  private Shard shard(long high) {
    return shards[(int) (high >>> (Long.SIZE - SHARD_BITS))];
  }

  private ByteBuffer hash(Dn dn) {
    MessageDigest digest = SHA.get();
    digest.update(dn.normalized().getBytes(StandardCharsets.UTF_8));
    return ByteBuffer.wrap(digest.digest(schema.distinction(dn).getBytes(StandardCharsets.UTF_8)));
  }

  private static final class Shard {
    long[] slots = new long[32];
    private int size;

    int find(long high, long low) {
      int at = 2 * (int) (((high & ID_MASK) * (slots.length / 2)) >>> 32);
      while (slots[at + 1] != 0 && (slots[at] != high || ((slots[at + 1] ^ low) & ~ID_MASK) != 0)) {
        at = at + 2 == slots.length ? 0 : at + 2;
      }
      return at;
    }

    boolean put(long high, long lowAndId) {
      if (5L * size >= 2L * slots.length) {
        long[] old = slots;
        slots = new long[old.length / 4 * 6];
        size = 0;
        for (int i = 0; i < old.length; i += 2) {
          if (old[i + 1] != 0) {
            put(old[i], old[i + 1]);
          }
        }
      }
      int at = find(high, lowAndId);
      if (slots[at + 1] != 0) {
        return false;
      }
      slots[at] = high;
      slots[at + 1] = lowAndId;
      size++;
      return true;
    }
  }
}
