package dev.ratchet.transfer.storage;

import dev.ratchet.disk.DamagedException;
import dev.ratchet.disk.DataDirectory;
import dev.ratchet.disk.FileCheck;
import dev.ratchet.platform.StartStep;
import dev.ratchet.store.DamagedStoreException;
import dev.ratchet.store.StoreCheck;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.zip.CRC32C;

/** Reads files that no server is writing against their checksums, on several cores. */
public final class Verification {
  private static final int THREADS =
      Math.clamp(Runtime.getRuntime().availableProcessors() / 2, 1, 4);

  private Verification() {}

  /** Checks a checkpoint, or the one state of an unpacked backup. */
  public static void ofState(Path state) throws IOException {
    try {
      run(DataDirectory.checksOf(state));
    } catch (DamagedException e) {
      throw new IOException(e.getMessage(), e);
    }
    ofStore(DataDirectory.entriesOf(state));
  }

  public static void ofStore(Path entries) throws IOException {
    ofCopiedStore(entries, Map.of());
  }

  /** Does not read again the tables whose CRC was taken as they were copied. */
  public static void ofCopiedStore(Path entries, Map<Path, CRC32C> crcsByName) throws IOException {
    List<StoreCheck.Table> bad = badTables(entries, crcsByName);
    if (!bad.isEmpty()) {
      throw new DamagedStoreException(bad.getFirst().file().getFileName() + " fails its checksum");
    }
  }

  /** Throws {@link DamagedStoreException} if the manifest is damaged, or a table is missing. */
  public static List<StoreCheck.Table> badTables(Path entries) throws IOException {
    return badTables(entries, Map.of());
  }

  private static List<StoreCheck.Table> badTables(Path entries, Map<Path, CRC32C> crcsByName)
      throws IOException {
    Queue<StoreCheck.Table> bad = new ConcurrentLinkedQueue<>();
    List<FileCheck> checks = new ArrayList<>();
    for (StoreCheck.Table table : StoreCheck.manifest(entries)) {
      CRC32C taken = crcsByName.get(table.file().getFileName());
      if (taken != null && table.crc().equals(OptionalInt.of((int) taken.getValue()))) {
        continue;
      }
      checks.add(() -> {
        if (!StoreCheck.isSound(table.file())) {
          bad.add(table);
        }
        return Files.size(table.file());
      });
    }
    run(checks);
    return List.copyOf(bad);
  }

  private static void run(List<FileCheck> checks) throws IOException {
    Queue<FileCheck> waiting = new ConcurrentLinkedQueue<>(checks);
    List<StartStep<Boolean>> workers = new ArrayList<>();
    while (workers.size() < THREADS) {
      workers.add(StartStep.start("verify", () -> drain(waiting)));
    }
    // The caller may close the folder as soon as this throws.
    workers.forEach(StartStep::outcome);
    for (StartStep<Boolean> worker : workers) {
      worker.get();
    }
  }

  private static boolean drain(Queue<FileCheck> waiting) throws IOException {
    try {
      for (FileCheck check = waiting.poll(); check != null; check = waiting.poll()) {
        check.run();
      }
      return true;
    } finally {
      waiting.clear();
    }
  }
}
