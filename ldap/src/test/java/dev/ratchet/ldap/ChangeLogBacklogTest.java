package dev.ratchet.ldap;

import static dev.ratchet.ldap.Clinic.BASE;
import static dev.ratchet.ldap.Clinic.PEOPLE;
import static org.assertj.core.api.Assertions.assertThat;

import com.unboundid.ldap.sdk.ChangeLogEntry;
import com.unboundid.ldap.sdk.Entry;
import com.unboundid.ldap.sdk.LDAPConnection;
import com.unboundid.ldap.sdk.LDAPException;
import com.unboundid.ldap.sdk.Modification;
import com.unboundid.ldap.sdk.ModificationType;
import com.unboundid.ldap.sdk.SearchScope;
import java.nio.file.Path;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A backlog that takes many cuts, each of which is made while the directory is ahead of it. */
class ChangeLogBacklogTest {
  private static final String ANN = "uid=ann," + PEOPLE;

  @TempDir Path home;
  @AutoClose LoggedClinic logged;
  @AutoClose LDAPConnection admin;

  @BeforeEach
  void start() throws Exception {
    logged = new LoggedClinic(home);
    logged.eventsACut = 1;
    admin = logged.clinic.admin();
  }

  @ParameterizedTest
  @ValueSource(strings = {"manager", "member"})
  void aValueThatIsToldBeforeItsEntryIsAddedFollowsARenameAboveIt(String attribute)
      throws Exception {
    String bob = "uid=bob,ou=open," + BASE;
    admin.add("dn: ou=closed," + BASE, "objectClass: organizationalUnit");
    add(ANN);
    admin.modifyDN("ou=closed," + BASE, "ou=open", true);
    add(bob);
    admin.modify(ANN, new Modification(ModificationType.ADD, attribute, bob));

    assertThat(copyOf(ANN).getAttributeValues(attribute)).containsExactly(bob);
  }

  private void add(String dn) throws Exception {
    admin.add(
        "dn: " + dn,
        "objectClass: inetOrgPerson",
        "objectClass: extensibleObject",
        "cn: x",
        "sn: x");
  }

  private Entry copyOf(String dn) throws LDAPException {
    Entry copy = new Entry(dn);
    for (Entry found :
        admin.search("cn=changelog", SearchScope.ONE, "(targetDN=" + dn + ")").getSearchEntries()) {
      ChangeLogEntry record = new ChangeLogEntry(found);
      copy =
          record.getModifications() == null
              ? new Entry(dn, record.getAddAttributes())
              : Entry.applyModifications(copy, true, record.getModifications());
    }
    return copy;
  }
}
