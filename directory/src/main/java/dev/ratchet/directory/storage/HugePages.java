package dev.ratchet.directory.storage;

import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;

/**
 * Memory for random reads. In a virtual machine, finding one of a gigabyte's small pages costs as
 * much as the read itself. The kernel zeroes each page when it is first touched.
 */
final class HugePages {
  // From sys/mman.h.
  private static final long READ_WRITE = 0x1 | 0x2;
  private static final long PRIVATE_ANONYMOUS_UNRESERVED = 0x2 | 0x20 | 0x4000;
  private static final long ADVISE_HUGE = 14;
  private static final long FAILED = -1;

  /** One shape is linked for all three functions, which ignore the registers that they lack. */
  private static final MethodHandle CALL =
      Linker.nativeLinker()
          .downcallHandle(
              FunctionDescriptor.of(
                  JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG));

  private HugePages() {}

  /** A kernel without huge pages gives small ones. */
  static MemorySegment map(long bytes, Arena arena) {
    long address = call("mmap", 0, bytes, READ_WRITE, PRIVATE_ANONYMOUS_UNRESERVED, -1);
    if (address == FAILED) {
      throw new OutOfMemoryError("cannot map " + bytes + " bytes for the entry cache");
    }
    call("madvise", address, bytes, ADVISE_HUGE, 0, 0);
    return MemorySegment.ofAddress(address)
        .reinterpret(bytes, arena, _ -> call("munmap", address, bytes, 0, 0, 0));
  }

  private static long call(String name, long a, long b, long c, long d, long e) {
    MemorySegment function = Linker.nativeLinker().defaultLookup().findOrThrow(name);
    try {
      return (long) CALL.invokeExact(function, a, b, c, d, e, 0L);
    } catch (Throwable failure) {
      throw new IllegalStateException("cannot call " + name, failure);
    }
  }
}
