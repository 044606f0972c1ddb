package dev.ratchet.admin.desk;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.unboundid.ldap.sdk.Filter;
import dev.ratchet.directory.Directory;
import dev.ratchet.directory.entry.Entry;
import dev.ratchet.directory.search.Access;
import dev.ratchet.directory.search.Cursor;
import dev.ratchet.directory.search.Scope;
import dev.ratchet.schema.Attr;
import dev.ratchet.schema.AttributeType;
import dev.ratchet.security.access.ReadTrail;
import dev.ratchet.state.change.EntryId;
import java.text.Normalizer;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * A search for words that are each part of a name, a uid or a mail address, whatever their accents.
 * The indexes tell accents apart, so a large directory is asked for each spelling that its names
 * have.
 */
public final class NameSearch {
  private static final List<String> NAMING =
      List.of("uid", "cn", "sn", "givenName", "displayName", "mail");

  /** The substring index needs this many bytes. */
  private static final int SHORTEST_INFIX = 3;

  /** So many entries are read in well under a second. */
  private static final int FEW_ENTRIES = 20_000;

  private static final int MAX_SPELLINGS = 8;
  private static final Pattern MARKS = Pattern.compile("\\p{M}");

  /** Letters whose stroke Unicode does not take for an accent, and curled apostrophes. */
  private static final String ADORNED = "øłđı’‘ʼ";

  private static final String PLAIN = "oldi'''";

  /** The small Latin, Greek and Cyrillic letters and the apostrophes, by their plain forms. */
  private static final Map<String, List<String>> ACCENTED =
      IntStream.concat(
              IntStream.concat(IntStream.range(0xE0, 0x500), IntStream.range(0x1EA0, 0x1F00))
                  .filter(letter -> Character.getType(letter) == Character.LOWERCASE_LETTER),
              ADORNED.chars())
          .distinct()
          .mapToObj(Character::toString)
          .collect(Collectors.groupingBy(NameSearch::fold));

  private final Directory directory;
  private final List<String> words;

  public NameSearch(Directory directory, String text) {
    this.directory = directory;
    words = Stream.of(text.split("(?U)[\\s,]+")).filter(word -> !fold(word).isEmpty()).toList();
  }

  /** It tests the naming attributes, whatever the indexes find. */
  public NameSearch leaving(ReadTrail trail) {
    Entry base = directory.get(EntryId.BASE);
    NAMING.forEach(name -> trail.tests(directory.schema().type(name), base, true));
    return this;
  }

  /** Finds at least the entries that {@link #matches}, by their longest word. */
  public Filter candidates() {
    String longest = words.stream().max(Comparator.comparingInt(NameSearch::bytes)).orElse("");
    return longest.isEmpty()
        ? Filter.or()
        : directory.size() <= FEW_ENTRIES ? Filter.and() : indexed(longest);
  }

  Filter indexed(String word) {
    return Filter.or(
        spellings(word).stream()
            .flatMap(spelling ->
                NAMING.stream()
                    .map(name ->
                        bytes(spelling) < SHORTEST_INFIX
                            ? Filter.createSubInitialFilter(name, spelling)
                            : Filter.createSubAnyFilter(name, spelling)))
            .toList());
  }

  public boolean matches(Entry entry, Predicate<AttributeType> readable) {
    StringBuilder names = new StringBuilder();
    for (String name : NAMING) {
      Attr attr = directory.schema().attr(name);
      var _ =
          readable.test(attr.type())
              && entry.anyValue(
                  attr,
                  (value, offset, length) ->
                      names.append(new String(value, offset, length, UTF_8)).append(' ').isEmpty());
    }
    String folded = fold(names.toString());
    return words.stream().map(NameSearch::fold).allMatch(folded::contains);
  }

  /**
   * It follows the word letter by letter, and keeps each beginning that some surname or given name
   * has.
   */
  private Set<String> spellings(String word) {
    List<String> beginnings = List.of("");
    for (String letter : fold(word).codePoints().mapToObj(Character::toString).toList()) {
      beginnings =
          beginnings.stream()
              .flatMap(start ->
                  Stream.concat(
                          Stream.of(letter), ACCENTED.getOrDefault(letter, List.of()).stream())
                      .map(start::concat))
              .distinct()
              .filter(start -> beginsAny("sn", start) || beginsAny("givenName", start))
              .toList();
    }
    return Stream.concat(Stream.of(word, fold(word)), beginnings.stream().limit(MAX_SPELLINGS))
        .collect(Collectors.toSet());
  }

  private boolean beginsAny(String attribute, String start) {
    Cursor cursor =
        directory.search(
            Objects.requireNonNull(directory.get(EntryId.BASE)),
            Scope.SUBTREE,
            dev.ratchet.schema.Filter.compile(
                Filter.createSubInitialFilter(attribute, start), directory.schema()),
            Access.ALL);
    while (!cursor.done()) {
      if (cursor.next() != null) {
        return true;
      }
    }
    return false;
  }

  private static String fold(String text) {
    String plain =
        MARKS
            .matcher(
                Normalizer.normalize(text, Normalizer.Form.NFKD)
                    .toUpperCase(Locale.ROOT)
                    .toLowerCase(Locale.ROOT))
            .replaceAll("")
            .replace('ς', 'σ');
    for (int i = 0; i < ADORNED.length(); i++) {
      plain = plain.replace(ADORNED.charAt(i), PLAIN.charAt(i));
    }
    return Normalizer.normalize(plain, Normalizer.Form.NFC);
  }

  private static int bytes(String word) {
    return word.getBytes(UTF_8).length;
  }
}
