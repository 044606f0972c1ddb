package dev.ratchet.interop.ldif;

import static java.nio.charset.StandardCharsets.US_ASCII;

import dev.ratchet.directory.recycle.RetiredNumbers.Retired;
import dev.ratchet.schema.Schema;
import java.io.IOException;
import java.io.OutputStream;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * The comments in which an export lists deleted entries' numbers. Blocks may report in any order.
 */
public final class ExportedNumbers {
  private static final String START = "A deleted entry had ";
  private static final Pattern COMMENT = Pattern.compile(START + "([ug]idNumber) ([0-9]{1,18})");

  private final Queue<Retired> read = new ConcurrentLinkedQueue<>();

  ExportedNumbers() {}

  public static void write(List<Retired> numbers, OutputStream out) throws IOException {
    for (Retired each : numbers) {
      out.write(
          ("# " + START + each.type().name() + " " + each.number() + "\n").getBytes(US_ASCII));
    }
  }

  void addComment(String text) {
    Matcher parts = COMMENT.matcher(text);
    if (parts.matches()) {
      read.add(new Retired(Schema.standard().type(parts.group(1)), Long.parseLong(parts.group(2))));
    }
  }

  List<Retired> all() {
    return List.copyOf(read);
  }
}
