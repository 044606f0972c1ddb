package dev.ratchet.ldap;

import static dev.ratchet.ldap.Clinic.EVERYONE;
import static dev.ratchet.ldap.Clinic.user;
import static dev.ratchet.ldap.Expect.refused;
import static org.assertj.core.api.Assertions.assertThat;

import com.unboundid.ldap.sdk.LDAPConnection;
import com.unboundid.ldap.sdk.LDAPException;
import com.unboundid.ldap.sdk.LDAPResult;
import com.unboundid.ldap.sdk.ModifyRequest;
import com.unboundid.ldap.sdk.ResultCode;
import com.unboundid.ldap.sdk.controls.AssertionRequestControl;
import com.unboundid.ldap.sdk.controls.PostReadRequestControl;
import com.unboundid.ldap.sdk.controls.PostReadResponseControl;
import com.unboundid.ldif.LDIFException;
import dev.ratchet.model.OwnerRequest;
import dev.ratchet.write.request.ParsedWrite;
import dev.ratchet.write.request.ServerWrite;
import dev.ratchet.write.request.WriteOptions;
import dev.ratchet.write.request.WriteResult;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Which writes go to the owner, and what their clients get back. */
class ConditionalWriteTest extends OneClinic {
  private static final String INCREMENT = "increment: gidNumber|gidNumber: 1";

  private final ScriptedOwner owner = clinic.replica.owner();

  @BeforeEach
  void ownerIsElsewhere() {
    owner.route = owner::forward;
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      textBlock =
          """
          true;  1; increment: gidNumber|gidNumber: 1;
          true;  2; delete: gidNumber|gidNumber: 100|-|add: gidNumber|gidNumber: 7;
          true;  3; add: roomNumber|roomNumber: 8|-|delete: roomNumber|roomNumber: 8|-|add: roomNumber|roomNumber: 9;
          true;  4; replace: title|title: x; (gidNumber=100)
          true;  5; replace: title|title: x; (modifyTimestamp=*)
          false; 6; replace: gidNumber|gidNumber: 7;
          false; 7; delete: gidNumber|-|add: gidNumber|gidNumber: 7;
          true;  8; delete: sn|sn: Name8|-|add: sn|sn: Other;
          """)
  void onlyAWriteThatRestsOnASharedValueGoesToTheOwner(
      boolean goes, int user, String changes, String assertion) throws Exception {
    int before = owner.requests.get();

    admin.modify(modify(user(user), changes, assertion));

    assertThat(owner.requests.get() - before).isEqualTo(goes ? 1 : 0);
  }

  @ParameterizedTest
  @ValueSource(strings = {"uSNChanged", "modifyTimestamp"})
  void aServersOwnValueIsJudgedThereAndTheOwnerWrites(String attribute) throws Exception {
    ModifyRequest write = guardedBy(attribute);
    owner.route = request -> request.failed(false);
    refused(ResultCode.UNAVAILABLE, () -> admin.modify(write));
    owner.route = owner::forward;
    admin.modify(write);
    refused(ResultCode.ASSERTION_FAILED, () -> admin.modify(write));
  }

  @ParameterizedTest
  @ValueSource(strings = {"uSNChanged", "modifyTimestamp"})
  void itFailsIfTheOwnerHasAChangeThatWasNotJudged(String attribute) throws Exception {
    ModifyRequest rival = modify(EVERYONE, "replace: description|description: rival", null);
    assertThat(overtaken(guardedBy(attribute), rival)).isEqualTo(ResultCode.ASSERTION_FAILED);
  }

  @Test
  void aUniqueValueGoesToTheOwnerUnlessThatIsOutOfReach() throws Exception {
    admin.add(
        "dn: cn=mail,cn=config",
        "objectClass: ratchetUniqueRule",
        "ratchetAttribute: mail",
        "ratchetCheckAlone: TRUE");
    int before = owner.requests.get();
    admin.modify(modify(user(100), "replace: mail|mail: a@x", null));
    assertThat(owner.requests.get()).isEqualTo(before + 1);

    owner.route = OwnerRequest::turnedAway;
    refused(
        ResultCode.UNAVAILABLE,
        () -> admin.modify(modify(user(101), "replace: mail|mail: b@x", null)));

    CompletableFuture<OwnerRequest> watch = new CompletableFuture<>();
    owner.route =
        request -> {
          owner.route = watch::complete;
          request.failed(false);
        };
    admin.modify(modify(user(101), "replace: mail|mail: b@x", null));
    refused(
        ResultCode.CONSTRAINT_VIOLATION,
        () -> admin.modify(modify(user(102), "replace: mail|mail: b@x", null)));

    owner.route = owner::forward;
    owner.forward(watch.join());
    before = owner.requests.get();
    refused(
        ResultCode.CONSTRAINT_VIOLATION,
        () -> admin.modify(modify(user(102), "replace: mail|mail: a@x", null)));
    assertThat(owner.requests.get()).isEqualTo(before + 1);
  }

  @Test
  void butNotIfItStillHolds() throws Exception {
    String title = "replace: title|title: x";
    assertThat(
            overtaken(
                modify(user(9), title, "(&(sn=*)(!(usnchanged>=999999)))"),
                modify(user(9), title, null)))
        .isEqualTo(ResultCode.SUCCESS);
    refused(
        ResultCode.ASSERTION_FAILED,
        () -> admin.modify(modify(user(9), title, "(&(sn=x)(usnchanged>=1))")));
    refused(
        ResultCode.NO_SUCH_OBJECT, () -> admin.modify(modify(user(-1), title, "(usnchanged=1)")));
  }

  private ModifyRequest guardedBy(String attribute) throws Exception {
    String read = admin.getEntry(EVERYONE, attribute).getAttributeValue(attribute);
    return modify(
        EVERYONE, "replace: description|description: x", "(" + attribute + "=" + read + ")");
  }

  /** Saves the rival after the write's assertion is judged, and before the owner gets it. */
  private ResultCode overtaken(ModifyRequest write, ModifyRequest rival) throws Exception {
    BlockingQueue<OwnerRequest> trips = new LinkedBlockingQueue<>();
    owner.route = trips::add;
    try (LDAPConnection client = clinic.admin()) {
      var sent = client.asyncModify(write, null);
      owner.forward(trips.take());
      OwnerRequest judged = trips.take();
      admin.modify(rival);
      owner.route = owner::forward;
      owner.forward(judged);
      return sent.get().getResultCode();
    }
  }

  @Test
  void theOwnersAnswerComesBackWithItsControls() throws Exception {
    ModifyRequest increment = modify(user(20), INCREMENT, null);
    increment.addControl(new PostReadRequestControl("gidNumber"));

    LDAPResult result = admin.modify(increment);

    assertThat(PostReadResponseControl.get(result).getEntry().getAttributeValue("gidNumber"))
        .isEqualTo("101");
    refused(
        ResultCode.ASSERTION_FAILED,
        () -> admin.modify(modify(user(20), INCREMENT, "(gidNumber=100)")));
    assertThat(
            refused(
                    ResultCode.NO_SUCH_OBJECT,
                    () -> admin.modify(modify(user(-1), INCREMENT, null)))
                .getMatchedDN())
        .isEqualTo(Clinic.PEOPLE);
  }

  @Test
  void theOwnerHoldsACallerToItsOwnRights() throws Exception {
    try (LDAPConnection clerk = clinic.as(21)) {
      refused(
          ResultCode.INSUFFICIENT_ACCESS_RIGHTS,
          () -> clerk.modify(modify(user(22), INCREMENT, null)));
    }
    owner.route = request -> request.failed(false);
    try (LDAPConnection nobody = clinic.anonymous()) {
      refused(
          ResultCode.STRONG_AUTH_REQUIRED, () -> nobody.modify(modify(user(22), INCREMENT, null)));
    }
  }

  @Test
  void aSignInOutlivesItsOwnChangeOfPasswordAtTheOwner() throws Exception {
    try (LDAPConnection self = clinic.as(23)) {
      for (String password : new String[] {"a first new password", "a second new password"}) {
        self.modify(modify(user(23), "replace: userPassword|userPassword: " + password, "(sn=*)"));
      }
      assertThat(self.bind(user(23), "a second new password").getResultCode())
          .isEqualTo(ResultCode.SUCCESS);
    }
  }

  @Test
  void anOperatorsIncrementGoesToTheOwnerToo() throws Exception {
    int before = owner.requests.get();

    var increment =
        ParsedWrite.of(
            modify(user(26), INCREMENT, null).toLDIFChangeRecord(), clinic.directory.schema());
    var command = new ServerWrite.Command(increment, WriteOptions.NONE);

    WriteResult result = clinic.security.route().submit(clinic.security.operator(), command).join();

    assertThat(result.saved()).isTrue();
    assertThat(owner.requests.get()).isEqualTo(before + 1);
    assertThat(admin.getEntry(user(26)).getAttributeValue("gidNumber")).isEqualTo("101");
  }

  @Test
  void noSuccessIsGivenBeforeThisSiteShowsTheWrite() {
    clinic.replica.commonUsn = clinic.directory.appliedUsn();
    try {
      LDAPException unknown =
          refused(
              ResultCode.TIME_LIMIT_EXCEEDED,
              () -> admin.modify(modify(user(27), INCREMENT, null)));
      assertThat(unknown).hasMessageContaining("does not show the write yet");
    } finally {
      clinic.replica.commonUsn = Long.MAX_VALUE;
    }
  }

  @Test
  void anOrderToOpenForReadsAcknowledgesNoForwardedWrite() {
    clinic.replica.openedForReads = true;
    try {
      LDAPException unknown =
          refused(
              ResultCode.TIME_LIMIT_EXCEEDED,
              () -> admin.modify(modify(user(27), INCREMENT, null)));
      assertThat(unknown).hasMessageContaining("does not show the write yet");
    } finally {
      clinic.replica.openedForReads = false;
    }
  }

  @Test
  void theOwnerAwaitsTheEarlierWritesOfAPipeline() throws Exception {
    CompletableFuture<OwnerRequest> waiting = new CompletableFuture<>();
    owner.route = waiting::complete;
    clinic.replica.holdsWaiters = true;
    clinic.replica.showTogether(2);
    try (LDAPConnection client = clinic.admin()) {
      var _ = client.asyncModify(modify(user(28), "replace: gidNumber|gidNumber: 500", null), null);
      var increment = client.asyncModify(modify(user(28), INCREMENT, "(gidNumber=500)"), null);
      owner.forward(waiting.join());
      Expect.eventually(() -> !clinic.replica.waiters.isEmpty());

      admin.modify(modify(user(29), "replace: title|title: x", null));
      clinic.replica.waiters.remove().finish(true);

      assertThat(increment.get().getResultCode()).isEqualTo(ResultCode.SUCCESS);
      assertThat(client.getEntry(user(28)).getAttributeValue("gidNumber")).isEqualTo("501");
    } finally {
      clinic.replica.holdsWaiters = false;
    }
  }

  @Test
  void aSwapAwaitsWhatOtherClientsOfItsServerHaveWritten() throws Exception {
    CompletableFuture<OwnerRequest> waiting = new CompletableFuture<>();
    owner.route = waiting::complete;
    clinic.replica.holdsWaiters = true;
    try (LDAPConnection client = clinic.admin();
        LDAPConnection editor = clinic.admin()) {
      clinic.replica.showTogether(2);
      long before = clinic.writer.lastStampedUsn();
      var _ = client.asyncModify(modify(user(40), "replace: sn|sn: Plain", null), null);
      Expect.eventually(() -> clinic.writer.lastStampedUsn() > before);
      var swap =
          editor.asyncModify(modify(user(40), "delete: sn|sn: Name40|-|add: sn|sn: x", null), null);
      owner.forward(waiting.join());
      Expect.eventually(() -> !clinic.replica.waiters.isEmpty());

      admin.modify(modify(user(41), "replace: title|title: x", null));
      clinic.replica.waiters.remove().finish(true);

      assertThat(swap.get().getResultCode()).isEqualTo(ResultCode.NO_SUCH_ATTRIBUTE);
    } finally {
      clinic.replica.holdsWaiters = false;
    }
  }

  @Test
  void aRefusalIsToldFromAnUnknownOutcome() {
    owner.route = request -> request.failed(false);
    refused(ResultCode.UNAVAILABLE, () -> admin.modify(modify(user(24), INCREMENT, null)));
    owner.route = request -> request.failed(true);
    refused(ResultCode.TIME_LIMIT_EXCEEDED, () -> admin.modify(modify(user(24), INCREMENT, null)));
  }

  @Test
  void aWriteThatIsAbandonedWhileTheOwnerIsSoughtIsNotSent() throws Exception {
    CompletableFuture<OwnerRequest> waiting = new CompletableFuture<>();
    owner.route = waiting::complete;
    try (LDAPConnection client = clinic.admin()) {
      var id = client.asyncModify(modify(user(25), INCREMENT, null), null);
      OwnerRequest request = waiting.join();
      client.abandon(id);

      Expect.eventually(() -> request.encode() == null);
      request.failed(false);
    }
  }

  private static ModifyRequest modify(String dn, String changes, String assertion)
      throws LDIFException, LDAPException {
    ModifyRequest request =
        new ModifyRequest(("dn: " + dn + "|changetype: modify|" + changes).split("\\|", -1));
    if (assertion != null) {
      request.addControl(new AssertionRequestControl(assertion));
    }
    return request;
  }
}
