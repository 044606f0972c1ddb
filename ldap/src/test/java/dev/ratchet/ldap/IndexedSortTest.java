package dev.ratchet.ldap;

import static org.assertj.core.api.Assertions.assertThat;

import com.unboundid.asn1.ASN1OctetString;
import com.unboundid.ldap.sdk.LDAPConnection;
import com.unboundid.ldap.sdk.LDAPException;
import com.unboundid.ldap.sdk.Modification;
import com.unboundid.ldap.sdk.ModificationType;
import com.unboundid.ldap.sdk.SearchRequest;
import com.unboundid.ldap.sdk.SearchResult;
import com.unboundid.ldap.sdk.SearchResultEntry;
import com.unboundid.ldap.sdk.SearchScope;
import com.unboundid.ldap.sdk.controls.ServerSideSortRequestControl;
import com.unboundid.ldap.sdk.controls.SimplePagedResultsControl;
import com.unboundid.ldap.sdk.controls.SortKey;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A paged sort reads the index of its first key. One without pages sorts everything first. */
class IndexedSortTest {
  @TempDir Path home;
  @AutoClose Clinic clinic;
  @AutoClose LDAPConnection admin;
  private ASN1OctetString cookie;

  @BeforeEach
  void open() throws Exception {
    clinic = new Clinic(home);
    admin = clinic.admin();
  }

  @Test
  void pagesHaveTheOrderOfAWholeSort() throws Exception {
    String longStart = "m".repeat(200);
    replace(1_500, "cn", "Zeta", "Alpha");
    replace(1_501, "cn", longStart + "b");
    replace(1_502, "cn", longStart + "a");
    replace(1_503, "cn", "USER  12");
    replace(1_504, "mail", "only@clinic.example");
    replace(1_505, "uidNumber", "-256");
    replace(1_506, "uidNumber", "0");
    replace(1_507, "mail;lang-de", "nur@clinic.example");
    for (String filter : List.of("(&)", "(!(sn=Name3))", "(|(sn=Name3)(ou=*))")) {
      for (String first : List.of("cn", "cn;lang-de", "sn", "uid", "mail", "uidNumber")) {
        SearchRequest request = sorted(filter, new SortKey(first), new SortKey("uid", true));
        List<String> whole = names(admin.search(request));
        cookie = null;
        assertThat(rest(request)).as(filter + " by " + first).isEqualTo(whole);
        for (String narrowed : List.of(filter, "(&" + filter + "(" + first + "=*))")) {
          SearchRequest down = sorted(narrowed, new SortKey(first, true), new SortKey("uid"));
          whole = names(admin.search(down));
          cookie = null;
          assertThat(rest(down)).as(narrowed + " down by " + first).isEqualTo(whole);
        }
      }
    }
  }

  @Test
  void theFirstPageLeavesBeforeTheRestIsSorted() throws Exception {
    SearchRequest request = sorted("(objectClass=inetOrgPerson)", new SortKey("uidNumber"));
    assertThat(page(request, 2)).containsExactly(Clinic.user(0), Clinic.user(1));
    // A sort of everything would have fixed this entry's place by now.
    replace(1_998, "uidNumber", "99999");
    assertThat(rest(request)).endsWith(Clinic.user(1_998));
  }

  @Test
  void soDoesThatOfAReversedSortWhoseFilterNeedsAValue() throws Exception {
    SearchRequest request = sorted("(uidNumber=*)", new SortKey("uidNumber", true));
    assertThat(page(request, 2)).containsExactly(Clinic.user(1_999), Clinic.user(1_998));
    replace(1_500, "uidNumber", "1");
    assertThat(rest(request)).endsWith(Clinic.user(1_500));
  }

  @Test
  void withOneKeyEntriesOfOneValueNeedNotWaitForEachOther() throws Exception {
    for (boolean reversed : List.of(false, true)) {
      SearchRequest request = sorted("(gidNumber=*)", new SortKey("gidNumber", reversed));
      List<String> whole = names(admin.search(request));
      cookie = null;
      assertThat(rest(request)).isEqualTo(whole);
    }
    SearchRequest request = sorted("(gidNumber=*)", new SortKey("gidNumber"));
    assertThat(page(request, 2)).containsExactly(Clinic.user(0), Clinic.user(1));
    replace(1_500, "gidNumber", "101");
    assertThat(rest(request)).endsWith(Clinic.user(1_500));
  }

  @Test
  void anEntryWhoseKeyChangesBetweenPagesComesOnce() throws Exception {
    SearchRequest request = sorted("(objectClass=inetOrgPerson)", new SortKey("cn"));
    List<String> all = new ArrayList<>(page(request, 100));
    replace(0, "cn", "User 5 a");
    replace(1_999, "cn", "Alpha");
    all.addAll(rest(request));
    assertThat(all).hasSize(Clinic.USERS).doesNotHaveDuplicates();
  }

  private static SearchRequest sorted(String filter, SortKey... keys) throws LDAPException {
    SearchRequest request = new SearchRequest(Clinic.BASE, SearchScope.SUB, filter, "1.1");
    request.setControls(new ServerSideSortRequestControl(true, keys));
    return request;
  }

  private List<String> page(SearchRequest request, int size) throws LDAPException {
    request.replaceControl(new SimplePagedResultsControl(size, cookie));
    SearchResult result = admin.search(request);
    cookie = SimplePagedResultsControl.get(result).getCookie();
    return names(result);
  }

  private List<String> rest(SearchRequest request) throws LDAPException {
    List<String> names = new ArrayList<>();
    do {
      names.addAll(page(request, 300));
    } while (cookie.getValueLength() > 0);
    return names;
  }

  private static List<String> names(SearchResult result) {
    return result.getSearchEntries().stream().map(SearchResultEntry::getDN).toList();
  }

  private void replace(int user, String attribute, String... values) throws LDAPException {
    admin.modify(Clinic.user(user), new Modification(ModificationType.REPLACE, attribute, values));
  }
}
