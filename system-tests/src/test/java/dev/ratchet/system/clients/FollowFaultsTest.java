package dev.ratchet.system.clients;

import static dev.ratchet.system.Cluster.BASE;
import static dev.ratchet.system.Cluster.eventually;
import static org.assertj.core.api.Assertions.assertThat;

import com.unboundid.ldap.sdk.Modification;
import com.unboundid.ldap.sdk.ModificationType;
import dev.ratchet.lab.Disks;
import dev.ratchet.system.Programs;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.function.Executable;

/** Following through frozen servers, late writes and a restore. */
class FollowFaultsTest extends FollowedServer {
  @Test
  void aWriteThatLandsLateIsUndone() throws Throwable {
    start("", "");
    follow();
    String temp = "cn=temp," + WEST;
    landLate(() -> {
      old.add(person("temp", WEST).strip().split("\n"));
      awaitUnsureWrite();
      old.delete(temp);
      eventually(() -> assertThat(lastReport()).doesNotContain("may or may not"));
    });
  }

  @Test
  void aRestartedCommandWaitsForTheUnsureWriteOfItsLastRun() throws Throwable {
    start("", "");
    follow();
    landLate(() -> {
      old.add(person("temp", WEST).strip().split("\n"));
      awaitUnsureWrite();
      stop();
      old.delete("cn=temp," + WEST);
      startFollower();
      eventually(() -> assertThat(lastReport()).contains("Not in step", "of an earlier run"));
    });
  }

  /** Without refint, the old server's group keeps the name that the cluster's gives up. */
  @Test
  void aGroupIsPutRightAfterARenameThatLandsLate() throws Throwable {
    start("", "");
    follow();
    landLate(() -> {
      old.modifyDN("cn=bob," + WEST, "cn=rob", true);
      awaitUnsureWrite();
    });
  }

  /** Has the old server changed while no witness answers, and waits until the cluster is equal. */
  private void landLate(Executable change) throws Throwable {
    cluster.lab().pause(List.of("s1"));
    try {
      change.execute();
    } finally {
      cluster.lab().resume(List.of("s1"));
    }
    eventually(() ->
        cluster.modify("s0", "dn: " + REPLICA + "\nchangetype: modify\nreplace: title\n").ok());
    awaitEqual();
  }

  private void awaitUnsureWrite() {
    eventually(
        () -> assertThat(lastReport()).containsPattern("not confirmed a write|may or may not"));
  }

  @Test
  void whatALostRightHidesIsNeitherDeletedNorErased() throws Exception {
    String readers = "cn=readers," + BASE;
    String onlyReaders = " by group.exact=\"" + readers + "\" read by anonymous auth\n";
    start(
        "dn: %s\nobjectClass: groupOfNames\ncn: readers\nmember: %s\nmember: %s\n\n"
            .formatted(readers, REPLICA, BASE),
        "access to dn.children=\""
            + WEST
            + "\""
            + onlyReaders
            + "access to attrs=userPassword"
            + onlyReaders);
    follow();
    old.modify(readers, new Modification(ModificationType.DELETE, "member", REPLICA));
    replace("bob,ou=west", "sn", "Hidden");
    eventually(() -> assertThat(lastReport()).contains("Not in step", "cannot read"));
    replace("ann,ou=east", "sn", "Shown");
    eventually(() -> assertThat(lastReport()).contains("cannot read userPassword"));
    for (String dn : List.of("cn=ann," + EAST, "cn=bob," + WEST)) {
      cluster.ldapAs(dn, "secret", "ldapwhoami", "s0", "").ok();
    }
    old.modify(readers, new Modification(ModificationType.ADD, "member", REPLICA));
    awaitEqual();
  }

  @Test
  void deletesThatComeAsNewsCountTowardsTheLimit() throws Exception {
    start(
        IntStream.range(0, 21).mapToObj(i -> person("p" + i, WEST)).collect(Collectors.joining()),
        "");
    follow();
    signalFollower("STOP");
    for (int i = 0; i < 25; i++) {
      old.add(person("temp", WEST).strip().split("\n"));
      old.delete("cn=temp," + WEST);
    }
    signalFollower("CONT");
    for (int i = 0; i < 20; i++) {
      old.delete("cn=p" + i + "," + WEST);
    }
    awaitEqual();
    old.delete("cn=p20," + WEST);
    eventually(() -> assertThat(lastReport()).contains("Not in step", "--max-deletes"));
    assertThat(cluster.values("s0", "(cn=p*)", "cn")).containsExactly("p20");
  }

  @Test
  void silenceIsNotTakenForBeingInStep() throws Exception {
    start("", "");
    follow();
    slapd.signal("STOP");
    eventually(() -> assertThat(lastReport()).contains("Not in step"));
    slapd.signal("CONT");
    old.delete("cn=bob," + WEST);
    awaitEqual();
  }

  @Test
  void aLostWriteOrAFrozenServerEndsBeingInStep() throws Exception {
    start("", "");
    follow();
    cluster.lab().pause(List.of("s0", "s1"));
    eventually(() -> assertThat(lastReport()).contains("Not in step"));
    cluster.lab().resume(List.of("s0", "s1"));
    Path backup = folder.resolve("backup");
    eventually(() -> cluster.ratchet("backup", backup).ok());
    old.delete("cn=bob," + WEST);
    awaitEqual();

    cluster.lab().kill(List.of("s0", "s1"));
    for (var server : cluster.lab().servers()) {
      Disks.delete(server.data());
    }
    Programs.ratchet("restore", backup, "--whole", "--config", cluster.lab().server("s0").config())
        .ok();
    cluster.lab("up").ok();
    eventually(() -> assertThat(lastReport()).contains("lacks the command's earlier writes"));
  }
}
