package dev.ratchet.ldap;

import static dev.ratchet.ldap.Clinic.BASE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.unboundid.asn1.ASN1OctetString;
import com.unboundid.ldap.sdk.Control;
import com.unboundid.ldap.sdk.DeleteRequest;
import com.unboundid.ldap.sdk.LDAPConnection;
import com.unboundid.ldap.sdk.LDAPException;
import com.unboundid.ldap.sdk.ResultCode;
import com.unboundid.ldap.sdk.SearchRequest;
import com.unboundid.ldap.sdk.SearchResult;
import com.unboundid.ldap.sdk.SearchResultEntry;
import com.unboundid.ldap.sdk.SearchScope;
import com.unboundid.ldap.sdk.controls.SimplePagedResultsControl;
import com.unboundid.ldap.sdk.controls.SubtreeDeleteRequestControl;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

class ShowDeletedTest extends OneClinic {
  private static final String OID = "1.2.840.113556.1.4.417";
  private static final String WARD = "ou=ward," + BASE;
  private static final String CLOSED = "ou=closed," + BASE;
  private static final String ANN = "uid=ann," + WARD;
  private static final String BOB = "uid=bob," + WARD;
  private static final String EVE = "uid=eve," + CLOSED;
  private static final int READER = 1;

  private static long usnBefore;

  @BeforeAll
  static void deleteSome() throws Exception {
    for (String unit : List.of(WARD, CLOSED)) {
      admin.add("dn: " + unit, "objectClass: organizationalUnit");
    }
    for (String person : List.of(ANN, BOB, EVE)) {
      admin.add(
          "dn: " + person,
          "objectClass: inetOrgPerson",
          "cn: x",
          "sn: x",
          "userPassword: hush4711");
    }
    admin.add(
        "dn: cn=readers,cn=config",
        "objectClass: ratchetAccessRule",
        "ratchetRole: reader",
        "member: " + Clinic.user(READER));
    admin.add("dn: cn=closed,cn=config", "objectClass: ratchetReadRule", "ratchetScope: " + CLOSED);
    usnBefore = admin.getRootDSE().getAttributeValueAsLong("highestCommittedUSN");
    admin.delete(ANN);
    DeleteRequest tree = new DeleteRequest(CLOSED);
    tree.addControl(new SubtreeDeleteRequestControl());
    admin.delete(tree);
  }

  @Test
  void deletedEntriesFollowTheLiveOnesInScope() throws LDAPException {
    assertThat(names(search(admin, WARD, SearchScope.SUB, "(&)"))).containsExactly(WARD, BOB, ANN);
    assertThat(names(search(admin, BASE, SearchScope.ONE, "(isDeleted=TRUE)")))
        .containsExactly(CLOSED);
    assertThat(names(search(admin, CLOSED, SearchScope.ONE, "(&)"))).containsExactly(EVE);
    assertThat(admin.search(BASE, SearchScope.SUB, "(isDeleted=TRUE)").getEntryCount()).isZero();
  }

  @Test
  void aDeletedEntryKeepsAllButItsSecrets() throws LDAPException {
    SearchResultEntry ann = search(admin, ANN, SearchScope.BASE, "(&)").getSearchEntry(ANN);
    assertThat(ann.getAttributeValue("isDeleted")).isEqualTo("TRUE");
    assertThat(ann.getAttributeValue("sn")).isEqualTo("x");
    assertThat(ann.hasAttribute("entryUUID")).isTrue();
    assertThat(ann.hasAttribute("userPassword")).isFalse();
    assertThat(names(search(admin, ANN, SearchScope.BASE, "(userPassword=*)"))).isEmpty();
  }

  @Test
  void aPollByNumberFindsTheDeletes() throws LDAPException {
    assertThat(names(search(admin, BASE, SearchScope.SUB, "(uSNChanged>=" + (usnBefore + 1) + ")")))
        .containsExactlyInAnyOrder(ANN, CLOSED, EVE);
  }

  @Test
  void pagesMissAndRepeatNothing() throws LDAPException {
    List<String> found = new ArrayList<>();
    ASN1OctetString cookie = null;
    do {
      SearchResult page =
          search(admin, BASE, SearchScope.SUB, "(sn=x)", new SimplePagedResultsControl(1, cookie));
      found.addAll(names(page));
      cookie = SimplePagedResultsControl.get(page).getCookie();
    } while (cookie.getValueLength() > 0);
    assertThat(found).containsExactlyInAnyOrder(ANN, BOB, EVE);
  }

  @Test
  void theNextPageNeedsTheRoleToo() throws Exception {
    admin.add(
        "dn: cn=brief,cn=config",
        "objectClass: ratchetAccessRule",
        "ratchetRole: reader",
        "member: " + Clinic.user(3));
    try (LDAPConnection reader = clinic.as(3)) {
      SearchResult first =
          search(reader, WARD, SearchScope.SUB, "(&)", new SimplePagedResultsControl(1));
      admin.delete("cn=brief,cn=config");
      Control next =
          new SimplePagedResultsControl(9, SimplePagedResultsControl.get(first).getCookie());
      assertThatThrownBy(() -> search(reader, WARD, SearchScope.SUB, "(&)", next))
          .hasFieldOrPropertyWithValue("resultCode", ResultCode.INSUFFICIENT_ACCESS_RIGHTS);
    }
  }

  @Test
  void theRoleAndTheReadRulesHold() throws LDAPException {
    try (LDAPConnection reader = clinic.as(READER);
        LDAPConnection other = clinic.as(2)) {
      assertThat(names(search(reader, BASE, SearchScope.SUB, "(isDeleted=TRUE)")))
          .containsExactly(ANN);
      assertThatThrownBy(() -> search(reader, EVE, SearchScope.BASE, "(&)"))
          .hasFieldOrPropertyWithValue("resultCode", ResultCode.NO_SUCH_OBJECT);
      assertThatThrownBy(() -> search(other, WARD, SearchScope.SUB, "(&)"))
          .hasFieldOrPropertyWithValue("resultCode", ResultCode.INSUFFICIENT_ACCESS_RIGHTS);
      SearchRequest optional = new SearchRequest(WARD, SearchScope.ONE, "(&)");
      optional.addControl(new Control(OID));
      assertThat(names(other.search(optional))).containsExactly(BOB);
    }
  }

  static SearchResult search(
      LDAPConnection client, String base, SearchScope scope, String filter, Control... more)
      throws LDAPException {
    SearchRequest request = new SearchRequest(base, scope, filter, "*", "+");
    request.addControl(new Control(OID, true));
    request.addControls(more);
    return client.search(request);
  }

  private static List<String> names(SearchResult result) {
    return result.getSearchEntries().stream().map(SearchResultEntry::getDN).toList();
  }
}
