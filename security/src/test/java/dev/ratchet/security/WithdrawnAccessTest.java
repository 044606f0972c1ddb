package dev.ratchet.security;

import static dev.ratchet.write.fixture.WritableStore.ADMIN;
import static dev.ratchet.write.fixture.WritableStore.ANN;
import static dev.ratchet.write.fixture.WritableStore.CAT;
import static dev.ratchet.write.fixture.WritableStore.hash;
import static dev.ratchet.write.fixture.WritableStore.modify;
import static dev.ratchet.write.fixture.WritableStore.rename;
import static org.assertj.core.api.Assertions.assertThat;

import dev.ratchet.security.policy.Caller;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class WithdrawnAccessTest {
  private static final String RETITLE = modify(ANN, "replace: title|title: Chief");

  @TempDir Path folder;
  @AutoClose Fixture server;
  private Caller cat;

  @BeforeEach
  void start() throws Exception {
    server = new Fixture(folder);
    server.save(
        "dn: cn=boss,cn=config|objectClass: ratchetAccessRule|ratchetRole: administrator|member: "
            + CAT);
    cat = server.signIn(CAT);
    assertAccess(cat, true);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "modify|replace: userPassword|userPassword: new",
        "modify|delete: userPassword",
        "modify|replace: pwdReset|pwdReset: TRUE",
        "modify|replace: nsAccountLock|nsAccountLock: TRUE",
        "modify|replace: pwdAccountLockedTime|pwdAccountLockedTime: 000001010000Z",
        "modify|replace: pwdEndTime|pwdEndTime: 20200101000000Z",
        "delete"
      })
  void aSignInEndsWithWhatItRestedOn(String change) {
    server.save("dn: " + CAT + "|changetype: " + change);
    assertAccess(cat, false);
  }

  @ParameterizedTest
  @CsvSource({
    "nsAccountLock, TRUE",
    "pwdAccountLockedTime, 000001010000Z",
    "pwdEndTime, 20200101000000Z"
  })
  void aSignInThatABarHasStoppedStaysEnded(String bar, String value) {
    server.save(modify(CAT, "replace: %s|%s: %s".formatted(bar, bar, value)));
    assertAccess(cat, false);
    server.save(modify(CAT, "delete: " + bar));
    assertAccess(cat, false);
    assertAccess(server.signIn(CAT), true);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aLockoutEndsIt(boolean saved) {
    server.core.witnessed = saved;
    server.guess(CAT, 20);
    assertAccess(cat, false);
    server.core.witnessed = true;
    server.core.pass(300_000);
    assertAccess(cat, false);
    assertAccess(server.signIn(CAT), true);
  }

  @ParameterizedTest
  @CsvSource({
    "nsAccountLock, TRUE",
    "pwdAccountLockedTime, 000001010000Z",
    "pwdAccountLockedTime, 20270105070000Z",
    "pwdStartTime, 20400101000000Z",
    "pwdEndTime, 20200101000000Z",
    "pwdEndTime, 20270105070030Z"
  })
  void aBarThatNoRequestMetEndsIt(String bar, String value) {
    server.save(modify(CAT, "replace: %s|%s: %s".formatted(bar, bar, value)));
    server.core.pass(60_000);
    server.save(modify(CAT, "delete: " + bar));
    assertAccess(cat, false);
    assertAccess(server.signIn(CAT), true);
  }

  @Test
  void soDoesALockout() {
    server.guess(CAT, 20);
    server.core.pass(300_000);
    assertAccess(cat, false);
    assertAccess(server.signIn(CAT), true);
  }

  @Test
  void soDoesADeleteThatIsUndone() {
    long id = server.entry(CAT).id();
    server.save("dn: " + CAT + "|changetype: delete");
    assertThat(server.undelete(CAT, id).join().saved()).isTrue();
    assertAccess(cat, false);
    assertAccess(server.signIn(CAT), true);
  }

  @Test
  void soDoesABarElsewhereThatLosesToALaterWrite() throws Exception {
    try (Fixture other = new Fixture(folder, 2, server)) {
      other.core.pull(server.core);
      other.save(modify(CAT, "replace: nsAccountLock|nsAccountLock: TRUE"));
      server.core.pass(1000);
      server.save(modify(CAT, "replace: nsAccountLock|nsAccountLock: FALSE"));
      server.core.pull(other.core);
    }
    assertAccess(cat, false);
  }

  @ParameterizedTest
  @CsvSource({
    "nsAccountLock, TRUE",
    "pwdAccountLockedTime, 000001010000Z",
    "pwdStartTime, 20400101000000Z"
  })
  void soDoesABarElsewhereThatIsOlderThanALockoutHere(String bar, String value) throws Exception {
    try (Fixture other = new Fixture(folder, 2, server)) {
      other.core.pull(server.core);
      other.save(modify(CAT, "replace: %s|%s: %s".formatted(bar, bar, value)));
      server.core.pass(1000);
      server.guess(CAT, 20);
      server.core.pass(300_000);
      cat = server.signIn(CAT);
      server.core.pull(other.core);
    }
    server.save(modify(CAT, "delete: " + bar));
    assertAccess(cat, false);
    assertAccess(server.signIn(CAT), true);
  }

  @Test
  void writesThatBarNothingEndNothing() {
    server.guess(CAT, 20);
    server.core.pass(300_000);
    cat = server.signIn(CAT);
    server.save(
        modify(CAT, "replace: nsAccountLock|nsAccountLock: FALSE"),
        modify(CAT, "replace: nsAccountLock|nsAccountLock: FALSE"),
        modify(CAT, "replace: pwdStartTime|pwdStartTime: 20200101000000Z"),
        modify(CAT, "replace: pwdEndTime|pwdEndTime: 20400101000000Z"),
        modify(CAT, "replace: pwdAccountLockedTime|pwdAccountLockedTime: 20270105070000Z"),
        modify(CAT, "replace: pwdAccountLockedTime|pwdAccountLockedTime: 20240301090000Z"),
        modify(CAT, "delete: pwdAccountLockedTime"));
    assertAccess(cat, true);
  }

  @ParameterizedTest
  @ValueSource(strings = {ADMIN, CAT})
  void onlyTheConnectionThatChangesThePasswordGoesOn(String dn) {
    Caller changing = server.signIn(dn);
    Caller old = server.signIn(dn);
    for (String password : List.of("second", dn.equals(ADMIN) ? hash("third") : "third")) {
      assertThat(
              server.code(changing, modify(dn, "replace: userPassword|userPassword: " + password)))
          .isZero();
    }
    assertAccess(changing, true);
    assertAccess(old, false);
    assertThat(server.code(old, modify(dn, "replace: userPassword|userPassword: pw")))
        .isEqualTo(50);
    assertAccess(server.security.operator(), true);
  }

  @Test
  void aSecondPasswordAndARenameEndNothing() {
    server.save(
        modify(CAT, "add: userPassword|userPassword: " + hash("next")),
        rename(CAT, "uid=kat", null));
    assertAccess(cat, true);
  }

  private void assertAccess(Caller caller, boolean expected) {
    assertThat(server.security.isAdministrator(caller)).isEqualTo(expected);
    assertThat(server.security.readAccess(caller).entry(server.entry(ANN))).isEqualTo(expected);
    assertThat(server.code(caller, RETITLE)).isEqualTo(expected ? 0 : 50);
  }
}
