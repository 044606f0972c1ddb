package dev.ratchet.security.audit;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.nio.file.StandardCopyOption.REPLACE_EXISTING;
import static java.nio.file.StandardOpenOption.APPEND;
import static java.nio.file.StandardOpenOption.CREATE;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * One file of audit lines, and its older generations. Lines that it cannot take are counted, and a
 * later line gives their number. One thread at a time may {@link #append} or {@link #release}.
 */
final class AuditFile {
  private static final System.Logger LOG = System.getLogger(AuditFile.class.getName());
  static final int OLD_FILES = 4;

  /** Room for what comes before the lines after a loss. */
  private static final int NOTICE_BYTES = 64;

  /** The kernel takes these bytes with no further copy. */
  private final ByteBuffer usual = ByteBuffer.allocateDirect(32 << 10);

  private final Path file;
  private final long maxBytes;
  private @Nullable FileChannel channel;
  private long dropped;
  private boolean failing;
  private volatile boolean unsynced;

  AuditFile(Path file, long maxBytes) {
    this.file = file;
    this.maxBytes = maxBytes;
  }

  /** The file's name after so many rotations. */
  static Path generation(Path file, int age) {
    return age == 0 ? file : Path.of(file + "." + age);
  }

  /** False for a pipe or a device, whose reader could hold up a write for ever. */
  boolean isPlain() {
    return Files.isRegularFile(file) || !Files.exists(file);
  }

  /** Hands the lines to the kernel in one write. {@code lost} more never got this far. */
  void append(List<byte[]> lines, long lost) {
    dropped += lost;
    if (lines.isEmpty() && dropped == 0) {
      return;
    }
    ByteBuffer text = join(lines);
    try {
      FileChannel open = open();
      while (text.hasRemaining()) {
        open.write(text);
      }
      unsynced = true;
      failing = false;
      dropped = 0;
    } catch (IOException e) {
      if (!failing) {
        LOG.log(System.Logger.Level.ERROR, "cannot write the audit log " + file + ": " + e);
      }
      failing = true;
      dropped += lines.size();
    }
  }

  private ByteBuffer join(List<byte[]> lines) {
    int most = NOTICE_BYTES;
    for (byte[] line : lines) {
      most += line.length;
    }
    ByteBuffer text = most <= usual.capacity() ? usual.clear() : ByteBuffer.allocate(most);
    if (failing) {
      text.put((byte) '\n'); // The failed append may have left half a line.
    }
    if (dropped > 0) {
      text.put(("{\"operation\":\"dropped\",\"events\":" + dropped + "}\n").getBytes(US_ASCII));
    }
    for (byte[] line : lines) {
      text.put(line);
    }
    return text.flip();
  }

  /** The next append opens the file again, so that an outside tool may move it away. */
  void release() {
    try (FileChannel _ = channel) {
      channel = null;
    } catch (IOException e) {
      LOG.log(System.Logger.Level.DEBUG, "cannot close " + file, e);
    }
  }

  /** Appends may go on meanwhile, and land in the moved file until the next {@link #release}. */
  void rotateIfFull() {
    try {
      if (unsynced && Files.isRegularFile(file) && Files.size(file) >= maxBytes) {
        sync();
        for (int age = OLD_FILES; age > 0; age--) {
          Path newer = generation(file, age - 1);
          if (Files.exists(newer)) {
            Files.move(newer, generation(file, age), REPLACE_EXISTING);
          }
        }
      }
    } catch (IOException e) {
      LOG.log(System.Logger.Level.DEBUG, "cannot rotate " + file, e);
    }
  }

  /** The directory too, since the file may be new. A pipe or a device has nothing to sync. */
  void sync() {
    if (unsynced && Files.isRegularFile(file)) {
      unsynced = false;
      for (Path path : List.of(file, file.toAbsolutePath().resolveSibling("."))) {
        try (FileChannel synced = FileChannel.open(path)) {
          synced.force(false);
        } catch (IOException e) {
          LOG.log(System.Logger.Level.DEBUG, "cannot sync " + path, e);
        }
      }
    }
  }

  private FileChannel open() throws IOException {
    if (channel == null) {
      channel =
          FileChannel.open(
              file,
              Set.of(CREATE, APPEND),
              PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-r-----")));
    }
    return channel;
  }
}
