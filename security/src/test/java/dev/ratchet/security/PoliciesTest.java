package dev.ratchet.security;

import static dev.ratchet.write.fixture.WritableStore.ANN;
import static dev.ratchet.write.fixture.WritableStore.BOB;
import static dev.ratchet.write.fixture.WritableStore.CAT;
import static dev.ratchet.write.fixture.WritableStore.NURSES;
import static dev.ratchet.write.fixture.WritableStore.modify;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.ratchet.schema.Schema;
import dev.ratchet.security.policy.Configuration;
import dev.ratchet.security.policy.Policy;
import dev.ratchet.state.change.Edit;
import dev.ratchet.state.change.Op;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class PoliciesTest {
  @TempDir Path folder;
  @AutoClose Fixture server;

  @BeforeEach
  void start() throws Exception {
    server = new Fixture(folder);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void theStrictestOfAnAccountsPoliciesReplacesTheGeneralOne(boolean reversed) {
    List<String> policies =
        List.of(
            policy("password-policy", "pwdMinLength: 20|pwdExpireWarning: 7|pwdMaxAge: 5"),
            policy(
                "a",
                "member: "
                    + NURSES
                    + "|pwdMinLength: 8|pwdMaxAge: 0|pwdMaxFailure: 3|pwdLockoutDuration: 0|pwdMustChange: FALSE|pwdGraceAuthNLimit: 1"),
            policy(
                "b",
                "member: "
                    + ANN
                    + "|member: "
                    + BOB
                    + "|pwdMinLength: 10|pwdMaxAge: 90|pwdMaxFailure: 5|pwdLockoutDuration: 60|pwdMustChange: TRUE|pwdGraceAuthNLimit: 2|pwdInHistory: 4"));
    (reversed ? policies.reversed() : policies).forEach(server::save);
    assertThat(of(ANN))
        .isEqualTo(
            new Policy(90_000, 0, 7_000, 1, 10, 4, 3, 0, 300_000, true, false, false, false, 0));
    assertThat(of(BOB))
        .isEqualTo(
            new Policy(
                90_000, 0, 7_000, 2, 10, 4, 5, 60_000, 300_000, true, false, false, false, 0));
    assertThat(of(CAT))
        .isEqualTo(
            new Policy(
                5_000, 0, 7_000, 0, 20, 0, 20, 300_000, 300_000, false, false, false, false, 0));
  }

  @Test
  void joiningAGroupBringsItsPolicyAtOnce() {
    server.save(
        policy(
            "ward",
            "member: " + NURSES + "|pwdMinLength: 8|pwdMaxFailure: 2|pwdLockoutDuration: 0"));
    String tooShort = modify(BOB, "add: userPassword|userPassword: short");
    assertThat(server.code(tooShort)).isZero();
    server.save(modify(NURSES, "add: member|member: " + BOB));
    assertThat(server.code(tooShort)).isEqualTo(19);
    server.guess(BOB, 2);
    server.guess(CAT, 2);
    server.core.pass(3_600_000);
    assertThat(server.signsIn(BOB, "pw")).isFalse();
    assertThat(server.signsIn(CAT, "pw")).isTrue();
  }

  @Test
  void refusesAPolicyThatWouldNotDoWhatItSays() {
    assertThat(
            List.of(
                policy("pasword-policy", "pwdMinLength: 8"),
                policy("password-policy", "member: " + ANN),
                policy("password-policy", "pwdInHistory: 51"),
                policy("password-policy", "pwdMaxFailure: 1001"),
                policy("password-policy", "pwdMinLength;lang-de: 8"),
                policy("password-policy", "objectClass: extensibleObject|shadowMax: 90"),
                policy(
                    "password-policy",
                    "objectClass: pwdPolicy|pwdAttribute: userPassword|pwdSafeModify: TRUE"),
                policy(
                    "password-policy",
                    "objectClass: pwdPolicy|pwdAttribute: userPassword|pwdLockout: FALSE"),
                "dn: cn=p,o=h|objectClass: device|objectClass: pwdPolicy|pwdAttribute: userPassword|pwdMaxAge: 9",
                "dn: cn=p,o=h|objectClass: ratchetPolicy|member: " + ANN))
        .allMatch(ldif -> server.code(ldif) == 19);
  }

  @Test
  void aPolicyHoldsThoughAnImportGaveItsClassByOid() {
    server.save(policy("a", "pwdMinLength: 30|member: " + ANN));
    byte[] oid = Schema.standard().objectClass("ratchetPolicy").oid().getBytes(UTF_8);
    server.core.pass(1000);
    server.core.originate(
        new Op.Modify(
            server.entry("cn=a,cn=config").id(),
            List.of(
                new Edit.Value("objectClass", oid, true),
                new Edit.Value("objectClass", "ratchetPolicy".getBytes(UTF_8), false))));
    assertThat(of(ANN).minLength()).isEqualTo(30);
  }

  private Policy of(String dn) {
    return new Configuration(server.directory).policy(server.entry(dn));
  }

  private static String policy(String name, String attributes) {
    return "dn: cn=" + name + ",cn=config|objectClass: ratchetPolicy|" + attributes;
  }
}
