package dev.ratchet.platform;

import static dev.ratchet.platform.NativeFunction.named;

import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;

/**
 * Memory for random reads. In a virtual machine, finding one of a gigabyte's small pages costs as
 * much as the read itself. The kernel zeroes each page when it is first touched.
 */
public final class HugePages {
  // From sys/mman.h.
  private static final long READ_WRITE = 0x1 | 0x2;
  private static final long PRIVATE_ANONYMOUS_UNRESERVED = 0x2 | 0x20 | 0x4000;
  private static final long ADVISE_HUGE = 14;
  private static final long ADVISE_POPULATE = 23;
  private static final long FAILED = -1;

  private static final long PAGE_BYTES = 2 << 20;

  private HugePages() {}

  /** A kernel without huge pages gives small ones. */
  public static MemorySegment map(long bytes, Arena arena) {
    long address = named("mmap").call(0, bytes, READ_WRITE, PRIVATE_ANONYMOUS_UNRESERVED, -1);
    if (address == FAILED) {
      throw new OutOfMemoryError("cannot map " + bytes + " bytes");
    }
    named("madvise").call(address, bytes, ADVISE_HUGE);
    return MemorySegment.ofAddress(address)
        .reinterpret(bytes, arena, _ -> named("munmap").call(address, bytes));
  }

  /**
   * Takes the pages now, and changes no byte. Before Linux 5.14 it does nothing. No other thread
   * can map memory during a call, so each takes one page.
   */
  public static void populate(MemorySegment memory) {
    NativeFunction advise = named("madvise");
    for (long at = 0; at < memory.byteSize(); at += PAGE_BYTES) {
      advise.call(
          memory.address() + at, Math.min(PAGE_BYTES, memory.byteSize() - at), ADVISE_POPULATE);
    }
  }
}
