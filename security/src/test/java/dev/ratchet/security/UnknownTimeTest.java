package dev.ratchet.security;

import static dev.ratchet.write.fixture.WritableStore.BOB;
import static dev.ratchet.write.fixture.WritableStore.CAT;
import static dev.ratchet.write.fixture.WritableStore.NURSES;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.unboundid.ldap.sdk.ResultCode;
import dev.ratchet.schema.Times;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Sign-ins on a server whose clock nothing confirms. */
class UnknownTimeTest extends TimedGroupServers {
  @ParameterizedTest
  @ValueSource(strings = {"pwdEndTime", "pwdStartTime"})
  void onlyAnAccountWithADateWaitsForTheTime(String attribute) {
    long hours = attribute.equals("pwdEndTime") ? 1 : -1;
    server.save(set(BOB, attribute, Times.text(server.core.timeMillis() + hours * 3_600_000)));
    server.core.knowsTime = false;
    assertThat(server.bind(BOB, "pw").code()).isEqualTo(ResultCode.BUSY);
    assertThat(server.bind(BOB, "wrong").code()).isEqualTo(ResultCode.BUSY);
    assertThatThrownBy(() -> server.security.proxied(server.admin, "dn:" + BOB))
        .hasMessageContaining("you may not act");
    assertThat(server.signsIn(CAT, "pw")).isTrue();
    assertThat(server.bind(CAT, "wrong").code()).isEqualTo(ResultCode.INVALID_CREDENTIALS);

    server.core.knowsTime = true;
    assertThat(server.signsIn(BOB, "pw")).isTrue();
  }

  @Test
  void soDoesAnAccountWhosePolicyComesFromAMembershipThatEnds() {
    edit(server, add(CAT), end(1, CAT));
    server.save(
        "dn: cn=strict,cn=config|objectClass: ratchetPolicy|pwdMaxFailure: 5|member: " + NURSES);
    assertThat(server.signsIn(CAT, "pw")).isTrue();
    server.core.knowsTime = false;
    server.directory.published().knowsTime = server.core::knowsTime;

    assertThat(server.bind(CAT, "pw").code()).isEqualTo(ResultCode.BUSY);
    assertThat(server.signsIn(BOB, "pw")).isTrue();
  }

  @Test
  void butNotOneWhoseMembershipThatEndsGivesNoPolicyAndNoRole() {
    edit(server, add(CAT), end(1, CAT));
    server.save(
        "dn: cn=strict,cn=config|objectClass: ratchetPolicy|pwdMaxFailure: 5|member: " + CAT);
    server.core.knowsTime = false;
    server.directory.published().knowsTime = server.core::knowsTime;

    assertThat(server.bind(CAT, "pw").code()).isEqualTo(ResultCode.SUCCESS);
    assertThat(server.bind(CAT, "wrong").code()).isEqualTo(ResultCode.INVALID_CREDENTIALS);
  }

  @Test
  void soDoesAPasswordThatExpiresButNotTheAdministrators() {
    server.save(policy("pwdMaxAge: 600"));
    server.save(set(BOB, "userPassword", "a new password"));
    server.core.knowsTime = false;
    assertThat(server.bind(BOB, "a new password").code()).isEqualTo(ResultCode.BUSY);
    assertThat(server.signsIn(server.admin.dn(), "pw")).isTrue();
  }
}
