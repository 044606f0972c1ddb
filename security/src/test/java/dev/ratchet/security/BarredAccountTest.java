package dev.ratchet.security;

import static dev.ratchet.write.fixture.WritableStore.ANN;
import static dev.ratchet.write.fixture.WritableStore.BOB;
import static dev.ratchet.write.fixture.WritableStore.CAT;
import static dev.ratchet.write.fixture.WritableStore.hash;
import static dev.ratchet.write.fixture.WritableStore.modify;
import static dev.ratchet.write.fixture.WritableStore.person;
import static dev.ratchet.write.fixture.WritableStore.rename;
import static org.assertj.core.api.Assertions.assertThat;

import dev.ratchet.security.policy.Caller;
import dev.ratchet.security.policy.PolicyState;
import dev.ratchet.write.request.PolicyError;
import dev.ratchet.write.request.Requester;
import dev.ratchet.write.request.WriteOptions;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class BarredAccountTest {
  private static final String FOR_GOOD = "000001010000Z";
  private static final String LOCK =
      modify(BOB, "replace: pwdAccountLockedTime|pwdAccountLockedTime: " + FOR_GOOD);
  private static final String UNLOCK = "delete: pwdAccountLockedTime";
  private static final String RESET = "replace: userPassword|userPassword: " + hash("pw");
  private static final long HOUR = 3_600_000;

  @TempDir Path folder;
  @AutoClose Fixture server;
  @AutoClose Fixture other;

  @BeforeEach
  void start() throws Exception {
    server = new Fixture(folder);
    other = new Fixture(folder, 2, server);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "replace: title|title: nothing about the lock",
        UNLOCK,
        "replace: userPassword|userPassword: pw",
        "replace: userPassword|userPassword: pw|-|" + UNLOCK,
        "replace: nsAccountLock|-|replace: pwdAccountLockedTime"
      })
  void aPermanentLockOutlastsALaterLockoutAndWhateverFollowsItElsewhere(String following) {
    server.save(LOCK);
    other.core.pass(HOUR);
    other.guess(BOB, 20);
    other.save(modify(BOB, following));
    heal();

    for (Fixture each : List.of(server, other)) {
      each.core.pass(HOUR);
      assertThat(each.values(BOB, "pwdAccountLockedTime")).containsExactly(FOR_GOOD);
      assertThat(each.signsIn(BOB, "pw")).isFalse();
    }
    other.save(modify(BOB, UNLOCK));
    heal();
    assertThat(server.signsIn(BOB, "pw")).isTrue();
  }

  @Test
  void aWriteThatHasWaitedTakesNoEarlierPermanentLockForANewerWrite() {
    server.save(
        TwoServers.set(BOB, "pwdAccountLockedTime", "20200101000000Z"),
        TwoServers.set(BOB, "pwdAccountLockedTime", "000001010000Z"));
    server.core.pass(800);
    Requester late =
        new Requester() {
          @Override
          public void requireWaiting() {}

          @Override
          public long waitedMillis() {
            return 200;
          }
        };
    var unlock =
        server.start(
            TwoServers.set(BOB, "pwdAccountLockedTime", ""), WriteOptions.NONE.forRequester(late));
    assertThat(unlock.join().message()).isEmpty();
  }

  @Test
  void aPermanentLockWinsEvenFromAClockThatIsBehind() {
    other.core.pass(HOUR);
    other.save(LOCK, modify(BOB, UNLOCK));
    heal();
    server.save(LOCK);
    other.guess(BOB, 20);
    other.save(modify(BOB, UNLOCK));
    heal();
    assertThat(other.values(BOB, "pwdAccountLockedTime")).containsExactly(FOR_GOOD);
  }

  @Test
  void aLockThatIsStampedButNotShownYetDecidesTheWritesBehindIt() {
    server.save(
        "dn: cn=desk,cn=config|objectClass: ratchetAccessRule|ratchetRole: help-desk|member: "
            + CAT);
    Caller bob = server.signIn(BOB);
    Caller desk = server.signIn(CAT);
    server.core.hold();
    var writes =
        List.of(
            server.start(LOCK),
            server.start(bob, modify(BOB, "replace: mobile|mobile: 555"), WriteOptions.NONE),
            server.start(desk, modify(BOB, "replace: pwdAccountLockedTime"), WriteOptions.NONE),
            server.start(desk, modify(BOB, RESET), WriteOptions.NONE));
    server.guess(BOB, 20);
    server.core.release();

    assertThat(writes).map(write -> write.join().code().intValue()).containsExactly(0, 50, 50, 0);
    assertThat(server.values(BOB, "pwdAccountLockedTime")).containsExactly(FOR_GOOD);
  }

  @Test
  @Timeout(60)
  void aLockoutOnACutOffServerIsSavedLater() throws InterruptedException {
    server.save(
        "dn: cn=password-policy,cn=config|objectClass: ratchetPolicy|pwdLockoutDuration: 0");
    server.core.witnessed = false;
    server.guess(BOB, 20);
    long checks = server.core.checks();
    server.core.witnessed = true;
    server.core.awaitCheck(checks + 1);
    heal();
    assertThat(other.signsIn(BOB, "pw")).isFalse();

    other.save(modify(BOB, UNLOCK));
    heal();
    assertThat(server.signsIn(BOB, "pw")).isTrue();
  }

  @Test
  void aModifyThatIsRefusedLiftsNoLockout() {
    server.guess(BOB, 20);
    assertThat(server.code(modify(BOB, UNLOCK + "|-|delete: title"))).isEqualTo(16);
    assertThat(server.code(modify(ANN, UNLOCK + "|-|" + RESET))).isEqualTo(16);
    assertThat(server.signsIn(BOB, "pw")).isFalse();
  }

  @Test
  void anAccountSignsInOnlyBetweenItsStartAndEndTimes() {
    server.save(
        "dn: cn=password-policy,cn=config|objectClass: ratchetPolicy|ratchetReportLock: TRUE");
    server.save(
        modify(
            BOB,
            "add: pwdStartTime|pwdStartTime: 20270105080000Z|-|add: pwdEndTime|pwdEndTime: 202701051000+0100"));
    assertThat(server.bind(BOB, "pw").policy())
        .isEqualTo(PolicyState.of(PolicyError.ACCOUNT_LOCKED));
    server.core.pass(HOUR);
    Caller bob = server.signIn(BOB);
    server.core.pass(HOUR);
    assertThat(server.security.readAccess(bob).entry(server.entry(ANN))).isFalse();
    server.save(modify(BOB, RESET));
    assertThat(server.signsIn(BOB, "pw")).isFalse();
  }

  private void heal() {
    server.core.pull(other.core);
    other.core.pull(server.core);
  }

  @Test
  void theLoserOfANameCannotSignInUntilItIsRenamed(@TempDir Path own) throws Exception {
    try (Fixture winning = new Fixture(own);
        Fixture losing = new Fixture(own, 2, winning)) {
      losing.save(person("uid=x,o=h"));
      long loser = losing.entry("uid=x,o=h").id();
      winning.core.pass(1000);
      winning.save(person("uid=x,o=h"));
      losing.core.pull(winning.core);
      String marked = losing.directory.get(loser).dn().toString();
      assertThat(losing.signsIn(marked, "pw")).isFalse();
      losing.save(rename(marked, "uid=y", null));
      losing.core.witnessed = false;
      assertThat(losing.signIn("uid=y,o=h").id()).isEqualTo(loser);
    }
  }
}
