package dev.ratchet.store;

import static dev.ratchet.platform.NativeFunction.named;

import dev.ratchet.platform.NativeFunction;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.file.Path;
import java.util.OptionalInt;
import java.util.function.LongPredicate;
import java.util.zip.CRC32C;

/**
 * Reads a file from the disk itself, a slice at a time. Clients keep the page cache, and the kernel
 * queues no megabytes ahead of their reads.
 */
final class DirectRead {
  // From fcntl.h.
  private static final long O_DIRECT =
      System.getProperty("os.arch").equals("aarch64") ? 0x10000 : 0x4000;
  private static final long O_CLOEXEC = 0x80000;

  private static final int SLICE_BYTES = 256 << 10;
  private static final int ALIGNMENT = 64 << 10;

  private DirectRead() {}

  /** The CRC-32C of the file. Empty if it cannot be read so, or once {@code goOn} says no. */
  static OptionalInt crc(Path file, LongPredicate goOn) {
    try (Arena arena = Arena.ofConfined()) {
      long path = arena.allocateFrom(file.toString()).address();
      int descriptor = (int) named("open").call(path, O_DIRECT | O_CLOEXEC);
      if (descriptor < 0) {
        return OptionalInt.empty();
      }
      try {
        return crc(descriptor, arena.allocate(SLICE_BYTES, ALIGNMENT), goOn);
      } finally {
        named("close").call(descriptor);
      }
    }
  }

  private static OptionalInt crc(int descriptor, MemorySegment slice, LongPredicate goOn) {
    NativeFunction read = named("read");
    CRC32C sum = new CRC32C();
    long bytes;
    do {
      bytes = read.call(descriptor, slice.address(), SLICE_BYTES);
      if (bytes < 0 || !goOn.test(bytes)) {
        return OptionalInt.empty();
      }
      sum.update(slice.asSlice(0, bytes).asByteBuffer());
    } while (bytes == SLICE_BYTES);
    return OptionalInt.of((int) sum.getValue());
  }
}
