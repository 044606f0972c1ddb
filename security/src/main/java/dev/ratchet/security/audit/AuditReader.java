package dev.ratchet.security.audit;

import java.io.IOException;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * Reads the audit log from its files, through their rotations. It shares nothing else with the
 * writer, so a reader that falls behind costs no client any time, and the server no memory.
 */
public record AuditReader(Path file) {
  private static final int HEAD_BYTES = 1024;

  /** About the size of a chunk that is not the last. */
  public static final int CHUNK_BYTES = 128 << 10;

  /**
   * A place between two lines. Its file is known by a checksum of its first bytes, which outlasts a
   * rotation and a restore as no name or inode does.
   */
  public record Position(long head, long offset) {
    /** Before the oldest line that there is. */
    public static final Position START = new Position(0, 0);
  }

  /**
   * Whole lines, without their ends.
   *
   * @param afterGap whether lines before these may have been deleted unread
   */
  public record Chunk(List<byte[]> lines, Position end, boolean afterGap) {}

  /** Before the first line of the present file. */
  public Position startOfPresentFile() throws IOException {
    try (Generation previous = open(1)) {
      return previous == null ? Position.START : previous.at(previous.channel.size());
    }
  }

  /** It has no lines if none are left. */
  public Chunk after(Position from) throws IOException {
    return search(from, 0, null);
  }

  /**
   * Goes from the newest file to the oldest, as a rotation moves them, so that it passes over none.
   * A file is read only after the newer one was seen to have lines, and by then nothing more is
   * written to it.
   */
  private Chunk search(Position from, int age, @Nullable Generation newer) throws IOException {
    if (age > AuditFile.OLD_FILES) {
      return startOf(
          newer,
          from,
          from.offset > 0 || Files.exists(AuditFile.generation(file, AuditFile.OLD_FILES)));
    }
    try (Generation each = open(age)) {
      if (each != null && from.offset > 0 && each.holds(from)) {
        Chunk rest = each.read(from.offset, false);
        return rest.lines.isEmpty() ? startOf(newer, from, false) : rest;
      }
      boolean hasLines = each != null && each.channel.size() > 0;
      return search(from, age + 1, hasLines ? each : newer);
    }
  }

  private static Chunk startOf(@Nullable Generation next, Position from, boolean afterGap)
      throws IOException {
    return next != null && next.read(0, afterGap) instanceof Chunk first && !first.lines.isEmpty()
        ? first
        : new Chunk(List.of(), from, false);
  }

  private @Nullable Generation open(int age) throws IOException {
    Path path = AuditFile.generation(file, age);
    try {
      BasicFileAttributes attributes = Files.readAttributes(path, BasicFileAttributes.class);
      if (!attributes.isRegularFile()) {
        throw new IOException(path + " is no plain file");
      }
      return new Generation(FileChannel.open(path));
    } catch (NoSuchFileException e) {
      return null;
    }
  }

  private record Generation(FileChannel channel) implements AutoCloseable {
    boolean holds(Position position) throws IOException {
      return channel.size() >= position.offset && at(position.offset).head == position.head;
    }

    Position at(long offset) throws IOException {
      CRC32C head = new CRC32C();
      head.update(
          Channels.newInputStream(channel.position(0))
              .readNBytes((int) Math.min(offset, HEAD_BYTES)));
      return new Position(head.getValue(), offset);
    }

    Chunk read(long offset, boolean afterGap) throws IOException {
      List<byte[]> lines = new ArrayList<>();
      for (int wanted = CHUNK_BYTES; ; wanted *= 2) {
        byte[] text = Channels.newInputStream(channel.position(offset)).readNBytes(wanted);
        int start = 0;
        for (int i = 0; i < text.length; i++) {
          if (text[i] == '\n') {
            if (i > start) {
              lines.add(Arrays.copyOfRange(text, start, i));
            }
            start = i + 1;
          }
        }
        if (!lines.isEmpty() || text.length < wanted) {
          return new Chunk(lines, at(offset + start), afterGap);
        }
      }
    }

    @Override
    public void close() throws IOException {
      channel.close();
    }
  }
}
