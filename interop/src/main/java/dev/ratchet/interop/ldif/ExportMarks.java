package dev.ratchet.interop.ldif;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.io.IOException;
import java.io.OutputStream;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.concurrent.ConcurrentSkipListSet;

/**
 * The comments with which Ratchet's exports begin and end, since LDIF itself does not show that a
 * file is whole. Blocks may report in any order.
 */
public final class ExportMarks {
  private static final String START =
      "Start of a Ratchet export. It is whole only if its last line says so.";
  private static final String END = "End of the Ratchet export. It is whole.";

  private final NavigableSet<Long> starts = new ConcurrentSkipListSet<>();
  private final NavigableSet<Long> ends = new ConcurrentSkipListSet<>();

  ExportMarks() {}

  public static void writeStart(OutputStream out) throws IOException {
    out.write(("# " + START + "\n\n").getBytes(US_ASCII));
  }

  public static void writeEnd(OutputStream out) throws IOException {
    out.write(("# " + END + "\n").getBytes(US_ASCII));
  }

  void addComment(long line, String text) {
    if (text.equals(START)) {
      starts.add(line);
    } else if (text.equals(END)) {
      ends.add(line);
    }
  }

  /** Files may have been joined, so each start needs an end before the next. */
  void checkFinished() throws LdifException {
    for (long start : starts) {
      if (ends.subSet(start, Objects.requireNonNullElse(starts.higher(start), Long.MAX_VALUE))
          .isEmpty()) {
        throw new LdifException(
            start,
            "the export that starts here is cut short, so entries are missing. Export again, or delete this line if you mean to import only a part");
      }
    }
  }
}
