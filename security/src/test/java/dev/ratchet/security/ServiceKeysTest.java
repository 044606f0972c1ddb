package dev.ratchet.security;

import static dev.ratchet.write.fixture.WritableStore.ADMIN;
import static dev.ratchet.write.fixture.WritableStore.ANN;
import static dev.ratchet.write.fixture.WritableStore.BOB;
import static dev.ratchet.write.fixture.WritableStore.CAT;
import static dev.ratchet.write.fixture.WritableStore.hash;
import static dev.ratchet.write.fixture.WritableStore.modify;
import static dev.ratchet.write.fixture.WritableStore.person;
import static org.assertj.core.api.Assertions.assertThat;

import dev.ratchet.security.policy.Caller;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** One password and one disable hold for the services that read keys from the directory. */
class ServiceKeysTest extends TwoServers {
  private static final String NT = "sambaNTPassword";

  /** Of "clientPass", from RFC 2759, section 9.2. */
  private static final String HASH = "44EBBA8D5312B8D611474411F56989AE";

  @Test
  void aResetSetsTheHashOnlyWhereAPolicyAsksOrOneIsHeld() {
    server.save(
        set(BOB, "userPassword", "clientPass"),
        set(CAT, NT, "00"),
        set(CAT, "userPassword", "clientPass"));
    assertThat(server.values(BOB, NT)).isEmpty();
    assertThat(server.values(CAT, NT)).containsExactly(HASH);
    server.save(
        policy("ratchetNtHash: TRUE"),
        set(BOB, "userPassword", "clientPass"),
        "dn: uid=new,o=h|objectClass: account|objectClass: simpleSecurityObject|userPassword: clientPass");
    assertThat(List.of(BOB, "uid=new,o=h"))
        .allMatch(dn -> server.values(dn, NT).equals(List.of(HASH)));
  }

  @Test
  void theHashNeverOutlivesItsPassword() {
    server.save(
        policy("ratchetNtHash: TRUE"),
        modify(BOB, "add: userPassword|userPassword: clientPass"),
        modify(BOB, "delete: userPassword|userPassword: pw"));
    assertThat(server.values(BOB, NT)).containsExactly(HASH);
    server.save(set(BOB, "userPassword", hash("other")));
    assertThat(server.values(BOB, NT)).isEmpty();
    server.save(set(BOB, "userPassword", "clientPass"), modify(BOB, "delete: userPassword"));
    assertThat(server.values(BOB, NT)).isEmpty();
  }

  @Test
  void aPasswordThatItsOwnRequestRemovesLeavesNoHash() {
    server.save(
        policy("ratchetNtHash: TRUE"),
        modify(BOB, "replace: userPassword|userPassword: clientPass|-|delete: userPassword"));
    assertThat(server.values(BOB, NT)).isEmpty();
  }

  @Test
  void ofTwoResetsAcrossACutOneDecidesBoth() {
    server.save(policy("ratchetNtHash: TRUE"));
    heal();
    server.save(set(BOB, "userPassword", "earlier"));
    pass(1000);
    other.save(set(BOB, "userPassword", "clientPass"));
    heal();
    assertThat(server.signsIn(BOB, "clientPass")).isTrue();
    assertThat(server.values(BOB, NT)).containsExactly(HASH);
  }

  @Test
  void aResetThatMakesNoHashRemovesThatOfALosingReset() {
    server.save(policy("ratchetNtHash: TRUE"), set(BOB, "userPassword", "clientPass"));
    pass(1000);
    other.save(set(BOB, "userPassword", "later"));
    heal();
    assertThat(server.signsIn(BOB, "later")).isTrue();
    assertThat(server.values(BOB, NT)).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({"600000, 1000, true", "600000, 61000, false", "20, 100, true", "20, 5000, false"})
  void aHashThatIsSentJustBeforeItsPasswordStaysUntilTheNext(
      long sincePassword, long gap, boolean stays) {
    server.save(set(BOB, "userPassword", hash("previous")));
    pass(sincePassword);
    server.save(set(BOB, NT, HASH));
    pass(gap);
    server.save(set(BOB, "userPassword", hash("clientPass")));
    assertThat(server.values(BOB, NT)).isEqualTo(stays ? List.of(HASH) : List.of());
    server.save(set(BOB, "userPassword", hash("next")));
    assertThat(server.values(BOB, NT)).isEmpty();
  }

  @Test
  void soDoesOneThatHasWaitedInAPipeline() {
    pass(5000);
    assertThat(savesAfterWaiting(2000, person("uid=new,o=h") + "|objectClass: extensibleObject"))
        .isTrue();
    assertThat(savesAfterWaiting(2000, set("uid=new,o=h", NT, HASH))).isTrue();
    pass(3000);
    assertThat(savesAfterWaiting(5000, set("uid=new,o=h", "userPassword", hash("clientPass"))))
        .isTrue();
    assertThat(server.values("uid=new,o=h", NT)).containsExactly(HASH);
  }

  @ParameterizedTest
  @CsvSource({
    "nsAccountLock, TRUE",
    "pwdEndTime, 20200101000000Z",
    "pwdAccountLockedTime, 20990101000000Z",
    "pwdReset, TRUE"
  })
  void aBarWithholdsTheKeys(String bar, String value) {
    server.save(role("hashes", "password-reader", CAT));
    Caller reader = server.signIn(CAT);
    assertThat(reads(reader, BOB, NT)).isTrue();
    server.save(set(BOB, bar, value));
    assertThat(reads(reader, BOB, NT)).isFalse();
    assertThat(reads(reader, BOB, "userPassword")).isEqualTo(bar.equals("pwdReset"));
  }

  @Test
  void aKeyReaderSeesARoleHoldersNtHashOnlyByARuleThatNamesIt() {
    server.save(role("keys", "key-reader", CAT), role("desk", "help-desk", ANN));
    Caller reader = server.signIn(CAT);
    assertThat(reads(reader, BOB, NT)).isTrue();
    assertThat(reads(reader, ANN, "krbPrincipalKey")).isTrue();
    server.save(role("ward", "key-reader", CAT, ICU));
    assertThat(reads(reader, ANN, NT)).isFalse();
    server.save(role("wifi", "key-reader", CAT, ANN, ADMIN));
    assertThat(reads(reader, ANN, NT)).isTrue();
    assertThat(reads(reader, ADMIN, NT)).isFalse();
    assertThat(reads(reader, BOB, "userPassword")).isFalse();
    assertThat(reads(server.signIn(ANN), BOB, NT)).isFalse();
  }

  @Test
  void aStashThatIsNoKeytabIsRefused() {
    assertThat(server.code(policy("ratchetKerberosStash: master"))).isEqualTo(19);
  }
}
