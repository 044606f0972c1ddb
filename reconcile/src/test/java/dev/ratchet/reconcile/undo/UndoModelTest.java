package dev.ratchet.reconcile.undo;

import static dev.ratchet.write.fixture.WritableStore.ADMIN;
import static dev.ratchet.write.fixture.WritableStore.modify;
import static dev.ratchet.write.fixture.WritableStore.person;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.unboundid.ldap.sdk.LDAPException;
import dev.ratchet.directory.entry.Entry;
import dev.ratchet.directory.recycle.RecycleBin;
import dev.ratchet.model.Format;
import dev.ratchet.reconcile.api.Undoing;
import dev.ratchet.reconcile.undo.SecondDirectory.Shown;
import dev.ratchet.security.Security;
import dev.ratchet.security.hashing.SiteHelp;
import dev.ratchet.write.fixture.WritableStore;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Random histories of three authors, against a {@link SecondDirectory}. After an undo that lists no
 * problem the two are equal, and otherwise they differ only in what it lists. With a whole history
 * it may list something only if no directory could hold the second one's entries.
 */
class UndoModelTest extends UndoFixture {
  private static final String OTHER_JOB = "uid=job2,o=h";
  private static final String OPERATOR = "operator:kim@desk";
  private static final Map<String, int[]> LISTS = new TreeMap<>();

  enum Story {
    ONE_UNDO,
    CUTS,
    TWO_UNDOS,
    UNDONE_UNDO,
    RACE,
    /** The racer is in another site, whose writes cross the undo's. */
    FAR_RACE,
    /** The second undo runs between two steps of the first. */
    TWO_AT_ONCE,
    KILL,
    /** The changes were recorded under format 5, which has no event of one that changes nothing. */
    UPGRADE,
    /** The history has lost a change, as when all its keepers were reverted. */
    GAP
  }

  private record Made(String author, long millis) {}

  private record Span(String author, String since, long fromMillis) {}

  private final List<Request> requests = new ArrayList<>();
  private final List<Made> made = new ArrayList<>();
  private final List<Span> marks = new ArrayList<>();
  private final Set<Long> excused = new HashSet<>();
  private final Map<String, Set<Long>> holdersOfNames = new HashMap<>();
  private Random random;
  private RandomRequests source;
  private String unique;
  private boolean hasListed;
  private int comparisons;
  private int comparedUpTo = Integer.MAX_VALUE;
  @AutoClose private WritableStore second;
  @AutoClose private Security far;

  static Stream<Arguments> histories() {
    return Stream.of(Story.values())
        .filter(story -> story.name().matches(System.getProperty("story", ".*")))
        .flatMap(story ->
            IntStream.range(Integer.getInteger("from", 0), Integer.getInteger("seeds", 4))
                .mapToObj(seed -> Arguments.of(story, seed)));
  }

  @AfterAll
  static void reportShareOfLists() {
    LISTS.forEach((kind, counts) ->
        System.out.printf("%s: %d of %d end with a list%n", kind, counts[0], counts[1]));
  }

  @ParameterizedTest
  @MethodSource("histories")
  void itEndsAsIfTheVoidRequestsHadNeverBeenSent(Story story, int seed) throws Exception {
    int spread = seed % 2 == 0 ? 4 : 1000;
    prepare(story, seed, spread);
    int format = story == Story.UPGRADE ? Format.FIFTH : Format.NEWEST;
    east.core.format = format;
    west.core.format = format;
    play(20, ADMIN);
    Span first = span(JOB);
    play(25, JOB, JOB, JOB, OTHER_JOB, ADMIN);
    if (story == Story.CUTS || story == Story.UPGRADE) {
      cut();
      cut();
    } else if (story == Story.GAP) {
      loseAChange();
    }
    Span later = span(random.nextBoolean() ? JOB : OTHER_JOB);
    play(25, JOB, JOB, JOB, OTHER_JOB, ADMIN);
    history.catchUp();
    east.core.format = Format.NEWEST;
    List<Span> undos =
        story != Story.TWO_UNDOS
            ? List.of(first)
            : seed % 4 < 2 ? List.of(first, later) : List.of(later, first);
    Span byOperator = span(OPERATOR);
    for (Span span : undos) {
      undoAndCompare(span, story);
      play(story == Story.TWO_UNDOS || story == Story.UNDONE_UNDO ? 5 : 0, ADMIN);
    }
    if (story == Story.UNDONE_UNDO) {
      undoAndCompare(byOperator, story);
      undoAndCompare(first, story);
    }
    int[] counts = LISTS.computeIfAbsent(story + " among " + spread, _ -> new int[2]);
    counts[0] += hasListed ? 1 : 0;
    counts[1]++;
  }

  private void prepare(Story story, int seed, int spread) throws Exception {
    random = new Random(seed * 31L + story.name().length());
    source = new RandomRequests(random, spread, story != Story.UPGRADE);
    second = new WritableStore(folder, 3, null);
    far = new Security(west.directory, west.writer, west.core, SiteHelp.NONE, null);
    unique = List.of("", "mail", "uid").get(seed % 3);
    // No request could write the imported one.
    as(admin, modify(WritableStore.CAT, "replace: mail"));
    as(admin, person(OTHER_JOB), modify("cn=jobs,cn=config", "add: member|member: " + OTHER_JOB));
    if (!unique.isEmpty()) {
      as(admin, "dn: cn=mail,cn=config|objectClass: ratchetUniqueRule|ratchetAttribute: " + unique);
    }
    Map<Long, Shown> imported = shownByEast();
    imported.forEach(
        (id, entry) -> note("", new Request.Add(id, entry.parent(), entry.rdn(), List.of())));
    imported.forEach((id, entry) ->
        entry
            .values()
            .forEach(
                (name, values) -> note("", new Request.Edit(id, "add", name, values, Set.of()))));
  }

  private Span span(String author) {
    begin();
    return new Span(author, since, east.core.timeMillis());
  }

  private void play(int count, String... authors) {
    for (int i = 0; i < count; i++) {
      send(east, authors[random.nextInt(authors.length)], false);
    }
  }

  private void cut() {
    exchange();
    for (int i = 0; i < 16; i++) {
      send(random.nextBoolean() ? east : west, random.nextBoolean() ? JOB : ADMIN, true);
    }
    exchange();
  }

  private void loseAChange() {
    int before = requests.size();
    while (requests.size() == before) {
      play(1, JOB, ADMIN);
    }
    lost = east.core.journal().getLast().stamp();
    excused.add(requests.getLast().entry());
  }

  private void send(WritableStore store, String author, boolean inCut) {
    Security server = store.equals(east) ? security : far;
    var caller = server.bind(author, "pw".getBytes(UTF_8), "127.0.0.1").join().caller();
    passOnBoth(1000);
    try {
      if (source.next(
              store, inCut, (write, options) -> server.write(caller, write, options).join().saved())
          instanceof Request request) {
        note(author, request);
      }
    } catch (LDAPException e) {
      throw new IllegalArgumentException(e);
    }
  }

  private void note(String author, Request request) {
    requests.add(request);
    made.add(new Made(author, east.core.timeMillis()));
  }

  private void undoAndCompare(Span span, Story story) {
    if (story == Story.KILL) {
      int[] left = {random.nextInt(12)};
      try {
        carryOut(span, () -> Objects.checkIndex(left[0]--, 12));
      } catch (IndexOutOfBoundsException killed) {
        play(3, ADMIN);
      }
    }
    int before = requests.size();
    List<Undoing.Line> lines =
        switch (story) {
          case FAR_RACE -> carryOutBesideWest(span);
          case TWO_AT_ONCE ->
              carryOutBeside(span, new Span(OTHER_JOB, span.since, span.fromMillis));
          default -> carryOut(span, () -> play(story == Story.RACE ? 1 : 0, ADMIN));
        };
    if (span.author().equals(OPERATOR)) {
      marks.clear();
    }
    // What an earlier undo had to leave may be possible now, and takes another run of that. So
    // does an entry that someone has undeleted since.
    boolean hasUndeleted =
        IntStream.range(comparedUpTo, before)
            .anyMatch(at -> requests.get(at) instanceof Request.Undelete && !isVoid(at));
    for (int pass = 0; pass < (hasListed || hasUndeleted ? 2 : 0); pass++) {
      lines = new ArrayList<>(carryOut(span, () -> {}));
      for (Span earlier : marks) {
        lines.addAll(carryOut(earlier, () -> {}));
      }
    }
    if (!span.author().equals(OPERATOR)) {
      marks.add(span);
    }
    List<Undoing.Line> problems =
        lines.stream().filter(line -> line.kind() == Undoing.Kind.PROBLEM).toList();
    hasListed |= !problems.isEmpty();
    SecondDirectory model =
        new SecondDirectory(second, "m" + comparisons++, requests, this::isVoid);
    comparedUpTo = requests.size();
    String told = told(lines);
    if (story == Story.RACE || story == Story.FAR_RACE) {
      // An undelete brings back what the undo had to leave in a deleted entry.
      IntStream.range(before, requests.size())
          .filter(at -> requests.get(at) instanceof Request.Undelete && !isVoid(at))
          .forEach(at -> excused.add(requests.get(at).entry()));
      // The racer may have deleted the entry for whose sake the undo had decided to keep another.
      lines.stream()
          .filter(line -> line.text().startsWith("kept the entry"))
          .flatMap(line -> holdersOfNames.getOrDefault(line.dn(), Set.of()).stream())
          .filter(id -> !model.shown().containsKey(id))
          .forEach(excused::add);
    }
    assertThat(unlistedDifferences(model.shown(), problems)).as(told).isEmpty();
    if (!Set.of(Story.GAP, Story.RACE, Story.FAR_RACE, Story.TWO_AT_ONCE, Story.UPGRADE)
            .contains(story)
        && model.isPossible(unique)) {
      assertThat(problems).as(told).isEmpty();
    }
  }

  /** West hears nothing until the undo asks it. */
  private List<Undoing.Line> carryOutBesideWest(Span span) {
    exchange();
    int[] left = {8};
    beforeHearing = this::exchange;
    return carryOut(
        span,
        () -> {
          if (left[0]-- > 0) {
            send(west, ADMIN, true);
          }
        });
  }

  private List<Undoing.Line> carryOutBeside(Span span, Span other) {
    List<Undoing.Line> lines = new ArrayList<>();
    int[] steps = {random.nextInt(3)};
    Runnable between =
        () -> {
          if (steps[0]-- == 0) {
            lines.addAll(carryOut(other, () -> {}));
            marks.add(other);
          }
        };
    lines.addAll(carryOut(span, between));
    return lines;
  }

  private String told(List<Undoing.Line> lines) {
    StringBuilder text = new StringBuilder();
    for (int at = 0; at < requests.size(); at++) {
      text.append(isVoid(at) ? "void " : "     ").append(made.get(at).author());
      text.append(' ').append(requests.get(at)).append('\n');
    }
    lines.forEach(line -> text.append(line).append('\n'));
    return text.toString().replace("%", "%%");
  }

  private boolean isVoid(int at) {
    Made request = made.get(at);
    return request.author().equals(OPERATOR)
        || marks.stream()
            .anyMatch(mark ->
                mark.author().equals(request.author()) && mark.fromMillis() <= request.millis());
  }

  /** The undo's own undeletes are noted, since a later request may rely on one. */
  private List<Undoing.Line> carryOut(Span span, Runnable betweenSteps) {
    undone = span.author();
    since = span.since();
    List<Undoing.Line> lines = new ArrayList<>();
    Set<Long> live = new HashSet<>(shownByEast().keySet());
    start(
        false,
        false,
        line -> {
          Set<Long> now = shownByEast().keySet();
          now.stream().filter(live::add).forEach(id -> note(OPERATOR, new Request.Undelete(id)));
          live.retainAll(now);
          requests.stream()
              .map(Request::entry)
              .forEach(
                  id -> holdersOfNames.computeIfAbsent(nameOf(id), _ -> new HashSet<>()).add(id));
          if (line.kind() != Undoing.Kind.PROGRESS) {
            lines.add(line);
          }
          betweenSteps.run();
          live.addAll(shownByEast().keySet());
        });
    return lines;
  }

  private String nameOf(long id) {
    return east.directory.get(id) instanceof Entry live
        ? live.toString()
        : new RecycleBin(east.directory).nameOf(id).toString();
  }

  private Map<Long, Shown> shownByEast() {
    Map<Long, Shown> all = new TreeMap<>();
    for (Entry entry : RandomRequests.entries(east)) {
      all.put(
          entry.id(),
          SecondDirectory.show(
              east,
              entry,
              entry.parentId(),
              entry.dn().rdn().toString(),
              dn -> east.entry(dn).id()));
    }
    return all;
  }

  /** A value that names a listed entry shows or hides with that. */
  private List<String> unlistedDifferences(Map<Long, Shown> wanted, List<Undoing.Line> problems) {
    Set<Long> listed = new HashSet<>(excused);
    problems.forEach(line -> listed.addAll(holdersOfNames.getOrDefault(line.dn(), Set.of())));
    Map<Long, Shown> found = shownByEast();
    Set<Long> ids = new TreeSet<>(found.keySet());
    ids.addAll(wanted.keySet());
    Set<Long> oneSided = new HashSet<>(ids);
    oneSided.removeIf(id -> found.containsKey(id) && wanted.containsKey(id));
    ids.removeAll(listed);
    return ids.stream()
        .filter(id -> !text(found.get(id), oneSided).equals(text(wanted.get(id), oneSided)))
        .map(id -> "%d is %s, and not %s".formatted(id, found.get(id), wanted.get(id)))
        .toList();
  }

  /** An add of a value that is there keeps the spelling that it finds, which may be a void one. */
  private static String text(Shown entry, Set<Long> ignored) {
    if (entry == null) {
      return "";
    }
    Map<String, List<String>> values = new TreeMap<>();
    entry
        .values()
        .forEach((name, all) ->
            values.put(
                name,
                all.stream()
                    .filter(value ->
                        !Request.Edit.namesEntries(name) || !ignored.contains(Long.valueOf(value)))
                    .map(value -> value.toLowerCase(Locale.ROOT))
                    .sorted()
                    .toList()));
    values.values().removeIf(List::isEmpty);
    return entry.parent() + " " + entry.rdn() + " " + values;
  }
}
