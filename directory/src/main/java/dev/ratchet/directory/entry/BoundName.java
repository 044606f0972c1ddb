package dev.ratchet.directory.entry;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.ratchet.directory.index.StrayReferences;
import dev.ratchet.schema.Dn;
import dev.ratchet.schema.Rdn;
import dev.ratchet.state.change.EntryId;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * A value that names an entry, as format 3 stores it. It is itself a DN, so it is merged, indexed
 * and compared like any other. {@code ratchet-entry=77} is the entry with that ID. {@code
 * uid=new,ratchet-entry=77.5} named no entry yet, and lies below that one.
 *
 * @param below the RDNs below the entry, the lowest first
 * @param after the last version at which the writer had seen the highest of those given up, or the
 *     entry undeleted
 */
public record BoundName(long id, List<Rdn> below, long after) {
  private static final String TYPE = EntryId.RDN_TYPE;
  private static final Pattern LAST_RDN =
      Pattern.compile(TYPE + "([0-9]{1,19})(?:\\.([0-9]{1,19}))?");

  public static BoundName of(long id) {
    return new BoundName(id, List.of(), 0);
  }

  /** Null if the value is plain text. */
  static @Nullable BoundName parse(byte[] stored) {
    String text = new String(stored, UTF_8);
    int last = text.lastIndexOf(',') + 1;
    if (!text.startsWith(TYPE, last)) {
      return null;
    }
    Matcher numbers = LAST_RDN.matcher(text.substring(last));
    Dn below = last == 0 ? Dn.ROOT : Dn.parseOrNull(text.substring(0, last - 1));
    if (below == null || !numbers.matches()) {
      return null;
    }
    String after = numbers.group(2);
    return new BoundName(
        Long.parseUnsignedLong(numbers.group(1)),
        below.rdns(),
        after == null ? 0 : Long.parseUnsignedLong(after));
  }

  /** The entry that a stored value is bound to or below, or {@link EntryId#NONE}. */
  public static long idIn(byte[] stored) {
    return StrayReferences.looksBound(stored, 0, stored.length)
            && parse(stored) instanceof BoundName bound
        ? bound.id
        : EntryId.NONE;
  }

  /** Whether a stored value is an entry's ID. */
  public static boolean isEntry(byte[] stored) {
    return parse(stored) instanceof BoundName bound && bound.below.isEmpty();
  }

  /** Whether a client's text would be taken for one of these. */
  public static boolean isImitatedBy(byte[] value) {
    return parse(value) != null;
  }

  public byte[] bytes() {
    StringBuilder text = new StringBuilder();
    below.forEach(rdn -> text.append(rdn).append(','));
    text.append(TYPE).append(id);
    return (below.isEmpty() ? text : text.append('.').append(after)).toString().getBytes(UTF_8);
  }
}
