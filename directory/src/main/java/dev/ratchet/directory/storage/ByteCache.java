package dev.ratchet.directory.storage;

import dev.ratchet.directory.StoreClosedException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * A bounded map of bytes to bytes outside the heap, so that its size costs the collector nothing.
 *
 * <p>It is never behind the database. A writer calls {@link Writes#begin} before it writes a key
 * and {@link Writes#end} after; in between the key is absent, and a reader's value is kept only if
 * no write to its stripe overlapped the read.
 */
final class ByteCache implements AutoCloseable {
  private static final int STRIPES = 512;
  private static final int MANY_KEYS = 4096;
  private static final int WAYS = 8;
  private static final int BYTES_PER_SLOT = 128;
  private static final int MAX_PAGE_BYTES = 1 << 20;
  private static final int HEADER_BYTES = 2 * Integer.BYTES;
  private static final int POSITION_BITS = 48;
  private static final long POSITION_MASK = (1L << POSITION_BITS) - 1;
  private static final int BUSY_BITS = 24;
  private static final long BUSY_MASK = (1L << BUSY_BITS) - 1;

  private final Shard[] shards;

  /** The number of writes that have ended. */
  private final AtomicLong ended = new AtomicLong();

  ByteCache(long bytes) {
    shards = new Shard[Integer.highestOneBit(Math.clamp(bytes >> 20, 4, 128))];
    for (int i = 0; i < shards.length; i++) {
      shards[i] = new Shard(bytes / shards.length);
    }
  }

  /** {@code space} keeps equal keys of different kinds apart, and is below 256. */
  byte[] get(int space, byte[] key, UnaryOperator<byte[]> load) {
    long hash = hash(space, key);
    Shard shard = shard(hash);
    synchronized (shard) {
      byte[] value = shard.get(hash, space, key);
      if (value != null) {
        shard.hits++;
        return value;
      }
      shard.misses++;
    }
    long ticket = ticket();
    byte[] value = load.apply(key);
    offer(space, key, value, ticket);
    return value;
  }

  /** To be taken before the database is read. */
  long ticket() {
    return ended.get();
  }

  /**
   * Keeps a value that was read after the ticket was taken, unless a write may have overtaken it.
   */
  void offer(int space, byte[] key, byte[] value, long ticket) {
    long hash = hash(space, key);
    Shard shard = shard(hash);
    synchronized (shard) {
      long stripe = shard.stripes[stripe(hash)];
      if ((stripe & BUSY_MASK) == 0
          && stripe >>> BUSY_BITS <= ticket
          && shard.oldestTicket <= ticket) {
        shard.put(hash, space, key, value);
      }
    }
  }

  /** Whether more can be added without pushing anything out, going by one shard. */
  boolean hasRoom() {
    synchronized (shards[0]) {
      return shards[0].hasRoom();
    }
  }

  /**
   * Runs a write of many keys by emptying the cache, if that is cheaper than finding each, as it is
   * during a catch-up. Otherwise it does nothing, and returns false.
   */
  boolean writeAround(int keys, Runnable write) {
    long items = 0;
    for (int i = 0; i < shards.length && keys >= MANY_KEYS && items <= keys; i++) {
      synchronized (shards[i]) {
        items += shards[i].items;
      }
    }
    if (keys < MANY_KEYS || items > keys) {
      return false;
    }
    for (Shard shard : shards) {
      synchronized (shard) {
        shard.oldestTicket = Long.MAX_VALUE;
        shard.empty();
      }
    }
    write.run();
    long number = ended.incrementAndGet();
    for (Shard shard : shards) {
      synchronized (shard) {
        shard.oldestTicket = number;
      }
    }
    return true;
  }

  /** The keys of one write to the database. */
  final class Writes {
    private final Ids hashes = new Ids();
    private final List<Kept> kept = new ArrayList<>();

    private record Kept(int space, byte[] key, byte[] value) {}

    /** Removes the key, and returns the value that it had. */
    byte @Nullable [] begin(int space, byte[] key) {
      long hash = hash(space, key);
      hashes.add(hash);
      Shard shard = shard(hash);
      synchronized (shard) {
        shard.stripes[stripe(hash)]++;
        return shard.remove(hash, space, key);
      }
    }

    /** Gives the value that a key will have after the write. */
    void keep(int space, byte[] key, byte[] value) {
      kept.add(new Kept(space, key, value));
    }

    void end() {
      long number = ended.incrementAndGet();
      for (Kept item : kept) {
        long hash = hash(item.space, item.key);
        Shard shard = shard(hash);
        synchronized (shard) {
          shard.put(hash, item.space, item.key, item.value);
        }
      }
      for (int i = 0; i < hashes.size(); i++) {
        Shard shard = shard(hashes.get(i));
        synchronized (shard) {
          int stripe = stripe(hashes.get(i));
          shard.stripes[stripe] = (number << BUSY_BITS) | ((shard.stripes[stripe] & BUSY_MASK) - 1);
        }
      }
    }
  }

  long lookups(boolean hits) {
    long sum = 0;
    for (Shard shard : shards) {
      synchronized (shard) {
        sum += hits ? shard.hits : shard.misses;
      }
    }
    return sum;
  }

  @Override
  public void close() {
    for (Shard shard : shards) {
      synchronized (shard) {
        shard.closed = true;
      }
    }
    // Giving gigabytes back takes a while, and a reverted server is waiting to reopen.
    Thread.ofPlatform()
        .name("store-release")
        .daemon()
        .start(() -> {
          for (Shard shard : shards) {
            shard.release();
          }
        });
  }

  private Shard shard(long hash) {
    return shards[(int) (hash >>> 41) & (shards.length - 1)];
  }

  private static int stripe(long hash) {
    return (int) (hash >>> 32) & (STRIPES - 1);
  }

  private static long hash(int space, byte[] key) {
    long hash = space + 1L;
    for (byte b : key) {
      hash = (hash ^ b) * 0x9E3779B97F4A7C15L;
    }
    hash = (hash ^ (hash >>> 32)) * 0xD6E8FEB86659FD93L;
    return hash ^ (hash >>> 32);
  }

  /**
   * A ring of pages that is written in order, so the oldest items are overwritten, and a table of
   * (hash tag, ring position). An item that is read when it is old moves to the front.
   */
  private static final class Shard {
    /** The number of the last write that ended, above the count of keys being written. */
    final long[] stripes = new long[STRIPES];

    /** Refuses reads that began before a write that emptied the cache had ended. */
    long oldestTicket;

    /** Items put since it was last empty. */
    long items;

    long hits;
    long misses;
    private final int pageBytes;
    private final @Nullable ByteBuffer[] pages;
    private final long capacity;
    private final int buckets;
    private @Nullable Arena arena;
    private @Nullable ByteBuffer table;
    boolean closed;

    /** Only grows. It starts one lap in, so that an empty slot reads as overwritten. */
    private long head;

    Shard(long bytes) {
      pageBytes = Integer.highestOneBit(Math.clamp(bytes / 8, 4096, MAX_PAGE_BYTES));
      buckets = Math.clamp(bytes / BYTES_PER_SLOT / WAYS, 1, 1 << 24);
      pages =
          new ByteBuffer
              [Math.clamp((bytes - (long) buckets * WAYS * Long.BYTES) / pageBytes, 2, 1 << 20)];
      capacity = (long) pages.length * pageBytes;
      head = capacity + pageBytes;
    }

    byte @Nullable [] get(long hash, int space, byte[] key) {
      ByteBuffer slots = table();
      int slot = slots == null ? -1 : find(slots, hash, space, key);
      if (slots == null || slot < 0) {
        return null;
      }
      long position = slots.getLong(slot) & POSITION_MASK;
      byte[] value = value(position, key);
      if (head - position > capacity - capacity / 4) {
        put(hash, space, key, value);
      }
      return value;
    }

    void empty() {
      ByteBuffer slots = table();
      if (slots != null && items > 0) {
        MemorySegment.ofBuffer(slots).fill((byte) 0);
      }
      items = 0;
    }

    boolean hasRoom() {
      return head - capacity < capacity - capacity / 4;
    }

    byte @Nullable [] remove(long hash, int space, byte[] key) {
      ByteBuffer slots = table();
      int slot = slots == null ? -1 : find(slots, hash, space, key);
      if (slots == null || slot < 0) {
        return null;
      }
      byte[] value = value(slots.getLong(slot) & POSITION_MASK, key);
      slots.putLong(slot, 0);
      return value;
    }

    void put(long hash, int space, byte[] key, byte[] value) {
      int size = HEADER_BYTES + key.length + value.length;
      if (size > pageBytes / 2 || head > POSITION_MASK - capacity) {
        return;
      }
      ByteBuffer slots = table();
      if (slots == null) {
        slots = allocate(buckets * WAYS * Long.BYTES);
        table = slots;
      }
      int slot = find(slots, hash, space, key);
      if (offset(head) + size > pageBytes) {
        head += pageBytes - offset(head);
      }
      int at = offset(head);
      page(head)
          .putInt(at, key.length << 8 | space)
          .putInt(at + Integer.BYTES, value.length)
          .put(at + HEADER_BYTES, key)
          .put(at + HEADER_BYTES + key.length, value);
      slots.putLong(slot >= 0 ? slot : oldest(slots, hash), (hash & ~POSITION_MASK) | head);
      head += size;
      items++;
    }

    private int find(ByteBuffer slots, long hash, int space, byte[] key) {
      for (int way = 0, slot = bucket(hash); way < WAYS; way++, slot += Long.BYTES) {
        long word = slots.getLong(slot);
        long position = word & POSITION_MASK;
        if ((word ^ hash) >>> POSITION_BITS == 0
            && head - position <= capacity
            && holds(position, space, key)) {
          return slot;
        }
      }
      return -1;
    }

    private int oldest(ByteBuffer slots, long hash) {
      int oldest = bucket(hash);
      for (int way = 0, slot = oldest; way < WAYS; way++, slot += Long.BYTES) {
        if ((slots.getLong(slot) & POSITION_MASK) < (slots.getLong(oldest) & POSITION_MASK)) {
          oldest = slot;
        }
      }
      return oldest;
    }

    private boolean holds(long position, int space, byte[] key) {
      ByteBuffer page = page(position);
      int at = offset(position);
      if (page.getInt(at) != (key.length << 8 | space)) {
        return false;
      }
      for (int i = 0; i < key.length; i++) {
        if (page.get(at + HEADER_BYTES + i) != key[i]) {
          return false;
        }
      }
      return true;
    }

    private byte[] value(long position, byte[] key) {
      ByteBuffer page = page(position);
      int at = offset(position);
      byte[] value = new byte[page.getInt(at + Integer.BYTES)];
      page.get(at + HEADER_BYTES + key.length, value);
      return value;
    }

    private int bucket(long hash) {
      return (int) (((hash & 0xFFFFFFFFL) * buckets) >>> 32) * WAYS * Long.BYTES;
    }

    private int offset(long position) {
      return (int) position & (pageBytes - 1);
    }

    private ByteBuffer page(long position) {
      int number = (int) ((position >>> Integer.numberOfTrailingZeros(pageBytes)) % pages.length);
      ByteBuffer page = pages[number];
      if (page == null) {
        page = allocate(pageBytes);
        pages[number] = page;
      }
      return page;
    }

    private @Nullable ByteBuffer table() {
      if (closed) {
        throw new StoreClosedException();
      }
      return table;
    }

    /** Memory is taken as it is needed, so an idle server stays small. */
    @SuppressWarnings("MustBeClosedChecker") // Closed with the shard.
    private ByteBuffer allocate(int bytes) {
      if (arena == null) {
        arena = Arena.ofShared();
      }
      return arena.allocate(bytes, 64).asByteBuffer().order(ByteOrder.nativeOrder());
    }

    synchronized void release() {
      if (arena != null) {
        arena.close();
        arena = null;
      }
    }
  }
}
