package dev.ratchet.readonly;

import static com.unboundid.ldap.sdk.ResultCode.INSUFFICIENT_ACCESS_RIGHTS;
import static com.unboundid.ldap.sdk.ResultCode.INVALID_CREDENTIALS;
import static com.unboundid.ldap.sdk.ResultCode.SUCCESS;
import static dev.ratchet.readonly.Hospital.codeOf;
import static dev.ratchet.readonly.Hospital.dn;
import static dev.ratchet.readonly.Hospital.eventually;
import static dev.ratchet.readonly.Hospital.password;
import static org.assertj.core.api.Assertions.assertThat;

import com.unboundid.ldap.sdk.LDAPConnection;
import com.unboundid.ldap.sdk.ResultCode;
import com.unboundid.ldap.sdk.SearchScope;
import dev.ratchet.directory.Directory;
import dev.ratchet.readonly.Hospital.Machine;
import dev.ratchet.readonly.follower.FollowerState;
import dev.ratchet.readonly.follower.OldCopies;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A read-only server and the full ones keep one count. Three wrong passwords lock an account. */
final class GuessesTest {
  @TempDir static Path folder;
  @AutoClose static Hospital hospital;
  static Machine clinic;
  static Machine hub;

  @BeforeAll
  static void found() throws Exception {
    hospital = new Hospital(folder, "hub", "hub");
    hub = hospital.hub();
    hub.write(
        "dn: cn=password-policy,cn=config",
        "changetype: add",
        "objectClass: ratchetPolicy",
        "pwdMaxFailure: 3");
    hospital.addGroup("staff");
    clinic = hospital.addClinic("clinic", List.of("staff"));
  }

  @AfterEach
  void heal() throws Exception {
    clinic.block(List.of());
    clinic.awaitState(FollowerState.SERVING);
    awaitTrade();
  }

  @Test
  void aLockoutAndACountOutlastARestartInACut() throws Exception {
    String locked = person("locked");
    String counted = person("counted");
    clinic.cutOff();
    guess(clinic, locked, "a", "b", "c");
    guess(clinic, counted, "a", "b");
    restart();

    assertThat(signIn(clinic, locked)).isEqualTo(INVALID_CREDENTIALS);
    guess(clinic, counted, "c");
    assertThat(signIn(clinic, counted)).isEqualTo(INVALID_CREDENTIALS);
  }

  /** Before format 6 it hears of no sign-ins elsewhere, so its typos need not be in a row. */
  @Test
  void aCopyFromBeforeFormatSixIsFetchedAnewAndItsCountsLockNobodyOut() throws Exception {
    String name = person("upgrade");
    clinic.cutOff();
    clinic.stop();
    OldCopies.backdate(clinic.data());
    clinic.start();
    clinic.awaitState(FollowerState.CUT_OFF);
    Directory old = clinic.directory();
    guess(clinic, name, "a", "b", "c");
    clinic.block(List.of());
    eventually(() -> assertThat(clinic.directory()).isNotSameAs(old));
    heal();

    assertThat(signIn(hub, name)).isEqualTo(SUCCESS);
    clinic.cutOff();
    assertThat(signIn(clinic, name)).isEqualTo(SUCCESS);
  }

  @Test
  void anOldPasswordThatAPhoneRepeatsCountsOnceThroughRestartsAndCuts() throws Exception {
    String name = person("phone");
    guess(hub, name, "old");
    guess(clinic, name, "old");
    awaitTrade();
    clinic.cutOff();
    for (int i = 0; i < 2; i++) {
      guess(clinic, name, "old");
      restart();
    }
    guess(clinic, name, "typo");
    heal();

    assertThat(signIn(hub, name)).isEqualTo(SUCCESS);
  }

  @Test
  void guessesAtAFullServerCountInALaterCutAndEndConnectionsThere() throws Exception {
    String name = person("before");
    try (LDAPConnection client = clinic.connectAs(name)) {
      awaitTrade();
      guess(hub, name, "a", "b");
      awaitTrade();
      clinic.cutOff();
      guess(clinic, name, "c");

      assertThat(codeOf(() -> client.search(Hospital.BASE, SearchScope.BASE, "(objectClass=*)")))
          .isEqualTo(INSUFFICIENT_ACCESS_RIGHTS);
    }
  }

  @Test
  void guessesInACutCountEverywhereAfterIt() throws Exception {
    String name = person("after");
    clinic.cutOff();
    guess(clinic, name, "a", "b");
    heal();
    guess(hub, name, "c");

    eventually(() -> assertThat(isLockedOut(name)).isTrue());
  }

  @Test
  void typosBetweenSignInsAtAFullServerLockNothingInACut() throws Exception {
    String name = person("clumsy");
    for (String typo : List.of("a", "b", "c")) {
      guess(clinic, name, typo);
      assertThat(signIn(clinic.source(), name)).isEqualTo(SUCCESS);
    }
    awaitTrade();
    clinic.cutOff();
    guess(clinic, name, "d");

    assertThat(signIn(clinic, name)).isEqualTo(SUCCESS);
  }

  @ParameterizedTest
  @ValueSource(strings = {"before-the-cut", "at-the-hub", "at-the-clinic"})
  void aSignInDuringACutEndsTheCountOnBothSides(String typos) throws Exception {
    String name = person(typos);
    if (typos.equals("before-the-cut")) {
      guess(clinic, name, "a", "b");
    }
    clinic.cutOff();
    if (!typos.equals("before-the-cut")) {
      guess(typos.equals("at-the-hub") ? hub : clinic, name, "a", "b");
    }
    assertThat(signIn(typos.equals("at-the-clinic") ? hub : clinic, name)).isEqualTo(SUCCESS);
    heal();
    guess(clinic, name, "c");

    assertThat(signIn(hub, name)).isEqualTo(SUCCESS);
    assertThat(isLockedOut(name)).isFalse();
  }

  @Test
  void aSignInOfGraceCountsOnceWhereverItIsMade() throws Exception {
    String name = person("late");
    hub.write(
        "dn: cn=short,cn=config",
        "changetype: add",
        "objectClass: ratchetPolicy",
        "pwdMaxAge: 1",
        "pwdGraceAuthNLimit: 4",
        "pwdMustChange: FALSE",
        "member: " + dn(name));
    hospital.modify(dn(name), "replace", "userPassword", password(name));
    Thread.sleep(2100);
    clinic.catchUp();
    for (int i = 0; i < 2; i++) {
      assertThat(signIn(clinic, name)).isEqualTo(SUCCESS);
    }
    awaitTrade();
    clinic.cutOff();

    assertThat(List.of(signIn(clinic, name), signIn(clinic, name), signIn(clinic, name)))
        .containsExactly(SUCCESS, SUCCESS, INVALID_CREDENTIALS);
  }

  private static String person(String name) throws Exception {
    hospital.addPeople(name);
    hospital.modify(dn("staff"), "add", "member", dn(name));
    clinic.catchUp();
    return name;
  }

  /** Each write takes a poll of its own to reach the clinic. */
  private static void awaitTrade() throws Exception {
    for (String word : List.of("one", "two", "three")) {
      hospital.modify(dn("staff"), "replace", "description", word);
      clinic.catchUp();
    }
  }

  private static void restart() throws Exception {
    clinic.stop();
    clinic.start();
    clinic.awaitState(FollowerState.CUT_OFF);
  }

  private static void guess(Machine server, String name, String... words) throws Exception {
    for (String word : words) {
      assertThat(server.bind(name, word)).isEqualTo(INVALID_CREDENTIALS);
    }
  }

  private static ResultCode signIn(Machine server, String name) throws Exception {
    return server.bind(name, password(name));
  }

  private static boolean isLockedOut(String name) throws Exception {
    try (LDAPConnection admin = hub.connectAs("admin")) {
      return admin.getEntry(dn(name), "+").hasAttribute("pwdAccountLockedTime");
    }
  }
}
