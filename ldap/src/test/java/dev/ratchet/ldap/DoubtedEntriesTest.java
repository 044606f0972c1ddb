package dev.ratchet.ldap;

import static dev.ratchet.ldap.Clinic.BASE;
import static dev.ratchet.ldap.Clinic.PEOPLE;
import static dev.ratchet.ldap.Clinic.user;
import static dev.ratchet.ldap.Expect.refused;
import static org.assertj.core.api.Assertions.assertThat;

import com.unboundid.ldap.sdk.LDAPConnection;
import com.unboundid.ldap.sdk.LDAPException;
import com.unboundid.ldap.sdk.Modification;
import com.unboundid.ldap.sdk.ModificationType;
import com.unboundid.ldap.sdk.ModifyRequest;
import com.unboundid.ldap.sdk.ResultCode;
import com.unboundid.ldap.sdk.SearchScope;
import com.unboundid.ldap.sdk.controls.PreReadRequestControl;
import dev.ratchet.model.Cell;
import dev.ratchet.model.DoubtedEntries;
import dev.ratchet.schema.Dn;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** What is answered while a write stays in doubt, because the owner is out of reach. */
class DoubtedEntriesTest extends OneClinic {
  @AfterEach
  void theOwnerIsBack() {
    clinic.replica.doubted = DoubtedEntries.NONE;
  }

  @Test
  void nothingThatShowsItsEntry() throws Exception {
    doubt(user(21), Cell.ALL);

    refused(ResultCode.BUSY, () -> admin.getEntry(user(21)));
    refused(ResultCode.BUSY, () -> admin.compare(user(21), "uid", "u21"));
    for (String filter : List.of("(uid=u21)", "(objectClass=*)", "(sn=*1)")) {
      refused(ResultCode.BUSY, () -> count(filter));
    }
    try (LDAPConnection client = clinic.anonymous()) {
      refused(ResultCode.BUSY, () -> client.bind(user(21), "secret-21"));
    }
    var write =
        new ModifyRequest(user(21), new Modification(ModificationType.REPLACE, "title", "later"));
    write.addControl(new PreReadRequestControl("uidNumber"));
    refused(ResultCode.TIME_LIMIT_EXCEEDED, () -> admin.modify(write));
    assertOthersGoOn();
  }

  @Test
  void norTheGroupsOfAMemberThatItHasAdded() throws Exception {
    String group = "cn=doubted," + BASE;
    admin.add(
        "dn: " + group, "objectClass: groupOfNames", "member: " + user(22), "member: " + user(23));
    doubt(group, id(user(23)));

    refused(ResultCode.BUSY, () -> admin.getEntry(user(23), "memberOf"));
    assertOthersGoOn();
  }

  @Test
  void aUnitInDoubtDoesNotBarThoseBelowIt() throws Exception {
    doubt(PEOPLE, Cell.ALL);

    refused(ResultCode.BUSY, () -> admin.getEntry(PEOPLE));
    refused(ResultCode.BUSY, () -> admin.compare(PEOPLE, "ou", "people"));
    assertOthersGoOn();
  }

  private static void assertOthersGoOn() throws LDAPException {
    assertThat(count("(uid=u22)")).isOne();
    assertThat(admin.getEntry(user(22), "memberOf")).isNotNull();
    clinic.as(22).close();
  }

  private static int count(String filter) throws LDAPException {
    return admin.search(PEOPLE, SearchScope.SUB, filter).getEntryCount();
  }

  private static void doubt(String dn, long value) {
    clinic.replica.doubted = DoubtedEntries.of(List.of(new Cell(id(dn), Cell.ALL, value)));
  }

  private static long id(String dn) {
    return clinic.directory.get(Dn.of(dn)).id();
  }
}
