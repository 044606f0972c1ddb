package dev.ratchet.reconcile.undo;

import static dev.ratchet.write.fixture.WritableStore.ANN;
import static dev.ratchet.write.fixture.WritableStore.delete;
import static dev.ratchet.write.fixture.WritableStore.modify;
import static dev.ratchet.write.fixture.WritableStore.person;
import static dev.ratchet.write.fixture.WritableStore.rename;
import static org.assertj.core.api.Assertions.assertThat;

import com.unboundid.ldap.sdk.LDAPException;
import com.unboundid.ldap.sdk.ResultCode;
import dev.ratchet.write.request.WriteOptions;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A member whom a job has put out of the reach of someone's removal. */
class RemovedByNameUndoTest extends UndoFixture {
  private static final String GROUP = "cn=panel,o=h";
  private static final String DEE = "uid=dee," + ICU;

  private void letTheJob(String deed, String member) {
    as(
        admin,
        person(DEE),
        "dn: %s|objectClass: groupOfUniqueNames|uniqueMember: %s|uniqueMember: %s"
            .formatted(GROUP, ANN, member));
    begin();
    switch (deed) {
      case "delete" -> as(job, delete(DEE));
      case "rename" -> as(job, rename(DEE, "uid=di", null));
      case "rename the unit" -> as(job, rename(ICU, "ou=ward", null));
      default ->
          as(
              job,
              delete(DEE),
              person(DEE),
              modify(GROUP, "add: uniqueMember|uniqueMember: " + member));
    }
  }

  private void remove(String member) throws LDAPException {
    passOnBoth(1000);
    String ldif = modify(GROUP, "delete: uniqueMember|uniqueMember: " + member);
    WriteOptions permissive = new WriteOptions(null, false, false, true, false);
    assertThat(security.write(admin, east.parse(ldif), permissive).join().code())
        .isEqualTo(ResultCode.SUCCESS);
  }

  private void undoLeaves(String... members) {
    assertThat(undo()).noneMatch(line -> line.startsWith("PROBLEM"));
    assertThat(east.values(GROUP, "uniqueMember")).containsExactlyInAnyOrder(members);
    assertThat(undo()).noneMatch(line -> !line.startsWith("LEFT"));
  }

  @ParameterizedTest
  @CsvSource({
    "delete,false",
    "delete,true",
    "rename,false",
    "rename,true",
    "rename the unit,false",
    "add anew,false",
    "add anew,true"
  })
  void staysOut(String deed, boolean hasUid) throws LDAPException {
    String member = hasUid ? DEE + "#'01'B" : DEE;
    letTheJob(deed, member);
    remove(member);
    undoLeaves(ANN);
  }

  @ParameterizedTest
  @ValueSource(strings = {"delete", "rename", "add anew"})
  void returnsIfTheRemovalHadANamesakeInAnotherUnit(String deed) throws LDAPException {
    letTheJob(deed, DEE);
    remove("uid=dee,o=h");
    undoLeaves(ANN, DEE);
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "#'01'B"})
  void staysOutAfterAReplace(String uid) {
    letTheJob("delete", DEE + uid);
    as(admin, modify(GROUP, "replace: uniqueMember|uniqueMember: " + ANN));
    undoLeaves(ANN);
  }
}
