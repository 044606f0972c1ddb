package dev.ratchet.ldap;

import static dev.ratchet.ldap.Clinic.BASE;
import static dev.ratchet.ldap.Clinic.EVERYONE;
import static dev.ratchet.ldap.Clinic.PEOPLE;
import static dev.ratchet.ldap.Clinic.user;
import static dev.ratchet.ldap.Expect.eventually;
import static dev.ratchet.ldap.RawClient.replace;
import static org.assertj.core.api.Assertions.assertThat;

import com.unboundid.ldap.protocol.AddRequestProtocolOp;
import com.unboundid.ldap.protocol.DeleteRequestProtocolOp;
import com.unboundid.ldap.protocol.LDAPMessage;
import com.unboundid.ldap.protocol.ModifyDNRequestProtocolOp;
import com.unboundid.ldap.protocol.ModifyRequestProtocolOp;
import com.unboundid.ldap.protocol.ProtocolOp;
import com.unboundid.ldap.sdk.Attribute;
import com.unboundid.ldap.sdk.Modification;
import com.unboundid.ldap.sdk.ModificationType;
import com.unboundid.ldap.sdk.controls.AssertionRequestControl;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A first update that hashes a password is slow, so that a later one would overtake it. */
class PipelineTest extends OneClinic {

  @ParameterizedTest
  @ValueSource(
      strings = {
        "uid=u1, ou=people , dc=clinic,dc=example",
        "userid=\\75\\31,ou=people,dc=clinic,dc=example",
        "0.9.2342.19200300.100.1.1=\"U1\";ou=people;dc=clinic;dc=example",
        "uid=\uFF55\uFF11,ou=people,dc=clinic,dc=example"
      })
  void updatesOfOneEntryKeepTheirOrderHoweverItIsSpelt(String spelling) throws Exception {
    saveAll(
        new ModifyRequestProtocolOp(
            user(1),
            List.of(
                new Modification(ModificationType.REPLACE, "userPassword", "a new password"),
                new Modification(ModificationType.REPLACE, "title", "first"))),
        replace(spelling, "title", "second"));
    assertThat(admin.getEntry(user(1)).getAttributeValue("title")).isEqualTo("second");
  }

  @Test
  void parentsRenamesAndMembersKeepTheirOrder() throws Exception {
    String ward = "ou=ward," + BASE;
    String team = "cn=team," + BASE;
    saveAll(
        new AddRequestProtocolOp(
            ward,
            List.of(
                new Attribute("objectClass", "organizationalUnit"),
                new Attribute("userPassword", "a ward's password"))),
        person("cn=ann, OU=Ward , " + BASE),
        new AddRequestProtocolOp(
            team,
            List.of(
                new Attribute("objectClass", "groupOfNames"),
                new Attribute("member", user(2), "CN=Ann," + ward))),
        new ModifyDNRequestProtocolOp("ou=ward , " + BASE, "ou=wing", true, PEOPLE),
        RawClient.setPassword("dn:cn=ann,ou=wing," + PEOPLE, "another password"),
        person("cn=bob,ou=wing," + PEOPLE),
        addMember(team, "cn=bob, ou=wing," + PEOPLE),
        new DeleteRequestProtocolOp("cn=bob,ou=wing, " + PEOPLE),
        person("cn=bob,ou=wing," + PEOPLE));
    assertThat(admin.getEntry(team).getAttributeValues("member"))
        .containsExactlyInAnyOrder(user(2), "cn=ann,ou=wing," + PEOPLE);
  }

  @Test
  void aMemberWithAUidKeepsItsOrderWithItsEntrysRename() throws Exception {
    String panel = "cn=panel," + BASE;
    String uid = "#'01'B";
    admin.add(
        "dn: " + panel,
        "objectClass: groupOfUniqueNames",
        "objectClass: extensibleObject",
        "uniqueMember: " + user(4));
    saveAll(
        new ModifyRequestProtocolOp(
            panel,
            List.of(
                new Modification(ModificationType.ADD, "uniqueMember", user(6) + uid),
                new Modification(ModificationType.REPLACE, "userPassword", "a slow hash"))),
        new ModifyDNRequestProtocolOp(user(6), "uid=wed", true, null));
    assertThat(admin.getEntry(panel).getAttributeValues("uniqueMember"))
        .containsExactlyInAnyOrder(user(4), "uid=wed," + PEOPLE + uid);
  }

  @Test
  void anAssertionOnANameWaitsForTheUpdatesBeforeIt() throws Exception {
    String crew = "cn=crew," + BASE;
    admin.add(
        "dn: " + crew,
        "objectClass: groupOfNames",
        "objectClass: extensibleObject",
        "member: " + user(4));
    try (RawClient client = clinic.rawAdmin()) {
      client.send(
          new LDAPMessage(
              2,
              new ModifyRequestProtocolOp(
                  crew,
                  List.of(
                      new Modification(ModificationType.ADD, "member", user(5)),
                      new Modification(ModificationType.REPLACE, "userPassword", "a slow hash")))),
          new LDAPMessage(
              3,
              replace(user(5), "title", "crew"),
              new AssertionRequestControl("(memberOf=" + crew + ")")));
      assertThat(client.resultCodes(2)).containsOnly(0);
    }
  }

  @Test
  void aDefinitionIsSavedBeforeTheUpdateThatUsesIt() throws Exception {
    saveAll(
        new ModifyRequestProtocolOp(
            "cn=schema",
            List.of(
                new Modification(
                    ModificationType.ADD,
                    "objectClasses",
                    "( 1.2.3 NAME 'cot' SUP top STRUCTURAL MUST cn )"))),
        new AddRequestProtocolOp("cn=cot," + BASE, List.of(new Attribute("objectClass", "cot"))));
  }

  @Test
  void anUpdateThatWaitsHoldsUpNoOther() throws Exception {
    int people = 200;
    List<ProtocolOp> requests = new ArrayList<>();
    for (int i = 0; i < people; i++) {
      String dn = "cn=new-" + i + "," + PEOPLE;
      requests.add(new AddRequestProtocolOp(dn, List.of(new Attribute("objectClass", "device"))));
      requests.add(addMember(EVERYONE, dn));
    }
    int submitted = clinic.replica.submitted.get();
    try (RawClient client = clinic.rawAdmin()) {
      clinic.replica.writeGate.acquire();
      try {
        client.pipeline(requests);
        eventually(() -> clinic.replica.submitted.get() == submitted + people);
      } finally {
        clinic.replica.writeGate.release();
      }
      assertThat(client.resultCodes(requests.size())).containsOnly(0);
    }
  }

  @Test
  void modifiesOfOneEntryWaitForEachOthersStampsAndNotForTheirAnswers() throws Exception {
    List<ProtocolOp> requests = new ArrayList<>(List.of(replace(user(3), "title", "0")));
    for (int i = 1; i < 300; i++) {
      requests.add(
          new ModifyRequestProtocolOp(
              user(3),
              List.of(
                  new Modification(ModificationType.DELETE, "title", Integer.toString(i - 1)),
                  new Modification(ModificationType.ADD, "title", Integer.toString(i)))));
    }
    clinic.replica.showTogether(requests.size());
    saveAll(requests.toArray(new ProtocolOp[0]));
    assertThat(admin.getEntry(user(3)).getAttributeValues("title")).containsExactly("299");
  }

  @Test
  void aMembersEndFindsTheMemberThatWasSentJustBeforeIt() throws Exception {
    String group = "cn=locums," + Clinic.BASE;
    admin.add("dn: " + group, "objectClass: groupOfNames", "member: " + Clinic.ADMIN);
    List<ProtocolOp> requests = new ArrayList<>();
    for (int i = 1900; i < 1950; i++) {
      requests.add(addMember(group, user(i)));
      requests.add(
          new ModifyRequestProtocolOp(
              group,
              List.of(
                  new Modification(
                      ModificationType.ADD, "ratchetMemberEnd", "29990101000000Z " + user(i)))));
    }
    saveAll(requests.toArray(new ProtocolOp[0]));
  }

  private static void saveAll(ProtocolOp... requests) throws Exception {
    try (RawClient client = clinic.rawAdmin()) {
      client.pipeline(List.of(requests));
      assertThat(client.resultCodes(requests.length)).containsOnly(0);
    }
  }

  private static ProtocolOp person(String dn) {
    return new AddRequestProtocolOp(
        dn,
        List.of(
            new Attribute("objectClass", "person"),
            new Attribute("sn", "Lee"),
            new Attribute("userPassword", "a first password")));
  }

  private static ProtocolOp addMember(String group, String member) {
    return new ModifyRequestProtocolOp(
        group, List.of(new Modification(ModificationType.ADD, "member", member)));
  }
}
