package dev.ratchet.directory.published;

import static dev.ratchet.directory.fixture.Fixture.member;
import static dev.ratchet.directory.fixture.Fixture.modify;
import static org.assertj.core.api.Assertions.assertThat;

import dev.ratchet.directory.fixture.Fixture;
import dev.ratchet.state.change.Edit;
import dev.ratchet.state.change.EntryId;
import dev.ratchet.state.change.Op;
import dev.ratchet.store.StoreSettings;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A kept list of members must always equal what the members themselves say. */
class MemberListsTest {
  private static final String GROUP = "cn=g,dc=x";

  @TempDir Path temp;

  @Test
  void followsEditsRenamesDeletesAndMovedParents() throws IOException {
    Random random = new Random(1);
    try (Fixture store = Fixture.of(temp.resolve("store"), GROUP, "ou=p0,dc=x")) {
      long group = store.id(GROUP);
      long parent = store.id("ou=p0,dc=x");
      List<Long> people = new ArrayList<>();
      for (int step = 1; step <= 1_500; step++) {
        int choice = people.isEmpty() ? 0 : random.nextInt(100);
        Long someone = people.isEmpty() ? null : people.get(random.nextInt(people.size()));
        if (choice < 20) {
          people.add(Fixture.id(step));
          store.write(Fixture.add(Fixture.id(step), parent, "cn=u" + step));
        } else if (choice < 75) {
          store.write(modify(group, member(someone, choice < 60)));
        } else if (choice < 88) {
          store.write(Fixture.rename(someone, parent, "cn=" + "r".repeat(choice) + step));
        } else if (choice < 98) {
          people.remove(someone);
          store.write(new Op.Delete(someone));
        } else {
          store.write(Fixture.rename(parent, EntryId.BASE, "ou=p" + step));
          store.directory.tidy();
        }
        if (random.nextInt(3) == 0) {
          assertThat(store.values(GROUP, "member"))
              .containsExactlyInAnyOrderElementsOf(store.search("(memberOf=" + GROUP + ")"));
        }
      }
      assertThat(store.values(GROUP, "member")).hasSizeGreaterThan(20);
    }
  }

  @Test
  void summariesGiveTheSameNamesThroughConflictsOrphansAndCycles() throws IOException {
    Random random = new Random(2);
    Fixture.load(temp.resolve("store"), GROUP, "ou=p,dc=x");
    StoreSettings small =
        new StoreSettings(1 << 20, 1 << 20, 8 << 20, 1 << 20, Duration.ofDays(1), Instant::now);
    try (Fixture store = new Fixture(temp.resolve("store"), small)) {
      long group = store.id(GROUP);
      long parent = store.id("ou=p,dc=x");
      store.write(
          IntStream.range(0, 2_000)
              .mapToObj(n -> Fixture.add(Fixture.id(n), parent, "cn=u" + n))
              .toArray(Op[]::new));
      for (int step = 0; step < 600; step++) {
        int choice = random.nextInt(100);
        long someone = Fixture.id(random.nextInt(150));
        long other = Fixture.id(random.nextInt(20));
        if (choice < 55) {
          store.write(modify(group, member(someone, choice < 45)));
        } else if (choice < 70) {
          store.write(Fixture.rename(someone, parent, "cn=Same" + random.nextInt(20)));
        } else if (choice < 90) {
          store.write(Fixture.rename(Fixture.id(random.nextInt(20)), other, "cn=m" + step));
        } else if (choice < 95) {
          store.write(new Op.Delete(someone));
        } else {
          store.directory.tidy();
        }
        assertThat(store.values(GROUP, "member"))
            .containsExactlyInAnyOrderElementsOf(store.search("(memberOf=" + GROUP + ")"));
      }
      assertThat(store.directory.published().store().summaries().areKept()).isTrue();
      assertThat(String.join("|", store.values(GROUP, "member"))).contains("CNF:", "LostAndFound");
    }
  }

  @Test
  void anEditThatHasLeftTheLogIsNotMissed() throws IOException {
    try (Fixture store = Fixture.of(temp.resolve("store"), GROUP, "cn=other,dc=x", "cn=a,dc=x")) {
      store.write(modify(store.id(GROUP), member(store.id("cn=other,dc=x"), true)));
      assertThat(store.values(GROUP, "member")).hasSize(1);
      store.write(modify(store.id(GROUP), member(store.id("cn=a,dc=x"), true)));
      List<Edit> flood = Collections.nCopies(70_000, member(store.id("cn=a,dc=x"), true));
      store.write(new Op.Modify(store.id("cn=other,dc=x"), flood));
      assertThat(store.values(GROUP, "member")).hasSize(2);
    }
  }
}
