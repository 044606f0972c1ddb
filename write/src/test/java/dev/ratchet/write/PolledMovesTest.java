package dev.ratchet.write;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.fail;

import dev.ratchet.directory.entry.Entry;
import dev.ratchet.directory.search.Access;
import dev.ratchet.directory.search.Cursor;
import dev.ratchet.directory.search.Scope;
import dev.ratchet.schema.Filter;
import dev.ratchet.schema.Times;
import dev.ratchet.write.fixture.WritableStore;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class PolledMovesTest {
  /** A batch dates few entries one by one, and many by a floor. */
  @ParameterizedTest
  @ValueSource(ints = {2, 1100})
  void aPollFindsThoseBelowAMovedUnit(int people, @TempDir Path folder) throws Exception {
    try (WritableStore store = new WritableStore(folder)) {
      store.save(WritableStore.unit("ou=ward,o=h"));
      for (int i = 0; i < people; i++) {
        store.save("dn: uid=p" + i + ",ou=ward,o=h|objectClass: account");
      }
      store.passInStore(Duration.ofDays(3650));
      List<String> terms = pollsFromNowOn(store);
      store.save(WritableStore.rename("ou=ward,o=h", "ou=ward", "ou=icu,o=h"));
      for (String term : terms) {
        assertThat(found(store, store.entry("ou=icu,o=h"), term)).as(term).isEqualTo(people + 1);
      }
    }
  }

  @Test
  void andThoseBelowAUnitThatHasLostItsName(@TempDir Path one, @TempDir Path other)
      throws Exception {
    try (WritableStore east = new WritableStore(one);
        WritableStore west = new WritableStore(other, 2, east)) {
      for (WritableStore store : List.of(east, west)) {
        store.save(WritableStore.unit("ou=ward,o=h"));
        for (int i = 0; i < 1100; i++) {
          store.save("dn: uid=p" + i + ",ou=ward,o=h|objectClass: account");
        }
      }
      for (WritableStore store : List.of(east, west)) {
        long own = store.entry("ou=ward,o=h").id();
        String term = "uSNChanged>=" + (store.directory.appliedUsn() + 1);
        store.core.pull((store.equals(east) ? west : east).core);
        Entry ward = Objects.requireNonNull(store.directory.get(own));
        if (ward.conflicted()) {
          assertThat(found(store, ward, term)).isEqualTo(1100);
          return;
        }
      }
      fail("neither unit has lost its name");
    }
  }

  @Test
  void andThoseBelowAUnitThatHasLostItsParent(@TempDir Path one, @TempDir Path other)
      throws Exception {
    try (WritableStore east = new WritableStore(one);
        WritableStore west = new WritableStore(other, 2, east)) {
      east.save(WritableStore.unit("ou=wing,o=h"));
      west.core.pull(east.core);
      west.save("dn: ou=wing,o=h|changetype: delete");
      east.save(WritableStore.unit("ou=ward,ou=wing,o=h"));
      for (int i = 0; i < 1100; i++) {
        east.save("dn: uid=p" + i + ",ou=ward,ou=wing,o=h|objectClass: account");
      }
      east.passInStore(Duration.ofDays(3650));
      List<String> terms = pollsFromNowOn(east);
      east.core.pull(west.core);
      Entry ward = east.entry("ou=ward,cn=LostAndFound,o=h");
      for (String term : terms) {
        assertThat(found(east, ward, term)).as(term).isEqualTo(1100);
      }
      String next = "uSNChanged>=" + (east.directory.appliedUsn() + 1);
      assertThat(found(east, ward, next)).isZero();
    }
  }

  @Test
  void andThoseBelowAUnitThatGetsItsNameBack(@TempDir Path one, @TempDir Path other)
      throws Exception {
    try (WritableStore east = new WritableStore(one);
        WritableStore west = new WritableStore(other, 2, east)) {
      addLargeUnit(east, "ou=ward,o=h");
      west.core.pass(60_000);
      west.save(WritableStore.unit("ou=ward,o=h"));
      east.core.pull(west.core);
      west.save(WritableStore.delete("ou=ward,o=h"));
      assertPollsFindTheUnitsPeople(east, west, "ou=ward,o=h");
    }
  }

  @Test
  void andThoseBelowAUnitThatGetsItsParentBack(@TempDir Path one, @TempDir Path other)
      throws Exception {
    try (WritableStore east = new WritableStore(one);
        WritableStore west = new WritableStore(other, 2, east)) {
      east.save(WritableStore.unit("ou=wing,o=h"));
      west.core.pull(east.core);
      long wing = west.entry("ou=wing,o=h").id();
      west.save(WritableStore.delete("ou=wing,o=h"));
      addLargeUnit(east, "ou=ward,ou=wing,o=h");
      east.core.pull(west.core);
      assertThat(west.undelete("ou=wing,o=h", wing).join().saved()).isTrue();
      assertPollsFindTheUnitsPeople(east, west, "ou=ward,ou=wing,o=h");
    }
  }

  @Test
  void aPollByTimeFindsWhatWasDatedByASlowGuess(@TempDir Path folder) throws Exception {
    try (WritableStore store = new WritableStore(folder)) {
      store.save(WritableStore.unit("ou=ward,o=h"));
      Entry ward = store.entry("ou=ward,o=h");
      store.directory.published().knowsTime = () -> false;
      store.save("dn: uid=ann,ou=ward,o=h|objectClass: account");
      store.passInStore(Duration.ofDays(3650));
      String poll = pollsFromNowOn(store).getLast();
      store.directory.published().knowsTime = () -> true;
      assertThat(found(store, ward, poll)).isOne();

      store.save(WritableStore.unit("ou=wing,o=h"));
      assertThat(found(store, ward, poll)).isOne();
      store.passInStore(Duration.ofDays(3651));
      assertThat(found(store, ward, pollsFromNowOn(store).getLast())).isZero();
    }
  }

  private static void addLargeUnit(WritableStore store, String unit) {
    store.save(WritableStore.unit(unit));
    for (int i = 0; i < 1100; i++) {
      store.save("dn: uid=p" + i + "," + unit + "|objectClass: account");
    }
  }

  private static void assertPollsFindTheUnitsPeople(
      WritableStore store, WritableStore source, String unit) throws Exception {
    store.passInStore(Duration.ofDays(3650));
    List<String> terms = pollsFromNowOn(store);
    store.core.pull(source.core);
    for (String term : terms) {
      assertThat(found(store, store.entry(unit), term)).as(term).isEqualTo(1100);
    }
    String next = "uSNChanged>=" + (store.directory.appliedUsn() + 1);
    assertThat(found(store, store.entry(unit), next)).isZero();
  }

  @ParameterizedTest
  @ValueSource(strings = {"member", "owner"})
  void aPollFindsAValueThatFollowsAnEntryWhichArrivesAsAnOrphan(
      String attribute, @TempDir Path one, @TempDir Path other) throws Exception {
    try (WritableStore east = new WritableStore(one);
        WritableStore west = new WritableStore(other, 2, east)) {
      String awaited = "uid=new,ou=ward,o=h";
      east.save(
          WritableStore.unit("ou=teams,o=h"),
          "dn: cn=team,ou=teams,o=h|objectClass: groupOfNames|member: o=h|%s: %s"
              .formatted(attribute, awaited),
          WritableStore.unit("ou=ward,o=h"));
      west.core.pull(east.core);
      west.save("dn: " + awaited + "|objectClass: account");
      east.save("dn: ou=ward,o=h|changetype: delete");
      east.passInStore(Duration.ofDays(3650));
      List<String> terms = pollsFromNowOn(east);

      east.core.pull(west.core);

      assertThat(east.values("cn=team,ou=teams,o=h", attribute))
          .contains("uid=new,cn=LostAndFound,o=h");
      for (String term : terms) {
        assertThat(found(east, east.entry("ou=teams,o=h"), term)).as(term).isEqualTo(1);
      }
    }
  }

  private static List<String> pollsFromNowOn(WritableStore store) {
    return List.of(
        "uSNChanged>=" + (store.directory.appliedUsn() + 1),
        "modifyTimestamp>=" + Times.text(1000 * store.directory.published().nowSeconds()));
  }

  private static int found(WritableStore store, Entry base, String term) throws Exception {
    Filter poll =
        Filter.compile(com.unboundid.ldap.sdk.Filter.create(term), store.directory.schema());
    Cursor cursor = store.directory.search(base, Scope.CHILDREN, poll, Access.ALL);
    int found = 0;
    while (!cursor.done()) {
      found += cursor.next() == null ? 0 : 1;
    }
    return found;
  }
}
