package dev.ratchet.write;

import static dev.ratchet.write.fixture.WritableStore.ANN;
import static dev.ratchet.write.fixture.WritableStore.BOB;
import static dev.ratchet.write.fixture.WritableStore.modify;
import static org.assertj.core.api.Assertions.assertThat;

import com.unboundid.ldap.sdk.ResultCode;
import org.junit.jupiter.api.Test;

/** After a stall in which no client gives up, only what the site has saved is a rival. */
class ShortStallsTest extends StallingServer {
  private static final long SHORT_STALL_MILLIS = 80;

  @Test
  void onALateServerAMereGapIsAStall() {
    there.save(modify(ANN, "replace: title|title: newer"));
    here.core.holdsLeases = false;
    here.core.pass(25);

    assertThat(late(modify(ANN, "replace: title|title: older"))).isEqualTo(ResultCode.UNAVAILABLE);
    assertThat(late(modify(BOB, "replace: title|title: own"))).isEqualTo(ResultCode.SUCCESS);
  }

  @Test
  void aShortStallMakesNoRivalsOfThisServersClients() {
    here.core.holdsLeases = false;
    here.core.pass(SHORT_STALL_MILLIS);
    assertThat(late(modify(ANN, "replace: title|title: one"))).isEqualTo(ResultCode.SUCCESS);
    connection = new Object();
    assertThat(late(modify(ANN, "replace: title|title: other"))).isEqualTo(ResultCode.SUCCESS);
  }

  @Test
  void norAnyAtAllIfTheLeasesOutlastedIt() {
    there.save(modify(ANN, "replace: title|title: not yet acknowledged"));
    here.core.pass(SHORT_STALL_MILLIS);
    here.core.pull(there.core);
    assertThat(late(modify(ANN, "replace: title|title: own"))).isEqualTo(ResultCode.SUCCESS);
  }

  @Test
  void whatTheSiteSavedInAShortStallIsARival() {
    there.save(modify(ANN, "replace: title|title: newer"));
    here.core.holdsLeases = false;
    here.core.pass(SHORT_STALL_MILLIS);
    assertThat(late(modify(BOB, "replace: title|title: own"))).isEqualTo(ResultCode.SUCCESS);
    here.save(modify(ANN, "replace: title|title: newest"));
    assertThat(late(modify(ANN, "replace: title|title: older"))).isEqualTo(ResultCode.UNAVAILABLE);
  }
}
