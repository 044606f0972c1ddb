package dev.ratchet.store;

import dev.ratchet.platform.HugePages;
import java.lang.foreign.MemorySegment;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.atomic.LongAdder;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * A bounded map of bytes to bytes outside the heap, so that its size costs the collector nothing. A
 * reader never waits for another thread.
 *
 * <p>It is never behind the database. A writer calls {@link Writes#begin} before it writes a key
 * and {@link Writes#end} after; in between the key is absent, and a reader's value is kept only if
 * no write to its stripe overlapped the read.
 *
 * <p>Index terms have shards of their own. A term costs as much to miss as an entry, and takes a
 * twentieth of the room, so entries must not push terms out.
 */
final class ByteCache implements AutoCloseable {
  private static final int STRIPES = 512;

  private static final int BUSY_BITS = 24;
  private static final int BYTES_PER_SLOT = 144;
  private static final int BYTES_PER_TERM_SLOT = 28;

  /** A hash names its shard from this bit up. The odd shards are the terms'. */
  private static final int SHARD_SHIFT = 41;

  /** So many keys are taken out at a time, while a write may be waiting. */
  private static final int FORGOTTEN_AT_ONCE = 256;

  private static final long BUSY_MASK = (1L << BUSY_BITS) - 1;

  final LongAdder hits = new LongAdder();
  final LongAdder misses = new LongAdder();

  private final Shard[] shards;

  /** The number of writes that have ended. */
  private final AtomicLong ended = new AtomicLong();

  private final AtomicReference<@Nullable OutdatedKeys> barred = new AtomicReference<>();

  private volatile boolean closed;

  private static final class Shard {
    /**
     * Guards the ring's table and the stripes. Writes wait for it, and its holder may lose its
     * core, so nothing is copied or allocated under it.
     */
    final ReentrantLock lock = new ReentrantLock();

    /** Guards the ring's head. Whoever finds it taken leaves the item out. */
    final ReentrantLock appending = new ReentrantLock();

    final Ring ring;

    /** The number of the last write that ended, above the count of keys being written. */
    final long[] stripes = new long[STRIPES];

    /** Refuses reads that began before a write that emptied the cache had ended. */
    long oldestTicket;

    Shard(Ring ring) {
      this.ring = ring;
    }

    void locked(Runnable action) {
      lock.lock();
      try {
        action.run();
      } finally {
        lock.unlock();
      }
    }
  }

  /** {@code termBytes} is the part of {@code bytes} that is for terms. */
  ByteCache(long bytes, long termBytes) {
    int pairs = Integer.highestOneBit(Math.clamp(bytes >> 24, 4, 16));
    shards = new Shard[2 * pairs];
    for (int i = 0; i < pairs; i++) {
      shards[2 * i] = new Shard(new Ring((bytes - termBytes) / pairs, BYTES_PER_SLOT));
      shards[2 * i + 1] = new Shard(new Ring(termBytes / pairs, BYTES_PER_TERM_SLOT));
    }
  }

  /** {@code space} keeps equal keys of different kinds apart, and is below 256. */
  byte[] get(int space, byte[] key, UnaryOperator<byte[]> load) {
    return get(space, key, load, UnaryOperator.identity());
  }

  /** The same, but what {@code finish} makes of a cached value takes that value's place. */
  byte[] get(int space, byte[] key, UnaryOperator<byte[]> load, UnaryOperator<byte[]> finish) {
    checkOpen();
    long hash = hash(space, key);
    Shard shard = shard(hash);
    long ticket = ticket();
    long position = find(shard, hash, space, key);
    byte[] value = value(shard, position, key);
    (value == null ? misses : hits).increment();
    if (value != null && !shard.ring.isOld(position)) {
      return finished(space, key, hash, value, finish, ticket);
    }
    value = value == null ? load.apply(key) : finish.apply(value);
    offer(space, key, value, ticket);
    return value;
  }

  /** Like {@link #get}, for a reader that must not change which keys are cached. */
  byte @Nullable [] peek(int space, byte[] key) {
    return peek(space, key, UnaryOperator.identity());
  }

  byte @Nullable [] peek(int space, byte[] key, UnaryOperator<byte[]> finish) {
    long hash = hash(space, key);
    Shard shard = shard(hash);
    long ticket = ticket();
    return value(shard, find(shard, hash, space, key), key) instanceof byte[] value
        ? finished(space, key, hash, value, finish, ticket)
        : null;
  }

  @SuppressWarnings("ReferenceEquality")
  private byte[] finished(
      int space, byte[] key, long hash, byte[] value, UnaryOperator<byte[]> finish, long ticket) {
    byte[] finished = finish.apply(value);
    if (finished != value) {
      publish(new Copy(space, key, hash, append(shard(hash), space, key, finished)), ticket);
    }
    return finished;
  }

  private long find(Shard shard, long hash, int space, byte[] key) {
    try {
      return shard.ring.find(hash, space, key);
    } catch (IllegalStateException released) {
      throw new StoreClosedException();
    }
  }

  private byte @Nullable [] value(Shard shard, long position, byte[] key) {
    try {
      return position == Ring.ABSENT ? null : shard.ring.value(position, key);
    } catch (IllegalStateException released) {
      throw new StoreClosedException();
    }
  }

  /** To be taken before the database is read. */
  long ticket() {
    return ended.get();
  }

  /**
   * Keeps a value that was read after the ticket was taken, unless a write may have overtaken it.
   */
  void offer(int space, byte[] key, byte[] value, long ticket) {
    if (copy(space, key, value) instanceof Copy copy) {
      publish(copy, ticket);
    }
  }

  /** An item that is in its ring, where no reader finds it yet. */
  record Copy(int space, byte[] key, long hash, long position) {}

  /** The dear half of {@link #offer}, for which no other thread ever waits. */
  @Nullable Copy copy(int space, byte[] key, byte[] value) {
    long hash = hash(space, key);
    Shard shard = shard(hash);
    // This also brings the table's line in from memory before the lock is taken.
    long held = find(shard, hash, space, key);
    if ((held != Ring.ABSENT && !shard.ring.isOld(held)) || isBarred(hash)) {
      return null;
    }
    return new Copy(space, key, hash, append(shard, space, key, value));
  }

  /** The other half. Writes wait for it, so it is not for a thread that runs in spare time. */
  void publish(Copy copy, long ticket) {
    long hash = copy.hash;
    Shard shard = shard(hash);
    if (shard.lock.tryLock()) {
      try {
        checkOpen();
        long stripe = shard.stripes[stripe(hash)];
        if ((stripe & BUSY_MASK) == 0
            && stripe >>> BUSY_BITS <= ticket
            && shard.oldestTicket <= ticket
            && !isBarred(hash)) {
          shard.ring.publish(hash, copy.space, copy.key, copy.position);
        }
      } finally {
        shard.lock.unlock();
      }
    }
  }

  private long append(Shard shard, int space, byte[] key, byte[] value) {
    if (!shard.appending.tryLock()) {
      return Ring.ABSENT;
    }
    try {
      checkOpen();
      return shard.ring.append(space, key, value);
    } finally {
      shard.appending.unlock();
    }
  }

  /** The first few hundred items would otherwise wait for a sixteenth of the cache to be zeroed. */
  void prepare() {
    for (Shard shard : shards) {
      if (shard.appending.tryLock()) {
        MemorySegment first;
        try {
          checkOpen();
          first = shard.ring.firstTouched();
        } finally {
          shard.appending.unlock();
        }
        HugePages.populate(first);
      }
    }
  }

  /** Whether more can be added without pushing anything out, going by one shard. */
  boolean hasRoom(int space) {
    return shard(hash(space, Database.NONE)).ring.hasRoom();
  }

  /** Runs a write of any keys, by emptying the cache. */
  void writeAround(Runnable write) {
    for (Shard shard : shards) {
      shard.locked(() -> {
        checkOpen();
        shard.oldestTicket = Long.MAX_VALUE;
        shard.ring.empty();
      });
    }
    write.run();
    refuseEarlierReads();
  }

  OutdatedKeys newOutdatedKeys() {
    return new OutdatedKeys(shards.length);
  }

  /** Keeps keys out until {@link #unbar}, so that they can be written at any time before that. */
  void bar(OutdatedKeys keys) {
    barred.set(keys);
    for (int i = 0; i < shards.length; i++) {
      Shard shard = shards[i];
      Ids hashes = keys.byShard[i];
      for (int next = 0; next < hashes.size(); ) {
        shard.lock.lock();
        try {
          checkOpen();
          for (int end = Math.min(hashes.size(), next + FORGOTTEN_AT_ONCE); next < end; next++) {
            shard.ring.forget(hashes.get(next));
          }
        } finally {
          shard.lock.unlock();
        }
      }
    }
  }

  void unbar(OutdatedKeys keys) {
    barred.compareAndSet(keys, null);
  }

  boolean isBarring(OutdatedKeys keys) {
    return keys.equals(barred.get());
  }

  private boolean isBarred(long hash) {
    return barred.get() instanceof OutdatedKeys keys && keys.mayHold(hash);
  }

  /** For the writer, after a write that has not gone through {@link Writes}. */
  void refuseEarlierReads() {
    long number = ended.incrementAndGet();
    for (Shard shard : shards) {
      shard.locked(() -> shard.oldestTicket = number);
    }
  }

  /** The keys of one write to the database. */
  final class Writes {
    private final Ids hashes = new Ids();
    private final List<Kept> kept = new ArrayList<>();

    /** {@code number} is its place among the hashes. */
    private record Kept(int number, int space, byte[] key, Supplier<byte[]> value) {}

    /** Removes the key, and returns the value that it had. */
    byte @Nullable [] begin(int space, byte[] key) {
      return begin(space, key, false);
    }

    /** With {@code ifRecent}, a value that was not put lately counts as absent. */
    byte @Nullable [] begin(int space, byte[] key, boolean ifRecent) {
      long hash = hash(space, key);
      hashes.add(hash);
      Shard shard = shard(hash);
      long position;
      shard.lock.lock();
      try {
        checkOpen();
        shard.stripes[stripe(hash)]++;
        position = shard.ring.remove(hash, space, key);
      } finally {
        shard.lock.unlock();
      }
      return ifRecent && !shard.ring.isRecent(position) ? null : value(shard, position, key);
    }

    /** Gives the value that the key just begun will have after the write. */
    void keep(int space, byte[] key, Supplier<byte[]> value) {
      kept.add(new Kept(hashes.size() - 1, space, key, value));
    }

    void end() {
      long number = ended.incrementAndGet();
      for (int i = 0, next = 0; i < hashes.size(); i++) {
        long hash = hashes.get(i);
        Shard shard = shard(hash);
        Kept item = next < kept.size() && kept.get(next).number == i ? kept.get(next++) : null;
        long position =
            item == null ? Ring.ABSENT : append(shard, item.space, item.key, item.value.get());
        shard.lock.lock();
        try {
          checkOpen();
          if (item != null && !isBarred(hash)) {
            shard.ring.publish(hash, item.space, item.key, position);
          }
          int stripe = stripe(hash);
          shard.stripes[stripe] = (number << BUSY_BITS) | ((shard.stripes[stripe] & BUSY_MASK) - 1);
        } finally {
          shard.lock.unlock();
        }
      }
    }
  }

  @Override
  public void close() {
    closed = true;
    // Giving gigabytes back takes a while, and a reverted server is waiting to reopen.
    Thread.ofPlatform()
        .name("store-release")
        .daemon()
        .start(() -> {
          for (Shard shard : shards) {
            // Never unlocked, so that nothing is allocated afterwards.
            shard.appending.lock();
            shard.locked(shard.ring::release);
          }
        });
  }

  private void checkOpen() {
    if (closed) {
      throw new StoreClosedException();
    }
  }

  private Shard shard(long hash) {
    return shards[shardOf(hash, shards.length)];
  }

  static int shardOf(long hash, int shards) {
    return (int) (hash >>> SHARD_SHIFT) & (shards - 1);
  }

  private static int stripe(long hash) {
    return (int) (hash >>> 32) & (STRIPES - 1);
  }

  static long hash(int space, byte[] key) {
    long hash = space + 1L;
    for (byte b : key) {
      hash = (hash ^ b) * 0x9E3779B97F4A7C15L;
    }
    hash = (hash ^ (hash >>> 32)) * 0xD6E8FEB86659FD93L;
    hash ^= hash >>> 32;
    return space == CachedStore.TERM ? hash | 1L << SHARD_SHIFT : hash & ~(1L << SHARD_SHIFT);
  }
}
