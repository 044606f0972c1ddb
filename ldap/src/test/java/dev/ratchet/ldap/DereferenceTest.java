package dev.ratchet.ldap;

import static dev.ratchet.ldap.Clinic.BASE;
import static dev.ratchet.ldap.Clinic.user;
import static org.assertj.core.api.Assertions.assertThat;

import com.unboundid.ldap.sdk.Modification;
import com.unboundid.ldap.sdk.ModificationType;
import org.junit.jupiter.api.Test;

class DereferenceTest extends OneClinic {
  @Test
  void aGroupBringsAllItsMembersInOneSearch() throws Exception {
    assertThat(
            search(Clinic.EVERYONE, "!deref=member:uidNumber")
                .output()
                .lines()
                .filter(line -> line.startsWith("# member:")))
        .hasSizeGreaterThanOrEqualTo(Clinic.USERS - 1)
        .contains("# member: <uidNumber=10999>;" + user(1999));
    assertThat(search(user(9), "!deref=memberOf:cn").output())
        .contains("# memberOf: <cn=everyone>;" + Clinic.EVERYONE);
  }

  @Test
  void itShowsNothingThatASearchWouldNot() throws Exception {
    String ward = "cn=ward," + BASE;
    admin.add(
        "dn: " + ward,
        "objectClass: groupOfNames",
        "member: " + user(2),
        "member: " + user(3),
        "member: cn=nobody",
        "owner: " + user(4));
    admin.add("dn: cn=a,cn=config", "objectClass: ratchetReadRule", "ratchetScope: " + user(3));
    admin.add(
        "dn: cn=b,cn=config",
        "objectClass: ratchetReadRule",
        "ratchetAttribute: sn",
        "ratchetAttribute: owner");
    assertThat(
            search(ward, "!deref=member:uid,sn,userPassword;owner:uid")
                .output()
                .lines()
                .filter(line -> line.startsWith("# ")))
        .containsExactly("# member: <uid=u2>;" + user(2), "# member: cn=nobody");
  }

  @Test
  void whatIsTooLargeIsNeverCutShort() throws Exception {
    String album = "cn=album," + BASE;
    admin.add("dn: " + album, "objectClass: groupOfNames", "member: " + user(10));
    for (int i = 11; i < 20; i++) {
      admin.modify(user(i), new Modification(ModificationType.ADD, "jpegPhoto", new byte[4 << 20]));
      admin.modify(album, new Modification(ModificationType.ADD, "member", user(i)));
    }
    assertThat(search(album, "!deref=member:jpegPhoto").code()).isEqualTo(12);
    assertThat(search(album, "deref=member:jpegPhoto"))
        .isEqualTo(new Tools(0, "dn: " + album + "\n\n"));
  }

  @Test
  void onlyNamesCanBeFollowed() throws Exception {
    assertThat(search(user(1), "!deref=cn:uid").output())
        .contains("Protocol error", "cn holds no DNs");
    assertThat(search(user(1), "!deref=member:uid;member:cn").code()).isEqualTo(2);
    assertThat(search(user(1), "deref=cn:uid").code()).isZero();
  }

  private static Tools search(String base, String control) throws Exception {
    return Tools.run(clinic, 1, "ldapsearch -LLL -s base -b " + base + " -E " + control + " 1.1");
  }
}
