package dev.ratchet.ldap;

import static dev.ratchet.ldap.Clinic.BASE;
import static dev.ratchet.ldap.Clinic.user;
import static org.assertj.core.api.Assertions.assertThat;

import com.unboundid.ldap.sdk.LDAPConnection;
import com.unboundid.ldap.sdk.LDAPException;
import com.unboundid.ldap.sdk.Modification;
import com.unboundid.ldap.sdk.ModificationType;
import com.unboundid.ldap.sdk.SearchResultEntry;
import com.unboundid.ldap.sdk.SearchScope;
import dev.ratchet.schema.Definitions;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Entries as Active Directory's tools write them. */
class DomainEntriesTest extends OneClinic {
  @Test
  void aMailingListGivesNoTokenGroup() throws Exception {
    String list = add("choir", "objectClass: group", "groupType: 2", "member: " + user(1));
    String above =
        add("pharmacy", "objectClass: group", "groupType: -2147483644", "member: " + list);

    try (LDAPConnection other = clinic.as(2)) {
      for (LDAPConnection reader : List.of(admin, other)) {
        assertThat(reader.getEntry(user(1), "tokenGroups").getAttribute("tokenGroups"))
            .isEqualTo(reader.getEntry(user(2), "tokenGroups").getAttribute("tokenGroups"));
      }
    }
    assertThat(find("(sAMAccountType=268435457)")).containsExactly(list);
    assertThat(find("(sAMAccountType=536870912)")).containsExactly(above);
  }

  @Test
  void aStoredAccountTypeFollowsTheGroupsType() throws Exception {
    String group =
        add("billing", "objectClass: group", "groupType: -2147483646", "sAMAccountType: 268435456");

    for (String types : List.of("8 268435457", "-2147483644 536870912", "16 1073741824")) {
      String[] pair = types.split(" ", -1);
      admin.modify(group, new Modification(ModificationType.REPLACE, "groupType", pair[0]));

      assertThat(admin.getEntry(group).getAttributeValues("sAMAccountType"))
          .containsExactly(pair[1]);
      assertThat(find("(sAMAccountType=" + pair[1] + ")")).contains(group);
      assertThat(find("(sAMAccountType=268435456)")).doesNotContain(group);
    }
    admin.delete(group);
  }

  @Test
  void aUserIsAPersonAndNeedsNoSurname() throws Exception {
    String bare = add("bob", "objectClass: user");
    String chain = add("scanner", "objectClass: organizationalPerson", "objectClass: user");

    for (String name : List.of("person", "organizationalPerson")) {
      assertThat(find("(&(objectClass=" + name + ")(|(cn=bob)(cn=scanner)))"))
          .containsExactlyInAnyOrder(bare, chain);
    }
  }

  @Test
  void aStoredNameFollowsARename() throws Exception {
    admin.modifyDN(add("Ann Lee", "objectClass: user", "name: Ann Lee"), "cn=Ann Ng", true);

    assertThat(admin.getEntry("cn=Ann Ng," + BASE).getAttributeValues("name"))
        .containsExactly("Ann Ng");
    assertThat(find("(name=Ann Lee)")).isEmpty();
  }

  @Test
  void onlyInADomainIsAnUnknownNameOneThatNoEntryHas() throws Exception {
    String filter = "(&(uid=u3)(!(isDeleted=TRUE))(!(objectClass=msDS-ManagedServiceAccount)))";
    assertThat(find(filter)).isEmpty();

    admin.modify(
        "cn=schema",
        new Modification(
            ModificationType.ADD, "attributeTypes", Definitions.standInType("instanceType")));

    assertThat(find(filter)).containsExactly(user(3));
  }

  private static String add(String cn, String... lines) throws Exception {
    String dn = "cn=" + cn + "," + BASE;
    admin.add(Stream.concat(Stream.of("dn: " + dn), Stream.of(lines)).toArray(String[]::new));
    return dn;
  }

  private static List<String> find(String filter) throws LDAPException {
    return admin.search(BASE, SearchScope.SUB, filter).getSearchEntries().stream()
        .map(SearchResultEntry::getDN)
        .toList();
  }
}
