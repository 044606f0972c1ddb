package dev.ratchet.store;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.zip.CRC32C;
import java.util.zip.CheckedInputStream;

/**
 * Makes one sound table of two copies that are damaged in different places. Servers have copies of
 * one table from an import or a seed, until each has compacted it away.
 */
public final class TableSplice {
  private static final int PIECE_BYTES = 1 << 20;

  /** Differences this close are taken for one piece of damage. */
  private static final int NEAR_BYTES = 512;

  /** Each place doubles the number of choices, and files that differ in more are no copies. */
  private static final int MOST_PLACES = 8;

  /** The property that names, at random, the opening of a store that wrote a table. */
  private static final Pattern SESSION = Pattern.compile("session\\.identity[0-9A-Z]{20}");

  private record Place(long start, long end) {}

  private TableSplice() {}

  /**
   * Tries each way to take the places where they differ from {@code other}. Returns whether one is
   * that very table and passes all checksums, which is then in {@code result}.
   */
  public static boolean splice(StoreCheck.Table table, Path other, Path result) throws IOException {
    Path damaged = table.file();
    if (damaged.toFile().length() != Files.size(other)) {
      return false;
    }
    try (FileChannel mine = FileChannel.open(damaged);
        FileChannel theirs = FileChannel.open(other)) {
      List<Place> places = differences(mine, theirs);
      if (places.size() > MOST_PLACES || (table.crc().isEmpty() && !haveOneWriter(mine, theirs))) {
        return false;
      }
      Files.copy(damaged, result, StandardCopyOption.REPLACE_EXISTING);
      result.toFile().setWritable(true);
      try (FileChannel out = FileChannel.open(result, WRITE)) {
        for (int choice = (1 << places.size()) - 1; choice > 0; choice--) {
          for (int i = 0; i < places.size(); i++) {
            copy(((choice >> i) & 1) == 1 ? theirs : mine, places.get(i), out);
          }
          if (StoreCheck.isSound(result)
              && (table.crc().isEmpty() || table.crc().getAsInt() == crc(result))) {
            out.force(true);
            return true;
          }
        }
      }
      return false;
    }
  }

  private static int crc(Path file) throws IOException {
    CRC32C crc = new CRC32C();
    try (InputStream in = new CheckedInputStream(Files.newInputStream(file), crc)) {
      in.transferTo(OutputStream.nullOutputStream());
    }
    return (int) crc.getValue();
  }

  /** Two servers can each write a table of their own with one name and one length. */
  private static boolean haveOneWriter(FileChannel mine, FileChannel theirs) throws IOException {
    String writer = writerOf(mine);
    return !writer.isEmpty() && writer.equals(writerOf(theirs));
  }

  /** From the bytes, since RocksDB's Java API lacks this property and opens no damaged table. */
  private static String writerOf(FileChannel table) throws IOException {
    byte[] end = read(table, Math.max(0, table.size() - PIECE_BYTES), PIECE_BYTES);
    return SESSION
        .matcher(new String(end, ISO_8859_1))
        .results()
        .map(MatchResult::group)
        .reduce("", (_, later) -> later);
  }

  /** Stops once there are too many. */
  private static List<Place> differences(FileChannel mine, FileChannel theirs) throws IOException {
    List<Place> places = new ArrayList<>();
    for (long at = 0; at < mine.size() && places.size() <= MOST_PLACES; at += PIECE_BYTES) {
      byte[] left = read(mine, at, PIECE_BYTES);
      byte[] right = read(theirs, at, PIECE_BYTES);
      for (int i = 0; i < left.length; i++) {
        if (left[i] != right[i]) {
          boolean near = !places.isEmpty() && at + i - places.getLast().end < NEAR_BYTES;
          long start = near ? places.removeLast().start : at + i;
          places.add(new Place(start, at + i + 1));
        }
      }
    }
    return places;
  }

  private static byte[] read(FileChannel file, long position, int most) throws IOException {
    return Channels.newInputStream(file.position(position)).readNBytes(most);
  }

  private static void copy(FileChannel from, Place place, FileChannel to) throws IOException {
    byte[] bytes = read(from, place.start, Math.toIntExact(place.end - place.start));
    Channels.newOutputStream(to.position(place.start)).write(bytes);
  }
}
