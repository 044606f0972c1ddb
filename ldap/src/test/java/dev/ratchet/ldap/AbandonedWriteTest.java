package dev.ratchet.ldap;

import static dev.ratchet.ldap.Clinic.BASE;
import static dev.ratchet.ldap.Clinic.user;
import static dev.ratchet.ldap.Expect.eventually;
import static dev.ratchet.ldap.RawClient.replace;
import static org.assertj.core.api.Assertions.assertThat;

import com.unboundid.asn1.ASN1OctetString;
import com.unboundid.ldap.protocol.AbandonRequestProtocolOp;
import com.unboundid.ldap.protocol.ExtendedRequestProtocolOp;
import com.unboundid.ldap.protocol.LDAPMessage;
import com.unboundid.ldap.protocol.UnbindRequestProtocolOp;
import com.unboundid.ldap.sdk.ResultCode;
import com.unboundid.ldap.sdk.SearchScope;
import dev.ratchet.ldap.message.Extensions;
import dev.ratchet.ldap.message.RequestControl;
import dev.ratchet.model.RunId;
import dev.ratchet.model.SessionToken;
import dev.ratchet.model.SessionWaiter;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class AbandonedWriteTest extends OneClinic {
  private static final int UNAVAILABLE = ResultCode.UNAVAILABLE_INT_VALUE;

  private static long leadMillis;

  @ParameterizedTest
  @ValueSource(strings = {"half-close", "unbind", "abandon", "pause"})
  void aWriteThatWaitsForItsStampIsRefusedAfter(String event) throws Exception {
    long usn = clinic.directory.appliedUsn();
    int submitted = clinic.replica.submitted.get();
    try (RawClient client = clinic.rawAdmin()) {
      clinic.replica.writeGate.acquire();
      client.pipeline(
          List.of(
              replace(user(1), "title", event),
              RawClient.setPassword(user(2), "a hashed password")));
      eventually(() -> clinic.replica.submitted.get() == submitted + 2);
      // Its answer shows that the server has read what it is sent with.
      LDAPMessage probe =
          new LDAPMessage(4, new ExtendedRequestProtocolOp(Extensions.WHO_AM_I, null));
      switch (event) {
        case "unbind" -> client.send(probe, new LDAPMessage(5, new UnbindRequestProtocolOp()));
        case "abandon" ->
            client.send(
                new LDAPMessage(5, new AbandonRequestProtocolOp(2)),
                new LDAPMessage(6, new AbandonRequestProtocolOp(3)),
                probe);
        case "pause" -> {
          pause();
          client.send(probe);
        }
        default -> {
          client.send(probe);
          client.socket.shutdownOutput();
        }
      }
      assertThat(client.read().getMessageID()).isEqualTo(4);
      clinic.letEveryThreadRead();
      clinic.replica.writeGate.release();
      assertThat(client.resultCodes(2)).containsOnly(UNAVAILABLE);
    } finally {
      clinic.replica.writeGate.drainPermits();
      clinic.replica.writeGate.release();
    }
    assertThat(clinic.directory.appliedUsn()).isEqualTo(usn);
  }

  @Test
  void whatLayUnreadDuringAPauseIsRefusedAndTheNextWriteIsSaved() throws Exception {
    int writes = 400;
    clinic.replica.holdsWaiters = true;
    byte[] token = new SessionToken(new RunId(2, 2), 99, 0).encode();
    try (RawClient client = clinic.rawAdmin();
        RawClient idle = clinic.rawAdmin()) {
      client.send(
          new LDAPMessage(
              1,
              replace(user(3), "title", "old"),
              new com.unboundid.ldap.sdk.Control(
                  RequestControl.SESSION.oid, true, new ASN1OctetString(token))));
      SessionWaiter waiter = clinic.replica.waiters.take();
      client.pipeline(
          IntStream.range(0, writes)
              .mapToObj(i -> replace(user(i), "l", "x".repeat(600)))
              .toList());
      pause();
      waiter.finish(true);
      assertThat(client.resultCodes(1 + writes)).containsOnly(UNAVAILABLE);
      clinic.letEveryThreadRead();
      for (RawClient after : List.of(client, idle)) {
        after.pipeline(List.of(replace(user(3), "title", "new")));
        assertThat(after.resultCodes(1)).containsOnly(0);
      }
    }
    assertThat(admin.search(BASE, SearchScope.SUB, "(l=*)").getEntryCount()).isZero();
  }

  /** One that no clock here shows. */
  private static void pause() {
    leadMillis += 60_000;
    clinic.security.pauses().changeMadeAt(System.currentTimeMillis() + leadMillis);
  }
}
