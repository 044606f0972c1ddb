package dev.ratchet.security;

import static dev.ratchet.write.fixture.WritableStore.ANN;
import static dev.ratchet.write.fixture.WritableStore.BOB;
import static dev.ratchet.write.fixture.WritableStore.CAT;
import static dev.ratchet.write.fixture.WritableStore.NURSES;
import static dev.ratchet.write.fixture.WritableStore.delete;
import static dev.ratchet.write.fixture.WritableStore.hash;
import static dev.ratchet.write.fixture.WritableStore.modify;
import static dev.ratchet.write.fixture.WritableStore.rename;
import static org.assertj.core.api.Assertions.assertThat;

import dev.ratchet.security.policy.Caller;
import dev.ratchet.security.policy.Role;
import dev.ratchet.security.policy.Tenure;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

class TenureTest extends TwoServers {
  private static final Set<Role> ROLES = Set.of(Role.ADMINISTRATOR);

  private Caller ann;
  private Tenure tenure;

  @BeforeEach
  void signIn() {
    server.save(
        modify(NURSES, "add: member|member: " + BOB), role("boss", "administrator", NURSES));
    ann = server.signIn(ANN);
    tenure = server.security.tenure(ann, ROLES);
  }

  static Stream<List<String>> interruptions() {
    return Stream.of(
        List.of(ANN, "add: nsAccountLock|nsAccountLock: TRUE", "delete: nsAccountLock"),
        List.of(ANN, "add: pwdReset|pwdReset: TRUE", "delete: pwdReset"),
        List.of(
            ANN,
            "add: pwdAccountLockedTime|pwdAccountLockedTime: 20270105070000Z",
            "delete: pwdAccountLockedTime"),
        List.of(NURSES, "delete: member|member: " + ANN, "add: member|member: " + ANN),
        List.of(
            "cn=boss,cn=config",
            "replace: ratchetRole|ratchetRole: reader",
            "replace: ratchetRole|ratchetRole: administrator"));
  }

  @ParameterizedTest
  @MethodSource("interruptions")
  void itEndsThoughTheRightIsGivenBackUnseen(List<String> steps) {
    server.save(modify(steps.get(0), steps.get(1)), modify(steps.get(0), steps.get(2)));
    assertEnded();
  }

  @ParameterizedTest
  @ValueSource(strings = {ANN, NURSES, "cn=boss,cn=config"})
  void itEndsWithADeleteThatIsUndone(String dn) {
    long id = server.entry(dn).id();
    server.save(delete(dn));
    assertThat(server.undelete(dn, id).join().saved()).isTrue();
    assertEnded();
  }

  @Test
  void itOutlastsOtherWrites() {
    server.save(
        modify(NURSES, "replace: member|member: " + ANN + "|member: " + CAT),
        modify(ANN, "add: userPassword|userPassword: " + hash("spare")),
        rename(ANN, "uid=anne", null));
    assertThat(server.security.holdsSince(ann, ROLES, tenure)).isTrue();
    assertThat(server.security.tenure(server.signIn(BOB), ROLES)).isNull();
    assertThat(server.security.tenure(server.admin, ROLES)).isNotNull();
  }

  private void assertEnded() {
    Caller fresh = server.signIn(ANN);
    assertThat(server.security.isAdministrator(fresh)).isTrue();
    assertThat(server.security.holdsSince(fresh, ROLES, tenure)).isFalse();
    assertThat(server.security.holdsSince(ann, ROLES, tenure)).isFalse();
  }
}
