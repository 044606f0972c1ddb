package dev.ratchet.security;

import static dev.ratchet.write.fixture.WritableStore.BOB;
import static dev.ratchet.write.fixture.WritableStore.hash;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Locks in quick succession beat no later write, of the lock or of anything else. */
class RepeatedLocksTest extends TwoServers {
  private static final String LOCK = set(BOB, "pwdAccountLockedTime", "000001010000Z");
  private static final String UNLOCK = set(BOB, "pwdAccountLockedTime", "");

  @BeforeEach
  void lockOften() {
    for (int i = 0; i < 10; i++) {
      server.save(LOCK, UNLOCK, LOCK);
    }
    heal();
    pass(1000);
  }

  @Test
  void aPasswordThatIsSetWithTheUnlockLosesToALaterOne() {
    server.save(UNLOCK + "|-|replace: userPassword|userPassword: " + hash("earlier"));
    assertALaterPasswordWins();
  }

  @Test
  void soDoesOneThatLiftsALockoutAfterIt() {
    server.save(UNLOCK);
    server.guess(BOB, 20);
    pass(1000);
    server.save(set(BOB, "userPassword", hash("earlier")));
    assertALaterPasswordWins();
  }

  @Test
  void aLaterUnlockWins() {
    server.save(LOCK);
    pass(100);
    other.save(UNLOCK);
    heal();

    assertThat(server.signsIn(BOB, "pw")).isTrue();
  }

  @Test
  void aLaterLockWins() {
    server.save(UNLOCK, LOCK, UNLOCK);
    pass(100);
    other.save(LOCK);
    heal();

    assertThat(server.signsIn(BOB, "pw")).isFalse();
  }

  private void assertALaterPasswordWins() {
    pass(2000);
    other.save(set(BOB, "userPassword", hash("later")));
    heal();
    assertThat(server.signsIn(BOB, "later")).isTrue();
    assertThat(server.signsIn(BOB, "earlier")).isFalse();
  }
}
