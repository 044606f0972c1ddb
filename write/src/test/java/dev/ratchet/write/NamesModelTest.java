package dev.ratchet.write;

import static dev.ratchet.write.NamesModel.NOBODY;
import static dev.ratchet.write.fixture.WritableStore.ANN;
import static dev.ratchet.write.fixture.WritableStore.BOB;
import static dev.ratchet.write.fixture.WritableStore.CAT;
import static dev.ratchet.write.fixture.WritableStore.NURSES;
import static dev.ratchet.write.fixture.WritableStore.delete;
import static dev.ratchet.write.fixture.WritableStore.modify;
import static dev.ratchet.write.fixture.WritableStore.person;
import static dev.ratchet.write.fixture.WritableStore.rename;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.ratchet.directory.entry.Entry;
import dev.ratchet.directory.fixture.Blocks;
import dev.ratchet.directory.recycle.RecycleBin;
import dev.ratchet.directory.search.Access;
import dev.ratchet.directory.search.Cursor;
import dev.ratchet.directory.search.Scope;
import dev.ratchet.model.Format;
import dev.ratchet.schema.Dn;
import dev.ratchet.schema.Filter;
import dev.ratchet.write.NamesModel.Target;
import dev.ratchet.write.fixture.WritableStore;
import dev.ratchet.write.request.WriteResult;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Two servers edit values and rename, move, delete and undelete their entries, mostly cut off from
 * each other and at times behind unapplied changes. The model holds each value by identity. Each
 * server gives out names of its own, again and again, and during each cut both give out a new one.
 */
@Execution(ExecutionMode.CONCURRENT)
class NamesModelTest {
  private static final int STEPS = 250;
  private static final List<String> ATTRIBUTES = List.of("member", "owner", "manager");

  private record Seen(List<String> values, long usn) {}

  @TempDir Path folder;
  @AutoClose WritableStore east;
  @AutoClose WritableStore west;
  @AutoClose WritableStore late;
  private final NamesModel model = new NamesModel();
  private final List<Long> people = new ArrayList<>();
  private final List<Long> units = new ArrayList<>();
  private final Map<List<Object>, Seen> seen = new HashMap<>();
  private final List<CompletableFuture<WriteResult>> unanswered = new ArrayList<>();
  private Random random;
  private int cuts;

  static IntStream seeds() {
    return IntStream.range(0, Integer.getInteger("seeds", 12));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void valuesStayWithTheirEntries(int seed) throws Exception {
    random = new Random(seed);
    east = new WritableStore(folder);
    west = new WritableStore(folder, 2, east);
    late = new WritableStore(folder, 3, east);
    List.of(ANN, BOB, CAT).forEach(dn -> people.add(east.entry(dn).id()));
    List.of("ou=icu,o=h", "ou=lab,o=h").forEach(dn -> units.add(east.entry(dn).id()));
    east.core.format = Format.SECOND;
    east.save(
        modify(
            NURSES,
            "add: objectClass|objectClass: extensibleObject|-|replace: member|member: cn=admin,o=h"));
    for (int i = 0; i < 12; i++) {
      addValue(east);
    }
    east.core.format = Format.NEWEST;
    exchange();

    for (int step = 0; step < STEPS; step++) {
      actDuringAListing(random.nextBoolean() ? east : west);
      checkValues(east);
      checkValues(west);
      checkPolls();
    }
    exchange();
    Blocks.apply(late.directory, east.core.journal(), 1);
    check(late);
  }

  /** A listing that is repeated keeps those of its parts that the step left alone. */
  private void actDuringAListing(WritableStore server) {
    AtomicBoolean acted = new AtomicBoolean();
    List<String> listed =
        server
            .entry(NURSES)
            .atOneMoment(group -> {
              List<String> members = server.values(group, "member");
              if (!acted.getAndSet(true)) {
                act(server);
              }
              return members;
            });
    assertThat(listed).containsExactlyInAnyOrderElementsOf(expected(server, "member"));
  }

  private void act(WritableStore server) {
    Entry person = server.directory.get(pick(people));
    switch (random.nextInt(19)) {
      case 0, 1, 2, 3 -> addValue(server);
      case 4, 16, 17 -> removeValue(server);
      case 5 -> {
        replaceValues(server, person);
        awaitAnswers(server);
      }
      case 18 -> replaceMembers(server);
      case 6, 7 -> addPerson(server);
      case 8, 9, 10 -> renamePerson(server, person);
      case 11 -> {
        if (person != null) {
          save(server, delete(person.toString()));
        }
      }
      case 12 -> {
        String unit = server.directory.get(pick(units)).toString();
        String rdn = "ou=" + ownValue(server);
        if (server.entry(rdn + ",o=h") == null) {
          save(server, rename(unit, rdn, null));
        }
      }
      case 13 -> undelete(server);
      case 14 -> {
        if (random.nextBoolean()) {
          exchange();
        } else {
          server.directory.tidy();
        }
      }
      default -> {
        server.core.hold();
        replaceValues(server, person);
        renamePerson(server, person);
      }
    }
  }

  private void addValue(WritableStore server) {
    String attribute = pick(ATTRIBUTES);
    boolean secondFormat = server.core.format == Format.SECOND;
    Target target = secondFormat ? ownName(server) : anyName(server);
    Entry person = random.nextBoolean() ? server.directory.get(pick(people)) : null;
    String dn = person != null ? person.toString() : dn(server, target);
    if (server.entry(dn) instanceof Entry named) {
      target = Target.entry(named.id());
    } else if (target.rdn().startsWith("uid=s") && model.knowsTaker(server, target)) {
      return;
    }
    if (!server.values(NURSES, attribute).contains(dn)) {
      save(server, modify(NURSES, edit("add", attribute, dn)));
      boolean linked = attribute.equals("member") && target.id() != NOBODY;
      model.add(server, attribute, target, secondFormat && !linked);
    }
  }

  /** The latest values are the likeliest to be on the other server in another form. */
  private void removeValue(WritableStore server) {
    String attribute = pick(ATTRIBUTES);
    List<Target> shown = shown(server, attribute);
    if (!shown.isEmpty()) {
      Target target = random.nextBoolean() ? shown.getLast() : pick(shown);
      save(server, modify(NURSES, edit("delete", attribute, dn(server, target))));
      model.remove(server, attribute, target);
    }
  }

  /** It leaves the memberships of deleted entries, which an undelete brings back. */
  private void replaceMembers(WritableStore server) {
    StringBuilder kept = new StringBuilder(edit("replace", "member", "cn=admin,o=h"));
    List<Target> dropped = new ArrayList<>();
    for (Target target : shown(server, "member")) {
      if (random.nextInt(4) == 0) {
        dropped.add(target);
      } else {
        String dn = dn(server, target);
        kept.append("|member: ").append(random.nextBoolean() ? dn : dn.replace("uid=", "UID="));
      }
    }
    save(server, modify(NURSES, kept.toString()));
    dropped.forEach(target -> model.remove(server, "member", target));
  }

  private List<Target> shown(WritableStore server, String attribute) {
    return model.targets(server, attribute).stream()
        .filter(each -> dn(server, each) != null)
        .toList();
  }

  /** It does not wait for the answer. */
  private void replaceValues(WritableStore server, Entry person) {
    if (person == null) {
      return;
    }
    tick();
    unanswered.add(server.start(modify(NURSES, edit("replace", "manager", person.toString()))));
    model.replace(server, "manager", Target.entry(person.id()));
  }

  private void addPerson(WritableStore server) {
    String dn = dn(server, anyName(server));
    if (server.entry(dn) == null) {
      save(server, person(dn));
      people.add(server.entry(dn).id());
      took(server, server.entry(dn), true);
    }
  }

  private void renamePerson(WritableStore server, Entry person) {
    Target name = anyName(server);
    String dn = dn(server, name);
    if (person != null && server.entry(dn) == null) {
      String unit = server.directory.get(name.unit()).toString();
      save(server, rename(person.toString(), name.rdn(), unit));
      took(server, server.entry(dn), false);
    }
    awaitAnswers(server);
  }

  private void undelete(WritableStore server) {
    if (new RecycleBin(server.directory).get(pick(people)) instanceof RecycleBin.Item found) {
      exchange();
      RecycleBin.Item item = new RecycleBin(server.directory).get(found.id());
      String dn = item == null ? "" : item.dn().toString();
      if (item != null
          && !dn.startsWith(server.equals(east) ? "uid=w" : "uid=e")
          && server.entry(dn) == null) {
        tick();
        assertThat(server.undelete(dn, item.id()).join().saved()).isTrue();
        took(server, server.entry(dn), false);
        exchange();
      }
    }
  }

  private void took(WritableStore server, Entry person, boolean byAdd) {
    Target name = new Target(NOBODY, person.parentId(), person.name().rdn());
    model.took(server, name, person.id(), byAdd);
  }

  private void exchange() {
    east.core.pull(west.core);
    west.core.pull(east.core);
    model.tellAll(List.of(east, west, late));
    check(east);
    check(west);
    cuts++;
  }

  private Set<String> expected(WritableStore server, String attribute) {
    Set<String> expected =
        new TreeSet<>(attribute.equals("member") ? Set.of("cn=admin,o=h") : Set.of());
    for (Target target : model.targets(server, attribute)) {
      if (dn(server, target) instanceof String dn) {
        expected.add(dn);
      }
    }
    return expected;
  }

  private void checkValues(WritableStore server) {
    for (String attribute : ATTRIBUTES) {
      assertThat(server.values(NURSES, attribute))
          .as(attribute)
          .containsExactlyInAnyOrderElementsOf(expected(server, attribute));
    }
  }

  private void check(WritableStore server) {
    checkValues(server);
    for (String attribute : ATTRIBUTES) {
      Set<String> expected = expected(server, attribute);
      for (String dn : everyName(server)) {
        List<String> holders = expected.contains(dn) ? List.of(NURSES) : List.of();
        assertThat(search(server, attribute, dn)).as("%s=%s", attribute, dn).isEqualTo(holders);
        if (attribute.equals("member") && server.entry(dn) != null) {
          assertThat(server.values(dn, "memberOf")).as(dn).isEqualTo(holders);
          assertThat(search(server, "memberOf", NURSES).contains(dn))
              .isEqualTo(expected.contains(dn));
        }
      }
    }
  }

  /** A client that polls must be told of every change to what is shown. */
  private void checkPolls() {
    for (WritableStore server : List.of(east, west)) {
      for (String attribute : ATTRIBUTES) {
        Seen now =
            new Seen(
                server.values(NURSES, attribute).stream().sorted().toList(),
                server.entry(NURSES).usnChanged());
        if (seen.put(List.of(server, attribute), now) instanceof Seen before
            && !before.values.equals(now.values)) {
          assertThat(now.usn).as("from %s to %s", before, now).isGreaterThan(before.usn);
        }
      }
    }
  }

  private Set<String> everyName(WritableStore server) {
    Set<String> names = new TreeSet<>();
    people.stream()
        .map(id -> dn(server, Target.entry(id)))
        .filter(Objects::nonNull)
        .forEach(names::add);
    for (long unit : units) {
      for (String name :
          List.of("ann", "bob", "cat", "e0", "e1", "e2", "w0", "w1", "w2", "s" + cuts)) {
        names.add("uid=" + name + "," + server.directory.get(unit));
      }
    }
    return names;
  }

  private static List<String> search(WritableStore server, String attribute, String dn) {
    Filter filter = Filter.Equal.of(server.directory.schema().attr(attribute), Dn.of(dn));
    Cursor cursor = server.directory.search(server.entry("o=h"), Scope.SUBTREE, filter, Access.ALL);
    List<String> found = new ArrayList<>();
    while (!cursor.done()) {
      if (cursor.next() instanceof Entry entry) {
        found.add(new String(entry.dnBytes(), UTF_8));
      }
    }
    return found;
  }

  /** Null if its entry is deleted. */
  private static String dn(WritableStore server, Target target) {
    return target.id() == NOBODY
        ? target.rdn() + "," + server.directory.get(target.unit())
        : Objects.toString(server.directory.get(target.id()), null);
  }

  private void save(WritableStore server, String write) {
    tick();
    unanswered.add(server.start(write));
    awaitAnswers(server);
  }

  private void awaitAnswers(WritableStore server) {
    server.core.release();
    unanswered.forEach(
        result -> assertThat(result.join().saved()).as(result.join().message()).isTrue());
    unanswered.clear();
  }

  private void tick() {
    east.core.pass(1_000);
    west.core.pass(1_000);
  }

  private Target anyName(WritableStore server) {
    return random.nextBoolean()
        ? new Target(NOBODY, units.getFirst(), "uid=s" + cuts)
        : ownName(server);
  }

  private Target ownName(WritableStore server) {
    return new Target(NOBODY, pick(units), "uid=" + ownValue(server));
  }

  private String ownValue(WritableStore server) {
    return (server.equals(east) ? "e" : "w") + random.nextInt(3);
  }

  private static String edit(String kind, String attribute, String dn) {
    return "%s: %s|%s: %s".formatted(kind, attribute, attribute, dn);
  }

  private <T> T pick(List<T> among) {
    return among.get(random.nextInt(among.size()));
  }
}
