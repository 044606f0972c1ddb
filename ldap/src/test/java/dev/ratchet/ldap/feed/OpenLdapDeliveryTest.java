package dev.ratchet.ldap.feed;

import static dev.ratchet.ldap.Clinic.BASE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;

import com.unboundid.asn1.ASN1OctetString;
import com.unboundid.ldap.sdk.IntermediateResponse;
import com.unboundid.ldap.sdk.IntermediateResponseListener;
import com.unboundid.ldap.sdk.LDAPConnection;
import com.unboundid.ldap.sdk.LDAPException;
import com.unboundid.ldap.sdk.LDAPRuntimeException;
import com.unboundid.ldap.sdk.LDAPSearchException;
import com.unboundid.ldap.sdk.ResultCode;
import com.unboundid.ldap.sdk.SearchRequest;
import com.unboundid.ldap.sdk.SearchResultEntry;
import com.unboundid.ldap.sdk.SearchResultListener;
import com.unboundid.ldap.sdk.SearchResultReference;
import com.unboundid.ldap.sdk.SearchScope;
import com.unboundid.ldap.sdk.controls.ContentSyncDoneControl;
import com.unboundid.ldap.sdk.controls.ContentSyncInfoIntermediateResponse;
import com.unboundid.ldap.sdk.controls.ContentSyncRequestControl;
import com.unboundid.ldap.sdk.controls.ContentSyncRequestMode;
import dev.ratchet.ldap.Clinic;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The messages that an OpenLDAP consumer gets when a round is overtaken or cut short. */
class OpenLdapDeliveryTest {
  private static final String TOP = "ou=top," + BASE;
  private static final String WARD = "ou=ward," + TOP;

  @TempDir Path home;
  @AutoClose Clinic clinic;
  @AutoClose LDAPConnection admin;
  @AutoClose LDAPConnection connection;
  private final Consumer consumer = new Consumer();

  private final class Consumer implements SearchResultListener, IntermediateResponseListener {
    final List<SearchResultEntry> entries = new ArrayList<>();
    String cookie = "rid=001";
    String filter = "(objectClass=*)";
    boolean renamesAtFirstEntry;

    void visit(int sizeLimit) throws LDAPException {
      entries.clear();
      SearchRequest request = new SearchRequest(this, TOP, SearchScope.SUB, filter, "*", "+");
      request.setSizeLimit(sizeLimit);
      request.addControl(
          new ContentSyncRequestControl(
              ContentSyncRequestMode.REFRESH_ONLY, new ASN1OctetString(cookie), false));
      request.setIntermediateResponseListener(this);
      try {
        store(ContentSyncDoneControl.get(connection.search(request)).getCookie());
      } catch (LDAPSearchException cutShort) {
        if (!cutShort.getResultCode().equals(ResultCode.SIZE_LIMIT_EXCEEDED)) {
          throw cutShort;
        }
      }
    }

    void store(ASN1OctetString given) {
      cookie = given.stringValue().replace("rid=000", "rid=001");
    }

    @Override
    public void searchEntryReturned(SearchResultEntry entry) {
      entries.add(entry);
      try {
        if (renamesAtFirstEntry && entries.size() == 1) {
          admin.modifyDN(WARD, "ou=moved", true);
        }
      } catch (LDAPException e) {
        throw new LDAPRuntimeException(e);
      }
    }

    @Override
    public void searchReferenceReturned(SearchResultReference reference) {}

    @Override
    public void intermediateResponseReturned(IntermediateResponse response) {
      try {
        var info = ContentSyncInfoIntermediateResponse.decode(response);
        if (info.getEntryUUIDs() == null) {
          store(info.getCookie());
        }
      } catch (LDAPException e) {
        throw new LDAPRuntimeException(e);
      }
    }
  }

  @BeforeEach
  void start() throws Exception {
    clinic = new Clinic(home);
    admin = clinic.admin();
    connection = clinic.admin();
    admin.add("dn: " + TOP, "objectClass: organizationalUnit");
    admin.add("dn: " + WARD, "objectClass: organizationalUnit");
    consumer.visit(0);
  }

  @Test
  void evenAnAdministratorsConsumerFollowsAPolicyThatAsksForCodes() throws Exception {
    String ann = "cn=ann," + WARD;
    admin.add("dn: " + ann, "objectClass: person", "sn: Lee", "userPassword: a-password");
    consumer.visit(0);
    admin.add("dn: cn=codes,cn=config", "objectClass: ratchetPolicy", "member: " + ann);
    for (String asks : List.of("TRUE", "FALSE")) {
      admin.modify(
          "dn: cn=codes,cn=config",
          "changetype: modify",
          "replace: ratchetNeedsCode",
          "ratchetNeedsCode: " + asks);
      consumer.visit(0);
      assertThat(consumer.entries)
          .filteredOn(entry -> entry.getDN().equals(ann))
          .last()
          .matches(entry -> entry.hasAttribute("userPassword") == asks.equals("FALSE"));
    }
  }

  @Test
  void aChildNeverOvertakesItsParentsRename() throws Exception {
    // More than the sockets hold, so that the round waits for the rename.
    addPeople(60, "x".repeat(500_000));
    consumer.renamesAtFirstEntry = true;
    consumer.visit(0);
    assertThat(consumer.entries)
        .map(SearchResultEntry::getDN)
        .filteredOn(dn -> dn.endsWith("ou=moved," + TOP))
        .hasSizeGreaterThan(1)
        .startsWith("ou=moved," + TOP);
  }

  @Test
  void aServerWhoseClockIsBehindCanPassTheEntriesOfARoundThatWasCutShort() throws Exception {
    Instant old = Instant.now().minus(Duration.ofHours(2));
    consumer.store(new ASN1OctetString(FeedCookie.decode(consumer.cookie).encode(old)));
    addPeople(3, "x");
    consumer.visit(2);

    Instant stored = FeedCookie.timeOf(consumer.cookie);
    assertThat(consumer.entries)
        .map(entry -> FeedCookie.timeOf(entry.getAttributeValue("entryCSN")))
        .hasSize(2)
        .allMatch(time -> time.isAfter(stored) && time.isBefore(stored.plusMillis(1)));

    Instant ahead = Instant.now().plus(Duration.ofHours(2));
    consumer.store(new ASN1OctetString(FeedCookie.decode(consumer.cookie).encode(ahead)));
    consumer.visit(0);
    assertThat(consumer.entries)
        .hasSize(3)
        .map(entry -> FeedCookie.timeOf(entry.getAttributeValue("entryCSN")))
        .allMatch(time -> time.isAfter(ahead.plusMillis(100)));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "(|(ou=*)(memberOf=cn=vpn,o=h))",
        "(!(nsAccountLock=TRUE))",
        "(gecos=José*)",
        "(manager:1.2.840.113556.1.4.1941:=cn=boss,o=h)"
      })
  void aFilterThatItsCopyCannotAnswerIsRefused(String filter) {
    consumer.filter = filter;
    assertThatExceptionOfType(LDAPException.class)
        .isThrownBy(() -> consumer.visit(0))
        .matches(refusal -> refusal.getResultCode().equals(ResultCode.UNWILLING_TO_PERFORM));
  }

  @Test
  void aFilterOnStoredValuesAndOnNamesIsServed() throws Exception {
    consumer.filter = "(&(ou=*)(!(entryDN:dnSubtreeMatch:=" + WARD + ")))";
    consumer.visit(0);
    assertThat(consumer.entries).map(SearchResultEntry::getDN).containsOnly(TOP);
  }

  @Test
  void anEntryOnAShelfHasNoPassword() throws Exception {
    admin.add("dn: cn=old," + WARD, "objectClass: person", "sn: p", "userPassword: a long one");
    admin.modifyDN("cn=old," + WARD, "cn=new", true);
    consumer.visit(0);
    assertThat(consumer.entries)
        .filteredOn(entry -> entry.hasAttribute("sn"))
        .anyMatch(entry -> !entry.getDN().endsWith(WARD))
        .allMatch(entry -> entry.hasAttribute("userPassword") == entry.getDN().endsWith(WARD));
  }

  @Test
  void aRoundThatIsCutWithShelvesOpenIsFollowedByTheWholeResult() throws Exception {
    addPeople(3, "x");
    consumer.visit(0);
    admin.modifyDN("cn=p0," + WARD, "cn=q0", true);
    admin.modifyDN("cn=p1," + WARD, "cn=q1", true);
    consumer.visit(1);
    consumer.visit(0);
    assertThat(consumer.entries).map(SearchResultEntry::getDN).contains("cn=p2," + WARD);
    consumer.visit(0);
    assertThat(consumer.entries).isEmpty();
  }

  private void addPeople(int count, String description) throws Exception {
    for (int i = 0; i < count; i++) {
      admin.add(
          "dn: cn=p" + i + "," + WARD,
          "objectClass: person",
          "sn: p",
          "description: " + description);
    }
  }
}
