package dev.ratchet.ldap;

import static dev.ratchet.ldap.Clinic.user;
import static org.assertj.core.api.Assertions.assertThat;

import com.unboundid.asn1.ASN1OctetString;
import com.unboundid.ldap.protocol.LDAPMessage;
import com.unboundid.ldap.protocol.ProtocolOp;
import com.unboundid.ldap.sdk.Attribute;
import com.unboundid.ldap.sdk.Control;
import com.unboundid.ldap.sdk.Modification;
import com.unboundid.ldap.sdk.ModificationType;
import dev.ratchet.ldap.message.RequestControl;
import dev.ratchet.model.SessionToken;
import dev.ratchet.model.SessionWaiter;
import java.util.List;
import org.junit.jupiter.api.Test;

/** No answer in a pipeline takes its client back behind an earlier one. */
class AnswerOrderTest extends OneClinic {
  @Test
  void aNewerEntryDoesNotPassOneThatWaitsForTheSite() throws Exception {
    ProtocolOp lookup = RawClient.search(Clinic.BASE, "(uid=u1)", "title");
    try (RawClient reader = clinic.rawAdmin()) {
      clinic.replica.commonUsn = clinic.directory.seenUsn();
      clinic.replica.holdsCommon = true;
      setTitle("older");
      reader.send(new LDAPMessage(2, lookup));
      SessionWaiter site = clinic.replica.waiters.take();
      clinic.replica.commonUsn = Long.MAX_VALUE;
      setTitle("newer");
      reader.send(new LDAPMessage(3, lookup));
      clinic.letEveryThreadRead();
      site.finish(true);

      for (String title : List.of("older", "newer")) {
        assertThat(reader.read().getSearchResultEntryProtocolOp().getAttributes())
            .containsExactly(new Attribute("title", title));
        assertThat(reader.resultCodes(1)).containsExactly(0);
      }
    } finally {
      clinic.replica.holdsCommon = false;
    }
  }

  @Test
  void anEarlyRefusalsTokenIncludesTheWriteBeforeIt() throws Exception {
    long before = clinic.directory.seenUsn();
    Control session =
        new Control(
            RequestControl.SESSION.oid,
            false,
            new ASN1OctetString(clinic.replica.sessionToken(before).encode()));
    try (RawClient client = clinic.rawAdmin()) {
      client.send(
          new LDAPMessage(2, RawClient.replace(user(2), "title", "new"), session),
          new LDAPMessage(
              3, RawClient.search(Clinic.BASE, "(uid=u2)"), session, new Control("1.2.3", true)));
      assertThat(client.resultCodes(1)).containsExactly(0);

      byte[] token = client.read().getControls().getFirst().getValue().getValue();
      assertThat(SessionToken.decode(token).usn()).isGreaterThan(before);
    }
  }

  private static void setTitle(String title) throws Exception {
    admin.modify(user(1), new Modification(ModificationType.REPLACE, "title", title));
  }
}
