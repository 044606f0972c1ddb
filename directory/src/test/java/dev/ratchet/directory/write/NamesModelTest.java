package dev.ratchet.directory.write;

import static dev.ratchet.directory.write.fixture.WritableStore.ANN;
import static dev.ratchet.directory.write.fixture.WritableStore.BOB;
import static dev.ratchet.directory.write.fixture.WritableStore.CAT;
import static dev.ratchet.directory.write.fixture.WritableStore.NURSES;
import static dev.ratchet.directory.write.fixture.WritableStore.delete;
import static dev.ratchet.directory.write.fixture.WritableStore.modify;
import static dev.ratchet.directory.write.fixture.WritableStore.person;
import static dev.ratchet.directory.write.fixture.WritableStore.rename;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.ratchet.directory.Blocks;
import dev.ratchet.directory.entry.Entry;
import dev.ratchet.directory.recycle.RecycleBin;
import dev.ratchet.directory.request.WriteResult;
import dev.ratchet.directory.search.Access;
import dev.ratchet.directory.search.Cursor;
import dev.ratchet.directory.search.Scope;
import dev.ratchet.directory.write.fixture.WritableStore;
import dev.ratchet.model.Format;
import dev.ratchet.schema.Dn;
import dev.ratchet.schema.Filter;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Two servers edit values and rename, move, delete and undelete their entries, mostly cut off from
 * each other and at times behind unapplied changes. The model holds each value by identity. Each
 * server gives out names of its own, again and again, so the model knows who took one first.
 */
class NamesModelTest {
  private static final int STEPS = 250;
  private static final long NOBODY = -1;
  private static final List<String> ATTRIBUTES = List.of("member", "owner", "manager");

  /** One add of a value. */
  private static final class Value {
    final String attribute;
    long target = NOBODY;

    // While it names nobody.
    long unit;
    String rdn = "";

    /** Whether it was written for an entry that existed, so that any later removal beats it. */
    boolean direct;

    /** The servers that know whom it stands for. */
    final Set<WritableStore> knownTo = new HashSet<>();

    Value(String attribute) {
      this.attribute = attribute;
    }
  }

  private record Seen(List<String> values, long usn) {}

  @TempDir Path folder;
  @AutoClose WritableStore east;
  @AutoClose WritableStore west;
  @AutoClose WritableStore late;
  private final List<Value> values = new ArrayList<>();
  private final List<Long> people = new ArrayList<>();
  private final List<Long> units = new ArrayList<>();
  private final Map<List<Object>, Seen> seen = new HashMap<>();
  private final List<CompletableFuture<WriteResult>> unanswered = new ArrayList<>();
  private Random random;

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
    values.forEach(value -> value.direct &= value.attribute.equals("member"));
    east.core.format = Format.THIRD;
    exchange();

    for (int step = 0; step < STEPS; step++) {
      act(random.nextBoolean() ? east : west);
      checkPolls();
    }
    exchange();
    Blocks.apply(late.directory, east.core.journal(), 1);
    check(late);
  }

  private void act(WritableStore server) throws Exception {
    Entry person = server.directory.get(pick(people));
    switch (random.nextInt(16)) {
      case 0, 1, 2, 3 -> addValue(server);
      case 4 -> removeValue(server, person);
      case 5 -> {
        replaceValues(server, person);
        awaitAnswers(server);
      }
      case 6, 7 -> addPerson(server);
      case 8, 9, 10 -> renamePerson(server, person);
      case 11 -> {
        if (person != null) {
          save(server, delete(person.toString()));
        }
      }
      case 12 -> {
        String unit = server.directory.get(pick(units)).toString();
        String rdn = "ou=" + ownName(server);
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
    Value value = new Value(pick(ATTRIBUTES));
    value.unit = pick(units);
    value.rdn = "uid=" + ownName(server);
    Entry person = random.nextBoolean() ? server.directory.get(pick(people)) : null;
    String dn = person != null ? person.toString() : dn(server, value);
    if (server.entry(dn) instanceof Entry named) {
      value.target = named.id();
      value.direct = true;
    }
    if (!server.values(NURSES, value.attribute).contains(dn)) {
      save(server, modify(NURSES, edit("add", value.attribute, dn)));
      value.knownTo.add(server);
      values.add(value);
    }
  }

  private void removeValue(WritableStore server, Entry person) {
    String attribute = pick(ATTRIBUTES);
    if (person != null && server.values(NURSES, attribute).contains(person.toString())) {
      save(server, modify(NURSES, edit("delete", attribute, person.toString())));
      values.removeIf(value ->
          value.attribute.equals(attribute)
              && value.target == person.id()
              && (value.direct || value.knownTo.contains(server)));
    }
  }

  /** It does not wait for the answer. */
  private void replaceValues(WritableStore server, Entry person) {
    if (person == null) {
      return;
    }
    Value value = new Value("manager");
    value.target = person.id();
    value.direct = true;
    tick();
    unanswered.add(server.start(modify(NURSES, edit("replace", "manager", person.toString()))));
    values.removeIf(old -> old.attribute.equals("manager"));
    values.add(value);
  }

  private void addPerson(WritableStore server) {
    String dn = "uid=" + ownName(server) + "," + server.directory.get(pick(units));
    if (server.entry(dn) == null) {
      save(server, person(dn));
      people.add(server.entry(dn).id());
      took(server, server.entry(dn));
    }
  }

  private void renamePerson(WritableStore server, Entry person) {
    String rdn = "uid=" + ownName(server);
    String unit = server.directory.get(pick(units)).toString();
    if (person != null && server.entry(rdn + "," + unit) == null) {
      save(server, rename(person.toString(), rdn, unit));
      took(server, server.entry(rdn + "," + unit));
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
        took(server, server.entry(dn));
        exchange();
      }
    }
  }

  private void took(WritableStore server, Entry person) {
    for (Value value : values) {
      if (value.target == NOBODY
          && value.unit == person.parentId()
          && value.rdn.equals(person.name().rdn())) {
        value.target = person.id();
        value.knownTo.retainAll(Set.of(server));
      }
    }
  }

  private void exchange() {
    east.core.pull(west.core);
    west.core.pull(east.core);
    values.forEach(value -> value.knownTo.addAll(List.of(east, west)));
    check(east);
    check(west);
  }

  private void check(WritableStore server) {
    for (String attribute : ATTRIBUTES) {
      Set<String> expected =
          new TreeSet<>(attribute.equals("member") ? Set.of("cn=admin,o=h") : Set.of());
      for (Value value : values) {
        if (value.attribute.equals(attribute) && dn(server, value) instanceof String dn) {
          expected.add(dn);
        }
      }
      assertThat(server.values(NURSES, attribute))
          .as(attribute)
          .containsExactlyInAnyOrderElementsOf(expected);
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

  private List<String> everyName(WritableStore server) {
    List<String> names = new ArrayList<>();
    for (long unit : units) {
      for (String name : List.of("ann", "bob", "cat", "e0", "e1", "e2", "w0", "w1", "w2")) {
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
  private static String dn(WritableStore server, Value value) {
    return value.target == NOBODY
        ? value.rdn + "," + server.directory.get(value.unit)
        : Objects.toString(server.directory.get(value.target), null);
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

  private String ownName(WritableStore server) {
    return (server.equals(east) ? "e" : "w") + random.nextInt(3);
  }

  private static String edit(String kind, String attribute, String dn) {
    return "%s: %s|%s: %s".formatted(kind, attribute, attribute, dn);
  }

  private <T> T pick(List<T> among) {
    return among.get(random.nextInt(among.size()));
  }
}
