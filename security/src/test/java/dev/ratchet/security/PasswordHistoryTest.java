package dev.ratchet.security;

import static dev.ratchet.write.fixture.WritableStore.BOB;
import static dev.ratchet.write.fixture.WritableStore.hash;
import static dev.ratchet.write.fixture.WritableStore.modify;
import static org.assertj.core.api.Assertions.assertThat;

import com.unboundid.ldap.sdk.Filter;
import com.unboundid.ldap.sdk.ResultCode;
import dev.ratchet.schema.Types;
import dev.ratchet.security.policy.Caller;
import dev.ratchet.security.policy.Policies;
import dev.ratchet.write.request.PolicyError;
import dev.ratchet.write.request.WriteOptions;
import dev.ratchet.write.request.WriteResult;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class PasswordHistoryTest {
  private static final String POLICY = "dn: " + Policies.GENERAL + "|objectClass: ratchetPolicy|";

  @TempDir Path folder;
  @AutoClose Fixture server;
  private Caller bob;

  @BeforeEach
  void start() throws Exception {
    server = new Fixture(folder);
    bob = server.signIn(BOB);
  }

  @Test
  void aWriteThatFailsAnywayTellsNothingOfIt() {
    server.save(POLICY + "pwdInHistory: 3");
    WriteOptions doomed = WriteOptions.NONE.asserting(Filter.createEqualityFilter("sn", "nobody"));

    assertThat(List.of("a wrong guess", "pw"))
        .map(guess ->
            server
                .start(bob, modify(BOB, "replace: userPassword|userPassword: " + guess), doomed)
                .join()
                .code())
        .containsOnly(ResultCode.ASSERTION_FAILED);
  }

  @Test
  void refusesTheCurrentPasswordAndAsManyEarlierOnesAsThePolicySays() {
    server.save(POLICY + "pwdInHistory: 2");
    assertThat(change(server, bob, "pw").policyError()).isEqualTo(PolicyError.PASSWORD_IN_HISTORY);
    assertThat(List.of("one", "two")).allMatch(fresh -> change(server, bob, fresh).saved());
    assertThat(List.of("pw", "one", "two")).noneMatch(fresh -> change(server, bob, fresh).saved());
    assertThat(server.code(bob, modify(BOB, "add: userPassword|userPassword: one"))).isEqualTo(19);
    assertThat(List.of("three", "pw")).allMatch(fresh -> change(server, bob, fresh).saved());
    assertThat(server.values(BOB, "pwdHistory"))
        .hasSize(3)
        .allMatch(value -> value.contains("#{ARGON2}"));
    assertThat(server.security.readAccess(bob).attribute(server.entry(BOB), Types.PWD_HISTORY))
        .isFalse();

    server.save(modify(Policies.GENERAL, "delete: pwdInHistory"));
    assertThat(change(server, bob, "pw").saved()).isTrue();
    assertThat(server.values(BOB, "pwdHistory")).isEmpty();
  }

  @Test
  void aResetIsRecordedButNeverRefused() {
    server.save(
        POLICY + "pwdInHistory: 3|pwdMinAge: 100", reset("temporary"), reset("pw"), reset("pw"));
    Caller again = server.signIn(BOB);
    assertThat(change(server, again, "fresh").policyError())
        .isEqualTo(PolicyError.PASSWORD_TOO_YOUNG);
    server.core.pass(100_000);
    assertThat(change(server, again, "temporary").policyError())
        .isEqualTo(PolicyError.PASSWORD_IN_HISTORY);
    assertThat(change(server, again, "fresh").saved()).isTrue();
  }

  @Test
  void aForcedChangeRefusesTheSamePasswordWithoutAnyHistory() {
    server.save(
        POLICY + "pwdMustChange: TRUE|pwdMinAge: 100|pwdMaxAge: 1000|pwdGraceAuthNLimit: 1",
        reset("pw"));
    Caller forced = server.signIn(BOB);
    assertThat(change(server, forced, "pw").policyError())
        .isEqualTo(PolicyError.PASSWORD_IN_HISTORY);
    assertThat(server.values(BOB, "pwdReset")).containsExactly("TRUE");
    assertThat(change(server, forced, "mine").saved()).isTrue();
    server.core.pass(1_000_000);
    assertThat(change(server, server.bind(BOB, "mine").caller(), "mine").policyError())
        .isEqualTo(PolicyError.PASSWORD_IN_HISTORY);
  }

  @Test
  void concurrentChangesAreAllInTheHistoryOnBothServers() throws Exception {
    try (Fixture other = new Fixture(folder, 2, server)) {
      server.save(POLICY + "pwdInHistory: 2");
      other.core.pull(server.core);
      other.core.pass(5_000);
      assertThat(change(server, bob, "here").saved()).isTrue();
      assertThat(change(other, other.signIn(BOB), "there").saved()).isTrue();
      server.core.pull(other.core);
      other.core.pull(server.core);
      assertThat(server.values(BOB, "pwdHistory"))
          .containsExactlyInAnyOrderElementsOf(other.values(BOB, "pwdHistory"));
      for (Fixture each : List.of(server, other)) {
        Caller caller = each.bind(BOB, "there").caller();
        assertThat(List.of("pw", "here", "there"))
            .allMatch(used ->
                change(each, caller, used).policyError() == PolicyError.PASSWORD_IN_HISTORY);
      }
    }
  }

  @Test
  void resetsThatAreUnderWayTogetherAreAllRecorded() {
    server.save(POLICY + "pwdInHistory: 2");
    server.core.hold();
    var resets =
        List.of("a", "b", "c", "d").stream().map(fresh -> server.start(reset(fresh))).toList();
    server.core.release();
    assertThat(resets).allMatch(result -> result.join().saved());
    Caller caller = server.bind(BOB, "d").caller();
    assertThat(List.of("b", "c", "d")).noneMatch(used -> change(server, caller, used).saved());
    assertThat(server.values(BOB, "pwdHistory")).hasSize(3);
  }

  private static String reset(String password) {
    return modify(BOB, "replace: userPassword|userPassword: " + hash(password));
  }

  private static WriteResult change(Fixture on, Caller caller, String fresh) {
    return on.start(
            caller, modify(BOB, "replace: userPassword|userPassword: " + fresh), WriteOptions.NONE)
        .join();
  }
}
