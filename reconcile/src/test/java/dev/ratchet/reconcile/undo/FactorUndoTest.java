package dev.ratchet.reconcile.undo;

import static dev.ratchet.write.fixture.WritableStore.ANN;
import static dev.ratchet.write.fixture.WritableStore.modify;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A secret that is an account's second factor goes only if the author gave the account one. */
class FactorUndoTest extends UndoFixture {
  private static final String SEED = "ds-auth-totp-shared-secret";

  @BeforeEach
  void define() {
    as(
        admin,
        modify(
            "cn=schema",
            "add: attributeTypes|attributeTypes: ( 1.2.3.4 NAME '" + SEED + "' SUP description )"),
        modify(ANN, "add: objectClass|objectClass: extensibleObject"));
  }

  private static String edit(String kind, String value) {
    return modify(ANN, "%1$s: %2$s|%2$s: %3$s".formatted(kind, SEED, value));
  }

  @ParameterizedTest
  @CsvSource({"add, true", "replace, true", "again, true", "replace, false"})
  void oneThatWasThereBeforeIsNeverLifted(String kind, boolean liftsBars) {
    as(admin, edit("add", "JBSWY3DP"));
    if (kind.equals("again")) {
      as(job, modify(ANN, "replace: " + SEED), edit("add", "KRSXG5CT"));
    } else {
      as(job, edit(kind, "KRSXG5CT"));
    }
    for (int run = 0; run < 2; run++) {
      assertThat(run(false, liftsBars))
          .singleElement()
          .asString()
          .startsWith("PROBLEM")
          .contains(SEED);
      assertThat(signsIn(ANN, "pw")).isFalse();
    }
  }

  @Test
  void oneThatTheAuthorGaveIsLifted() {
    as(job, edit("replace", "JBSWY3DP"), edit("add", "KRSXG5CT"));
    for (int run = 0; run < 2; run++) {
      assertThat(run(false, true)).noneMatch(line -> line.startsWith("PROBLEM"));
      assertThat(signsIn(ANN, "pw")).isTrue();
    }
  }
}
