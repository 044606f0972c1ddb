package dev.ratchet.ldap;

import static dev.ratchet.ldap.Clinic.BASE;
import static dev.ratchet.ldap.Clinic.user;
import static dev.ratchet.ldap.RawClient.replace;
import static org.assertj.core.api.Assertions.assertThat;

import com.unboundid.ldap.protocol.LDAPMessage;
import com.unboundid.ldap.protocol.ModifyRequestProtocolOp;
import com.unboundid.ldap.protocol.ProtocolOp;
import com.unboundid.ldap.sdk.LDAPConnection;
import com.unboundid.ldap.sdk.Modification;
import com.unboundid.ldap.sdk.ModificationType;
import com.unboundid.ldap.sdk.ModifyRequest;
import com.unboundid.ldap.sdk.ResultCode;
import com.unboundid.ldap.sdk.controls.AssertionRequestControl;
import dev.ratchet.model.OwnerRequest;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A write keeps its date and its order, wherever it waits. */
class WaitingWriteTest extends OneClinic {
  private static final int UNAVAILABLE = ResultCode.UNAVAILABLE_INT_VALUE;
  private static final long GIVING_UP_MILLIS = 300;

  private final ScriptedOwner owner = clinic.replica.owner();
  private final CompletableFuture<OwnerRequest> first = new CompletableFuture<>();

  @BeforeAll
  static void mailIsUnique() throws Exception {
    admin.add("dn: cn=mail,cn=config", "objectClass: ratchetUniqueRule", "ratchetAttribute: mail");
  }

  @BeforeEach
  void theFirstRequestWaitsForTheOwner() {
    owner.route =
        request -> {
          if (!first.complete(request)) {
            request.runHere();
          }
        };
  }

  /** With more between the two, it waits in the scheduler's queue, the inbox or the socket. */
  @ParameterizedTest
  @ValueSource(ints = {0, 600, 1500})
  void oneThatWaitsBehindOthersUndoesNoNewerOne(int between) throws Exception {
    List<ProtocolOp> requests = new ArrayList<>(List.of(replace(user(1), "mail", between + "@x")));
    requests.addAll(Collections.nCopies(between, replace(user(1), "l", "x".repeat(20))));
    try (RawClient job = clinic.rawAdmin()) {
      job.pipeline(requests);
      OwnerRequest held = first.join();
      clinic.letEveryThreadRead();
      job.send(new LDAPMessage(9999, replace(user(1), "title", "older")));
      clinic.letEveryThreadRead();
      overtake(user(1));
      held.runHere();

      assertThat(job.resultCodes(between + 2).getLast()).isEqualTo(UNAVAILABLE);
    }
    assertThat(admin.getEntry(user(1)).getAttributeValue("title")).isEqualTo("newer");
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "(uid=u2)", "(title=*)"})
  void norDoesOneThatWaitsForTheOwner(String assertion) throws Exception {
    ModifyRequest older =
        new ModifyRequest(user(2), set("mail", assertion + "@y"), set("title", "older"));
    if (!assertion.isEmpty()) {
      older.addControl(new AssertionRequestControl(assertion));
    }
    try (LDAPConnection job = clinic.admin()) {
      var answer = job.asyncModify(older, null);
      OwnerRequest held = first.join();
      overtake(user(2));
      owner.forward(held);

      assertThat(answer.get().getResultCode()).isEqualTo(ResultCode.UNAVAILABLE);
    }
    assertThat(admin.getEntry(user(2)).getAttributeValue("title")).isEqualTo("newer");
  }

  @ParameterizedTest
  @ValueSource(strings = {"member", "memberUid", "sshPublicKey"})
  void norAnAddToASetThatWasReplacedSince(String attribute) throws Exception {
    String dn = "cn=" + attribute + "," + BASE;
    admin.add(
        "dn: " + dn,
        "objectClass: groupOfNames",
        "objectClass: extensibleObject",
        "member: " + user(9));
    try (LDAPConnection job = clinic.admin()) {
      var older = new Modification(ModificationType.ADD, attribute, user(10));
      var answer =
          job.asyncModify(new ModifyRequest(dn, set("mail", attribute + "@z"), older), null);
      OwnerRequest held = first.join();
      Thread.sleep(GIVING_UP_MILLIS);
      admin.modify(dn, set(attribute, user(11)));
      held.runHere();

      assertThat(answer.get().getResultCode()).isEqualTo(ResultCode.UNAVAILABLE);
    }
    assertThat(admin.getEntry(dn).getAttributeValues(attribute)).containsExactly(user(11));
  }

  @Test
  void itsOwnEarlierWritesAreNotNewer() throws Exception {
    List<ProtocolOp> requests = new ArrayList<>(List.of(replace(user(3), "mail", "own@x")));
    for (int i = 0; i < 400; i++) {
      requests.add(replace(user(3), "displayName", "name " + i));
    }
    try (RawClient job = clinic.rawAdmin()) {
      job.pipeline(requests);
      Thread.sleep(GIVING_UP_MILLIS);
      first.join().runHere();

      assertThat(job.resultCodes(requests.size())).containsOnly(0);
    }
  }

  @ParameterizedTest
  @CsvSource({
    "sAMAccountName, uid, a",
    "sAMAccountName, sAMAccountName, a",
    "userPrincipalName, uid, a",
    "userPrincipalName, userPrincipalName, a@clinic.example"
  })
  void aSignInNameThatComesFromUidIsFreedBeforeItIsGiven(
      String view, String attribute, String value) throws Exception {
    owner.route = OwnerRequest::runHere;
    String rule = "cn=names,cn=config";
    admin.add("dn: " + rule, "objectClass: ratchetUniqueRule", "ratchetAttribute: " + view);
    List<String> hosts = List.of("host=a," + BASE, "host=b," + BASE, "host=c," + BASE);
    for (String dn : hosts) {
      admin.add(
          "dn: " + dn,
          "objectClass: account",
          "objectClass: extensibleObject",
          "uid: " + dn.charAt(5));
    }
    theFirstRequestWaitsForTheOwner();
    try (RawClient job = clinic.rawAdmin()) {
      job.send(new LDAPMessage(1, replace(hosts.get(0), "uid", "left")));
      OwnerRequest held = first.join();
      job.pipeline(
          List.of(replace(hosts.get(1), attribute, value), replace(hosts.get(2), "uid", "other")));
      assertThat(job.read().getMessageID()).isEqualTo(3);

      held.runHere();

      assertThat(job.resultCodes(2)).containsExactly(0, 0);
    } finally {
      owner.route = OwnerRequest::runHere;
      admin.delete(rule);
      for (String dn : hosts) {
        admin.delete(dn);
      }
    }
  }

  @Test
  void aUniqueValueIsFreedBeforeItIsGivenAndOtherValuesPass() throws Exception {
    owner.route = OwnerRequest::runHere;
    admin.modify(user(4), set("mail", "desk@x"));
    theFirstRequestWaitsForTheOwner();
    try (RawClient job = clinic.rawAdmin()) {
      job.send(
          new LDAPMessage(
              1,
              new ModifyRequestProtocolOp(
                  user(4), List.of(set("mail", "left@x"), set("uidNumber", "44")))));
      OwnerRequest held = first.join();
      job.pipeline(
          List.of(
              replace(user(5), "mail", "DESK@x"),
              replace(user(6), "uidNumber", "9004"),
              replace(user(7), "mail", "left@x"),
              replace(user(8), "mail", "other@x")));
      assertThat(job.read().getMessageID()).isEqualTo(5);
      held.runHere();

      assertThat(job.resultCodes(4))
          .containsExactly(0, 0, 0, ResultCode.CONSTRAINT_VIOLATION_INT_VALUE);
    }
  }

  @Test
  void noneFollowsAWriteThatTheOwnerMayYetMake() throws Exception {
    try (RawClient job = clinic.rawAdmin()) {
      job.pipeline(
          List.of(
              replace(user(10), "mail", "first@x"),
              replace(user(10), "title", "follows"),
              replace(user(11), "title", "apart")));
      assertThat(job.resultCodes(1)).containsExactly(0);
      first.join().failed(true);
      assertThat(job.resultCodes(2))
          .containsExactly(ResultCode.TIME_LIMIT_EXCEEDED_INT_VALUE, UNAVAILABLE);

      job.pipeline(List.of(replace(user(10), "title", "sent after the answer")));
      assertThat(job.resultCodes(1)).containsExactly(0);
    }
  }

  private static void overtake(String dn) throws Exception {
    Thread.sleep(GIVING_UP_MILLIS);
    admin.modify(dn, set("title", "newer"));
  }

  private static Modification set(String attribute, String value) {
    return new Modification(ModificationType.REPLACE, attribute, value);
  }
}
