package dev.ratchet.security;

import static dev.ratchet.write.fixture.WritableStore.ADMIN;
import static dev.ratchet.write.fixture.WritableStore.BOB;
import static dev.ratchet.write.fixture.WritableStore.CAT;
import static dev.ratchet.write.fixture.WritableStore.hash;
import static dev.ratchet.write.fixture.WritableStore.modify;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.unboundid.ldap.sdk.ResultCode;
import dev.ratchet.security.signin.BindResult;
import dev.ratchet.security.signin.GuessExchange;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Wrong passwords and grace sign-ins count on all servers together. */
class SharedGuessesTest extends TwoServers {
  @Test
  void guessesOnTwoServersAddUp() {
    server.guess(BOB, 0, 12);
    gossip();
    other.guess(BOB, 12, 8);
    assertThat(other.signsIn(BOB, "pw")).isFalse();
    assertThat(other.values(BOB, "pwdAccountLockedTime")).hasSize(1);
  }

  @Test
  void theyLockThoughNeitherServerHadHeardTheOtherInTime() {
    server.guess(BOB, 0, 10);
    other.guess(BOB, 10, 10);
    gossip();
    assertThat(List.of(server, other)).noneMatch(each -> each.signsIn(BOB, "pw"));
  }

  @Test
  void oneWrongPasswordCountsOnceEverywhereAndIsToldOnce() {
    server.guess(BOB, 19);
    server.guess(BOB, 19);
    assertThat(server.core.broadcasts).hasSize(19);
    gossip();
    other.guess(BOB, 19);
    assertThat(other.core.broadcasts).isEmpty();
    assertThat(other.signsIn(BOB, "pw")).isTrue();
  }

  @Test
  void aSignInStartsTheCountAgainEverywhereInWhateverOrderThatIsHeard() {
    server.guess(BOB, 0, 19);
    assertThat(server.signsIn(BOB, "pw")).isTrue();
    server.guess(BOB, 19, 19);
    new ArrayList<>(server.core.broadcasts).reversed().forEach(other.core.listener);
    assertThat(other.signsIn(BOB, "pw")).isTrue();
    assertThat(server.signsIn(BOB, "pw")).isTrue();
    server.core.broadcasts.clear();
    assertThat(server.signsIn(BOB, "pw")).isTrue();
    assertThat(server.core.broadcasts).isEmpty();
  }

  @Test
  void aTypoThatOvertakesASignInLocksNothingAndStillCounts() {
    server.guess(BOB, 0, 19);
    gossip();
    server.core.otherSites = other.core;
    server.core.caughtUp = new CompletableFuture<>();
    assertThat(other.signsIn(BOB, "pw")).isTrue();
    pass(10);
    server.guess(BOB, 19, 1);
    assertThat(server.values(BOB, "pwdAccountLockedTime")).isEmpty();
    gossip();
    server.core.caughtUp.complete(true);

    server.guess(BOB, 20, 18);
    assertThat(server.security.readOnlyAccounts().isBarred(server.entry(BOB))).isFalse();
    server.guess(BOB, 38, 1);
    assertThat(server.signsIn(BOB, "pw")).isFalse();
  }

  @Test
  @Timeout(60)
  void aLockoutIsSavedWithoutASiteThatStaysSilent() throws InterruptedException {
    server.core.otherSites = other.core;
    server.core.caughtUp = CompletableFuture.completedFuture(false);
    server.guess(BOB, 20);
    Thread.sleep(1200);
    assertThat(server.values(BOB, "pwdAccountLockedTime")).isEmpty();
    pass(3000);
    while (server.values(BOB, "pwdAccountLockedTime").isEmpty()) {
      Thread.sleep(5);
    }
  }

  @ParameterizedTest
  @CsvSource({"true, false", "true, true", "false, false", "false, true"})
  @Timeout(60)
  void itIsThenOrderedByItsLastGuess(boolean resetIsLater, boolean wasLockedForGood)
      throws Exception {
    if (wasLockedForGood) {
      server.save(
          set(BOB, "pwdAccountLockedTime", "000001010000Z"), set(BOB, "pwdAccountLockedTime", ""));
      heal();
    }
    pass(1000);
    server.core.witnessed = false;
    other.core.pass(resetIsLater ? 2000 : -500);
    other.save(set(BOB, "userPassword", hash("new")));
    server.guess(BOB, 20);
    server.core.pass(3000);
    server.core.witnessed = true;
    while (server.values(BOB, "pwdAccountLockedTime").isEmpty()) {
      Thread.sleep(5);
    }
    heal();

    assertThat(List.of(server, other))
        .map(each -> each.signsIn(BOB, "new"))
        .containsOnly(resetIsLater);
  }

  @Test
  void aSignInEndsTheGuessesThatItsServerHearsOfOnlyLater() {
    server.guess(BOB, 0, 19);
    pass(10);
    assertThat(other.signsIn(BOB, "pw")).isTrue();
    gossip();
    server.guess(BOB, 19, 19);
    assertThat(server.signsIn(BOB, "pw")).isTrue();
  }

  @Test
  void aLockoutThatCannotBeSavedIsOnTheSheetsOfThoseAccountsAlone() {
    server.core.witnessed = false;
    server.guess(BOB, 20);
    byte[] page = server.security.readOnlyAccounts().guesses().all().bytes();
    GuessExchange follower = other.security.readOnlyAccounts().guesses();
    follower.take(page, account -> account != server.entry(BOB).id());
    assertThat(follower.lastChange()).isZero();
    follower.take(page, _ -> true);
    assertThat(other.signsIn(BOB, "pw")).isFalse();

    long traded = follower.lastChange();
    follower.take(page, _ -> true);
    assertThat(follower.lastChange()).as("an echo is no news").isEqualTo(traded);
  }

  @Test
  void guessesThatAreHeardAgainAfterALiftLockNothing() {
    server.guess(BOB, 20);
    pass(1000);
    server.save(modify(BOB, "delete: pwdAccountLockedTime"));
    heal();
    gossip();
    assertThat(other.signsIn(BOB, "pw")).isTrue();
  }

  @Test
  void aLockoutThatItsServerCouldNotSaveHoldsOnTheOthers() {
    server.core.witnessed = false;
    server.guess(BOB, 20);
    gossip();
    assertThat(other.signsIn(BOB, "pw")).isFalse();
  }

  @Test
  void graceSignInsOnTwoServersAddUp() {
    server.save(
        policy("pwdMaxAge: 10|pwdGraceAuthNLimit: 3"),
        modify(BOB, "replace: userPassword|userPassword: " + hash("pw")));
    heal();
    pass(10_000);
    assertThat(List.of(server, other)).allMatch(each -> each.signsIn(BOB, "pw"));
    heal();
    assertThat(other.bind(BOB, "pw").policy().graceSignIns()).isZero();
    heal();
    assertThat(server.signsIn(BOB, "pw")).isFalse();

    server.save(modify(BOB, "replace: userPassword|userPassword: " + hash("new")));
    assertThat(server.values(BOB, "pwdGraceUseTime")).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(strings = {ADMIN, CAT})
  void anAddressThatGuessesAtANeverLockedAccountIsTurnedAwayAndNoOtherIs(String account) {
    server.save(role("r", "reader", CAT));
    List<CompletableFuture<BindResult>> guesses =
        IntStream.range(0, 200)
            .mapToObj(i -> bind(server, account, "guess " + i, "10.0.0.9"))
            .toList();
    assertThat(guesses.getLast().join().code()).isEqualTo(ResultCode.BUSY);
    assertThat(bind(server, account, "pw", "10.0.0.9").join().code()).isEqualTo(ResultCode.BUSY);
    assertThat(server.signsIn(account, "pw")).isTrue();
  }

  @Test
  void theOtherServersSlowThatAddressToo() {
    server.guess(ADMIN, 20);
    gossip();
    long start = System.nanoTime();
    assertThat(other.signsIn(ADMIN, "pw")).isTrue();
    assertThat(System.nanoTime() - start).isGreaterThanOrEqualTo(25_000_000);
  }

  private static CompletableFuture<BindResult> bind(
      Fixture at, String dn, String password, String client) {
    return at.security.bind(dn, password.getBytes(UTF_8), client);
  }
}
