package dev.ratchet.write;

import static dev.ratchet.write.fixture.WritableStore.ANN;
import static dev.ratchet.write.fixture.WritableStore.BOB;
import static dev.ratchet.write.fixture.WritableStore.NURSES;
import static dev.ratchet.write.fixture.WritableStore.delete;
import static dev.ratchet.write.fixture.WritableStore.modify;
import static org.assertj.core.api.Assertions.assertThat;

import com.unboundid.ldap.sdk.Filter;
import com.unboundid.ldap.sdk.ResultCode;
import dev.ratchet.write.fixture.WritableStore;
import dev.ratchet.write.request.WriteOptions;
import dev.ratchet.write.request.WriteResult;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The owner checks a write against those whose intents the voters have yet to commit. */
class UnshownTest {
  @TempDir Path folder;
  @AutoClose WritableStore owner;

  @BeforeEach
  void start() throws Exception {
    owner = new WritableStore(folder);
    owner.core.votersAnswer = false;
  }

  @Test
  void theStepsOfACounterShareOneBallot() throws Exception {
    List<CompletableFuture<WriteResult>> steps = new ArrayList<>();
    for (int old = 50; old < 53; old++) {
      steps.add(check(modify(ANN, "increment: gidNumber|gidNumber: 1"), "(gidNumber=" + old + ")"));
    }
    assertThat(owner.values(ANN, "gidNumber")).containsExactly("50");
    owner.core.commit();

    assertThat(steps).allMatch(step -> step.join().saved());
    assertThat(owner.core.checks()).isEqualTo(3);
    assertThat(owner.values(ANN, "gidNumber")).containsExactly("53");
  }

  @Test
  void aRefusalWaitsForTheIntentThatItRestsOn() throws Exception {
    var _ = check(modify(BOB, "replace: title|title: taken"), "(!(title=*))");
    var second = check(modify(BOB, "replace: title|title: mine"), "(!(title=*))");
    assertThat(second).isNotDone();
    assertAfterCommit(second, ResultCode.ASSERTION_FAILED);
  }

  @Test
  void anIntendedDeleteComesFirst() throws Exception {
    var _ = check(delete(BOB), "(uid=bob)");
    assertAfterCommit(
        check(modify(BOB, "replace: title|title: x"), "(uid=bob)"), ResultCode.NO_SUCH_OBJECT);
  }

  @Test
  void soDoesAnIntendedMembership() throws Exception {
    var _ = check(modify(NURSES, "add: member|member: " + BOB), "(cn=nurses)");
    assertAfterCommit(
        check(delete(BOB), "(!(memberOf=" + NURSES + "))"), ResultCode.ASSERTION_FAILED);
  }

  @Test
  void aPlainWriteNeitherSeesNorWaitsForAnIntent() throws Exception {
    var _ = check(modify(BOB, "replace: title|title: intended"), "(!(title=*))");
    owner.save(modify(BOB, "replace: title|title: plain"));
    owner.core.commit();
    assertThat(owner.values(BOB, "title")).containsExactly("plain");
  }

  @Test
  void aPlainWriteHidesNoIntentFromLaterConditions() throws Exception {
    var _ = check(modify(BOB, "replace: title|title: taken"), "(!(title=*))");
    var _ = check(modify(ANN, "replace: title|title: x"), "(uid=ann)");
    owner.save(modify(NURSES, "replace: description|description: plain"));
    assertAfterCommit(
        check(modify(BOB, "replace: title|title: mine"), "(!(title=*))"),
        ResultCode.ASSERTION_FAILED);
  }

  @Test
  void aPlainWriteWaitsOnlyForAnIntentThatExcludesIt() throws Exception {
    var _ = check(delete(BOB), "(uid=bob)");
    var renewal = owner.start(modify(BOB, "replace: title|title: renewed"), WriteOptions.NONE);
    owner.core.awaitCheck(2);
    owner.save(modify(ANN, "replace: title|title: plain"));
    assertAfterCommit(renewal, ResultCode.NO_SUCH_OBJECT);
  }

  private CompletableFuture<WriteResult> check(String ldif, String assertion) throws Exception {
    long checks = owner.core.checks();
    var result =
        owner.start(ldif, WriteOptions.NONE.asserting(Filter.create(assertion)).needingOwner());
    owner.core.awaitCheck(checks + 1);
    return result;
  }

  private void assertAfterCommit(CompletableFuture<WriteResult> write, ResultCode code) {
    owner.core.commit();
    assertThat(write.join().code()).isEqualTo(code);
  }
}
