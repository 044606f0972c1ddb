package dev.ratchet.interop.ldif;

import dev.ratchet.directory.recycle.RetiredNumbers.Retired;
import dev.ratchet.interop.ldif.LdifRecord.Field;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.regex.Pattern;

/**
 * What ldapsearch prints between entries, as lines or (with -L) as comments. With the {@link
 * ExportMarks}, it tells whether the file is whole. Blocks may report in any order.
 */
public final class SearchRemarks {
  private static final Set<String> NAMES =
      Set.of(
          "search", "result", "control", "pagedresults", "sortresult", "ref", "matcheddn", "text");
  private static final Pattern PENDING_COOKIE = Pattern.compile("cookie=\\S");

  private final Findings findings;
  private final ExportMarks marks = new ExportMarks();
  private final ExportedNumbers numbers = new ExportedNumbers();
  private long lastPageLine;
  private boolean cookiePending;
  private long lastHeaderLine;
  private long lastResultLine;

  public SearchRemarks(Findings findings) {
    this.findings = findings;
  }

  static boolean covers(String name) {
    return NAMES.contains(name.toLowerCase(Locale.ROOT));
  }

  void add(Field field) throws LdifException {
    if (field.is("result")) {
      result(field.line(), field.text());
    } else if (field.is("pagedresults")) {
      page(field.line(), field.text());
    } else if (field.is("ref")) {
      reference(field.line());
    }
  }

  void addComment(long line, String text) {
    if (text.startsWith("pagedresults: ")) {
      page(line, text);
    } else if (text.startsWith("refldap")) {
      reference(line);
    } else if (text.equals("extended LDIF")) {
      header(line);
    } else {
      marks.addComment(line, text);
      numbers.addComment(text);
    }
  }

  private void reference(long line) {
    findings.add(
        line, "skipped a search reference; the entries that it refers to are not in the file");
  }

  private synchronized void result(long line, String result) throws LdifException {
    if (!result.startsWith("0")) {
      throw new LdifException(
          line,
          "the search that wrote this file failed, so entries are missing ("
              + Findings.printable(result)
              + ")");
    }
    lastResultLine = Math.max(lastResultLine, line);
  }

  private synchronized void page(long line, String text) {
    if (line > lastPageLine) {
      lastPageLine = line;
      cookiePending = PENDING_COOKIE.matcher(text).find();
    }
  }

  private synchronized void header(long line) {
    lastHeaderLine = Math.max(lastHeaderLine, line);
  }

  /** Call it once the whole file is read. */
  public synchronized void checkFinished() throws LdifException {
    marks.checkFinished();
    if (cookiePending) {
      throw new LdifException(
          lastPageLine,
          "the paged search that wrote this file stopped with a cookie pending, so entries are missing; export again with -E pr=1000/noprompt");
    }
    // People also cut the result off by hand, because other servers refuse it.
    if (lastHeaderLine > lastResultLine) {
      findings.add(
          lastHeaderLine,
          "this ldapsearch output does not end with a result, so entries may be missing");
    }
  }

  public List<Retired> retiredNumbers() {
    return numbers.all();
  }
}
