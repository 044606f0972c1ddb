package dev.ratchet.reconcile.undo;

import static dev.ratchet.write.fixture.WritableStore.ADMIN;
import static dev.ratchet.write.fixture.WritableStore.ANN;
import static dev.ratchet.write.fixture.WritableStore.BOB;
import static dev.ratchet.write.fixture.WritableStore.NURSES;
import static dev.ratchet.write.fixture.WritableStore.delete;
import static dev.ratchet.write.fixture.WritableStore.modify;
import static dev.ratchet.write.fixture.WritableStore.person;
import static dev.ratchet.write.fixture.WritableStore.unit;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.ratchet.schema.Rdn;
import dev.ratchet.state.change.Edit;
import dev.ratchet.state.change.Op;
import dev.ratchet.write.fixture.WritableStore;
import dev.ratchet.write.request.ParsedWrite;
import dev.ratchet.write.request.WriteOptions;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An undo and the values that name entries, such as managers and owners. */
class ReferenceUndoTest extends UndoFixture {
  private static final String BOSS = "uid=boss,o=h";

  private static String edit(String dn, String kind, String attribute, String value) {
    return modify(dn, "%1$s: %2$s|%2$s: %3$s".formatted(kind, attribute, value));
  }

  private static String again(String dn, String attribute, String value) {
    return modify(dn, "delete: %1$s|%1$s: %2$s|-|add: %1$s|%1$s: %2$s".formatted(attribute, value));
  }

  @ParameterizedTest
  @ValueSource(strings = {"again", "replace", "twice", "again-and-more", "again-and-gone"})
  void aManagerThatWasOlderThanItsEntryOutlivesBeingWrittenAgain(String how) {
    as(admin, edit(ANN, "replace", "manager", BOSS), person(BOSS));
    begin();
    switch (how) {
      case "replace" -> as(job, edit(ANN, "replace", "manager", BOSS));
      case "twice" ->
          as(job, edit(ANN, "delete", "manager", BOSS), edit(ANN, "add", "manager", BOSS));
      case "again-and-more" ->
          as(job, again(ANN, "manager", BOSS), edit(ANN, "add", "manager", BOB));
      case "again-and-gone" -> as(job, again(ANN, "manager", BOSS), delete(BOSS));
      default -> as(job, again(ANN, "manager", BOSS));
    }
    assertThat(undo()).allMatch(line -> line.startsWith("UNDONE"));
    assertThat(east.values(ANN, "manager")).containsExactly(BOSS);
    assertThat(undo()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(strings = {"manager", "owner"})
  void soDoesAnImportedValue(String attribute) {
    String holder = attribute.equals("owner") ? NURSES : ANN;
    Edit text = new Edit.Replace(attribute, List.of(BOB.getBytes(UTF_8)));
    east.core.originate(new Op.Modify(east.entry(holder).id(), List.of(text)));
    begin();
    as(job, again(holder, attribute, BOB));
    assertThat(undo()).isEmpty();
    assertThat(east.values(holder, attribute)).containsExactly(BOB);
  }

  @Test
  void aManagerThatAnotherSiteHadRemovedInAnotherFormGoes() {
    as(admin, person(BOSS));
    asAdminInWest(edit(ANN, "add", "manager", BOSS));
    as(admin, edit(ANN, "add", "manager", BOSS), edit(ANN, "delete", "manager", BOSS));
    exchange();
    assertThat(east.values(ANN, "manager")).isEmpty();
    begin();
    as(job, edit(ANN, "add", "manager", BOSS));
    undo();
    assertThat(east.values(ANN, "manager")).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(strings = {"owner", "member"})
  void aValueThatTheJobMadeCountGoesAndIsListed(String attribute) {
    as(admin, edit(NURSES, "add", attribute, BOSS), person(BOSS));
    begin();
    as(job, again(NURSES, attribute, BOSS));
    assertThat(undo()).anyMatch(line -> line.contains("left out 1 of " + attribute));
    assertThat(east.values(NURSES, attribute)).doesNotContain(BOSS);
  }

  @Test
  void aUrlThatWasOlderThanItsBaseOutlivesBeingWrittenAgain() {
    String group = "cn=all,o=h";
    String url = "ldap:///" + BOSS + "??one";
    as(admin, "dn: " + group + "|objectClass: groupOfURLs|memberURL: " + url, person(BOSS));
    begin();
    as(job, again(group, "memberURL", url));
    undo();
    assertThat(east.values(group, "memberURL")).containsExactly(url);
  }

  @ParameterizedTest
  @ValueSource(strings = {"manager", "owner", "seeAlso"})
  void anAddedEntryStaysIfSomeoneElseHasNamedIt(String attribute) {
    String holder = attribute.equals("owner") ? NURSES : ANN;
    as(job, person(BOSS), person("uid=eve,o=h"));
    as(admin, edit(holder, "add", attribute, BOSS));
    as(job, edit(holder, "add", attribute, "uid=eve,o=h"), again(holder, attribute, BOSS));
    assertThat(undo())
        .anyMatch(line -> line.startsWith("LEFT " + BOSS + ": kept the entry"))
        .contains("UNDONE " + BOSS + ": voided userPassword", "UNDONE uid=eve,o=h: deleted");
    assertThat(east.values(holder, attribute)).containsExactly(BOSS);
    assertThat(undo()).allMatch(line -> line.startsWith("LEFT"));
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void norDoesItGoIfTheJobHasSinceTakenThoseValuesAway(boolean withTheirEntries) {
    String group = "cn=unix,o=h";
    String eve = "uid=eve,o=h";
    as(admin, "dn: " + group + "|objectClass: posixGroup|gidNumber: 7000");
    as(job, person(BOSS), person(eve), person("uid=fay,o=h"));
    as(admin, edit(ANN, "add", "manager", BOSS), edit(group, "add", "memberUid", "eve"));
    as(
        job,
        edit(ANN, "add", "manager", "uid=fay,o=h"),
        withTheirEntries ? delete(ANN) : edit(ANN, "replace", "manager", BOB),
        withTheirEntries ? delete(group) : edit(group, "delete", "memberUid", "eve"));
    assertThat(undo())
        .filteredOn(line -> line.endsWith(": deleted"))
        .containsExactly("UNDONE uid=fay,o=h: deleted");
    assertThat(east.values(ANN, "manager")).containsExactly(BOSS);
    assertThat(east.values(group, "memberUid")).containsExactly("eve");
    assertThat(undo()).allMatch(line -> line.startsWith("LEFT"));
  }

  @Test
  void anAddedEntryGoesThoughAnUndoOfSomeoneElseHasNamedItAgain() {
    as(job, person(BOSS), edit(ANN, "add", "manager", BOSS));
    as(admin, edit(ANN, "delete", "manager", BOSS));
    String theJob = undone;
    undone = ADMIN;
    undo();
    assertThat(east.values(ANN, "manager")).containsExactly(BOSS);
    undone = theJob;
    assertThat(undo()).contains("UNDONE " + BOSS + ": deleted");
  }

  @Test
  void anAddedEntryStaysIfANewEntryNamesIt() {
    as(job, person(BOSS));
    as(admin, person("uid=eve,o=h") + "|manager: " + BOSS);
    undo();
    assertThat(east.values("uid=eve,o=h", "manager")).containsExactly(BOSS);
  }

  @Test
  void anAddedEntryStaysIfItIsNamedBetweenThePlanAndItsStep() {
    as(job, person(BOSS), person("uid=below," + BOSS));
    beforeWrite =
        () -> {
          beforeWrite = () -> {};
          as(admin, edit(ANN, "add", "manager", BOSS));
        };
    assertThat(run(false, false))
        .noneMatch(line -> line.startsWith("PROBLEM"))
        .anyMatch(line -> line.startsWith("LEFT " + BOSS + ": kept the entry"));
    assertThat(east.values(ANN, "manager")).containsExactly(BOSS);
  }

  @Test
  void anUndeletedEntryGoesThoughItWasNamedBeforeItsDelete() {
    as(admin, person(BOSS), edit(ANN, "add", "manager", BOSS));
    long id = east.entry(BOSS).id();
    as(admin, delete(BOSS));
    passOnBoth(1000);
    assertThat(
            security
                .write(
                    job,
                    new ParsedWrite.Undelete(
                        east.entry("o=h").dn().child(Rdn.of("uid=boss")), id, Map.of(), true),
                    WriteOptions.NONE)
                .join()
                .saved())
        .isTrue();
    assertThat(undo()).containsExactly("UNDONE " + BOSS + ": deleted");
  }

  @Test
  void anOwnerThatWasOlderThanItsEntryIsNotPutBack() {
    String late = "uid=late,o=h";
    as(admin, modify(NURSES, "add: owner|owner: " + late + "|owner: " + BOB), person(late));
    as(job, modify(NURSES, "delete: owner"));
    assertThat(undo()).anyMatch(line -> line.contains("left out 1 of owner"));
    assertThat(east.values(NURSES, "owner")).containsExactly(BOB);
  }

  @Test
  void aDeletedUrlReturnsOnceAndAsItWasSpelled() {
    String group = "cn=all,o=h";
    String url = "ldap:///OU=lab,o=h??one";
    as(admin, "dn: " + group + "|objectClass: groupOfURLs|memberURL: " + url);
    as(job, edit(group, "delete", "memberURL", url));
    assertThat(undo()).hasSize(1);
    assertThat(east.values(group, "memberURL")).containsExactly(url);
    assertThat(undo()).isEmpty();
  }

  @Test
  void aUrlReturnsThoughItShowsAsOneThatSomeoneHadDeleted() {
    String group = "cn=all,o=h";
    String ward = "ldap:///ou=ward,o=h??one";
    String lab = "ldap:///ou=east,o=h??one";
    as(
        admin,
        unit("ou=ward,o=h"),
        unit("ou=east,o=h"),
        "dn: " + group + "|objectClass: groupOfURLs|memberURL: " + ward + "|memberURL: " + lab,
        edit(group, "delete", "memberURL", lab),
        delete("ou=east,o=h"),
        WritableStore.rename("ou=ward,o=h", "ou=east", null));
    as(job, edit(group, "delete", "memberURL", lab));

    assertThat(undo()).hasSize(1);

    assertThat(east.values(group, "memberURL")).containsExactly(lab);
    assertThat(undo()).isEmpty();
  }

  @Test
  void aPlainUrlReturnsToItsUnitFromTheOneThatTookItsName() {
    String group = "cn=all,o=h";
    String url = "ldap:///ou=east,o=h??one";
    as(
        admin,
        unit("ou=ward,o=h"),
        unit("ou=east,o=h"),
        "dn: " + group + "|objectClass: groupOfURLs");
    east.core.originate(
        new Op.Modify(
            east.entry(group).id(),
            List.of(new Edit.Replace("memberURL", List.of(url.getBytes(UTF_8))))));
    begin();
    as(job, delete("ou=east,o=h"), WritableStore.rename("ou=ward,o=h", "ou=east", null));

    assertThat(undo()).hasSize(2);

    assertThat(east.values(group, "memberURL")).containsExactly(url);
  }

  @Test
  void aUrlReturnsWithTheNameOfItsBase() {
    String group = "cn=all,o=h";
    String url = "ldap:///ou=lab,o=h??one";
    as(admin, "dn: " + group + "|objectClass: groupOfURLs|memberURL: " + url);
    as(
        job,
        WritableStore.rename("ou=lab,o=h", "ou=ward", null),
        modify(group, "replace: memberURL|memberURL: ldap:///o=h"));
    assertThat(undo()).hasSize(2);
    assertThat(east.values(group, "memberURL")).containsExactly(url);
    assertThat(undo()).isEmpty();
  }
}
