package dev.ratchet.ldap;

import static org.assertj.core.api.Assertions.assertThat;

import com.unboundid.asn1.ASN1OctetString;
import com.unboundid.ldap.sdk.LDAPException;
import com.unboundid.ldap.sdk.SearchResult;
import com.unboundid.ldap.sdk.SearchScope;
import com.unboundid.ldap.sdk.controls.SimplePagedResultsControl;
import dev.ratchet.schema.Dn;
import dev.ratchet.write.request.ParsedWrite;
import dev.ratchet.write.request.ServerWrite;
import dev.ratchet.write.request.WriteOptions;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ShowDeletedPagesTest extends OneClinic {
  /** All entries take the steps, one a page, from each page on. */
  @ParameterizedTest
  @ValueSource(strings = {"delete", "undelete", "delete undelete", "undelete delete", "rename"})
  void pagesHaveEachEntryOnceWhileItGoesAndReturns(String steps) throws Exception {
    for (int after = 1; after < 6; after++) {
      String unit = "ou=%s %d,%s".formatted(steps, after, Clinic.PEOPLE);
      admin.add("dn: " + unit, "objectClass: organizationalUnit");
      Map<String, Long> ids = new TreeMap<>();
      for (String name : List.of("a", "b", "c", "d", "e", "f")) {
        String dn = "cn=" + name + "," + unit;
        admin.add("dn: " + dn, "objectClass: device");
        ids.put(dn, clinic.directory.get(Dn.of(dn)).id());
      }
      admin.delete("cn=b," + unit);
      admin.delete("cn=e," + unit);

      List<String> found = new ArrayList<>();
      List<String> left = new ArrayList<>(List.of(steps.split(" ")));
      ASN1OctetString cookie = null;
      do {
        SearchResult page =
            ShowDeletedTest.search(
                admin, unit, SearchScope.ONE, "(&)", new SimplePagedResultsControl(1, cookie));
        page.getSearchEntries().forEach(entry -> found.add(entry.getAttributeValue("cn")));
        cookie = SimplePagedResultsControl.get(page).getCookie();
        if (found.size() >= after && !left.isEmpty()) {
          take(left.removeFirst(), unit, ids);
        }
      } while (cookie.getValueLength() > 0);
      assertThat(found).as(unit).containsExactlyInAnyOrder("a", "b", "c", "d", "e", "f");
    }
  }

  private static void take(String step, String unit, Map<String, Long> ids) throws LDAPException {
    if (step.equals("rename")) {
      admin.modifyDN(unit, Dn.of(unit).rdn() + " renamed", true);
      return;
    }
    for (var each : ids.entrySet()) {
      boolean live = admin.getEntry(each.getKey()) != null;
      if (live && step.equals("delete")) {
        admin.delete(each.getKey());
      } else if (!live && step.equals("undelete")) {
        var write = new ParsedWrite.Undelete(Dn.of(each.getKey()), each.getValue());
        var command = new ServerWrite.Command(write, WriteOptions.NONE);
        clinic.security.route().submit(clinic.security.operator(), command).join();
        assertThat(admin.getEntry(each.getKey())).isNotNull();
      }
    }
  }
}
