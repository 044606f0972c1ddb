package dev.ratchet.reconcile.recover;

import static dev.ratchet.write.fixture.WritableStore.BOB;
import static dev.ratchet.write.fixture.WritableStore.modify;
import static org.assertj.core.api.Assertions.assertThat;

import dev.ratchet.security.signin.ImpliedByVersions;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A token that had a drift at the backup, and has had another secret since. */
class TokenDriftTest extends RecoveryFixture {
  private static final String SECRET = "oathSecret";
  private static final String DRIFT = "oathTOTPTimeStepDrift";

  @BeforeEach
  void overwriteTheSecret() throws Exception {
    asOperator(
        modify(
            "cn=schema",
            "add: attributeTypes|attributeTypes: ( 1.2.3.4 NAME '%s' SUP description )"
                .formatted(DRIFT)));
    asOperator(modify(BOB, "add: objectClass|objectClass: extensibleObject"));
    set(SECRET, "old");
    set(DRIFT, "5");
    backUp();
    set(SECRET, "new");
  }

  private void set(String attribute, String value) throws Exception {
    asOperator(modify(BOB, "replace: %1$s|%1$s: %2$s".formatted(attribute, value)));
  }

  private List<String> recoverOnly(String... attributes) throws IOException {
    List<String> foreseen = run(true, List.of(attributes), BOB);
    assertThat(run(false, List.of(attributes), BOB)).isEqualTo(foreseen);
    return foreseen;
  }

  private boolean driftCounts() {
    return !ImpliedByVersions.isVoid(east.entry(BOB), east.directory.schema().attr(DRIFT));
  }

  @Test
  void itCountsAgainOnceBothAreRecovered() throws Exception {
    assertThat(recoverOnly(SECRET, DRIFT)).containsExactly(BOB + ": set " + SECRET + ", " + DRIFT);
    assertThat(driftCounts()).isTrue();
    assertThat(recoverOnly(SECRET, DRIFT)).isEmpty();
  }

  @Test
  void anEqualDriftOfTheNewSecretIsWrittenToo() throws Exception {
    set(DRIFT, "5");
    recoverOnly(SECRET, DRIFT);
    assertThat(driftCounts()).isTrue();
  }

  @Test
  void itCanFollowItsSecretInALaterRun() throws Exception {
    assertThat(recoverOnly(SECRET)).containsExactly(BOB + ": set " + SECRET);
    assertThat(recover(BOB)).containsExactly(BOB + ": set " + DRIFT);
    assertThat(driftCounts()).isTrue();
  }

  @Test
  void aSecretThatStaysDoesNotGetIt() throws Exception {
    assertThat(recover(BOB)).isEmpty();
    assertThat(driftCounts()).isFalse();
  }
}
