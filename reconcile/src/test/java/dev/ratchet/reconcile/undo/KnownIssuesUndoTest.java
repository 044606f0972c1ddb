package dev.ratchet.reconcile.undo;

import static dev.ratchet.write.fixture.WritableStore.ANN;
import static dev.ratchet.write.fixture.WritableStore.delete;
import static dev.ratchet.write.fixture.WritableStore.modify;
import static dev.ratchet.write.fixture.WritableStore.person;
import static dev.ratchet.write.fixture.WritableStore.rename;
import static org.assertj.core.api.Assertions.assertThat;

import dev.ratchet.model.Format;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Checks that are expected to fail. Each shows a row of docs/known-issues.md. */
class KnownIssuesUndoTest extends UndoFixture {
  private static void expectToFail(boolean isRight) {
    assertThat(isRight).as("the bug is fixed, so make this an ordinary test").isFalse();
  }

  private boolean undoListsAProblem() {
    return undo().stream().anyMatch(line -> line.startsWith("PROBLEM"));
  }

  @Test
  void aClassStaysThatAReplaceOfFormatSixHasKept() {
    east.core.format = Format.SIXTH;
    as(job, modify(ANN, "add: objectClass|objectClass: pkiUser"));
    List<String> classes = east.values(ANN, "objectClass");
    as(
        admin,
        modify(ANN, "replace: objectClass|objectClass: " + String.join("|objectClass: ", classes)));
    east.core.format = Format.SEVENTH;
    expectToFail(undoListsAProblem() || east.values(ANN, "objectClass").contains("pkiUser"));
  }

  @Test
  void aWaitingUrlOfADeletedGroupIsListed() {
    as(
        admin,
        person("uid=eve,o=h"),
        "dn: cn=panel,o=h|objectClass: groupOfURLs|memberURL: ldap:///uid=dee,o=h??base?(uid=*)");
    as(job, rename("uid=eve,o=h", "uid=dee", null));
    as(admin, delete("cn=panel,o=h"));
    expectToFail(undoListsAProblem());
  }
}
