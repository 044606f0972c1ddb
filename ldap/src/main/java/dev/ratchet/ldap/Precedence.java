package dev.ratchet.ldap;

import static java.lang.foreign.ValueLayout.JAVA_INT;

import java.io.IOException;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemoryLayout;
import java.lang.invoke.MethodHandle;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/**
 * Lets requests go before the process's bulk work. A connection stays on one thread, so a network
 * thread that shares its core equally with a compaction or the compiler falls behind at half load.
 * Threads are found by name, because the JVM and RocksDB start some of them, and at any time.
 */
final class Precedence {
  /** Against a busy network thread this leaves a tenth of the core, so the work still gets done. */
  private static final int NICER = 10;

  private static final int PRIO_PROCESS = 0;

  /** Compilation, compaction, cache warming and index building, digests, and long searches. */
  private static final List<String> BULK_THREADS =
      List.of("C2 Compiler", "rocksdb:low", "store-index", "admin", "ldap-search");

  private static final MethodHandle GET = libc("getpriority", JAVA_INT, JAVA_INT);
  private static final MethodHandle SET = libc("setpriority", JAVA_INT, JAVA_INT, JAVA_INT);

  private Precedence() {}

  static void lowerBulkThreads() {
    try (DirectoryStream<Path> threads = Files.newDirectoryStream(Path.of("/proc/self/task"))) {
      int nice = (int) GET.invokeExact(PRIO_PROCESS, 0) + NICER;
      for (Path thread : threads) {
        if (isBulk(thread)) {
          int id = Integer.parseInt(thread.getFileName().toString());
          var _ = (int) SET.invokeExact(PRIO_PROCESS, id, nice);
        }
      }
    } catch (Throwable e) {
      System.getLogger(Precedence.class.getName())
          .log(System.Logger.Level.DEBUG, "cannot lower the background threads' priority", e);
    }
  }

  private static boolean isBulk(Path thread) {
    try {
      return BULK_THREADS.stream().anyMatch(Files.readString(thread.resolve("comm"))::startsWith);
    } catch (IOException ended) {
      return false;
    }
  }

  private static MethodHandle libc(String function, MemoryLayout... arguments) {
    Linker linker = Linker.nativeLinker();
    return linker.downcallHandle(
        linker.defaultLookup().findOrThrow(function), FunctionDescriptor.of(JAVA_INT, arguments));
  }
}
