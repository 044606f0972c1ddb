package dev.ratchet.system.clients;

import static dev.ratchet.system.Cluster.BASE;
import static dev.ratchet.system.Cluster.eventually;
import static org.assertj.core.api.Assertions.assertThat;

import com.unboundid.ldap.sdk.LDAPConnection;
import com.unboundid.ldap.sdk.Modification;
import com.unboundid.ldap.sdk.ModificationType;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Following names, numbers, deletes and the values that name entries. */
class FollowTest extends FollowedServer {
  @Test
  void entriesThatAListingSkipsAreNotDeleted() throws Exception {
    start("", "access to dn.one=\"" + EAST + "\" attrs=objectClass by * =r\n");
    List<String> before = cluster.values("s0", "(sn=*)", "objectSid");
    assertThat(once().ok()).contains("Changed 0 entries");
    assertThat(cluster.values("s0", "(sn=*)", "objectSid")).isEqualTo(before);
  }

  @Test
  void changesThatAreMadeInTheClusterAreUndone() throws Exception {
    start("", "");
    follow();
    cluster.modify("s1", "dn: cn=ann," + EAST + "\nchangetype: delete\n").ok();
    cluster
        .modify("s0", "dn: cn=bob," + WEST + "\nchangetype: modify\nreplace: sn\nsn: Early\n")
        .ok();
    awaitEqual();
  }

  @Test
  void whatIsHiddenStaysAndWhatIsDeletedGoes() throws Exception {
    start(
        person("cyd", EAST) + person("hidden", EAST) + person("leaver", EAST),
        "access to dn.one=\"%s\" attrs=userPassword by * auth\naccess to dn.base=\"cn=hidden,%s\" by * none\n"
            .formatted(WEST, EAST));
    old.modify("cn=ann," + EAST, new Modification(ModificationType.DELETE, "userPassword"));
    old.delete("cn=leaver," + EAST);

    once().failsWith("does not show cn=hidden");
    assertThat(cluster.values("s0", "(&(sn=*)(userPassword=*))", "cn"))
        .containsExactlyInAnyOrder("replica", "bob", "cyd", "hidden");

    cluster.modify("s0", "dn: cn=hidden," + EAST + "\nchangetype: delete\n").ok();
    once().failsWith("cn=bob", "userPassword");
  }

  @Test
  void aLargeShareIsDeletedOnlyOnTheOperatorsWord() throws Exception {
    String many =
        IntStream.range(0, 30).mapToObj(i -> person("p" + i, WEST)).collect(Collectors.joining());
    start(many, "");
    for (int i = 0; i < 30; i++) {
      old.delete("cn=p" + i + "," + WEST);
    }
    once().failsWith("None is deleted", "--max-deletes");
    assertThat(cluster.values("s0", "(cn=p*)", "cn")).hasSize(30);

    once("--max-deletes", 40).ok();
    assertThat(cluster.values("s0", "(cn=p*)", "cn")).isEmpty();
  }

  @Test
  void oneRunSettlesSwappedAndReusedNamesAndTheNextChangesNothing() throws Exception {
    String ratchets = "0a0a0a0a-0a0a-8a0a-8a0a-0a0a0a0a0a0a";
    start(person("leaver", WEST).replace("\n\n", "\nentryUUID: " + ratchets + "\n\n"), "");
    old.delete("cn=leaver," + WEST);
    old.modify(EAST, new Modification(ModificationType.ADD, "seeAlso", EAST));
    old.modifyDN(EAST, "ou=spare", true);
    old.modifyDN(WEST, "ou=east", true);
    old.modifyDN("ou=spare," + BASE, "ou=west", true);
    old.modifyDN("cn=bob," + EAST, "cn=BOB", true);
    old.add("dn: ou=new," + BASE, "objectClass: organizationalUnit", "ou: new");
    old.modifyDN("cn=ann," + WEST, "cn=ann", true, "ou=new," + BASE);

    once().ok();
    assertEqual();
    assertThat(once().ok()).contains("Changed 0 entries");
    try (LDAPConnection ratchet = cluster.connect("s0")) {
      assertThat(ratchet.getEntry(REPLICA).getAttributeValue("userPassword")).startsWith("{SSHA");
    }
  }

  @Test
  void aUnitIsReplacedByANamesakeThatTakesItsEntries() throws Exception {
    start("", "");
    old.modifyDN(EAST, "ou=gone", true);
    old.add("dn: " + EAST, "objectClass: organizationalUnit", "ou: east");
    old.modifyDN("cn=ann,ou=gone," + BASE, "cn=ann", true, EAST);
    old.delete("ou=gone," + BASE);

    once().ok();
    assertEqual();
  }

  @Test
  void numbersAreSwappedAndARefusedOneHoldsUpNothingElse() throws Exception {
    start(account("a", 1) + account("b", 2) + team("g", 1) + team("h", 2), "");
    replace("a", "uidNumber", "2");
    replace("b", "uidNumber", "1");
    replace("g", "gidNumber", "2");
    replace("h", "gidNumber", "1");
    once().ok();
    assertEqual();

    cluster.modify("s0", account("local", 3)).ok();
    replace("a", "uidNumber", "3");
    replace("a", "userPassword", "another");
    replace("a", "homeDirectory", "/moved");
    once().failsWith("uidNumber 3 is taken");
    cluster.ldapAs("cn=a," + BASE, "another", "ldapwhoami", "s0", "").ok();
    assertThat(cluster.values("s0", "(uidNumber=2)", "homeDirectory")).containsExactly("/moved");
  }

  @Test
  void valuesBelowAnEmptyEntryStayAsOnTheOldServer() throws Exception {
    String containers =
        """
        dn: cn=temps,%1$s\nobjectClass: organizationalRole\ncn: temps

        dn: cn=staff,%1$s\nobjectClass: groupOfNames\ncn: staff\nmember: cn=left,cn=temps,%1$s

        dn: cn=locums,%1$s\nobjectClass: organizationalRole\ncn: locums

        dn: cn=desk,%1$s\nobjectClass: device\ncn: desk\nowner: cn=left,cn=locums,%1$s

        """
            .formatted(BASE);
    start(containers, "moduleload refint\noverlay refint\nrefint_attributes owner\n");
    follow();
    old.modifyDN("cn=temps," + BASE, "cn=agency", true);
    awaitEqual();
    old.delete("cn=locums," + BASE);
    eventually(() -> assertThat(old.getEntry("cn=desk," + BASE).hasAttribute("owner")).isFalse());
    awaitEqual();
  }

  @Test
  void aStandInFollowsTheOldServersRenamesAndDeletes() throws Exception {
    String guest = "cn=guest," + BASE;
    start(
        """
        dn: %s\nobjectClass: device\nobjectClass: extensibleObject\ncn: guest
        sponsor: cn=ann,%s\nsponsor: cn=bob,%s

        """
            .formatted(guest, EAST, WEST),
        """
        attributetype ( 1.3.6.1.4.1.32473.1 NAME 'sponsor' SUP distinguishedName )
        moduleload refint\noverlay refint\nrefint_attributes sponsor
        """);
    follow();
    old.modifyDN("cn=ann," + EAST, "cn=anne", true);
    eventually(() ->
        assertThat(old.getEntry(guest).hasAttributeValue("sponsor", "cn=anne," + EAST)).isTrue());
    awaitEqual();
    old.delete("cn=bob," + WEST);
    eventually(() -> assertThat(old.getEntry(guest).getAttributeValues("sponsor")).hasSize(1));
    awaitEqual();
  }

  @Test
  void entriesBelowGlueOrAParentThatItCannotReadAreCopied() throws Exception {
    String ward = "ou=ward," + BASE;
    start(
        "dn: %s\nobjectClass: top\nobjectClass: glue\nstructuralObjectClass: glue\n\n"
                .formatted(ward)
            + person("cyd", ward),
        "access to dn.base=\"" + WEST + "\" by * none\n");
    for (String dn : List.of("cn=cyd," + ward, "cn=bob," + WEST)) {
      old.modify(dn, new Modification(ModificationType.REPLACE, "sn", "New"));
    }
    once().failsWith(WEST);
    assertThat(cluster.values("s0", "(sn=New)", "cn")).containsExactlyInAnyOrder("cyd", "bob");
  }

  private static String account(String name, int number) {
    return person(name, BASE).strip()
        + "\nobjectClass: posixAccount\nuid: %s\nuidNumber: %d\ngidNumber: 9\nhomeDirectory: /h\n\n"
            .formatted(name, number);
  }

  private static String team(String name, int number) {
    return "dn: cn=%s,%s\nobjectClass: posixGroup\ncn: %1$s\ngidNumber: %3$d\n\n"
        .formatted(name, BASE, number);
  }
}
