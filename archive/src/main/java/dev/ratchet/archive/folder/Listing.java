package dev.ratchet.archive.folder;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * The files of an archive's folder at one time.
 *
 * @param bases the oldest first
 * @param ends the empty files whose names say which piece is the last, so that it is missed
 */
public record Listing(Path folder, List<Base> bases, List<PieceFile> files, List<Long> ends) {
  private static final Pattern PIECES = Pattern.compile("(\\d{12})-(\\d{12})\\.changes");
  private static final Pattern END = Pattern.compile("(\\d{12})\\.end");

  /** Consecutive pieces. A copy of the folder may have a piece in two files. */
  public record PieceFile(long first, long last) {
    String name() {
      return String.format(Locale.ROOT, "%012d-%012d.changes", first, last);
    }
  }

  public static Listing of(Path folder) throws IOException {
    Listing found = new Listing(folder, new ArrayList<>(), new ArrayList<>(), new ArrayList<>());
    try (Stream<Path> paths = Files.list(folder)) {
      paths.sorted().forEach(found::add);
    }
    return found;
  }

  private void add(Path path) {
    Matcher pieces = PIECES.matcher(path.getFileName().toString());
    Matcher end = END.matcher(path.getFileName().toString());
    if (pieces.matches()) {
      files.add(new PieceFile(Long.parseLong(pieces.group(1)), Long.parseLong(pieces.group(2))));
    } else if (end.matches()) {
      ends.add(Long.parseLong(end.group(1)));
    } else {
      Base.ofFile(path).ifPresent(bases::add);
    }
  }

  static String nameOfEnd(long number) {
    return String.format(Locale.ROOT, "%012d.end", number);
  }

  /** False if a crash came before a piece could name the backup. */
  public boolean isFinished(Base backup) throws IOException {
    try (PieceReader pieces = new PieceReader(this, backup.start())) {
      while (pieces.hasNext()) {
        if (pieces.next().piece().base() instanceof Base named && named.start() == backup.start()) {
          return true;
        }
      }
      return false;
    }
  }

  /** The number of the oldest piece that is kept. */
  public long first() {
    return files.isEmpty() ? 1 : files.getFirst().first();
  }

  /** The highest number that a piece is known to have had, or 0. */
  public long last() {
    return Stream.of(
            files.stream().map(PieceFile::last), ends.stream(), bases.stream().map(Base::start))
        .flatMap(numbers -> numbers)
        .max(Long::compare)
        .orElse(0L);
  }
}
