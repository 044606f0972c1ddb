package dev.ratchet.disk;

import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.TRUNCATE_EXISTING;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.charset.Charset;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.zip.CRC32C;

/** Small files that are replaced whole, and whole trees. */
public final class DurableFiles {
  /** Ends the name of a file that {@link #replace} is writing. */
  static final String UNFINISHED = ".new";

  private DurableFiles() {}

  /** Replaces the file atomically and durably, with a checksum at its end. */
  static void save(Path file, byte[] content) throws IOException {
    ByteBuffer checked = ByteBuffer.allocate(content.length + Integer.BYTES);
    replace(file, checked.put(content).putInt(checksum(content, 0, content.length)).array());
  }

  /** What {@link #save} wrote, or empty if there is no such file. */
  static Optional<byte[]> load(Path file) throws IOException {
    byte[] bytes;
    try {
      bytes = read(file);
    } catch (NoSuchFileException absent) {
      return Optional.empty();
    }
    int length = bytes.length - Integer.BYTES;
    if (length < 0 || ByteBuffer.wrap(bytes).getInt(length) != checksum(bytes, 0, length)) {
      throw new DamagedException("the file " + file.getFileName() + " fails its checksum");
    }
    return Optional.of(Arrays.copyOf(bytes, length));
  }

  /** A file that opens and then does not read lies on a bad part of the disk, and is damaged. */
  static byte[] read(Path file) throws IOException {
    try (FileChannel channel = FileChannel.open(file)) {
      byte[] bytes = new byte[Math.toIntExact(channel.size())];
      try {
        int length = Channels.newInputStream(channel).readNBytes(bytes, 0, bytes.length);
        return length == bytes.length ? bytes : Arrays.copyOf(bytes, length);
      } catch (IOException e) {
        throw new DamagedException(
            "the file " + file.getFileName() + " cannot be read: " + e.getMessage(), e);
      }
    }
  }

  /** Like {@link #read}, but each page that does not read comes as bytes that are all ones. */
  static byte[] readAroundDamage(Path file) throws IOException {
    try {
      return read(file);
    } catch (DamagedException unreadable) {
      ByteArrayOutputStream bytes = new ByteArrayOutputStream();
      BadPages.readAround(file, bytes);
      return bytes.toByteArray();
    }
  }

  /** Text of which a part may be unreadable, or empty if there is no such file. */
  static Optional<String> readText(Path file, Charset charset) throws IOException {
    try {
      return Optional.of(new String(readAroundDamage(file), charset));
    } catch (NoSuchFileException absent) {
      return Optional.empty();
    }
  }

  static void replace(Path file, byte[] content) throws IOException {
    Path next = file.resolveSibling(file.getFileName() + UNFINISHED);
    try (FileChannel channel = FileChannel.open(next, CREATE, TRUNCATE_EXISTING, WRITE)) {
      write(channel, ByteBuffer.wrap(content), 0);
      channel.force(true);
    }
    Files.move(next, file, ATOMIC_MOVE);
    sync(file.resolveSibling(""));
  }

  static void write(FileChannel channel, ByteBuffer bytes, long position) throws IOException {
    for (long at = position; bytes.hasRemaining(); ) {
      at += channel.write(bytes, at);
    }
  }

  public static int checksum(byte[] bytes, int offset, int length) {
    CRC32C crc = new CRC32C();
    crc.update(bytes, offset, length);
    return (int) crc.getValue();
  }

  static void sync(Path fileOrDirectory) throws IOException {
    try (FileChannel channel = FileChannel.open(fileOrDirectory)) {
      channel.force(true);
    }
  }

  static List<String> names(Path directory) throws IOException {
    List<String> names = new ArrayList<>();
    try (DirectoryStream<Path> children = Files.newDirectoryStream(directory)) {
      for (Path child : children) {
        names.add(child.getFileName().toString());
      }
    }
    return names;
  }

  static void syncTree(Path directory) throws IOException {
    for (String name : names(directory)) {
      Path child = directory.resolve(name);
      if (Files.isDirectory(child)) {
        syncTree(child);
      } else {
        sync(child);
      }
    }
    sync(directory);
  }

  static void copyTree(Path from, Path to) throws IOException {
    Files.createDirectories(to);
    for (String name : names(from)) {
      if (Files.isDirectory(from.resolve(name))) {
        copyTree(from.resolve(name), to.resolve(name));
      } else {
        Files.copy(from.resolve(name), to.resolve(name));
      }
    }
  }

  public static void deleteChildren(Path directory) throws IOException {
    for (String name : names(directory)) {
      Path child = directory.resolve(name);
      if (Files.isDirectory(child, LinkOption.NOFOLLOW_LINKS)) {
        deleteChildren(child);
      }
      Files.deleteIfExists(child);
    }
  }

  /** Bytes in the tree's files; a file that goes away meanwhile counts as empty. */
  static long treeBytes(Path directory) throws IOException {
    long bytes = 0;
    for (String name : names(directory)) {
      Path child = directory.resolve(name);
      bytes += Files.isDirectory(child) ? treeBytes(child) : child.toFile().length();
    }
    return bytes;
  }
}
