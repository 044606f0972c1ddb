package dev.ratchet.reconcile.undo;

import static dev.ratchet.write.fixture.WritableStore.ANN;
import static dev.ratchet.write.fixture.WritableStore.NURSES;
import static dev.ratchet.write.fixture.WritableStore.delete;
import static dev.ratchet.write.fixture.WritableStore.modify;
import static dev.ratchet.write.fixture.WritableStore.person;
import static dev.ratchet.write.fixture.WritableStore.rename;
import static org.assertj.core.api.Assertions.assertThat;

import dev.ratchet.schema.Dn;
import dev.ratchet.security.policy.Caller;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What a job does to others by giving an entry a name. */
class TakenNameUndoTest extends UndoFixture {
  private static final String DEE = "uid=dee,o=h";
  private static final String EVE = "uid=eve,o=h";

  private void waitForDee(Caller caller) {
    as(
        caller,
        modify(NURSES, "add: member|member: " + DEE),
        modify(ANN, "replace: manager|manager: " + DEE));
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void valuesThatWaitedForItAreListedUntilTheyAreGone(boolean isAdded) {
    as(admin, person(EVE));
    waitForDee(admin);
    as(job, isAdded ? person(DEE) : rename(EVE, "uid=dee", null));

    for (int run = 0; run < 2; run++) {
      assertThat(undo().stream().filter(line -> line.startsWith("PROBLEM")).toList())
          .asString()
          .contains("member of " + NURSES, "manager of " + ANN);
    }

    String name = isAdded ? DEE : EVE;
    assertThat(east.values(ANN, "manager")).containsExactly(name);
    as(admin, modify(NURSES, "delete: member|member: " + name), modify(ANN, "delete: manager"));
    assertThat(undo()).noneMatch(line -> line.startsWith("PROBLEM"));
    assertThat(east.directory.get(Dn.of(DEE))).isNull();
  }

  @Test
  void valuesThatEndedWithItAreListedUntilTheyAreBack() {
    waitForDee(admin);
    as(job, person(DEE), delete(DEE));
    assertThat(undo()).hasSize(2).allMatch(line -> line.endsWith("add that value again"));
    waitForDee(admin);
    assertThat(undo()).isEmpty();
  }

  @Test
  void soIsOneThatWaitedForANameBelowIt() {
    as(admin, modify(NURSES, "add: member|member: uid=bob,ou=ward,o=h"));
    as(job, rename(ICU, "ou=ward", null));
    assertThat(undo())
        .filteredOn(line -> line.startsWith("PROBLEM"))
        .singleElement()
        .asString()
        .contains("member of " + NURSES);
  }

  @Test
  void theJobsOwnWaitingValuesJustGo() {
    List<String> before = shown(east);
    waitForDee(job);
    as(job, person(DEE));
    assertThat(undo()).noneMatch(line -> line.startsWith("PROBLEM"));
    assertThat(shown(east)).isEqualTo(before);
  }

  @Test
  void aValueThatWaitedForItsOwnNameFollowsItBack() {
    waitForDee(admin);
    as(admin, person(DEE));
    as(job, rename(DEE, "uid=dee", ICU), rename("uid=dee," + ICU, "uid=dee", "o=h"));
    assertThat(undo()).noneMatch(line -> line.startsWith("PROBLEM"));
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void anEntryGetsTheNameThatItLostToTheJobs(boolean isAdded) {
    as(admin, person(EVE));
    exchange();
    asAdminInWest(person(DEE));
    long dee = west.entry(DEE).id();
    as(job, isAdded ? person(DEE) : rename(EVE, "uid=dee", null));
    exchange();

    assertThat(undo()).hasSize(2).allMatch(line -> line.startsWith("UNDONE"));

    assertThat(east.entry(DEE).id()).isEqualTo(dee);
    assertThat(signsIn(DEE, "pw")).isTrue();
    assertThat(undo()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(strings = {"url", "uid", "again", "bin"})
  void soIsAnyOtherKindOfWaitingValue(String kind) {
    String group = "cn=panel,o=h";
    String values =
        switch (kind) {
          case "url" -> "groupOfURLs|memberURL: ldap:///%s??sub?(uid=*)";
          case "uid" -> "groupOfUniqueNames|uniqueMember: %s#'01'B";
          default -> "groupOfNames|member: " + ANN + "|member: %s";
        };
    as(admin, person(EVE), "dn: " + group + "|objectClass: " + values.formatted(DEE));
    if (kind.equals("again")) {
      as(job, modify(group, "delete: member|member: " + DEE));
      as(job, modify(group, "add: member|member: " + DEE));
    }
    as(job, rename(EVE, "uid=dee", null));
    if (kind.equals("bin")) {
      as(admin, delete(group));
    }
    assertThat(undo()).anyMatch(line -> line.startsWith("PROBLEM " + EVE) && line.contains(group));
  }
}
