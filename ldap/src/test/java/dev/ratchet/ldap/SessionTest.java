package dev.ratchet.ldap;

import static dev.ratchet.ldap.Clinic.ADMIN;
import static dev.ratchet.ldap.Clinic.ADMIN_PASSWORD;
import static dev.ratchet.ldap.Clinic.BASE;
import static dev.ratchet.ldap.Clinic.PEOPLE;
import static dev.ratchet.ldap.Clinic.USERS;
import static dev.ratchet.ldap.Clinic.user;
import static dev.ratchet.ldap.Expect.refused;
import static org.assertj.core.api.Assertions.assertThat;

import com.unboundid.asn1.ASN1OctetString;
import com.unboundid.ldap.protocol.AbandonRequestProtocolOp;
import com.unboundid.ldap.protocol.BindRequestProtocolOp;
import com.unboundid.ldap.protocol.LDAPMessage;
import com.unboundid.ldap.protocol.ProtocolOp;
import com.unboundid.ldap.protocol.UnbindRequestProtocolOp;
import com.unboundid.ldap.sdk.Attribute;
import com.unboundid.ldap.sdk.Control;
import com.unboundid.ldap.sdk.Modification;
import com.unboundid.ldap.sdk.ModificationType;
import com.unboundid.ldap.sdk.ModifyRequest;
import com.unboundid.ldap.sdk.ResultCode;
import com.unboundid.ldap.sdk.SearchRequest;
import com.unboundid.ldap.sdk.SearchResult;
import com.unboundid.ldap.sdk.SearchScope;
import com.unboundid.ldap.sdk.controls.ServerSideSortRequestControl;
import com.unboundid.ldap.sdk.controls.SimplePagedResultsControl;
import com.unboundid.ldap.sdk.controls.SortKey;
import dev.ratchet.ldap.message.RequestKind;
import dev.ratchet.model.RunId;
import dev.ratchet.model.SessionToken;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SessionTest extends OneClinic {
  private static final String SESSION_OID = "2.25.258854369757153658730409660556979111903.1";

  @Test
  void pipelinedReadsSeeTheWritesBeforeThem() throws Exception {
    List<LDAPMessage> requests = new ArrayList<>();
    requests.add(new LDAPMessage(1, new BindRequestProtocolOp(ADMIN, ADMIN_PASSWORD)));
    for (int i = 1; i <= 300; i++) {
      requests.add(new LDAPMessage(2 * i, setTitle(1, "title " + i)));
      requests.add(new LDAPMessage(2 * i + 1, RawClient.search(BASE, "(uid=u1)", "title")));
    }
    try (RawClient client = clinic.raw()) {
      client.send(requests.toArray(new LDAPMessage[0]));
      assertThat(client.read().getBindResponseProtocolOp().getResultCode()).isZero();
      for (int i = 1; i <= 300; i++) {
        assertThat(client.read().getModifyResponseProtocolOp().getResultCode()).isZero();
        assertThat(client.read().getSearchResultEntryProtocolOp().getAttributes())
            .containsExactly(new Attribute("title", "title " + i));
        assertThat(client.read().getSearchResultDoneProtocolOp().getResultCode()).isZero();
      }
    }
  }

  @Test
  void aLaterPageShowsWhatTheSessionWroteMeanwhile() throws Exception {
    SearchRequest request =
        new SearchRequest(BASE, SearchScope.SUB, "(|(uid=u11)(uid=u12)(uid=u13))", "title");
    request.setControls(new SimplePagedResultsControl(1));
    ASN1OctetString cookie = SimplePagedResultsControl.get(admin.search(request)).getCookie();
    for (int i = 11; i <= 13; i++) {
      admin.modify(user(i), new Modification(ModificationType.REPLACE, "title", "new"));
    }
    request.setControls(new SimplePagedResultsControl(5, cookie));
    assertThat(admin.search(request).getSearchEntries())
        .hasSize(2)
        .allMatch(entry -> entry.hasAttributeValue("title", "new"));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void pagesLoseNothingWhenTheirBaseIsRenamed(boolean sorted) throws Exception {
    String ward = "ou=ward-" + sorted + "," + BASE;
    admin.add(ward, new Attribute("objectClass", "organizationalUnit"));
    for (int i = 1; i <= 5; i++) {
      admin.add("cn=bed-" + i + "," + ward, new Attribute("objectClass", "device"));
    }
    SearchRequest request = new SearchRequest(ward, SearchScope.ONE, "(cn=*)", "cn");
    if (sorted) {
      request.addControl(new ServerSideSortRequestControl(true, new SortKey("cn")));
    }
    SearchRequest rest = request.duplicate();
    request.addControl(new SimplePagedResultsControl(2));
    SearchResult first = admin.search(request);

    admin.modifyDN(ward, "ou=moved-" + sorted, true);
    rest.addControl(
        new SimplePagedResultsControl(5, SimplePagedResultsControl.get(first).getCookie()));
    var later = admin.search(rest).getSearchEntries();

    assertThat(later).allMatch(entry -> entry.getDN().endsWith("ou=moved-" + sorted + "," + BASE));
    assertThat(Stream.concat(first.getSearchEntries().stream(), later.stream()))
        .map(entry -> entry.getAttributeValue("cn"))
        .containsExactlyInAnyOrder("bed-1", "bed-2", "bed-3", "bed-4", "bed-5");
  }

  @Test
  void anAbandonedRequestIsNeverAnswered() throws Exception {
    try (RawClient client = clinic.rawAdmin()) {
      client.send(
          new LDAPMessage(2, RawClient.search(BASE, "(&)")),
          new LDAPMessage(3, new AbandonRequestProtocolOp(2)),
          new LDAPMessage(4, RawClient.search(BASE, "(uid=nobody)")),
          new LDAPMessage(5, new UnbindRequestProtocolOp()));
      assertThat(client.read().getMessageID()).isEqualTo(4);
      assertThat(client.read()).isNull();
    }
  }

  @Test
  void aQuickSearchOvertakesLongOnesWhichCanBeAbandoned() throws Exception {
    int longOnes = 10;
    try (RawClient client = clinic.rawAdmin()) {
      for (int id = 1; id <= longOnes; id++) {
        client.send(new LDAPMessage(id, RawClient.search(BASE, "(&)")));
      }
      client.send(new LDAPMessage(20, RawClient.search(BASE, "(uid=nobody)")));
      int entries = 0;
      while (client.read().getMessageID() != 20) {
        entries++;
      }
      for (int id = 1; id <= longOnes; id++) {
        client.send(new LDAPMessage(21, new AbandonRequestProtocolOp(id)));
      }
      client.send(new LDAPMessage(22, new BindRequestProtocolOp("", "")));
      while (client.read().getMessageID() != 22) {
        entries++;
      }
      assertThat(entries).isLessThan(longOnes * USERS / 2);
    }
  }

  @Test
  void aClientThatStopsReadingHoldsUpOnlyItself() throws Exception {
    int searches = 20;
    long before = clinic.server.metrics().latency(RequestKind.SEARCH).count();
    try (RawClient slow = clinic.rawAdmin()) {
      for (int id = 1; id <= searches; id++) {
        slow.send(new LDAPMessage(id, RawClient.search(PEOPLE, "(uid=*)")));
      }
      Thread.sleep(500);
      assertThat(admin.getEntry(user(2))).isNotNull();
      assertThat(clinic.server.metrics().latency(RequestKind.SEARCH).count() - before)
          .isLessThan(searches / 2);
      int entries = 0;
      for (int done = 0; done < searches; ) {
        if (slow.read().getProtocolOpType() == LDAPMessage.PROTOCOL_OP_TYPE_SEARCH_RESULT_DONE) {
          done++;
        } else {
          entries++;
        }
      }
      assertThat(entries).isEqualTo(searches * USERS);
    }
  }

  @Test
  void requestsMayArriveAByteAtATimeAndBeFollowedByAHalfClose() throws Exception {
    try (RawClient client = clinic.rawAdmin()) {
      for (byte next : new LDAPMessage(2, setTitle(3, "x".repeat(200))).encode().encode()) {
        client.send(new byte[] {next});
      }
      assertThat(client.read().getModifyResponseProtocolOp().getResultCode()).isZero();
      client.send(new LDAPMessage(3, RawClient.search(BASE, "(uid=nobody)")));
      client.socket.shutdownOutput();
      assertThat(client.read().getSearchResultDoneProtocolOp().getResultCode()).isZero();
      assertThat(client.read()).isNull();
    }
  }

  @Test
  void aWritesTokenCoversTheWrite() throws Exception {
    ModifyRequest request =
        new ModifyRequest(user(4), new Modification(ModificationType.REPLACE, "title", "x"));
    request.addControl(new Control(SESSION_OID, true));
    byte[] token = admin.modify(request).getResponseControl(SESSION_OID).getValue().getValue();
    assertThat(SessionToken.decode(token).usn())
        .isGreaterThanOrEqualTo(admin.getEntry(user(4), "+").getAttributeValueAsLong("uSNChanged"));
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aTokenFromElsewhereWaitsAndIsNeverTakenBack(boolean caughtUp) throws Exception {
    clinic.replica.holdsWaiters = true;
    byte[] token = new SessionToken(new RunId(2, 2), 99, 0).encode();
    Control control = new Control(SESSION_OID, true, new ASN1OctetString(token));
    try (RawClient client = clinic.rawAdmin()) {
      client.send(
          new LDAPMessage(2, RawClient.search(BASE, "(uid=nobody)"), control),
          new LDAPMessage(3, RawClient.search(BASE, "(uid=nobody)")));
      clinic.replica.waiters.take().finish(caughtUp);
      LDAPMessage done = client.read();
      assertThat(done.getMessageID()).isEqualTo(2);
      assertThat(done.getSearchResultDoneProtocolOp().getResultCode()).isEqualTo(caughtUp ? 0 : 51);
      assertThat(SessionToken.decode(done.getControls().getFirst().getValue().getValue()).run())
          .isEqualTo(caughtUp ? LoneReplica.RUN : new RunId(2, 2));
      assertThat(client.read().getMessageID()).isEqualTo(3);
    }
  }

  @Test
  void onlyAnOwnTokenThatTheStoreHasAppliedNeedsNoWait() throws Exception {
    ModifyRequest write =
        new ModifyRequest(user(4), new Modification(ModificationType.REPLACE, "title", "y"));
    write.addControl(new Control(SESSION_OID, true));
    byte[] token = admin.modify(write).getResponseControl(SESSION_OID).getValue().getValue();
    long usn = SessionToken.decode(token).usn();
    clinic.replica.holdsWaiters = false;
    assertThat(admin.search(withToken(LoneReplica.RUN, usn)).getEntryCount()).isEqualTo(1);
    refused(ResultCode.BUSY, () -> admin.search(withToken(LoneReplica.RUN, usn + 1)));
    refused(ResultCode.BUSY, () -> admin.search(withToken(new RunId(2, 2), usn)));
  }

  private static SearchRequest withToken(RunId run, long usn) throws Exception {
    SearchRequest request = new SearchRequest(BASE, SearchScope.BASE, "(&)");
    byte[] token = new SessionToken(run, usn, 0).encode();
    request.addControl(new Control(SESSION_OID, true, new ASN1OctetString(token)));
    return request;
  }

  @Test
  void withoutItsLeaseTheServerCatchesUpBeforeItAnswers() throws Exception {
    ProtocolOp search = RawClient.search(BASE, "(uid=nobody)");
    try (RawClient client = clinic.rawAdmin()) {
      clinic.replica.current = false;
      client.pipeline(List.of(search, search));
      clinic.replica.waiters.take().finish(true);
      assertThat(client.resultCodes(2)).containsExactly(0, 0);
      client.pipeline(List.of(search));
      clinic.replica.waiters.take().finish(false);
      assertThat(client.resultCodes(1)).containsExactly(ResultCode.BUSY_INT_VALUE);
    } finally {
      clinic.replica.current = true;
    }
  }

  @Test
  void aMadeUpTokenIsRefused() throws Exception {
    SearchRequest request = new SearchRequest(BASE, SearchScope.BASE, "(&)");
    request.addControl(new Control(SESSION_OID, false, new ASN1OctetString("nonsense")));
    assertThat(refused(ResultCode.PROTOCOL_ERROR, () -> admin.search(request)))
        .hasMessageContaining("session token");
  }

  private static ProtocolOp setTitle(int user, String title) {
    return RawClient.replace(user(user), "title", title);
  }
}
