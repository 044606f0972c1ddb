package dev.ratchet.bench.hospital;

import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Base64;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;

/** Writes a hospital as LDIF. Chunks are made in parallel and written in order. */
public final class HospitalLdif {
  private static final int CHUNK_ENTRIES = 2_048;

  /** Groups run to 17 MB each, so fewer of them make a chunk. */
  private static final int CHUNK_GROUPS = 32;

  private static final int CHUNKS_AHEAD = 16;

  private HospitalLdif() {}

  public static void write(Hospital hospital, Path file) throws IOException {
    try (OutputStream out = Files.newOutputStream(file)) {
      write(hospital, out);
    }
  }

  public static void write(Hospital hospital, OutputStream out) throws IOException {
    int firstGroup = hospital.entries() - hospital.groups();
    Queue<CompletableFuture<Utf8Buffer>> chunks = new ArrayDeque<>();
    int next = 0;
    while (next < hospital.entries() || !chunks.isEmpty()) {
      while (next < hospital.entries() && chunks.size() < CHUNKS_AHEAD) {
        int from = next;
        int to =
            from < firstGroup
                ? Math.min(from + CHUNK_ENTRIES, firstGroup)
                : Math.min(from + CHUNK_GROUPS, hospital.entries());
        chunks.add(CompletableFuture.supplyAsync(() -> chunk(hospital, from, to)));
        next = to;
      }
      Utf8Buffer chunk = chunks.remove().join();
      out.write(chunk.array(), 0, chunk.length());
    }
    out.flush();
  }

  private static Utf8Buffer chunk(Hospital hospital, int from, int to) {
    Entries entries = new Entries(hospital);
    Utf8Buffer ldif = new Utf8Buffer();
    EntrySink lines = (field, bytes, length) -> line(ldif, field, bytes, length);
    for (int index = from; index < to; index++) {
      entries.entry(index, lines);
      ldif.add('\n');
    }
    return ldif;
  }

  // No generated value starts or ends with a character that LDIF treats specially.
  private static void line(Utf8Buffer ldif, Field field, byte[] bytes, int length) {
    int highBits = 0;
    for (int i = 0; i < length; i++) {
      highBits |= bytes[i];
    }
    ldif.add(field.bytes()).add(':');
    if (highBits < 0) {
      ldif.add(':').add(' ').add(Base64.getEncoder().encode(Arrays.copyOf(bytes, length)));
    } else {
      ldif.add(' ').add(bytes, 0, length);
    }
    ldif.add('\n');
  }
}
