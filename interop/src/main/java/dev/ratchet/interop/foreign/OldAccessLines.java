package dev.ratchet.interop.foreign;

import dev.ratchet.interop.ldif.LdifRecord;
import dev.ratchet.interop.ldif.LdifRecord.Field;
import dev.ratchet.schema.Dn;
import dev.ratchet.schema.Schema;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The olcAccess values of OpenLDAP's cn=config, as far as to tell whether they keep anything from
 * some account that Ratchet would show to all. Whatever is not understood counts as hiding.
 */
public final class OldAccessLines {
  private static final Pattern WORD = Pattern.compile("(?:[^\\s\"]++|\"[^\"]*+\")++");
  private static final Pattern ORDER = Pattern.compile("^\\{(\\d{1,9})}");
  private static final Pattern READS =
      Pattern.compile("read|write|add|delete|manage|[=+][a-z]*r[a-z]*");
  private static final Set<String> EVERYONE = Set.of("*", "users");

  /** {@code what} are the words after "to", and each clause those after a "by". */
  private record Line(String place, List<String> what, List<List<String>> clauses) {}

  private record Database(List<Dn> suffixes, List<Line> lines) {}

  private final List<Database> databases = new ArrayList<>();

  /** These follow the lines of every database. */
  private final List<Line> frontend = new ArrayList<>();

  public void offer(Path file, LdifRecord record) {
    OldEntry entry = new OldEntry(record);
    List<Line> lines =
        entry.fields("olcAccess").stream()
            .sorted(Comparator.comparingInt(OldAccessLines::order))
            .map(field -> parse(file, field))
            .toList();
    if (entry.has("olcSuffix")) {
      databases.add(new Database(entry.names("olcSuffix"), lines));
    } else if (entry.values("olcDatabase").stream().anyMatch(name -> name.endsWith("frontend"))) {
      frontend.addAll(lines);
    }
  }

  private static int order(Field field) {
    return ORDER
        .matcher(field.text())
        .results()
        .mapToInt(found -> Integer.parseInt(found.group(1)))
        .sum();
  }

  private static Line parse(Path file, Field field) {
    List<List<String>> parts = new ArrayList<>();
    parts.add(new ArrayList<>());
    String text = ORDER.matcher(field.text()).replaceFirst("").toLowerCase(Locale.ROOT);
    for (String word : WORD.matcher(text).results().skip(1).map(MatchResult::group).toList()) {
      if (word.equals("by")) {
        parts.add(new ArrayList<>());
      } else if (!word.equals("stop")) {
        parts.getLast().add(word.replace("\"", ""));
      }
    }
    return new Line(
        file + ", line " + field.line(), parts.getFirst(), parts.subList(1, parts.size()));
  }

  /** Where the lines are that hide something under the base. */
  public List<String> hiding(Dn base) {
    Set<String> places = new LinkedHashSet<>();
    for (Database database : databases) {
      if (database.suffixes.stream().anyMatch(top -> base.isWithin(top) || top.isWithin(base))) {
        addHiding(Stream.concat(database.lines.stream(), frontend.stream()).toList(), base, places);
      }
    }
    return List.copyOf(places);
  }

  private static void addHiding(List<Line> lines, Dn base, Set<String> places) {
    for (Line line : lines) {
      if (line.what.stream().anyMatch(word -> namesNothingShown(word, base))) {
        continue;
      }
      List<String> forAll = clauseForAll(line);
      if (forAll == null) {
        places.add(line.place);
      }
      if (line.what.stream().allMatch(word -> namesAll(word, base))
          && (forAll == null || !forAll.contains("break"))) {
        return;
      }
    }
    // Once there is any line, what none of them grants is hidden.
    lines.stream().limit(1).forEach(line -> places.add(line.place));
  }

  /** Null unless it, and each clause before it, lets read or leaves that to later lines. */
  private static @Nullable List<String> clauseForAll(Line line) {
    for (List<String> clause : line.clauses) {
      List<String> who =
          clause.stream()
              .filter(word -> !word.matches("break|[+]0") && !READS.matcher(word).matches())
              .toList();
      boolean lets = clause.contains("break") || clause.stream().anyMatch(READS.asMatchPredicate());
      if (!lets && !clause.contains("anonymous")) {
        return null;
      } else if (who.size() == 1 && EVERYONE.contains(who.getFirst())) {
        return clause;
      }
    }
    return null;
  }

  private static boolean namesNothingShown(String word, Dn base) {
    if (word.matches("attrs?=.*")) {
      return Stream.of(valueOf(word).split(",", 0)).noneMatch(OldAccessLines::isShown);
    }
    return word.matches("dn(\\.(base|baseobject|exact))?=.*")
        && Dn.parseOrNull(valueOf(word)) instanceof Dn dn
        && !dn.isWithin(base);
  }

  /** A list of attributes may also hold classes, and names for the entry itself. */
  private static boolean isShown(String name) {
    return name.matches("entry|[@!+].*")
        || Schema.initial().objectClass(name) != null
        || OldAci.isReadable(name);
  }

  private static boolean namesAll(String word, Dn base) {
    return word.equals("*")
        || (word.matches("dn\\.sub(tree)?=.*")
            && Dn.parseOrNull(valueOf(word)) instanceof Dn dn
            && base.isWithin(dn));
  }

  private static String valueOf(String word) {
    return word.substring(word.indexOf('=') + 1);
  }
}
