package dev.ratchet.lab;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;

/**
 * One server's share of this machine. A few servers get all that they can use; dozens on two cores
 * get small heaps, few threads, and no optimising compiler to compete with their work.
 */
record Sizing(long memoryMib, int cores, int servers, int serversOnTheseCores) {
  private static final Pattern HEAP_FLAG =
      Pattern.compile("-Xm[sx]|-XX:(Max|Min|Initial)(HeapSize|RAMPercentage)");

  /** For a server pinned to {@code cpus} (if not empty), among {@code cpuSets} such lists. */
  static Sizing onThisMachine(int servers, String cpus, int cpuSets) throws IOException {
    String total = Files.readAllLines(Path.of("/proc/meminfo")).getFirst();
    long memoryMib = Long.parseLong(total.replaceAll("\\D", "")) / 1024;
    return cpus.isEmpty()
        ? new Sizing(memoryMib, Runtime.getRuntime().availableProcessors(), servers, servers)
        : new Sizing(memoryMib, countCpus(cpus), servers, Math.ceilDiv(servers, cpuSets));
  }

  /** Under a third, because servers that started before the lab grew keep their larger shares. */
  private long shareMib() {
    return memoryMib * 3 / 10 / servers;
  }

  long cacheMib() {
    return Math.clamp(shareMib() / 3, 32, 2048);
  }

  /** The JVM's flags, ending in the caller's. One who sizes the heap decides all of its sizes. */
  List<String> jvmFlags(String own) {
    List<String> flags = new ArrayList<>();
    long heapMib = Math.clamp(shareMib(), 256, 8192);
    if (!HEAP_FLAG.matcher(own).find()) {
      flags.add("-Xmx" + heapMib + "m");
      flags.add("-Xms" + heapMib / 8 + "m");
    }
    if (serversOnTheseCores > 2) {
      int visible = Math.clamp(2L * cores / serversOnTheseCores, Math.min(2, cores), cores);
      flags.add("-XX:ActiveProcessorCount=" + visible);
    }
    if (serversOnTheseCores > cores) {
      flags.addAll(List.of("-XX:-UseG1GC", "-XX:+UseSerialGC", "-XX:TieredStopAtLevel=1"));
    }
    if (!own.isBlank()) {
      flags.add(own);
    }
    return flags;
  }

  /** The size of a list in taskset's form, such as {@code 0-3,8}. */
  static int countCpus(String list) {
    int count = 0;
    for (String range : list.split(",", -1)) {
      String[] ends = range.split("-", -1);
      if (!range.matches("\\d{1,4}(-\\d{1,4})?")
          || Integer.parseInt(ends[0]) > Integer.parseInt(ends[ends.length - 1])) {
        throw new IllegalArgumentException(
            "--cpus: '" + list + "' is not a list of CPUs; write it like 0-3/4-7/8-11");
      }
      count += Integer.parseInt(ends[ends.length - 1]) - Integer.parseInt(ends[0]) + 1;
    }
    return count;
  }
}
