package dev.ratchet.store;

import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Function;

/** Where a layer keeps which keys. Index numbers are one server's own, so sections go by name. */
public final class Sections {
  static final String NAMES = "names";

  /** The first eight bytes of each key of {@link #NAMES}. */
  static final String PARENTS = "parents";

  /** Ends the name of a substring index's section. */
  public static final String PIECES = "/pieces";

  static final Sections FIXED = new Sections(Map.of(), _ -> new KeyValueBatch());

  static final String EVENTS = "#" + Keys.EVENT_INDEX;
  private static final String FORMER_NAMES = "#" + Keys.FORMER_NAME_INDEX;

  private static final Set<String> APART_FROM_ROWS =
      Set.of(
          NAMES,
          PARENTS,
          EVENTS,
          FORMER_NAMES,
          "#" + Keys.MEMBER_NAME_INDEX,
          "#" + Keys.VACATED_INDEX);

  /** A key of former names starts with its kind and one number, which every reader knows. */
  private static final int FORMER_NAME_START = 1 + Long.BYTES;

  final NavigableMap<Integer, String> byNumber = new TreeMap<>();
  final Set<String> names = new TreeSet<>(List.of(NAMES, PARENTS));
  final Function<List<IndexedValue>, KeyValueBatch> pieces;

  /**
   * @param ofAttributes by index number
   * @param pieces gives the appends that enter values in their substring indexes
   */
  public Sections(
      Map<Integer, String> ofAttributes, Function<List<IndexedValue>, KeyValueBatch> pieces) {
    this.pieces = pieces;
    for (int index = 0; index < Keys.FIRST_ATTRIBUTE_INDEX; index++) {
      byNumber.put(index, "#" + index);
    }
    byNumber.putAll(ofAttributes);
    names.addAll(byNumber.values());
  }

  /** Whether each key ends in the ID of an entry, and can be made again from its record. */
  static boolean followsRows(String section) {
    return !APART_FROM_ROWS.contains(section);
  }

  /** Whether a key, or a bound, lies among the {@link TenureKeys} that a layer leaves out. */
  static boolean isDerived(String section, byte[] key) {
    return section.equals(FORMER_NAMES) && TenureKeys.isDerived(key);
  }

  static Family familyOf(String section) {
    return section.equals(NAMES) ? Family.NAMES : Family.INDEX;
  }

  /** An index key as its section holds it. */
  static byte[] withoutNumber(byte[] key) {
    return Arrays.copyOfRange(key, Math.min(key.length, Keys.INDEX_NUMBER_BYTES), key.length);
  }

  /** How much of the start of a key goes into its section's filter. */
  static int filtered(String section, int keyLength) {
    if (section.equals(NAMES)) {
      return keyLength;
    } else if (section.equals(PARENTS) || section.equals(EVENTS) || section.endsWith(PIECES)) {
      return 0;
    }
    return section.equals(FORMER_NAMES) ? FORMER_NAME_START : keyLength - Long.BYTES;
  }

  /**
   * How much of {@code from} every wanted key in [from, to) has in the filter, or 0.
   *
   * @param ofTerm whether only the postings of the term in {@code from} are wanted
   */
  static int filtered(String section, byte[] from, byte[] to, boolean ofTerm) {
    if (section.equals(FORMER_NAMES)) {
      return Arrays.mismatch(from, to) >= FORMER_NAME_START ? FORMER_NAME_START : 0;
    }
    return ofTerm ? filtered(section, from.length) : 0;
  }
}
