package dev.ratchet.disk;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.ratchet.model.ByteReader;
import dev.ratchet.model.ByteWriter;
import dev.ratchet.replication.record.Identity;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * The identity file, and the marker whose inode and ctime tell a copy of it from the original. Each
 * opening makes a marker under a new name, so that even a restore that leaves unchanged files in
 * place, as rsync does, brings the old marker back as a new file.
 */
final class StoredIdentity {
  static final String FILE = "identity";
  private static final String MARKER = "marker-";
  private static final String RESTORED = MARKER + "restored";

  private final Path folder;
  private final CheckedFile file;
  private @Nullable Identity identity;
  private boolean copy;
  private boolean restored;
  private @Nullable String marker;

  StoredIdentity(Path folder) throws IOException {
    this.folder = folder;
    file = new CheckedFile(folder.resolve(FILE));
    Optional<byte[]> stored = file.content();
    if (stored.isPresent()) {
      ByteReader in = new ByteReader(stored.get());
      Identity read = Identity.read(in);
      copy = !fingerprint(folder.resolve(in.text())).equals(in.text());
      identity = read.withTrailer(in);
      String unpacked = fingerprint(folder.resolve(FILE));
      // Up to 0.6.0 the note was empty.
      restored =
          DurableFiles.readText(folder.resolve(RESTORED), UTF_8)
              .filter(note -> note.isEmpty() || note.equals(unpacked))
              .isPresent();
    }
  }

  Optional<Identity> get() {
    return Optional.ofNullable(identity);
  }

  boolean isCopy() {
    return copy;
  }

  boolean isRestored() {
    return restored;
  }

  /** The note goes with the other markers, when the identity is next saved. */
  static void markRestored(Path folder) throws IOException {
    DurableFiles.replace(
        folder.resolve(RESTORED), fingerprint(folder.resolve(FILE)).getBytes(UTF_8));
  }

  void save(Identity newIdentity) throws IOException {
    boolean newMarker = marker == null;
    if (marker == null) {
      marker = MARKER + Folder.uniqueSuffix();
      DurableFiles.sync(Files.createFile(folder.resolve(marker)));
    }
    ByteWriter out = new ByteWriter();
    newIdentity.write(out);
    newIdentity.writeTrailer(out.text(marker).text(fingerprint(folder.resolve(marker))));
    file.save(out.toArray());
    identity = newIdentity;
    copy = false;
    restored = false;
    if (newMarker) {
      deleteOtherMarkers();
    }
  }

  /** Makes the next start take these files for a copy. */
  void disown() throws IOException {
    marker = null;
    deleteOtherMarkers();
  }

  FileCheck check() {
    return file::mend;
  }

  private void deleteOtherMarkers() throws IOException {
    for (String name : DurableFiles.names(folder)) {
      if (name.startsWith(MARKER) && !name.equals(marker)) {
        Files.delete(folder.resolve(name));
      }
    }
  }

  /** No tool can give a copy its original's ctime. */
  private static String fingerprint(Path file) throws IOException {
    try {
      Map<String, Object> stat = Files.readAttributes(file, "unix:ino,ctime");
      FileTime changed = (FileTime) Objects.requireNonNull(stat.get("ctime"));
      return stat.get("ino") + "@" + changed.to(TimeUnit.NANOSECONDS);
    } catch (NoSuchFileException missing) {
      return "";
    }
  }
}
