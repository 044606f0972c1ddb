package dev.ratchet.security;

import static dev.ratchet.write.fixture.WritableStore.ANN;
import static dev.ratchet.write.fixture.WritableStore.BOB;
import static dev.ratchet.write.fixture.WritableStore.hash;
import static dev.ratchet.write.fixture.WritableStore.modify;
import static org.assertj.core.api.Assertions.assertThat;

import com.unboundid.ldap.sdk.Filter;
import com.unboundid.ldap.sdk.ResultCode;
import dev.ratchet.security.policy.Caller;
import dev.ratchet.write.request.WriteOptions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A sign-in replaces a fast hash, and nothing else notices. */
class HashUpgradeTest extends TwoServers {
  @Test
  void thePasswordItsAgeAndItsOpenConnectionsStay() throws Exception {
    server.save(modify(BOB, "replace: userPassword|userPassword: " + hash("pw")));
    heal();
    Caller elsewhere = other.signIn(BOB);
    pass(5000);
    upgrade(BOB);
    heal();
    assertThat(other.values(BOB, "userPassword")).singleElement().asString().startsWith("{ARGON2}");
    assertThat(other.values(BOB, "pwdChangedTime")).containsExactly("20270105070000Z");
    assertThat(other.signsIn(BOB, "pw")).isTrue();
    assertThat(reads(other, elsewhere, other.entry(BOB), "cn")).isTrue();

    other.save(modify(BOB, "replace: userPassword|userPassword: " + hash("new")));
    assertThat(reads(other, elsewhere, other.entry(BOB), "cn")).isFalse();
  }

  @Test
  void anIdleConnectionLastsAsLongAsTheUpgradeOfItsPassword() throws Exception {
    Caller idle = other.signIn(BOB);
    Caller idleThroughout = other.signIn(BOB);
    pass(5000);
    upgrade(BOB);
    String upgraded = server.values(BOB, "userPassword").getFirst();
    server.save(modify(BOB, "add: userPassword|userPassword: next"));
    heal();
    assertThat(reads(other, idle, other.entry(BOB), "cn")).isTrue();
    other.save(modify(BOB, "delete: userPassword|userPassword: " + upgraded));
    assertThat(reads(other, idle, other.entry(BOB), "cn")).isFalse();
    assertThat(reads(other, idleThroughout, other.entry(BOB), "cn")).isFalse();
  }

  @Test
  void anotherAccountsUpgradeKeepsNoConnection() throws Exception {
    Caller bob = server.signIn(BOB);
    pass(5000);
    upgrade(ANN);
    server.save(set(BOB, "userPassword", server.values(ANN, "userPassword").getFirst()));
    assertThat(reads(server, bob, server.entry(BOB), "cn")).isFalse();
  }

  @Test
  void thePasswordKeepsItsOnePlaceInTheHistory() throws Exception {
    server.save(policy("pwdInHistory: 2"));
    server.save(modify(BOB, "replace: userPassword|userPassword: " + hash("pw")));
    int length = server.values(BOB, "pwdHistory").size();
    pass(5000);
    upgrade(BOB);

    String stored = server.values(BOB, "userPassword").getFirst();
    assertThat(server.values(BOB, "pwdHistory"))
        .hasSize(length)
        .anyMatch(item -> item.endsWith(stored));
  }

  @Test
  void itOvertakesNoChangeThatWaits() throws Exception {
    pass(5000);
    upgrade(BOB);

    assertThat(savesAfterWaiting(1000, set(BOB, "userPassword", hash("new")))).isTrue();
  }

  @Test
  void anEarlierResetInAnotherSiteWins() throws Exception {
    other.save(modify(BOB, "replace: userPassword|userPassword: " + hash("new")));
    pass(60_000);
    upgrade(BOB);
    heal();
    assertThat(server.signsIn(BOB, "pw")).isFalse();
    assertThat(server.signsIn(BOB, "new")).isTrue();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void soDoesAConditionalOne(boolean afterAnother) throws Exception {
    WriteOptions ifAny =
        WriteOptions.NONE.asserting(Filter.create("(uSNChanged=*)")).needingOwner();
    if (afterAnother) {
      assertThat(other.start(set(BOB, "userPassword", hash("pw")), ifAny).join().saved()).isTrue();
      heal();
    }
    pass(1000);
    assertThat(other.start(set(BOB, "userPassword", hash("new")), ifAny).join().saved()).isTrue();
    pass(60_000);
    upgrade(BOB);
    heal();
    assertThat(server.signsIn(BOB, "pw")).isFalse();
    assertThat(server.signsIn(BOB, "new")).isTrue();
  }

  @Test
  void aChangeThatCheckedTheOldHashStillSucceeds() throws Exception {
    Caller bob = server.signIn(BOB);
    server.core.hold();
    long checks = server.core.checks();
    server.security.upgradeFastHashes();
    server.signIn(BOB);
    server.core.awaitCheck(checks + 1);
    String change = "delete: userPassword|userPassword: pw|-|add: userPassword|userPassword: new";
    var result = server.start(bob, modify(BOB, change), WriteOptions.NONE);
    server.core.release();
    assertThat(result.join().code()).isEqualTo(ResultCode.SUCCESS);
    assertThat(server.values(BOB, "userPassword")).hasSize(1);
    assertThat(server.signsIn(BOB, "new")).isTrue();
    assertThat(reads(server, bob, server.entry(BOB), "cn")).isTrue();
  }

  @Test
  void noneIsMadeForAWrongPassword() throws Exception {
    server.security.upgradeFastHashes();
    assertThat(server.signsIn(BOB, "wrong")).isFalse();

    upgrade(ANN);
    assertThat(server.values(BOB, "userPassword").getFirst()).startsWith("{SSHA512}");
  }

  private void upgrade(String dn) throws InterruptedException {
    server.security.upgradeFastHashes();
    long checks = server.core.checks();
    server.signIn(dn);
    server.core.awaitCheck(checks + 1);
    assertThat(server.values(dn, "userPassword").getFirst()).startsWith("{ARGON2}");
  }
}
