package dev.ratchet.readonly;

import static com.unboundid.ldap.sdk.ModificationType.INCREMENT;
import static com.unboundid.ldap.sdk.ModificationType.REPLACE;
import static com.unboundid.ldap.sdk.ResultCode.INSUFFICIENT_ACCESS_RIGHTS;
import static com.unboundid.ldap.sdk.ResultCode.INVALID_CREDENTIALS;
import static com.unboundid.ldap.sdk.ResultCode.SUCCESS;
import static com.unboundid.ldap.sdk.ResultCode.UNAVAILABLE;
import static dev.ratchet.readonly.Hospital.codeOf;
import static dev.ratchet.readonly.Hospital.dn;
import static dev.ratchet.readonly.Hospital.eventually;
import static dev.ratchet.readonly.Hospital.onceTaken;
import static dev.ratchet.readonly.Hospital.password;
import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import com.unboundid.ldap.sdk.LDAPConnection;
import com.unboundid.ldap.sdk.Modification;
import com.unboundid.ldap.sdk.ResultCode;
import com.unboundid.ldap.sdk.SearchRequest;
import com.unboundid.ldap.sdk.SearchScope;
import com.unboundid.ldap.sdk.controls.ContentSyncRequestControl;
import com.unboundid.ldap.sdk.controls.ContentSyncRequestMode;
import com.unboundid.ldap.sdk.extensions.PasswordModifyExtendedRequest;
import dev.ratchet.readonly.Hospital.Machine;
import dev.ratchet.readonly.follower.FollowerState;
import dev.ratchet.server.config.Setting;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.Pattern;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Sign-ins and writes at a read-only server. */
final class ClientsTest {
  @TempDir static Path folder;
  @AutoClose static Hospital hospital;
  static Machine clinic;

  @BeforeAll
  static void found() throws Exception {
    hospital = new Hospital(folder, "hub", "hub");
    hospital
        .hub()
        .write(
            "dn: cn=password-policy,cn=config",
            "changetype: add",
            "objectClass: ratchetPolicy",
            "pwdMaxFailure: 3");
    hospital.addGroup("staff");
    clinic = hospital.addClinic("clinic", List.of("staff"));
  }

  private static String person(String stem, boolean own) throws Exception {
    String name = stem + (own ? "-own" : "-other");
    hospital.addPeople(name);
    if (own) {
      hospital.modify(dn("staff"), "add", "member", dn(name));
    }
    clinic.catchUp();
    return name;
  }

  private static ResultCode setPhone(LDAPConnection client, String name, String number) {
    return onceTaken(
        () -> client.modify(dn(name), new Modification(REPLACE, "telephoneNumber", number)));
  }

  private static ResultCode search(LDAPConnection client) throws Exception {
    return codeOf(() -> client.search(Hospital.BASE, SearchScope.BASE, "(objectClass=*)"));
  }

  private static String auditLogs() throws IOException {
    return hospital.full.getFirst().auditLog() + hospital.full.getLast().auditLog();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aWriteIsMadeWithItsClientsRightsAndShownBeforeItIsAnswered(boolean own) throws Exception {
    String name = person("writer", own);
    try (LDAPConnection client = clinic.connectAs(name)) {
      for (int i = 0; i < 30; i++) {
        assertThat(setPhone(client, name, "" + i)).isEqualTo(SUCCESS);
        assertThat(client.getEntry(dn(name)).getAttributeValue("telephoneNumber"))
            .isEqualTo("" + i);
      }
      assertThat(setPhone(client, "admin", "1")).isEqualTo(INSUFFICIENT_ACCESS_RIGHTS);
    }
    assertThat(hospital.hub().read(name, name).getAttributeValue("telephoneNumber"))
        .isEqualTo("29");
    assertThat(auditLogs())
        .containsPattern("\"modify\",\"client\":\"[0-9.]+ via clinic\",\"actor\":\"" + dn(name));
  }

  @Test
  void anAnonymousWriteAndAFeedAreRefused() throws Exception {
    try (LDAPConnection anonymous = clinic.connect();
        LDAPConnection admin = clinic.connectAs("admin")) {
      assertThat(setPhone(anonymous, "admin", "1")).isEqualTo(ResultCode.STRONG_AUTH_REQUIRED);
      SearchRequest feed = new SearchRequest(Hospital.BASE, SearchScope.SUB, "(objectClass=*)");
      feed.addControl(new ContentSyncRequestControl(ContentSyncRequestMode.REFRESH_ONLY));
      assertThat(codeOf(() -> admin.search(feed))).isEqualTo(ResultCode.UNWILLING_TO_PERFORM);
    }
  }

  @Test
  void anIncrementGoesOnToTheOwner() throws Exception {
    String name = person("counter", false);
    clinic.write("dn: " + dn(name), "changetype: modify", "add: shadowMax", "shadowMax: 1");
    try (LDAPConnection admin = clinic.connectAs("admin")) {
      assertThat(
              onceTaken(
                  () -> admin.modify(dn(name), new Modification(INCREMENT, "shadowMax", "2"))))
          .isEqualTo(SUCCESS);
      assertThat(admin.getEntry(dn(name)).getAttributeValue("shadowMax")).isEqualTo("3");
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aConnectionOutlivesItsOwnChangeOfPasswordButNotAReset(boolean own) throws Exception {
    String name = person("changer", own);
    try (LDAPConnection client = clinic.connectAs(name)) {
      var change = new PasswordModifyExtendedRequest(password(name), "a new one");
      assertThat(onceTaken(() -> client.processExtendedOperation(change))).isEqualTo(SUCCESS);
      assertThat(search(client)).isEqualTo(SUCCESS);
      assertThat(setPhone(client, name, "1")).isEqualTo(SUCCESS);
      assertThat(clinic.bind(name, password(name))).isEqualTo(INVALID_CREDENTIALS);
      assertThat(clinic.bind(name, "a new one")).isEqualTo(SUCCESS);

      hospital.modify(dn(name), "replace", "userPassword", "a reset");
      assertThat(clinic.bind(name, "a reset")).isEqualTo(SUCCESS);
      clinic.catchUp();
      assertThat(search(client)).isEqualTo(INSUFFICIENT_ACCESS_RIGHTS);
      assertThat(search(client))
          .as("a pool is made to connect again")
          .isIn(ResultCode.SERVER_DOWN, UNAVAILABLE);
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void wrongPasswordsLockTheAccountEverywhere(boolean own) throws Exception {
    String name = person("guessed", own);
    for (int i = 0; i < 3; i++) {
      assertThat(clinic.bind(name, "guess " + i)).isEqualTo(INVALID_CREDENTIALS);
    }
    assertThat(clinic.bind(name, password(name))).isEqualTo(INVALID_CREDENTIALS);
    try (LDAPConnection admin = hospital.hub().connectAs("admin")) {
      eventually(() ->
          assertThat(admin.getEntry(dn(name), "+").hasAttribute("pwdAccountLockedTime")).isTrue());
    }
    assertThat(auditLogs()).containsPattern("via clinic.*" + dn(name) + "\",\"result\":49");

    hospital.hub().write("dn: " + dn(name), "changetype: modify", "delete: pwdAccountLockedTime");
    clinic.catchUp();
    assertThat(clinic.read(name, name)).isNotNull();
  }

  @Test
  void wrongPasswordsThatWereNotInARowEndNoConnection() throws Exception {
    String name = person("clumsy", true);
    try (LDAPConnection client = clinic.connectAs(name)) {
      for (int i = 0; i < 3; i++) {
        assertThat(clinic.bind(name, "typo " + i)).isEqualTo(INVALID_CREDENTIALS);
        assertThat(clinic.source().bind(name, password(name))).isEqualTo(SUCCESS);
      }
      assertThat(search(client)).isEqualTo(SUCCESS);
    }
  }

  @Test
  void aConnectionChangesAPasswordThatHasExpiredSinceItsSignIn() throws Exception {
    String name = person("late", true);
    try (LDAPConnection client = clinic.connectAs(name)) {
      // An account's reports go one at a time, so the second shows that the first is answered.
      Pattern reported = Pattern.compile("via clinic.*" + dn(name) + "\",\"result\":0");
      eventually(() -> {
        assertThat(clinic.bind(name, password(name))).isEqualTo(SUCCESS);
        assertThat(reported.matcher(auditLogs()).results().count()).isGreaterThan(1);
      });
      hospital
          .hub()
          .write(
              "dn: cn=expiring,cn=config",
              "changetype: add",
              "objectClass: ratchetPolicy",
              "pwdMaxAge: 1",
              "member: " + dn(name));
      eventually(
          () -> assertThat(clinic.bind(name, password(name))).isEqualTo(INVALID_CREDENTIALS));
      var change = new Modification(REPLACE, "userPassword", "a new one");
      assertThat(onceTaken(() -> client.modify(dn(name), change))).isEqualTo(SUCCESS);
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aClientWhosePasswordIsRefusedCanReadTheReset(boolean own) throws Exception {
    String name = person("reset", own);
    try (LDAPConnection desk = hospital.hub().connectAs("admin");
        LDAPConnection reader = clinic.connectAs("admin");
        LDAPConnection client = clinic.connect()) {
      for (int i = 1; i <= 40; i++) {
        String old = password("reset " + (i - 1));
        Modification[] reset = {
          new Modification(REPLACE, "userPassword", "{SHA256}" + Hospital.hash("reset " + i)),
          new Modification(REPLACE, "description", "" + i)
        };
        assertThat(onceTaken(() -> desk.modify(dn(name), reset))).isEqualTo(SUCCESS);
        if (onceTaken(() -> client.bind(dn(name), old)).equals(INVALID_CREDENTIALS)) {
          assertThat(reader.getEntry(dn(name)).getAttributeValue("description")).isEqualTo("" + i);
        }
      }
    }
  }

  @Test
  void aOneTimeCodeWorksOnceAndItsConnectionCanWrite() throws Exception {
    String name = person("coded", true);
    String secret = "12345678901234567890";
    hospital.modify(dn(name), "add", "oathSecret", secret);
    hospital
        .hub()
        .write(
            "dn: cn=codes,cn=config",
            "changetype: add",
            "objectClass: ratchetPolicy",
            "ratchetNeedsCode: TRUE",
            "member: " + dn(name));
    clinic.catchUp();
    String typed =
        password(name)
            + com.unboundid.ldap.sdk.unboundidds.OneTimePassword.totp(secret.getBytes(US_ASCII));

    assertThat(clinic.bind(name, password(name))).isEqualTo(INVALID_CREDENTIALS);
    try (LDAPConnection client = clinic.connect()) {
      assertThat(onceTaken(() -> client.bind(dn(name), typed))).isEqualTo(SUCCESS);
      assertThat(setPhone(client, name, "1")).isEqualTo(SUCCESS);
    }
    assertThat(clinic.bind(name, typed)).isEqualTo(INVALID_CREDENTIALS);
    assertThat(clinic.everything().contains(secret)).isFalse();
  }

  @Test
  void whileCutOffItSignsInItsOwnPeopleAloneAndLocksOutGuessers() throws Exception {
    String own = person("island", true);
    String other = person("island", false);
    String barred = person("barred", true);
    hospital.modify(dn(barred), "add", "nsAccountLock", "TRUE");
    try (Machine island = hospital.addClinic("island", List.of("staff"))) {
      island.block(hospital.full);
      island.stop();
      island.start();
      island.awaitState(FollowerState.CUT_OFF);

      try (LDAPConnection client = island.connectAs(own)) {
        assertThat(client.getEntry(dn(other))).isNotNull();
        assertThat(codeOf(() -> client.modify(dn(own), new Modification(REPLACE, "mobile", "1"))))
            .isEqualTo(UNAVAILABLE);
      }
      assertThat(island.bindOnce(other, password(other))).isEqualTo(UNAVAILABLE);
      assertThat(island.bindOnce("admin", password("admin"))).isEqualTo(UNAVAILABLE);
      assertThat(island.bindOnce(barred, password(barred))).isEqualTo(INVALID_CREDENTIALS);
      for (int i = 0; i < 3; i++) {
        assertThat(island.bindOnce(own, "guess " + i)).isEqualTo(INVALID_CREDENTIALS);
      }
      assertThat(island.bindOnce(own, password(own))).isEqualTo(INVALID_CREDENTIALS);

      island.block(List.of());
      island.awaitState(FollowerState.SERVING);
      assertThat(island.bind(own, password(own))).isEqualTo(INVALID_CREDENTIALS);
    }
  }

  @Test
  void itClosesAtItsOfflineLimitThroughARestartAndOpensWhenTheLinkIsBack() throws Exception {
    assertThat(Setting.OFFLINE_LIMIT.defaultValue()).isEqualTo("72h");
    try (Machine brief = hospital.addClinic("brief", List.of("staff"), "--offline-limit=2s")) {
      brief.block(hospital.full);
      brief.awaitTrouble("blocked");
      brief.awaitState(FollowerState.EXPIRED);
      brief.stop();
      brief.start();
      brief.awaitState(FollowerState.EXPIRED);
      assertThat(codeOf(() -> brief.connect().bind("", ""))).isEqualTo(ResultCode.CONNECT_ERROR);

      brief.block(List.of());
      eventually(() -> assertThat(brief.read("admin", "admin")).isNotNull());
    }
  }
}
