package dev.ratchet.store;

import dev.ratchet.platform.HugePages;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import org.jspecify.annotations.Nullable;

/**
 * One shard of the cache: a ring of pages that is written in order, so that the oldest items are
 * overwritten, and a table of (hash tag, ring position).
 *
 * <p>One thread at a time appends, one at a time changes the table, and readers take no lock. An
 * item never changes once its slot names it, and the head moves before anything is overwritten, so
 * a reader that finds the head still within a lap of the item after copying it has a true copy.
 */
final class Ring {
  static final long ABSENT = 0;

  private static final int WAYS = 8;
  private static final int MAX_PAGE_BYTES = 1 << 20;
  private static final int HEADER_BYTES = 2 * Integer.BYTES;
  private static final int POSITION_BITS = 48;
  private static final long POSITION_MASK = (1L << POSITION_BITS) - 1;

  private final int pageBytes;
  private final @Nullable ByteBuffer[] pages;
  private final long capacity;
  private final int buckets;
  private @Nullable Arena arena;
  private @Nullable MemorySegment memory;
  private volatile @Nullable ByteBuffer table;

  /** Only grows. It starts more than a lap in, so that an empty slot reads as overwritten. */
  private volatile long head;

  /** Slots that name an earlier position are void. */
  private volatile long emptiedAt;

  Ring(long bytes, int bytesPerSlot) {
    pageBytes = Integer.highestOneBit(Math.clamp(bytes / 8, 4096, MAX_PAGE_BYTES));
    buckets = Math.clamp(bytes / bytesPerSlot / WAYS, 1, 1 << 24);
    pages = new ByteBuffer[Math.clamp((bytes - tableBytes()) / pageBytes, 2, 1 << 20)];
    capacity = (long) pages.length * pageBytes;
    head = capacity + pageBytes;
  }

  /** The key's position, or {@link #ABSENT}. */
  long find(long hash, int space, byte[] key) {
    ByteBuffer slots = table;
    for (int way = 0, slot = bucket(hash); slots != null && way < WAYS; way++, slot += Long.BYTES) {
      long word = slots.getLong(slot);
      if ((word ^ hash) >>> POSITION_BITS == 0) {
        VarHandle.acquireFence();
        long position = word & POSITION_MASK;
        if (position >= emptiedAt
            && intact(position)
            && holds(position, space, key)
            && intact(position)) {
          return position;
        }
      }
    }
    return ABSENT;
  }

  /** The value at a position that {@link #find} gave, or null if it has been overwritten since. */
  byte @Nullable [] value(long position, byte[] key) {
    ByteBuffer page = page(position);
    int at = offset(position);
    int length = page.getInt(at + Integer.BYTES);
    VarHandle.acquireFence();
    if (!intact(position)) {
      return null;
    }
    byte[] value = new byte[length];
    page.get(at + HEADER_BYTES + key.length, value);
    VarHandle.acquireFence();
    return intact(position) ? value : null;
  }

  /** Whether an item is among the next to be overwritten. */
  boolean isOld(long position) {
    return head - position > capacity - capacity / 4;
  }

  /** Whether an item was put lately. */
  boolean isRecent(long position) {
    return head - position < capacity / 8;
  }

  /** Whether more can be added with nothing growing old. */
  boolean hasRoom() {
    return !isOld(Math.max(capacity, emptiedAt));
  }

  /** Takes the key out of the table, and returns the position that it had. */
  long remove(long hash, int space, byte[] key) {
    ByteBuffer slots = table;
    long position = find(hash, space, key);
    if (slots != null && position != ABSENT) {
      slots.putLong(slot(slots, hash, position), 0);
    }
    return position;
  }

  /** Takes every key out of the table that may have this hash, without reading any. */
  void forget(long hash) {
    ByteBuffer slots = table;
    for (int way = 0, slot = bucket(hash); slots != null && way < WAYS; way++, slot += Long.BYTES) {
      if ((slots.getLong(slot) ^ hash) >>> POSITION_BITS == 0) {
        slots.putLong(slot, 0);
      }
    }
  }

  /** Copies an item in, for {@link #publish}. One that is too large gives {@link #ABSENT}. */
  long append(int space, byte[] key, byte[] value) {
    int size = HEADER_BYTES + key.length + value.length;
    if (size > pageBytes / 2 || head > POSITION_MASK - capacity) {
      return ABSENT;
    }
    if (table == null) {
      table = slice(0, tableBytes());
    }
    long position = offset(head) + size > pageBytes ? head + pageBytes - offset(head) : head;
    head = position + size;
    VarHandle.storeStoreFence();
    int at = offset(position);
    page(position)
        .putInt(at, key.length << 8 | space)
        .putInt(at + Integer.BYTES, value.length)
        .put(at + HEADER_BYTES, key)
        .put(at + HEADER_BYTES + key.length, value);
    return position;
  }

  /** Makes an appended item the key's value. */
  void publish(long hash, int space, byte[] key, long position) {
    ByteBuffer slots = table;
    if (slots != null && position != ABSENT) {
      int slot = slot(slots, hash, find(hash, space, key));
      VarHandle.releaseFence();
      slots.putLong(slot, (hash & ~POSITION_MASK) | position);
    }
  }

  /** The table and the first pages. For the thread that appends. */
  MemorySegment firstTouched() {
    return MemorySegment.ofBuffer(slice(0, tableBytes() + 2 * pageBytes));
  }

  void empty() {
    emptiedAt = head;
  }

  /** Any read after this throws {@link IllegalStateException}. */
  void release() {
    if (arena != null && arena.scope().isAlive()) {
      arena.close();
    }
  }

  /** The slot that names {@code position} or, for {@link #ABSENT}, the bucket's oldest. */
  private int slot(ByteBuffer slots, long hash, long position) {
    int oldest = bucket(hash);
    for (int way = 0, slot = oldest; way < WAYS; way++, slot += Long.BYTES) {
      long held = slots.getLong(slot) & POSITION_MASK;
      if (held == position) {
        return slot;
      } else if (held < (slots.getLong(oldest) & POSITION_MASK)) {
        oldest = slot;
      }
    }
    return oldest;
  }

  private boolean intact(long position) {
    return head - position <= capacity;
  }

  private boolean holds(long position, int space, byte[] key) {
    ByteBuffer page = page(position);
    int at = offset(position);
    boolean same =
        page.getInt(at) == (key.length << 8 | space) && at + HEADER_BYTES + key.length <= pageBytes;
    for (int i = 0; same && i < key.length; i++) {
      same = page.get(at + HEADER_BYTES + i) == key[i];
    }
    VarHandle.acquireFence();
    return same;
  }

  private int tableBytes() {
    return buckets * WAYS * Long.BYTES;
  }

  private int bucket(long hash) {
    return (int) (((hash & 0xFFFFFFFFL) * buckets) >>> 32) * WAYS * Long.BYTES;
  }

  private int offset(long position) {
    return (int) position & (pageBytes - 1);
  }

  /** Only an append can find the page missing. */
  private ByteBuffer page(long position) {
    int number = (int) ((position >>> Integer.numberOfTrailingZeros(pageBytes)) % pages.length);
    ByteBuffer page = pages[number];
    if (page == null) {
      page = slice(tableBytes() + (long) number * pageBytes, pageBytes);
      pages[number] = page;
    }
    return page;
  }

  /** Memory is taken as it is touched, so an idle server stays small. */
  @SuppressWarnings("MustBeClosedChecker") // Closed by release.
  private ByteBuffer slice(long offset, int bytes) {
    if (memory == null) {
      arena = Arena.ofShared();
      memory = HugePages.map(tableBytes() + capacity, arena);
    }
    return memory.asSlice(offset, bytes).asByteBuffer().order(ByteOrder.nativeOrder());
  }
}
