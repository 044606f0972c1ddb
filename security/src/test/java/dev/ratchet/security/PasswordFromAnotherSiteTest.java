package dev.ratchet.security;

import static dev.ratchet.write.fixture.WritableStore.ANN;
import static dev.ratchet.write.fixture.WritableStore.BOB;
import static dev.ratchet.write.fixture.WritableStore.hash;
import static dev.ratchet.write.fixture.WritableStore.modify;
import static dev.ratchet.write.fixture.WritableStore.person;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.unboundid.ldap.sdk.Filter;
import com.unboundid.ldap.sdk.ResultCode;
import dev.ratchet.security.policy.Caller;
import dev.ratchet.write.request.WriteOptions;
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
  void aSignInAtAReadOnlyServerEndsWhenAnOlderPlainWriteBeatsItsConditionalPassword() {
    there.save(RESET);
    here.core.pass(1000);
    WriteOptions conditional =
        WriteOptions.NONE.asserting(Filter.createPresenceFilter("userPassword")).needingOwner();
    String change = modify(BOB, "replace: userPassword|userPassword: " + hash("mine"));
    assertThat(here.start(change, conditional).join().saved()).isTrue();
    Caller signedIn = here.bind(BOB, "mine").caller();
    Caller caller =
        signedIn.restingOn(new Caller.Proof(new byte[0], true, signedIn.passwordVersion()));
    assertThat(caller.knowsPasswordOf(here.entry(BOB))).isTrue();

    here.core.pull(there.core);
    assertThat(here.signsIn(BOB, "new")).isTrue();
    assertThat(caller.knowsPasswordOf(here.entry(BOB))).isFalse();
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
