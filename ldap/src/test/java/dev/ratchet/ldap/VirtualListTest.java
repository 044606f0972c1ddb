package dev.ratchet.ldap;

import static dev.ratchet.ldap.Clinic.PEOPLE;
import static dev.ratchet.ldap.Expect.refused;
import static org.assertj.core.api.Assertions.assertThat;

import com.unboundid.asn1.ASN1OctetString;
import com.unboundid.ldap.sdk.Modification;
import com.unboundid.ldap.sdk.ModificationType;
import com.unboundid.ldap.sdk.ResultCode;
import com.unboundid.ldap.sdk.SearchRequest;
import com.unboundid.ldap.sdk.SearchResult;
import com.unboundid.ldap.sdk.SearchScope;
import com.unboundid.ldap.sdk.controls.ServerSideSortRequestControl;
import com.unboundid.ldap.sdk.controls.SortKey;
import com.unboundid.ldap.sdk.controls.VirtualListViewRequestControl;
import com.unboundid.ldap.sdk.controls.VirtualListViewResponseControl;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** By uidNumber, user i is at position i + 1. */
class VirtualListTest extends OneClinic {
  @ParameterizedTest
  @CsvSource({
    "1,0,1,u0 u1",
    "7,0,7,u5 u6 u7",
    "50,100,1000,u998 u999 u1000",
    "1,100,1,u0 u1",
    "100,100,2000,u1998 u1999",
    "0,0,2000,u1998 u1999"
  })
  void byOffset(int offset, int count, int target, String uids) throws Exception {
    assertWindow(
        search(false, new VirtualListViewRequestControl(offset, 1, 1, count, null)),
        target,
        2000,
        uids);
  }

  @ParameterizedTest
  @CsvSource({
    "false,9500,501,u499 u500 u501",
    "false,5,1,u0 u1",
    "false,99999,2001,u1999",
    "true,9001,1999,u2 u1 u0"
  })
  void byValue(boolean reverse, String value, int target, String uids) throws Exception {
    assertWindow(
        search(reverse, new VirtualListViewRequestControl(value, 1, 1, null)), target, 2000, uids);
  }

  @Test
  void aContextHidesNoChangeAndNoOtherOrder() throws Exception {
    SearchResult last = search(false, new VirtualListViewRequestControl(1, 0, 1, 0, null));
    last = search(false, after(last, 3));
    assertWindow(last, 3, 2000, "u2 u3");
    admin.add(
        "dn: uid=new," + PEOPLE,
        "objectClass: account",
        "objectClass: posixAccount",
        "cn: n",
        "uidNumber: 1",
        "gidNumber: 1",
        "homeDirectory: /");
    last = search(false, after(last, 1));
    assertWindow(last, 1, 2001, "new u0");
    assertWindow(search(true, after(last, 1)), 1, 2001, "u1999 u1998");
    admin.delete("uid=new," + PEOPLE);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"(&(objectClass=device)(!(l=0)))", "(owner=cn=d1,ou=things," + PEOPLE + ")"})
  void aKeptListEqualsANewOneAfterAnyWrites(String filter) throws Exception {
    String unit = "ou=things," + PEOPLE;
    admin.add("dn: " + unit, "objectClass: organizationalUnit");
    Random random = new Random(1);
    SearchResult kept = things(unit, filter, null);
    for (int round = 0; round < 150; round++) {
      for (int writes = random.nextInt(4); writes > 0; writes--) {
        String dn = "cn=d" + random.nextInt(20) + "," + unit;
        String other = "cn=d" + random.nextInt(20);
        String place = Integer.toString(random.nextInt(9));
        if (admin.getEntry(dn) == null) {
          admin.add("dn: " + dn, "objectClass: device", "l: " + place, "owner: cn=d1," + unit);
        } else if (random.nextInt(4) == 0) {
          admin.delete(dn);
        } else if (admin.getEntry(other + "," + unit) == null) {
          admin.modifyDN(dn, other, true);
        } else {
          admin.modify(dn, new Modification(ModificationType.REPLACE, "l", place));
        }
      }
      kept = things(unit, filter, VirtualListViewResponseControl.get(kept).getContextID());
      SearchRequest sorted = new SearchRequest(unit, SearchScope.ONE, filter, "l");
      sorted.setControls(new ServerSideSortRequestControl(new SortKey("l")));
      assertThat(admin.search(sorted).getSearchEntries())
          .isEqualTo(kept.getSearchEntries())
          .hasSize(VirtualListViewResponseControl.get(kept).getContentCount());
    }
    for (var entry : admin.search(unit, SearchScope.ONE, "(cn=*)").getSearchEntries()) {
      admin.delete(entry.getDN());
    }
    admin.delete(unit);
  }

  private static SearchResult things(String unit, String filter, ASN1OctetString context)
      throws Exception {
    SearchRequest request = new SearchRequest(unit, SearchScope.ONE, filter, "l");
    request.setControls(
        new ServerSideSortRequestControl(new SortKey("l")),
        new VirtualListViewRequestControl(1, 0, 99, 0, context));
    return admin.search(request);
  }

  @Test
  void ldapsearchScrollsAndIsToldOfMistakes() throws Exception {
    String search = "ldapsearch -b " + PEOPLE + " -E vlv=0/1/";
    // The next window is typed out, since releases of ldapsearch differ in how far Enter scrolls.
    assertThat(
            Tools.run(clinic, 1, search + "5/0 -E sss=uidNumber (uid=*) uid", "0/1/6/2000\nq\n")
                .output())
        .containsSubsequence(
            "uid: u4", "uid: u5", "pos=5 count=2000", "uid: u6", "pos=6 count=2000");
    assertThat(Tools.run(clinic, 1, search + "1/0 -E sss=cn (uid=none)").output())
        .contains("pos=0 count=0");
    assertThat(Tools.run(clinic, 1, search + "2001/0 -E sss=cn (uid=*)").output())
        .contains("result: 76", "(61)");
    SearchRequest unsorted = new SearchRequest(PEOPLE, SearchScope.ONE, "(uid=*)");
    unsorted.addControl(new VirtualListViewRequestControl(1, 0, 1, 0, null));
    refused(ResultCode.VIRTUAL_LIST_VIEW_ERROR, () -> admin.search(unsorted));
  }

  private static VirtualListViewRequestControl after(SearchResult last, int offset)
      throws Exception {
    return new VirtualListViewRequestControl(
        offset, 0, 1, 0, VirtualListViewResponseControl.get(last).getContextID());
  }

  private static SearchResult search(boolean reverse, VirtualListViewRequestControl window)
      throws Exception {
    SearchRequest request = new SearchRequest(PEOPLE, SearchScope.ONE, "(uid=*)", "uid");
    request.setControls(
        new ServerSideSortRequestControl(new SortKey("uidNumber", reverse)), window);
    return admin.search(request);
  }

  private static void assertWindow(SearchResult result, int target, int count, String uids)
      throws Exception {
    assertThat(result.getSearchEntries())
        .map(entry -> entry.getAttributeValue("uid"))
        .containsExactly(uids.split(" ", 0));
    assertThat(VirtualListViewResponseControl.get(result).getTargetPosition()).isEqualTo(target);
    assertThat(VirtualListViewResponseControl.get(result).getContentCount()).isEqualTo(count);
  }
}
