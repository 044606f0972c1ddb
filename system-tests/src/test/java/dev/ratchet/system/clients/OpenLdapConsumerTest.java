package dev.ratchet.system.clients;

import static dev.ratchet.system.Cluster.BASE;
import static dev.ratchet.system.Cluster.eventually;
import static org.assertj.core.api.Assertions.assertThat;

import com.unboundid.ldap.sdk.DN;
import com.unboundid.ldap.sdk.DeleteRequest;
import com.unboundid.ldap.sdk.LDAPConnection;
import com.unboundid.ldap.sdk.LDAPException;
import com.unboundid.ldap.sdk.ResultCode;
import com.unboundid.ldap.sdk.SearchResultEntry;
import com.unboundid.ldap.sdk.SearchScope;
import com.unboundid.ldap.sdk.controls.SubtreeDeleteRequestControl;
import dev.ratchet.system.Cluster;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.Random;
import java.util.UUID;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** OpenLDAP's copy stays true through changes that it can apply in only some orders. */
class OpenLdapConsumerTest {
  private static final Queue<String> HIDDEN =
      new ArrayDeque<>(
          List.of(
              "l",
              "carLicense",
              "pager",
              "mobile",
              "homePhone",
              "roomNumber",
              "initials",
              "audio"));

  @AutoClose static Cluster cluster;
  @AutoClose static LDAPConnection admin;
  @TempDir Path folder;

  @BeforeAll
  static void start() throws Exception {
    cluster = Cluster.up();
    admin = cluster.connect("s0");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void namesAreSwappedFreedAndTakenWhileItIsDown(boolean wholeResult) throws Exception {
    String top = unit("down-" + wholeResult, BASE);
    for (String name : List.of("a", "b", "c", "d")) {
      person("lee", unit("inner", unit(name, top)));
    }
    try (Slapd slapd = consumer("refreshOnly")) {
      awaitSame(slapd);
      slapd.close();
      admin.modifyDN("ou=a," + top, "ou=x", true);
      admin.modifyDN("ou=b," + top, "ou=a", true);
      admin.modifyDN("ou=x," + top, "ou=b", true);
      admin.modifyDN("cn=lee,ou=inner,ou=c," + top, "cn=lee", true, top);
      deleteTree("ou=c," + top);
      admin.modifyDN("ou=d," + top, "ou=c", true);
      if (wholeResult) {
        bringWholeResult();
      }
      slapd.start();
      awaitSame(slapd);
    }
  }

  @Test
  void aWardThatIsEmptiedAndDeletedLeavesItsParent() throws Exception {
    String top = unit("closing", BASE);
    String north = unit("north", top);
    String ward = unit("ward", north);
    person("lee", ward);
    try (Slapd slapd = consumer("refreshAndPersist")) {
      awaitSame(slapd);
      slapd.close();
      admin.modifyDN("cn=lee," + ward, "cn=lee", true, top);
      admin.delete(ward);
      slapd.start();
      awaitSame(slapd);
    }
  }

  @Test
  void aWholeResultGivesTheNameOfADeletedTreeAwayInOneRound() throws Exception {
    String top = unit("succession", BASE);
    String ward = unit("ward", top);
    String annex = unit("annex", top);
    person("leaver", ward);
    person("lee", annex);
    assertThat(visit(Integer.MAX_VALUE)).isTrue();
    deleteTree(ward);
    admin.modifyDN(annex, "ou=ward", true);
    bringWholeResult();
    assertThat(visit(Integer.MAX_VALUE)).isTrue();
  }

  @Test
  void aUnitLeavesTheFilterBesideARenameAndItsPersonStays() throws Exception {
    String top = unit("closed", BASE);
    String ward = unit("ward", top);
    person("lee", ward);
    person("maiden", top);
    String neverAgain = Slapd.syncrepl(cluster, "s0", "refreshAndPersist").replace("1 +", "999 +");
    String filter = "  filter=\"(!(description=closed))\"\n";
    try (Slapd slapd = new Slapd(folder, null, neverAgain + filter)) {
      awaitSame(slapd);
      // Once this has come, the cookie of the first round is stored.
      person("kim", top);
      awaitSame(slapd);
      slapd.close();
      admin.modify("dn: " + ward, "changetype: modify", "add: description", "description: closed");
      admin.modifyDN("cn=maiden," + top, "cn=wed", true);
      slapd.start();
      eventually(() -> assertThat(slapd.export()).contains("dn: cn=wed," + top));
      // Only a search that has outlasted that round brings this.
      admin.modify("dn: " + ward, "changetype: modify", "delete: description");
      awaitSame(slapd);
    }
  }

  @Test
  void aDeletedTreeLeavesNoGlue() throws Exception {
    String top = unit("tree", BASE);
    person("lee", unit("inner", top));
    try (Slapd slapd = consumer("refreshAndPersist")) {
      awaitSame(slapd);
      deleteTree(top);
      awaitSame(slapd);
      eventually(() -> assertThat(slapd.export()).doesNotContain("glue"));
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"refreshOnly", "refreshAndPersist"})
  void wholeResultsLeaveNoGlueDespiteAFilter(String mode) throws Exception {
    String top = unit("filtered-" + mode, BASE);
    person("maiden", top);
    admin.modifyDN("cn=maiden," + top, "cn=wed", true);
    String filter = "  filter=\"(|(dc=*)(ou=*)(cn=*)(uid=*))\"\n";
    try (Slapd slapd = new Slapd(folder, null, Slapd.syncrepl(cluster, "s0", mode) + filter)) {
      for (String name : List.of("ann", "bob")) {
        awaitSame(slapd);
        bringWholeResult();
        person(name, top);
      }
      awaitSame(slapd);
      eventually(() -> assertThat(slapd.export()).doesNotContain("glue"));
    }
  }

  /** While slapd shuts down, it may add the entry in hand in place of moving it to its shelf. */
  @ParameterizedTest
  @ValueSource(strings = {"(objectClass=*)", "(|(dc=*)(ou=*)(cn=*)(uid=*))"})
  void aWholeResultRemovesTheTwinThatAStopHasLeftOnAShelf(String filter) throws Exception {
    String top = unit("twin" + filter.length(), BASE);
    person("maiden", top);
    admin.modifyDN("cn=maiden," + top, "cn=wed", true);
    String more =
        Slapd.syncrepl(cluster, "s0", "refreshAndPersist") + "  filter=\"" + filter + "\"\n";
    try (Slapd slapd = new Slapd(folder, null, more)) {
      awaitSame(slapd);
      slapd.close();
      String shelf = "cn=" + UUID.randomUUID() + "," + BASE;
      slapd.add(
          """
          dn: %1$s
          objectClass: glue
          structuralObjectClass: glue

          dn: cn=wed,%1$s
          objectClass: person
          cn: wed
          sn: twin
          entryUUID: %2$s
          entryCSN: 20000101000000.000000Z#000000#001#000000
          """
              .formatted(
                  shelf,
                  admin.getEntry("cn=wed," + top, "entryUUID").getAttributeValue("entryUUID")));
      bringWholeResult();
      slapd.start();
      awaitSame(slapd);
    }
  }

  /** A read rule for another attribute changes every caller's rights. */
  private static void bringWholeResult() throws Exception {
    String attribute = HIDDEN.remove();
    admin.add(
        "dn: cn=" + attribute + ",cn=config",
        "objectClass: ratchetReadRule",
        "ratchetAttribute: " + attribute);
  }

  @Test
  void namingValuesAreEditedAlongWithRenames() throws Exception {
    String top = unit("naming", BASE);
    person("maiden", top);
    admin.modifyDN("cn=maiden," + top, "cn=wed", true);
    admin.add("dn: uid=kim," + top, "objectClass: inetOrgPerson", "cn: kim", "sn: kim");
    try (Slapd slapd = consumer("refreshAndPersist")) {
      awaitSame(slapd);
      slapd.close();
      admin.modify("dn: cn=wed," + top, "changetype: modify", "add: cn", "cn: also");
      slapd.start();
      awaitSame(slapd);

      slapd.close();
      admin.modify("dn: uid=kim," + top, "changetype: modify", "add: cn", "cn: k", "cn: kimberly");
      admin.modifyDN("uid=kim," + top, "cn=k", false);
      slapd.start();
      awaitSame(slapd);
    }
  }

  @Test
  void anAliasTakesChildren() throws Exception {
    String top = unit("aliases", BASE);
    String alias = "ou=alias," + top;
    admin.add(
        "dn: " + alias,
        "objectClass: alias",
        "objectClass: extensibleObject",
        "aliasedObjectName: " + top);
    person("first", alias);
    person("moved", top);
    try (Slapd slapd = consumer("refreshAndPersist")) {
      awaitSame(slapd);
      person("later", alias);
      admin.modifyDN("cn=moved," + top, "cn=moved", true, alias);
      awaitSame(slapd);
    }
  }

  @Test
  void aRoundThatIsCutAfterAnyMessageLeavesNothingInSight() throws Exception {
    boolean done = false;
    for (int messages = 2; !done; messages++) {
      String top = unit("cut" + messages, BASE);
      String ward = unit("ward", top);
      String annex = unit("annex", top);
      person("lee", ward);
      assertThat(visit(Integer.MAX_VALUE)).isTrue();
      // The delete comes first, so the name's holder there is glue of OpenLDAP's own making.
      admin.modifyDN("cn=lee," + ward, "cn=lee", true, annex);
      admin.delete(ward);
      admin.modifyDN(annex, "ou=ward", true);
      done = visit(messages);
      assertThat(visit(Integer.MAX_VALUE)).isTrue();
      deleteTree(top);
    }
  }

  @Test
  void aWriteOfTheTopEntryKeepsTheCookie() throws Exception {
    admin.modify("dn: " + BASE, "changetype: modify", "replace: description", "description: old");
    assertThat(visit(Integer.MAX_VALUE)).isTrue();
    admin.modify("dn: " + BASE, "changetype: modify", "replace: description", "description: new");
    // The answer to the sign-in, a cookie and the entry.
    assertThat(visit(3)).isFalse();
    assertThat(visit(Integer.MAX_VALUE)).isTrue();
  }

  /** Starts the consumer for one search. Returns whether that ended, and then the copy is true. */
  private boolean visit(int messages) throws Exception {
    try (CuttingRelay relay = new CuttingRelay(cluster.lab().server("s0").ldapUrl());
        Slapd slapd =
            new Slapd(folder, null, Slapd.syncreplAt(cluster, relay.url(), "refreshOnly"))) {
      boolean done = relay.pass(messages);
      if (done) {
        try (LDAPConnection copy = slapd.connect()) {
          assertThat(Slapd.content(copy)).containsExactlyElementsOf(Slapd.content(admin));
        }
      } else {
        assertThat(slapd.export()).as("its stored cookie").contains("contextCSN");
      }
      return done;
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"refreshOnly", "refreshAndPersist"})
  void randomChangesWithRestarts(String mode) throws Exception {
    String top = unit(mode, BASE);
    Random random = new Random(Long.getLong("seed", 1));
    try (Slapd slapd = consumer(mode)) {
      for (int spell = 0; spell < Integer.getInteger("spells", 6); spell++) {
        for (int i = 0; i < 150; i++) {
          changeAtRandom(top, random);
          if (random.nextInt(200) == 0) {
            slapd.close();
            slapd.start();
          }
        }
        awaitSame(slapd);
      }
    }
  }

  private static void changeAtRandom(String top, Random random) throws Exception {
    List<String> all =
        admin.search(top, SearchScope.SUB, "(objectClass=*)", "1.1").getSearchEntries().stream()
            .map(SearchResultEntry::getDN)
            .sorted()
            .toList();
    String one = all.get(random.nextInt(all.size()));
    String other = all.get(random.nextInt(all.size()));
    String name = "n" + random.nextInt(3);
    try {
      switch (one.equals(top) ? 0 : random.nextInt(12)) {
        case 0, 1, 2, 3 -> unit(name, one);
        case 4 -> deleteTree(one);
        case 5, 6 -> admin.modifyDN(one, "ou=" + name, true);
        case 7, 8, 9 -> admin.modifyDN(one, "ou=" + name, true, other);
        case 10 -> swap(one, other, top);
        default -> admin.modify("dn: " + one, "changetype: modify", "replace: st", "st: " + name);
      }
    } catch (LDAPException refused) {
      assertThat(refused.getResultCode())
          .isIn(ResultCode.ENTRY_ALREADY_EXISTS, ResultCode.UNWILLING_TO_PERFORM);
    }
  }

  private static void swap(String one, String other, String top) throws LDAPException {
    if (!DN.isAncestorOf(one, other, true) && !DN.isAncestorOf(other, one, true)) {
      admin.modifyDN(one, "ou=aside", true, top);
      admin.modifyDN(other, DN.getRDNString(one), true, DN.getParentString(one));
      admin.modifyDN("ou=aside," + top, DN.getRDNString(other), true, DN.getParentString(other));
    }
  }

  private Slapd consumer(String mode) throws IOException {
    return new Slapd(folder, null, Slapd.syncrepl(cluster, "s0", mode));
  }

  private static void awaitSame(Slapd slapd) throws Exception {
    try (LDAPConnection copy = slapd.connect()) {
      eventually(() -> assertThat(Slapd.content(copy)).isEqualTo(Slapd.content(admin)));
    }
  }

  private static void deleteTree(String dn) throws LDAPException {
    DeleteRequest request = new DeleteRequest(dn);
    request.addControl(new SubtreeDeleteRequestControl());
    admin.delete(request);
  }

  private static String unit(String name, String parent) throws Exception {
    String dn = "ou=" + name + "," + parent;
    admin.add("dn: " + dn, "objectClass: organizationalUnit");
    return dn;
  }

  private static void person(String name, String parent) throws Exception {
    admin.add("dn: cn=" + name + "," + parent, "objectClass: person", "sn: " + parent);
  }
}
