package dev.ratchet.security;

import static dev.ratchet.write.fixture.WritableStore.ANN;
import static dev.ratchet.write.fixture.WritableStore.BOB;
import static dev.ratchet.write.fixture.WritableStore.hash;
import static dev.ratchet.write.fixture.WritableStore.modify;
import static dev.ratchet.write.fixture.WritableStore.person;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.unboundid.ldap.sdk.ResultCode;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class PasswordFromAnotherSiteTest {
  private static final String RESET =
      modify(BOB, "replace: userPassword|userPassword: " + hash("new"));

  @TempDir Path folder;
  @AutoClose Fixture here;
  @AutoClose Fixture there;

  @BeforeEach
  void start() throws Exception {
    here = new Fixture(folder);
    there = new Fixture(folder, 2, here);
    here.core.nextSite = there.core;
  }

  @Test
  void aNewPasswordOrAccountSignsInAtTheFirstTry() {
    there.save(RESET);
    assertThat(here.signsIn(BOB, "new")).isTrue();
    there.save(person("uid=new,o=h"));
    assertThat(here.signsIn("uid=new,o=h", "pw")).isTrue();
  }

  @Test
  void theFirstCheckOfANewPasswordLocksNothing() {
    here.save("dn: cn=password-policy,cn=config|objectClass: ratchetPolicy|pwdMaxFailure: 1");
    there.save(RESET);
    assertThat(here.signsIn(BOB, "new")).isTrue();
    assertThat(here.values(BOB, "pwdAccountLockedTime")).isEmpty();
  }

  @Test
  void aServerThatCannotShowWhatItHoldsIsBusyAndSavesNoLockout() {
    here.save("dn: cn=password-policy,cn=config|objectClass: ratchetPolicy|pwdMaxFailure: 1");
    here.core.holdsUnshown = true;
    assertThat(here.security.bind(BOB, "new".getBytes(UTF_8), "client").join().code())
        .isEqualTo(ResultCode.BUSY);
    assertThat(here.values(BOB, "pwdAccountLockedTime")).isEmpty();
  }

  @Test
  void aLockThatArrivesWithThePasswordHolds() {
    there.save(RESET, modify(BOB, "add: nsAccountLock|nsAccountLock: TRUE"));
    assertThat(here.signsIn(BOB, "new")).isFalse();
  }

  @Test
  void everyRefusalAsksOnceAndNoSuccessDoes() {
    assertThat(here.signsIn(ANN, "pw")).isTrue();
    assertThat(here.core.refreshes).hasValue(0);
    there.save(RESET);
    for (String dn : List.of(BOB, ANN, "uid=nobody,o=h")) {
      assertThat(here.signsIn(dn, "wrong")).isFalse();
    }
    assertThat(here.core.refreshes).hasValue(3);
  }
}
