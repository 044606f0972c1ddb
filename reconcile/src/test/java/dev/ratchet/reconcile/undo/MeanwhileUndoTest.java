package dev.ratchet.reconcile.undo;

import static dev.ratchet.write.fixture.WritableStore.ANN;
import static dev.ratchet.write.fixture.WritableStore.BOB;
import static dev.ratchet.write.fixture.WritableStore.CAT;
import static dev.ratchet.write.fixture.WritableStore.NURSES;
import static dev.ratchet.write.fixture.WritableStore.modify;
import static dev.ratchet.write.fixture.WritableStore.person;
import static dev.ratchet.write.fixture.WritableStore.rename;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.ratchet.reconcile.api.Undoing;
import dev.ratchet.schema.Dn;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

/** What happens elsewhere while an undo runs. */
class MeanwhileUndoTest extends UndoFixture {
  private static final String OTHER_JOB = "uid=job2,o=h";

  private List<Undoing.Line> problemsOfRun(Consumer<Undoing.Line> listener) {
    List<Undoing.Line> lines = new ArrayList<>();
    start(false, false, listener.andThen(lines::add));
    return lines.stream().filter(line -> line.kind() == Undoing.Kind.PROBLEM).toList();
  }

  @Test
  void aSiteThatIsCutOffMeanwhileIsAProblem() {
    as(job, modify(ANN, "replace: title|title: Bad"));
    assertThat(problemsOfRun(_ -> heardEverySite = false))
        .singleElement()
        .asString()
        .contains("out of reach");
  }

  @Test
  void writesThatCrossTheUndosHaveTheLastWord() {
    as(admin, modify(ANN, "replace: title|title: Nurse"));
    begin();
    as(
        job,
        modify(ANN, "replace: title|title: Bad|-|add: description|description: Bad"),
        modify(NURSES, "add: member|member: " + BOB),
        modify(NURSES, "delete: member|member: " + ANN),
        rename(CAT, "uid=bad", null));
    exchange();
    asAdminInWest(
        modify(ANN, "replace: title|title: Matron"),
        modify(NURSES, "replace: member|member: " + BOB),
        rename("uid=bad," + Dn.of(CAT).parent(), "uid=kit", null));
    as(admin, modify(ANN, "add: description|description: Good"));
    long cat = east.entry("uid=bad," + Dn.of(CAT).parent()).id();
    beforeHearing =
        () -> {
          if (east.values(ANN, "title").contains("Nurse")) {
            exchange();
          }
        };

    assertThat(problemsOfRun(_ -> {})).isEmpty();

    exchange();
    assertThat(east.values(ANN, "title")).containsExactly("Matron");
    assertThat(east.values(NURSES, "member")).containsExactly(BOB);
    assertThat(east.directory.get(cat).name().rdn()).isEqualTo("uid=kit");
  }

  @Test
  void twoUndosAtOnceEndAsTwoInTurn() {
    as(admin, person(OTHER_JOB), modify("cn=jobs,cn=config", "add: member|member: " + OTHER_JOB));
    as(admin, modify(ANN, "replace: title|title: Nurse"));
    begin();
    as(
        security.bind(OTHER_JOB, "pw".getBytes(UTF_8), "127.0.0.1").join().caller(),
        modify(ANN, "replace: title|title: First"));
    as(job, modify(ANN, "replace: title|title: Second"));
    onceBeforeTheMark(() -> {
      undone = OTHER_JOB;
      assertThat(run(false, false)).noneMatch(line -> line.startsWith("PROBLEM"));
    });

    assertThat(problemsOfRun(_ -> {})).isEmpty();

    assertThat(east.values(ANN, "title")).containsExactly("Nurse");
  }

  @Test
  void whatTheAuthorWritesJustBeforeTheMarkGoesBackToo() {
    as(job, modify(ANN, "replace: title|title: Bad"));
    onceBeforeTheMark(() -> as(job, modify(BOB, "replace: description|description: Bad")));

    assertThat(problemsOfRun(_ -> {})).isEmpty();

    assertThat(east.values(BOB, "description")).doesNotContain("Bad");
  }

  private void onceBeforeTheMark(Runnable other) {
    afterScope =
        () -> {
          afterScope = () -> {};
          other.run();
        };
  }
}
