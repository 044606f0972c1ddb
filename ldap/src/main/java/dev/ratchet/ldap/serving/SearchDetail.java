package dev.ratchet.ldap.serving;

import dev.ratchet.directory.search.SearchShape;
import dev.ratchet.platform.Wording;

/** What the log says of a search. The counts are of all its pages so far. */
public record SearchDetail(SearchShape shape, long examined, long found) {
  /** Whether it read many entries, nearly all in vain, and an index would have spared that. */
  public boolean needsIndex() {
    return examined > Math.max(1000, 10 * found) && !shape.lackedIndexes().isEmpty();
  }

  public String text() {
    return "%s read %s and found %s%s"
        .formatted(
            shape.filter(),
            Wording.count(examined, "entry", "entries"),
            Wording.number(found),
            needsIndex()
                ? "; add to cn=indexes,cn=config the ratchetIndex '"
                    + String.join("', '", shape.lackedIndexes())
                    + "'"
                : "");
  }
}
