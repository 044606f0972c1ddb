package dev.ratchet.ldap.results;

import dev.ratchet.directory.entry.Attribute;
import dev.ratchet.schema.Attr;
import dev.ratchet.schema.Schema;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * A request for some of an attribute's values, as in {@code member;range=0-1499} ([MS-ADTS]
 * 3.1.1.3.1.3.3). Both bounds count.
 */
record ValueRange(Attr attr, int first, int last) {
  private static final Pattern FORM =
      Pattern.compile("(?i)(.+);range=([0-9]{1,9})-(?:\\*|([0-9]{1,9}))");

  /** Null if the description has no well-formed range. */
  static @Nullable ValueRange parse(String description, Schema schema) {
    Matcher form = FORM.matcher(description);
    if (!form.matches()) {
      return null;
    }
    int last = form.group(3) == null ? Integer.MAX_VALUE : Integer.parseInt(form.group(3));
    return new ValueRange(schema.attr(form.group(1)), Integer.parseInt(form.group(2)), last);
  }

  /**
   * Each attribute's ranges in order, with those that overlap joined into one. So no value is sent
   * twice for them, however many a request names.
   */
  static Map<Attr, List<ValueRange>> joined(List<ValueRange> asked) {
    Map<Attr, List<ValueRange>> joined = new LinkedHashMap<>();
    asked.stream()
        .filter(range -> range.first <= range.last)
        .sorted(Comparator.comparingInt(ValueRange::first))
        .forEach(range -> {
          List<ValueRange> apart = joined.computeIfAbsent(range.attr, _ -> new ArrayList<>());
          ValueRange met =
              !apart.isEmpty() && apart.getLast().last >= range.first ? apart.removeLast() : range;
          apart.add(new ValueRange(range.attr, met.first, Math.max(met.last, range.last)));
        });
    return joined;
  }

  Attribute part(String end, List<byte[]> values, Schema schema) {
    return Attribute.of(schema.attr(attr.name() + ";range=" + first + "-" + end), values);
  }
}
