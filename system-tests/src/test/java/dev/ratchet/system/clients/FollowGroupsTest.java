package dev.ratchet.system.clients;

import static dev.ratchet.system.Cluster.BASE;
import static dev.ratchet.system.Cluster.eventually;
import static org.assertj.core.api.Assertions.assertThat;

import com.unboundid.ldap.sdk.DN;
import com.unboundid.ldap.sdk.LDAPException;
import com.unboundid.ldap.sdk.Modification;
import com.unboundid.ldap.sdk.ModificationType;
import com.unboundid.ldap.sdk.ResultCode;
import com.unboundid.ldap.sdk.SearchResultEntry;
import com.unboundid.ldap.sdk.SearchScope;
import java.util.List;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Following groups, whose members the two servers keep in different ways. */
class FollowGroupsTest extends FollowedServer {
  @Test
  void aDynamicGroupLosesWhoeverLeavesIt() throws Exception {
    String bob = "cn=bob," + WEST;
    start(
        "dn: cn=west,%s\nobjectClass: groupOfURLs\ncn: west\nmemberURL: ldap:///%s??one?(!(description=left))\n\n"
            .formatted(BASE, WEST),
        """
        include /etc/ldap/schema/dyngroup.schema
        moduleload dynlist\noverlay dynlist\ndynlist-attrset groupOfURLs memberURL member
        """);
    follow();
    assertThat(cluster.values("s0", "(cn=west)", "member")).containsExactly(bob);
    old.modify(bob, new Modification(ModificationType.ADD, "description", "left"));
    awaitEqual();
    assertThat(cluster.values("s0", "(cn=west)", "member")).isEmpty();

    stop();
    cluster.modify("s0", "dn: " + bob + "\nchangetype: modify\ndelete: description\n").ok();
    assertThat(cluster.values("s0", "(cn=west)", "member")).containsExactly(bob);
  }

  @Test
  void aGroupOfGroupsGetsOnlyItsOwnMembers() throws Exception {
    start(
        "dn: cn=outer,%s\nobjectClass: groupOfNames\ncn: outer\nmember: %s\n\n"
            .formatted(BASE, GROUP),
        """
        include /etc/ldap/schema/dyngroup.schema
        moduleload dynlist\noverlay dynlist
        dynlist-attrset groupOfURLs memberURL member+memberOf@groupOfNames*
        """);
    assertThat(old.getEntry("cn=outer," + BASE, "*", "+").getAttributeValues("member")).hasSize(3);
    once().ok();
    assertThat(cluster.values("s0", "(cn=outer)", "member")).containsExactly(GROUP);
  }

  @Test
  void aDynamicGroupGetsItsMembersWhateverHoldsItsUrlAndWhateverItsClassAllows() throws Exception {
    String url = "ldap:///" + WEST + "??one?(sn=*)";
    start(
        """
        dn: cn=usual,%s\nobjectClass: groupOfURLs\ncn: usual\nmemberURL: %s

        dn: cn=own,%1$s\nobjectClass: queriedGroup\ncn: own\nqueryURL: %2$s

        """
            .formatted(BASE, url),
        """
        include /etc/ldap/schema/dyngroup.schema
        attributetype ( 1.1.2.1.1 NAME 'queryURL' SUP labeledURI )
        objectclass ( 1.1.2.2.1 NAME 'queriedGroup' SUP top STRUCTURAL MAY ( cn $ queryURL ) )
        moduleload dynlist\noverlay dynlist
        dynlist-attrset groupOfURLs memberURL member
        dynlist-attrset queriedGroup queryURL member
        """,
        "--schema",
        "/etc/ldap/schema/dyngroup.schema");
    once().ok();
    assertThat(cluster.values("s0", "(member=cn=bob," + WEST + ")", "cn"))
        .containsExactlyInAnyOrder("all", "usual", "own");
    assertThat(once().ok()).contains("Changed 0 entries");
  }

  @Test
  void aMemberWhoIsListedAfterHerGroupGetsItsRole() throws Exception {
    start("", "");
    String rule = "dn: cn=desk,cn=config\nobjectClass: ratchetAccessRule\nratchetRole: help-desk\n";
    cluster.modify("s0", rule + "member: " + GROUP + "\n").ok();
    String dee = "cn=dee," + WEST;
    old.add(person("dee", WEST).strip().lines().toArray(String[]::new));
    old.modify(GROUP, new Modification(ModificationType.ADD, "member", dee));

    once().ok();
    cluster.ldapAs(dee, "secret", "ldappasswd", "s0", "", "-s", "another", REPLICA).ok();
  }

  @Test
  void aGroupTooLargeForOneRequestIsFollowed() throws Exception {
    String tail = "x".repeat(220) + "," + WEST;
    String members =
        IntStream.range(0, 100_000)
            .mapToObj(i -> "member: cn=" + i + tail + "\n")
            .collect(Collectors.joining());
    start(
        "dn: cn=everyone," + BASE + "\nobjectClass: groupOfNames\ncn: everyone\n" + members + "\n",
        "");
    old.modify(
        "cn=everyone," + BASE,
        new Modification(ModificationType.ADD, "member", "cn=bob," + WEST),
        new Modification(ModificationType.DELETE, "member", "cn=7" + tail));

    once().ok();
    assertThat(cluster.values("s0", "(member=cn=bob," + WEST + ")", "cn")).contains("everyone");
    assertThat(cluster.values("s0", "(member=cn=7" + tail + ")", "cn")).isEmpty();
    assertThat(cluster.values("s0", "(member=cn=8" + tail + ")", "cn")).containsExactly("everyone");
  }

  @Test
  void aRetryTakesTheEntryAsItIsNow() throws Exception {
    start("", "moduleload refint\noverlay refint\nrefint_attributes member\n");
    follow();
    String desk = "cn=desk," + BASE;
    cluster.modify("s0", "dn: " + desk + "\nobjectClass: device\n").ok();
    old.add(
        "dn: " + desk,
        "objectClass: groupOfNames",
        "cn: desk",
        "member: " + REPLICA,
        "member: cn=bob," + WEST);
    eventually(() -> assertThat(folder.resolve("follow.log")).content().contains("has this name"));
    old.delete("cn=bob," + WEST);
    eventually(() -> assertThat(old.getEntry(desk).getAttributeValues("member")).hasSize(1));
    old.add(person("bob", WEST).strip().split("\n"));

    cluster.ldap("ldapdelete", "s0", "", desk).ok();
    awaitEqual();
  }

  @Test
  void groupsKeepTheNamesThatTheOldServerLists() throws Exception {
    start("", "");
    follow("--max-deletes", 200); // Its random changes delete more entries than it ever has.
    old.delete("cn=ann," + EAST);
    old.add(person("ann", EAST).strip().split("\n"));
    old.modifyDN("cn=bob," + WEST, "cn=left", true);
    old.add(person("bob", WEST).strip().split("\n"));
    awaitEqual();

    Random random = new Random(1);
    for (int round = 0; round < 3; round++) {
      for (int i = 0; i < 60; i++) {
        try {
          change(random);
        } catch (LDAPException e) {
          assertThat(e.getResultCode())
              .isIn(ResultCode.ENTRY_ALREADY_EXISTS, ResultCode.ATTRIBUTE_OR_VALUE_EXISTS);
        }
      }
      awaitEqual();
    }
  }

  /** Few names, so that they are used again all the time. */
  private void change(Random random) throws Exception {
    DN unit = pick("(ou=*)", random);
    String name = "p" + random.nextInt(4);
    DN person = pick("(&(sn=*)(!(cn=replica)))", random);
    switch (person == null ? 0 : random.nextInt(7)) {
      case 0, 1 -> old.add(person(name, unit.toString()).strip().split("\n"));
      case 2 -> old.delete(person.toString());
      case 3 -> old.modifyDN(person.toString(), "cn=" + name, true, unit.toString());
      case 4 -> old.modifyDN(unit.toString(), "ou=u" + random.nextInt(3), true);
      case 5 ->
          old.modify(GROUP, new Modification(ModificationType.ADD, "member", person.toString()));
      default ->
          old.modify(
              unit.toString(),
              new Modification(ModificationType.REPLACE, "seeAlso", person.toString()));
    }
  }

  private DN pick(String filter, Random random) throws LDAPException {
    List<SearchResultEntry> found =
        old.search(BASE, SearchScope.SUB, filter, "1.1").getSearchEntries();
    return found.isEmpty() ? null : found.get(random.nextInt(found.size())).getParsedDN();
  }
}
