package dev.ratchet.history;

import dev.ratchet.model.ByteReader;
import dev.ratchet.model.ByteWriter;
import dev.ratchet.state.change.EntryId;
import org.jspecify.annotations.Nullable;

/**
 * Asks for a page of events, newest first. Without an entry or an author it asks for all.
 *
 * @param entry {@link EntryId#NONE} for any
 * @param untilMillis like {@code sinceMillis}, it counts as within the span
 * @param cursor the last page's, or empty for the first. Every keeper understands it.
 */
public record Query(
    long entry, @Nullable AuthorFilter author, long sinceMillis, long untilMillis, String cursor) {
  public Query after(Page page) {
    return new Query(entry, author, sinceMillis, untilMillis, page.cursor());
  }

  boolean isOfAll() {
    return entry == EntryId.NONE && author == null;
  }

  /** An author's change of a group is listed once, and not again for each member. */
  boolean matches(Event event) {
    return (entry == EntryId.NONE ? event.kind() != Event.Kind.MEMBERSHIP : event.entry() == entry)
        && (author == null || author.matches(event.author()));
  }

  public static Query read(ByteReader in) {
    return new Query(
        in.varLong(),
        in.flag() ? new AuthorFilter(in.varLong(), in.text()) : null,
        in.varLong(),
        in.varLong(),
        in.text());
  }

  public void write(ByteWriter out) {
    out.varLong(entry).flag(author != null);
    if (author != null) {
      out.varLong(author.account()).text(author.operator());
    }
    out.varLong(sinceMillis).varLong(untilMillis).text(cursor);
  }
}
