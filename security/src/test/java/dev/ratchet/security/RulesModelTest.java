package dev.ratchet.security;

import static dev.ratchet.write.fixture.WritableStore.ANN;
import static dev.ratchet.write.fixture.WritableStore.CAT;
import static dev.ratchet.write.fixture.WritableStore.delete;
import static dev.ratchet.write.fixture.WritableStore.modify;
import static dev.ratchet.write.fixture.WritableStore.rename;
import static dev.ratchet.write.fixture.WritableStore.unit;
import static org.assertj.core.api.Assertions.assertThat;

import dev.ratchet.directory.entry.Entry;
import dev.ratchet.security.policy.Caller;
import dev.ratchet.security.policy.Rights;
import dev.ratchet.security.policy.Role;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Two servers edit rules and the units that they name, with few names and across cuts. No rule may
 * give a right beyond the entries that it was written for, or fail to hold below one that it keeps.
 */
class RulesModelTest extends TwoServers {
  private static final int STEPS = 250;

  /** The IDs of the entries that a rule's writers meant. */
  private record Written(String name, Set<Long> added, Set<Long> removed) {
    Written(String name) {
      this(name, new HashSet<>(), new HashSet<>());
    }

    boolean mayCover(Entry entry) {
      return added.stream().anyMatch(entry::isWithin);
    }

    boolean mustCover(Entry entry) {
      return added.stream().anyMatch(id -> !removed.contains(id) && entry.isWithin(id));
    }
  }

  private final Written role = new Written("role");
  private final Written open = new Written("open");
  private final Written hide = new Written("hide");
  private final List<Long> units = new ArrayList<>();
  private final Map<Long, String> deleted = new LinkedHashMap<>();
  private Random random;

  static IntStream seeds() {
    return IntStream.rangeClosed(1, Integer.getInteger("seeds", 8));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void rightsStayWithTheEntriesThatWereMeant(int seed) {
    random = new Random(seed);
    server.save(
        unit("ou=u0,o=h"),
        role("role", "administrator", CAT, "ou=u0,o=h"),
        readRule("open", "ratchetAttribute: ou|ratchetAudience: anonymous|ratchetScope: ou=u0,o=h"),
        readRule("hide", "ratchetAttribute: description|ratchetScope: ou=u0,o=h"));
    units.add(server.entry("ou=u0,o=h").id());
    List.of(role, open, hide).forEach(rule -> rule.added.addAll(units));
    heal();
    for (int step = 0; step < STEPS; step++) {
      pass(10);
      write(pick(List.of(server, other)));
      boolean healed = random.nextInt(10) == 0;
      if (healed) {
        heal();
      }
      check(server, healed, step);
      check(other, healed, step);
    }
  }

  private void write(Fixture at) {
    List<Entry> live = live(at);
    String rdn = "ou=u" + random.nextInt(4);
    String parent = live.isEmpty() || random.nextInt(3) > 0 ? "o=h" : pick(live).dn().toString();
    int kind = live.isEmpty() ? 0 : random.nextInt(8);
    if (kind <= 1) {
      if (at.code(unit(rdn + "," + parent)) == 0) {
        units.add(at.entry(rdn + "," + parent).id());
      }
      return;
    }
    Entry unit = pick(live);
    String dn = unit.dn().toString();
    Written rule = pick(List.of(role, open, hide));
    switch (kind) {
      case 2, 3 -> at.code(rename(dn, rdn, parent));
      case 4 -> {
        if (at.code(delete(dn)) == 0) {
          deleted.put(unit.id(), dn);
        }
      }
      case 5 -> {
        if (!deleted.isEmpty()) {
          long id = pick(List.copyOf(deleted.keySet()));
          at.undelete(deleted.get(id), id).join();
        }
      }
      case 6 -> {
        String name = "cn=" + rule.name + ",cn=config";
        if (at.code(modify(name, "add: ratchetScope|ratchetScope: " + dn)) == 0) {
          rule.added.add(unit.id());
        }
      }
      default -> {
        if (at.code(without(rule.name, "ratchetScope", dn)) == 0) {
          rule.removed.add(unit.id());
        }
      }
    }
  }

  private void check(Fixture at, boolean healed, int step) {
    Rights cat = at.security.readAccess(at.signIn(CAT)).rights();
    Caller ann = at.signIn(ANN);
    assertThat(cat.administrator()).isFalse();
    for (Entry unit : live(at)) {
      String where = "step " + step + ", " + unit.dn();
      boolean manages = cat.grants().has(Role.SUBTREE_ADMINISTRATOR, unit);
      assertThat(manages && !role.mayCover(unit)).as("role at " + where).isFalse();
      assertThat(reads(at, Caller.ANONYMOUS, unit, "ou") && !open.mayCover(unit))
          .as("opened at " + where)
          .isFalse();
      if (healed) {
        assertThat(role.mustCover(unit) && !manages).as("no role at " + where).isFalse();
        assertThat(hide.mustCover(unit) && reads(at, ann, unit, "description"))
            .as("not hidden at " + where)
            .isFalse();
      }
    }
  }

  private List<Entry> live(Fixture at) {
    return units.stream().map(at.directory::get).filter(Objects::nonNull).toList();
  }

  private <T> T pick(List<T> choices) {
    return choices.get(random.nextInt(choices.size()));
  }
}
