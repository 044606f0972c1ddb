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
import org.junit.jupiter.params.provider.ValueSource;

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

  @Test
  void soDoesTheEndOfARotation() {
    server.save(
        policy("ratchetNtHash: TRUE"), modify(BOB, "add: userPassword|userPassword: clientPass"));
    heal();
    server.save(set(BOB, "userPassword", "reset"));
    pass(1000);
    other.save(modify(BOB, "delete: userPassword|userPassword: pw"));
    heal();
    assertThat(server.signsIn(BOB, "clientPass")).isTrue();
    assertThat(server.values(BOB, NT)).containsExactly(HASH);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aResetRemovesKerberosKeysThatItCannotMake(boolean hashed) {
    server.save(
        modify(
            "cn=schema",
            "add: attributeTypes|attributeTypes: ( 1.2.3.4 NAME 'krbPrincipalKey' EQUALITY octetStringMatch SYNTAX 1.3.6.1.4.1.1466.115.121.1.40 )"),
        modify(BOB, "add: objectClass|objectClass: extensibleObject"),
        set(BOB, "krbPrincipalKey", "old"));
    assertThat(
            server.code(
                server.signIn(ADMIN), set(BOB, "userPassword", hashed ? hash("new") : "new")))
        .isZero();
    assertThat(server.values(BOB, "krbPrincipalKey")).isEmpty();
  }

  /** One connection sends a key, a hashed or a plain password, or waits. Another may reset. */
  @ParameterizedTest
  @CsvSource({
    "key hashed, true",
    "plain key hashed, true",
    "key hashed key hashed, true",
    "hashed key key hashed, true",
    "hashed wait key hashed, true",
    "key hashed hashed, false",
    "hashed key hashed, false",
    "key wait hashed, false",
    "key other, false",
    "key other hashed, false"
  })
  void aHashStaysOnlyWithThePasswordThatItsConnectionSendsNext(String steps, boolean stays) {
    for (String step : steps.split(" ", -1)) {
      switch (step) {
        case "key" -> server.save(set(BOB, NT, HASH));
        case "hashed" -> server.save(set(BOB, "userPassword", hash("clientPass")));
        case "plain" -> server.save(set(BOB, "userPassword", "earlier"));
        case "wait" -> pass(61_000);
        default ->
            assertThat(server.code(server.signIn(ADMIN), set(BOB, "userPassword", hash("reset"))))
                .isZero();
      }
    }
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

  /** A known issue. */
  @Test
  void theOldPasswordsHashStillOutlivesAResetThatFollowsIt() {
    server.save(set(BOB, "userPassword", "clientPass"));
    server.save(set(BOB, NT, HASH));
    server.save(set(BOB, "userPassword", hash("reset")));
    assertThat(server.values(BOB, NT)).containsExactly(HASH);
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
