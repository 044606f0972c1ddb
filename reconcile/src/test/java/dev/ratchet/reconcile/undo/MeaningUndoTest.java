package dev.ratchet.reconcile.undo;

import static dev.ratchet.write.fixture.WritableStore.ANN;
import static dev.ratchet.write.fixture.WritableStore.BOB;
import static dev.ratchet.write.fixture.WritableStore.NURSES;
import static dev.ratchet.write.fixture.WritableStore.delete;
import static dev.ratchet.write.fixture.WritableStore.modify;
import static dev.ratchet.write.fixture.WritableStore.person;
import static dev.ratchet.write.fixture.WritableStore.rename;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.unboundid.ldap.sdk.Filter;
import dev.ratchet.state.change.Edit;
import dev.ratchet.state.change.Op;
import dev.ratchet.write.request.WriteOptions;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An undo goes by what values and names mean, however they are spelled or stored. */
class MeaningUndoTest extends UndoFixture {
  @Test
  void aRespelledValueThatSomeoneDeletedStaysOut() {
    as(admin, modify(ANN, "replace: mail|mail: Ann@h|mail: Director@h"));
    begin();
    as(job, modify(ANN, "replace: mail|mail: ann@h|mail: director@h"));
    as(admin, modify(ANN, "delete: mail|mail: Director@h"));
    undo();
    assertThat(east.values(ANN, "mail")).containsExactly("Ann@h");
  }

  @Test
  void earlierWritesThatTheJobHadNotSeenStay() {
    as(
        admin,
        modify(ANN, "replace: pager|pager: 111"),
        modify(NURSES, "add: member|member: " + BOB));
    exchange();
    String removal = modify(NURSES, "delete: member|member: " + BOB);
    asAdminInWest(removal, modify(ANN, "replace: pager|pager: 222"));
    begin();
    as(job, removal, modify(ANN, "replace: pager|pager: 0"));
    exchange();
    undo();
    assertThat(east.values(ANN, "pager")).containsExactly("222");
    assertThat(east.values(NURSES, "member")).doesNotContain(BOB);
    assertThat(undo()).isEmpty();
  }

  @Test
  void aLockThatHadBeatenALaterLiftReturns() {
    String lift = "replace: pwdAccountLockedTime";
    as(admin, modify(ANN, lift + "|pwdAccountLockedTime: 000001010000Z"));
    asAdminInWest(modify(ANN, lift));
    exchange();
    assertThat(signsIn(ANN, "pw")).isFalse();
    begin();
    as(job, modify(ANN, lift));
    undo();
    assertThat(signsIn(ANN, "pw")).isFalse();
  }

  @Test
  void whatAnEarlierUndoTookBackStaysOut() throws Exception {
    as(admin, modify(ANN, "replace: title|title: nurse"));
    begin();
    WriteOptions conditional =
        WriteOptions.NONE.asserting(Filter.create("(title=nurse)")).needingOwner();
    var first = east.parse(modify(ANN, "replace: title|title: first"));
    assertThat(security.write(job, first, conditional).join().saved()).isTrue();
    undo();
    begin();
    as(job, modify(ANN, "replace: title|title: second"));
    undo();
    assertThat(east.values(ANN, "title")).containsExactly("nurse");
  }

  @Test
  void aLaterRenameGivesUpTheNameFromBeforeTheJob() {
    as(admin, person("uid=smith,o=h"));
    begin();
    as(job, rename("uid=smith,o=h", "uid=x1", null));
    as(admin, rename("uid=x1,o=h", "uid=jones", null));
    assertThat(undo()).allMatch(line -> line.startsWith("LEFT"));
    assertThat(east.values("uid=jones,o=h", "uid")).containsExactly("jones");
  }

  @Test
  void aDeletedEntryGetsTheOldSpellingOfItsName() {
    String dee = "uid=dee,o=h";
    as(admin, person(dee));
    begin();
    as(job, rename(dee, "uid=DEE", null), delete(dee));
    undo();
    assertThat(east.entry(dee)).hasToString(dee);
    assertThat(east.values(dee, "uid")).containsExactly("dee");
    assertThat(undo()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void valuesGoBackThoughTheirAttributeHasANewFirstName(boolean jobFirst) {
    String definition =
        "attributeTypes|attributeTypes: ( 1.3.6.1.4.1.32473.1 NAME ( %s ) SUP description )";
    String old = definition.formatted("'ward'");
    as(
        admin,
        modify("cn=schema", "add: " + old),
        modify(ANN, "add: objectClass|objectClass: extensibleObject"),
        modify(ANN, "add: ward|ward: icu"));
    begin();
    List<Runnable> steps =
        List.of(
            () -> as(job, modify(ANN, "replace: ward|ward: nonsense")),
            () ->
                as(
                    admin,
                    modify(
                        "cn=schema",
                        "delete: " + old + "|-|add: " + definition.formatted("'unit' 'ward'"))));
    (jobFirst ? steps : steps.reversed()).forEach(Runnable::run);
    undo();
    assertThat(east.values(ANN, "unit")).containsExactly("icu");
    assertThat(undo()).isEmpty();
  }

  @Test
  void barsThatAreStoredOnlyAsActiveDirectorysComeBack() {
    storeAlone(ANN, "userAccountControl", "514");
    storeAlone(BOB, "accountExpires", "116444736010000000");
    begin();
    assertThat(List.of(ANN, BOB)).noneMatch(dn -> signsIn(dn, "pw"));
    as(
        job,
        modify(ANN, "replace: nsAccountLock"),
        modify(BOB, "replace: accountExpires|accountExpires: 0"));
    assertThat(undo()).hasSize(2);
    assertThat(List.of(ANN, BOB)).noneMatch(dn -> signsIn(dn, "pw"));
  }

  /** As a server of format 3 did. */
  private void storeAlone(String dn, String attribute, String value) {
    east.core.originate(
        new Op.Modify(
            east.entry(dn).id(),
            List.of(new Edit.Replace(attribute, List.of(value.getBytes(UTF_8))))));
  }
}
