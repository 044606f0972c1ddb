package dev.ratchet.reconcile.undo;

import static dev.ratchet.write.fixture.WritableStore.ADMIN;
import static dev.ratchet.write.fixture.WritableStore.NURSES;
import static dev.ratchet.write.fixture.WritableStore.delete;
import static dev.ratchet.write.fixture.WritableStore.modify;
import static dev.ratchet.write.fixture.WritableStore.person;
import static dev.ratchet.write.fixture.WritableStore.rename;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.ratchet.directory.entry.Entry;
import dev.ratchet.security.policy.Caller;
import java.util.List;
import java.util.Random;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Undos of random changes. */
class RandomUndoTest extends UndoFixture {
  /** In the last, a delete and an undelete wait for each other by a number. */
  static IntStream seeds() {
    return IntStream.concat(IntStream.range(0, Integer.getInteger("seeds", 12)), IntStream.of(62));
  }

  /**
   * Few names and numbers, so that they change hands often. Every other run is cut short once, and
   * every third undoes the later changes first.
   */
  @ParameterizedTest
  @MethodSource("seeds")
  void afterRandomChangesAllIsAsItWas(int seed) {
    Random random = new Random(seed);
    changeAtRandom(admin, random, 30);
    begin();
    List<String> before = shown(east);
    changeAtRandom(job, random, 50);
    if (seed % 3 == 0) {
      String early = since;
      begin();
      changeAtRandom(job, random, 25);
      assertThat(undo()).noneMatch(line -> line.startsWith("PROBLEM"));
      since = early;
    }
    heardEverySite = seed % 4 != 3;
    if (seed % 2 == 1) {
      int[] lines = {random.nextInt(12)};
      var _ = catchThrowable(() -> start(false, false, _ -> assertThat(lines[0]--).isPositive()));
    }
    if (!heardEverySite) {
      assertThat(undo())
          .noneMatch(line -> line.endsWith(": deleted"))
          .filteredOn(line -> line.startsWith("PROBLEM"))
          .allMatch(line ->
              line.contains(": not deleted: a site that is out of reach")
                  // An entry that is not deleted keeps its name and number from the one that had
                  // them.
                  || line.matches(
                      ".*: (uidNumber \\d+ is taken|another entry has this name|its parent is deleted)"));
      heardEverySite = true;
    }
    // A manager that was deleted before the job began cannot be written again.
    Predicate<String> ofDeletedManager = line -> line.contains("left out 1 of manager");
    assertThat(undo()).allMatch(ofDeletedManager.or(line -> line.startsWith("UNDONE")));
    assertThat(shown(east)).isEqualTo(before);
    assertThat(undo()).allMatch(ofDeletedManager);
    exchange();
    assertThat(shown(west)).isEqualTo(before);
  }

  private void changeAtRandom(Caller caller, Random random, int count) {
    for (int i = 0; i < count; i++) {
      List<String> all =
          entries(east)
              .map(Entry::toString)
              .filter(dn -> !dn.equals(JOB) && !dn.equals(ADMIN))
              .toList();
      String one = all.get(random.nextInt(all.size()));
      String other = all.get(random.nextInt(all.size()));
      String name = "uid=n" + random.nextInt(3);
      int number = 7000 + random.nextInt(12);
      var _ =
          write(
              caller,
              switch (one.equals("o=h") ? 0 : random.nextInt(14)) {
                case 0, 1, 2 ->
                    person(name + "," + one)
                        + "|objectClass: posixAccount|gidNumber: 5|homeDirectory: /|uidNumber: "
                        + number;
                case 3 -> delete(one);
                case 4, 5 -> rename(one, name, other);
                case 6 ->
                    rename(one, name, null)
                        .replace("deleteoldrdn: 1", "deleteoldrdn: " + random.nextInt(2));
                case 7, 8 -> modify(one, "replace: uidNumber|uidNumber: " + number);
                case 9 -> modify(one, "replace: manager|manager: " + other);
                case 10 ->
                    modify(
                        one,
                        List.of("add", "delete", "replace").get(random.nextInt(3))
                            + ": description|description: d"
                            + random.nextInt(3));
                case 11 -> modify(NURSES, "delete: member|member: " + one);
                default -> modify(NURSES, "add: member|member: " + one);
              });
    }
  }
}
