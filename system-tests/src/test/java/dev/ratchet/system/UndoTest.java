package dev.ratchet.system;

import static dev.ratchet.system.Cluster.BASE;
import static dev.ratchet.system.Cluster.eventually;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The recycle bin, and recovery from a backup, as an operator uses them. */
class UndoTest {
  private static final String[] KEPT = {"*", "entryUUID", "objectSid", "memberOf"};

  @AutoClose static Cluster cluster;
  @TempDir Path folder;

  @BeforeAll
  static void start() throws IOException {
    cluster = Cluster.up();
  }

  @Test
  void aSubtreeComesBackWithoutThoseWhoLeftBefore() throws IOException {
    ward("icu", "ann", "bob", "leaver");
    cluster.ldap("ldapdelete", "s1", "", user("leaver", "icu")).ok();
    String before = cluster.search("s1", "(uid=ann)", KEPT);
    cluster.ldap("ldapdelete", "s1", "", "-e", "!1.2.840.113556.1.4.805", unit("icu")).ok();

    assertThat(cluster.ratchet("deleted", unit("icu")).ok().lines())
        .hasSize(5)
        .anyMatch(line -> line.contains(user("ann", "icu")) && line.contains("cn=admin," + BASE));
    assertThat(cluster.ratchet("undelete", user("ann", "icu")).err()).contains("the parent first");
    assertThat(cluster.ratchet("undelete", unit("icu"), "--subtree", "--dry-run").ok())
        .contains("would change 3 entries");
    assertThat(cluster.ratchet("undelete", unit("icu"), "--subtree").ok())
        .contains("Changed 3 entries", "Left 1 other entry");

    assertThat(cluster.search("s0", "(uid=ann)", KEPT)).isEqualTo(before);
    assertThat(members("icu")).containsExactlyInAnyOrder(user("ann", "icu"), user("bob", "icu"));
    cluster.ldapAs(user("ann", "icu"), "first-password", "ldapwhoami", "s2", "").ok();
    assertThat(cluster.search("s2", "(uid=leaver)")).isEmpty();
  }

  @Test
  void aTakenNameIsRefusedAndARevertUndoesNeitherDeleteNorUndelete() throws IOException {
    ward("lab", "cat", "dan");
    String cat = user("cat", "lab");
    String first = cluster.values("s1", "(uid=cat)", "entryUUID").getFirst();
    cluster.ldap("ldapdelete", "s1", "", cat).ok();
    cluster.modify("s1", person("cat", "lab")).ok();
    cluster.ratchet("undelete", first, "--dry-run").failsWith("another entry has this name");
    assertThat(cluster.ratchet("undelete", first).err()).contains("another entry has this name");

    cluster.lab("snapshot", "s0", "before").ok();
    cluster.ldap("ldapdelete", "s0", "", cat, user("dan", "lab")).ok();
    cluster.ratchet("undelete", first, "--server", "s0").ok();
    cluster.lab("revert", "s0", "before").ok();
    cluster.awaitServing("s0");

    assertThat(cluster.values("s0", "(|(uid=cat)(uid=dan))", "entryUUID")).containsExactly(first);
    eventually(() -> cluster.ratchet("verify").ok());
  }

  @Test
  void aBackupRefillsAGroupWithThePeopleAndNotWithTheirNames() throws IOException {
    ward("ent", "eve", "fay", "gus");
    Path backup = folder.resolve("backup");
    cluster.ratchet("backup", backup, "--server", "s1").ok();
    cluster.modify("s1", change(group("ent"), "replace: member\nmember: cn=admin," + BASE)).ok();
    cluster.ldap("ldapmodrdn", "s1", "", "-r", user("fay", "ent"), "uid=faye").ok();
    cluster.ldap("ldapdelete", "s1", "", user("gus", "ent")).ok();
    cluster.modify("s1", person("gus", "ent")).ok();

    Object[] command = {"recover", backup, group("ent"), "--attribute", "member"};
    assertThat(cluster.ratchet(Cluster.join(List.of(command), "--dry-run")).out())
        .contains("set member");
    assertThat(members("ent")).hasSize(1);
    assertThat(cluster.ratchet(command).err()).contains("left out 1 of member");
    assertThat(members("ent")).containsExactlyInAnyOrder(user("eve", "ent"), user("faye", "ent"));
  }

  @Test
  void aBackupGivesNoRoleToAnEntryThatIsNewerThanItsMemberValue() throws IOException {
    ward("it", "boss");
    String early = "member: " + user("before", "it") + "\nmember: " + user("after", "it");
    cluster.modify("s1", change(group("it"), "add: member\n" + early)).ok();
    cluster.modify("s1", person("before", "it")).ok();
    String rule = "dn: cn=it,cn=config\nobjectClass: ratchetAccessRule\nratchetRole: help-desk\n";
    cluster.modify("s1", rule + "member: " + group("it") + "\n").ok();
    Path backup = folder.resolve("backup");
    cluster.ratchet("backup", backup, "--server", "s1").ok();
    cluster.modify("s1", person("after", "it")).ok();
    Object[] command = {"recover", backup, group("it"), "--attribute", "member"};
    cluster.ratchet(command).ok();
    assertThat(members("it")).hasSize(3);

    cluster.modify("s1", change(group("it"), "replace: member\nmember: cn=admin," + BASE)).ok();
    assertThat(cluster.ratchet(command).err()).contains("left out 1 of member");
    assertThat(members("it")).containsExactlyInAnyOrder(user("boss", "it"), user("before", "it"));
    assertThat(unbound()).contains(user("before", "it")).doesNotContain(user("boss", "it"));
  }

  @Test
  void aGroupWithoutRightsGetsItsOlderValuesBackUnbound() throws IOException {
    ward("ops", "lead");
    String late = user("late", "ops");
    String early = "add: member\nmember: %1$s\n-\nadd: owner\nowner: %1$s".formatted(late);
    cluster.modify("s1", change(group("ops"), early)).ok();
    cluster.modify("s1", person("late", "ops")).ok();
    Path backup = folder.resolve("backup");
    cluster.ratchet("backup", backup, "--server", "s1").ok();
    cluster.modify("s1", change(group("ops"), early.replace("add:", "delete:"))).ok();

    cluster.ratchet("recover", backup, group("ops")).ok();
    assertThat(members("ops")).containsExactlyInAnyOrder(user("lead", "ops"), late);
    assertThat(unbound()).contains(late, "owner:" + late);
  }

  /** The values that give no right, as an export lists them. */
  private List<String> unbound() throws IOException {
    Path export = Files.createTempDirectory(folder, "export").resolve("all.ldif");
    cluster.ratchet("export", "--out", export).ok();
    String note = "ratchetUnboundMember: ";
    return Files.readString(export)
        .replace("\n ", "")
        .lines()
        .filter(line -> line.startsWith(note))
        .map(line -> line.substring(note.length()))
        .toList();
  }

  @Test
  void aBackupTracesAMemberThatIsNewerThanItsValue() throws IOException {
    ward("xray", "head");
    String early = "member: " + user("moved", "xray") + "\nmember: " + user("left", "xray");
    cluster.modify("s1", change(group("xray"), "add: member\n" + early)).ok();
    cluster.modify("s1", person("moved", "xray") + "\n" + person("left", "xray")).ok();
    String rule = "dn: cn=xray,cn=config\nobjectClass: ratchetAccessRule\nratchetRole: reader\n";
    cluster.modify("s1", rule + "member: " + group("xray") + "\n").ok();
    Path backup = folder.resolve("backup");
    cluster.ratchet("backup", backup, "--server", "s1").ok();
    cluster.ldap("ldapmodrdn", "s1", "", "-r", user("moved", "xray"), "uid=married").ok();
    cluster.ldap("ldapdelete", "s1", "", user("left", "xray")).ok();

    cluster
        .ratchet("recover", backup, group("xray"), "--attribute", "member")
        .failsWith("1 of member, whose entries are deleted");
    cluster.modify("s1", person("moved", "xray") + "\n" + person("left", "xray")).ok();
    assertThat(members("xray"))
        .containsExactlyInAnyOrder(user("head", "xray"), user("married", "xray"));
  }

  @Test
  void aRecoveredEntryDoesNotBringBackAMembershipFromAfterTheBackup() throws IOException {
    ward("gym", "coach");
    cluster.modify("s1", person("guest", "gym")).ok();
    Path backup = folder.resolve("backup");
    cluster.ratchet("backup", backup, "--server", "s1").ok();
    cluster.modify("s1", change(group("gym"), "add: member\nmember: " + user("guest", "gym"))).ok();
    cluster.ldap("ldapdelete", "s1", "", user("guest", "gym")).ok();

    cluster.ratchet("recover", backup, group("gym"), user("guest", "gym")).ok();
    assertThat(members("gym")).containsExactly(user("coach", "gym"));
  }

  @Test
  void aBackupBringsBackEntriesButOldPasswordsOnlyOnRequest() throws IOException {
    ward("eye", "hal", "ivy");
    String hal = user("hal", "eye");
    String ivy = cluster.search("s1", "(uid=ivy)", KEPT);
    Path backup = folder.resolve("backup");
    cluster.ratchet("backup", backup, "--server", "s1").ok();
    cluster.modify("s1", change(hal, "replace: sn\nsn: Wrong\n-\nadd: title\ntitle: Wrong")).ok();
    cluster.modify("s1", change(hal, "replace: userPassword\nuserPassword: second-password")).ok();
    cluster.ldap("ldapdelete", "s1", "", user("ivy", "eye")).ok();

    assertThat(cluster.ratchet("recover", backup, unit("eye"), "--subtree").ok())
        .contains("Changed 2 entries");
    assertThat(cluster.search("s2", "(uid=hal)")).contains("sn: hal").doesNotContain("Wrong");
    assertThat(cluster.search("s2", "(uid=ivy)", KEPT)).isEqualTo(ivy);
    cluster.ldapAs(hal, "second-password", "ldapwhoami", "s2", "").ok();

    cluster.ratchet("recover", backup, hal, "--attribute", "userPassword").ok();
    cluster.ldapAs(hal, "first-password", "ldapwhoami", "s2", "").ok();
    assertThat(cluster.ratchet("recover", backup, unit("none")).err()).contains("has no entry");
  }

  @Test
  void anEntryThatTheBinNoLongerKeepsIsAddedAgainAsItWas() throws Exception {
    try (Cluster forgetful = Cluster.up("--servers", 2, "--set", "tombstone-lifetime=1s")) {
      String kim = user("kim", "old");
      String unit =
          "dn: " + unit("old") + "\nobjectClass: organizationalUnit\nseeAlso: " + kim + "\n\n";
      forgetful.modify("s0", unit + person("kim", "old")).ok();
      String before = forgetful.search("s0", "(|(ou=old)(uid=kim))", KEPT);
      Path backup = folder.resolve("backup");
      forgetful.ratchet("backup", backup, "--server", "s0").ok();
      forgetful.ldap("ldapdelete", "s0", "", kim, unit("old")).ok();
      Thread.sleep(Duration.ofSeconds(1)); // Past the time in which an undelete is allowed.

      assertThat(forgetful.ratchet("recover", backup, unit("old"), "--subtree").ok())
          .contains(kim + ": added again");
      assertThat(forgetful.search("s1", "(|(ou=old)(uid=kim))", KEPT).lines())
          .containsExactlyInAnyOrderElementsOf(before.lines().toList());
      forgetful.ldapAs(kim, "first-password", "ldapwhoami", "s1", "").ok();
    }
  }

  private static void ward(String name, String... people) throws IOException {
    String ldif = "dn: " + unit(name) + "\nobjectClass: organizationalUnit\n\n";
    String group = "dn: " + group(name) + "\nobjectClass: groupOfNames\n";
    for (String uid : people) {
      ldif += person(uid, name) + "\n";
      group += "member: " + user(uid, name) + "\n";
    }
    cluster.modify("s1", ldif + group).ok();
  }

  private static String person(String uid, String ward) {
    return """
    dn: %s
    objectClass: inetOrgPerson
    objectClass: posixAccount
    cn: %s
    sn: %s
    gidNumber: 50
    homeDirectory: /home
    userPassword: first-password
    """
        .formatted(user(uid, ward), uid, uid);
  }

  private static List<String> members(String ward) throws IOException {
    return cluster.values("s2", "(cn=" + ward + ")", "member");
  }

  private static String change(String dn, String modifications) {
    return "dn: " + dn + "\nchangetype: modify\n" + modifications + "\n";
  }

  private static String user(String uid, String ward) {
    return "uid=" + uid + "," + unit(ward);
  }

  private static String unit(String ward) {
    return "ou=" + ward + "," + BASE;
  }

  private static String group(String ward) {
    return "cn=" + ward + "," + BASE;
  }
}
