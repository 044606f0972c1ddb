package dev.ratchet.reconcile.follow;

import static dev.ratchet.write.fixture.WritableStore.ANN;
import static dev.ratchet.write.fixture.WritableStore.modify;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.ratchet.platform.Json;
import dev.ratchet.reconcile.api.Following;
import dev.ratchet.reconcile.api.Undo.CopiedValues;
import dev.ratchet.reconcile.api.Undo.EntryCopy;
import dev.ratchet.schema.Times;
import dev.ratchet.security.policy.Configuration;
import dev.ratchet.security.policy.SignInTerms;
import dev.ratchet.security.signin.KerberosExchange;
import dev.ratchet.security.signin.Vouchers;
import dev.ratchet.write.fixture.WritableStore;
import java.time.Instant;
import java.time.InstantSource;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.junit.jupiter.api.Test;

/** What a copy does to the ways in which an account signs in. */
class MirroredSignInsTest extends MirroredStore {
  @Test
  void aSecondForcedResetRemovesTheStoredPassword() {
    assertThat(send(afterForcedReset(1))).isEmpty();
    store.save(modify(ANN, "replace: userPassword|userPassword: " + WritableStore.hash("here")));
    store.save(modify(ANN, "replace: pwdReset|pwdReset: TRUE"));
    assertThat(send(afterForcedReset(1))).isEmpty();
    assertThat(store.values(ANN, "pwdReset")).containsExactly("TRUE");
    assertThat(store.values(ANN, "userPassword")).hasSize(1);

    assertThat(send(afterForcedReset(2), true, false)).isEmpty();

    assertThat(store.values(ANN, "userPassword")).isEmpty();
    assertThat(store.entry(ANN).version("pwdLastSet"))
        .isEqualTo(store.entry(ANN).version("userPassword"));
  }

  private EntryCopy afterForcedReset(int count) {
    return ann(
        "-userPassword",
        "objectGUID: 0123456789abcdef",
        "pwdLastSet: 0",
        "msDS-KeyVersionNumber: " + count);
  }

  @Test
  void theFirstSecondFactorArrivesAndIsHidden() {
    assertThat(send(ann("objectClass: oathTOTPUser", "oathTOTPToken: cn=token,o=h"))).isEmpty();

    assertThat(SignInTerms.hasToken(store.entry(ANN))).isTrue();
    assertThat(store.values("cn=imported-attributes,cn=config", "ratchetAttribute"))
        .containsExactly("oathTOTPToken");
  }

  @Test
  void anyOtherUnknownAttributeStillWaitsForItsDefinition() {
    assertThat(send(ann("diagnosis: private", "logonHours: x")))
        .contains("diagnosis")
        .doesNotContain("logonHours");
  }

  @Test
  void aChangeInTheClusterIsUndoneButNotItsLockout() {
    store.save(
        modify(ANN, "add: title|title: only here"),
        modify(ANN, "add: pwdAccountLockedTime|pwdAccountLockedTime: 20270101000000Z"));

    assertThat(send(ann(), true, false)).isEmpty();
    assertThat(store.values(ANN, "title")).isEmpty();
    assertThat(store.values(ANN, "pwdAccountLockedTime")).hasSize(1);

    assertThat(send(ann())).isEmpty();
    assertThat(store.values(ANN, "pwdAccountLockedTime")).isEmpty();
  }

  @Test
  void aPasswordIsErasedOnlyIfTheOldServerIsSeenToHaveNone() {
    EntryCopy copy = ann("-userPassword", "nsAccountLock: TRUE");

    assertThat(send(copy, false, true)).contains("userPassword");
    assertThat(store.values(ANN, "userPassword")).hasSize(1);
    assertThat(store.values(ANN, "nsAccountLock")).containsExactly("TRUE");

    assertThat(send(copy)).isEmpty();
    assertThat(store.values(ANN, "userPassword")).isEmpty();
  }

  @Test
  void aNewAccountWhosePasswordIsHiddenIsListedEachTime() {
    EntryCopy account = newEntry("uid=dee,o=h", "inetOrgPerson");
    assertThat(send(account, false, true)).contains("userPassword");
    assertThat(store.values(account.dn(), "sn")).hasSize(1);
    assertThat(send(account, false, true)).contains("userPassword");
    assertThat(send(account)).isEmpty();

    assertThat(send(newEntry("cn=printer,o=h", "device"), false, true)).isEmpty();
  }

  private static EntryCopy newEntry(String dn, String objectClass) {
    String[] rdn = dn.split("[=,]", -1);
    Map<String, String> values =
        objectClass.equals("device")
            ? Map.of("objectClass", objectClass, rdn[0], rdn[1])
            : Map.of("objectClass", objectClass, rdn[0], rdn[1], "cn", "Dee", "sn", "Dee");
    return new EntryCopy(
        UUID.randomUUID().toString(),
        dn,
        "",
        values.entrySet().stream()
            .map(each -> CopiedValues.of(each.getKey(), List.of(each.getValue().getBytes(UTF_8))))
            .toList());
  }

  @Test
  void theRequestOfAnEarlierReleaseIsTaken() {
    byte[] body = "{\"session\":\"\",\"aside\":[],\"entries\":[]}".getBytes(UTF_8);
    assertThat(new Mirror(store.directory, writes).apply(Json.read(Following.Copies.class, body)))
        .isEmpty();
  }

  @Test
  void aTicketIsVoidFromTheDomainsChangeOrFromAResetHere() {
    long changed = store.core.now;
    store.core.pass(60_000);
    long ticks = Times.ticks(Times.text(changed).getBytes(UTF_8));
    assertThat(
            send(
                ann(
                    "-userPassword",
                    "objectGUID: 0123456789abcdef",
                    "userPrincipalName: ann@H",
                    "pwdLastSet: " + ticks)))
        .isEmpty();

    assertThat(objectionTo(changed - 1000)).isEqualTo("older than the password");
    assertThat(objectionTo(changed + 1000)).isEmpty();

    store.core.pass(60_000);
    store.save(modify(ANN, "replace: userPassword|userPassword: " + WritableStore.hash("here")));
    assertThat(objectionTo(changed + 1000)).isEqualTo("older than the password");
  }

  private String objectionTo(long ticketMillis) {
    InstantSource clock = InstantSource.fixed(Instant.ofEpochMilli(store.core.now));
    return new Vouchers(store.directory, new Configuration(store.directory), clock)
        .of(new KerberosExchange.Ticket("ann@H", "", ticketMillis))
        .objection();
  }
}
