package dev.ratchet.system;

import static dev.ratchet.system.Cluster.eventually;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.contentOf;

import com.unboundid.ldap.sdk.Attribute;
import com.unboundid.ldap.sdk.LDAPConnection;
import com.unboundid.ldap.sdk.LDAPException;
import com.unboundid.ldap.sdk.LDAPResult;
import com.unboundid.ldif.LDIFException;
import com.unboundid.ldif.LDIFReader;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** Two sites of real processes: s0 and s2 in one, s1 and s3 in the other. */
class SiteTest {
  private static final int UNAVAILABLE = 52;

  @AutoClose private Cluster cluster;

  @Test
  void aSiteThatIsRevertedUnderLoadLosesNoSavedWrite() throws Exception {
    cluster = Cluster.up("--servers", 4, "--sites", 2);
    List<String> site = List.of("s0", "s2");
    cluster.modify("s0", People.add("leaver")).ok();
    for (String server : site) {
      cluster.lab().snapshot(server, "weekly");
    }
    cluster.ratchet("status", "--check", "--wait", 90).ok();
    cluster.modify("s0", People.delete("leaver")).ok();
    List<String> saved = Collections.synchronizedList(new ArrayList<>());
    try (LDAPConnection connection = cluster.connect("s0")) {
      CompletableFuture<Void> writing =
          CompletableFuture.runAsync(() -> addUntilRefused(connection, saved));
      eventually(() -> assertThat(saved.size()).isGreaterThan(200));
      cluster.lab().kill(site);
      writing.join();
    }
    for (String server : site) {
      cluster.lab().revert(server, "weekly", false);
    }
    for (String server : site) {
      cluster.awaitServing(server);
      assertThat(cluster.values(server, "(objectClass=account)", "uid")).containsAll(saved);
      assertThat(cluster.search(server, "(uid=leaver)")).isEmpty();
    }
  }

  private static void addUntilRefused(LDAPConnection connection, List<String> saved) {
    try {
      while (true) {
        String uid = "porter" + saved.size();
        connection.add(People.dn(uid), new Attribute("objectClass", "account"));
        saved.add(uid);
      }
    } catch (LDAPException expected) {
      // Its server has been killed.
    }
  }

  @Test
  void aCutOffSiteSavesWritesAndSaysSo() throws Exception {
    cutOff("save", "its writes are saved in this site only");
    assertThat(add("s1", "meanwhile").getDiagnosticMessage()).startsWith("saved alone");
    cluster.modify("s1", People.delete("meanwhile")).ok();
    var undelete = cluster.ratchet("undelete", People.dn("meanwhile"), "--server", "s1");
    undelete.ok();
    assertThat(undelete.err()).contains("Saved alone");
    assertThat(cluster.lab().server("s1").directory())
        .isDirectoryContaining(file ->
            file.getFileName().toString().startsWith("audit")
                && contentOf(file.toFile()).contains("saved alone"));
    cluster.awaitHttpStatus("s1", "ready?for=writes", 200);

    heal();
    assertThat(cluster.values("s0", "(uid=meanwhile)", "uid")).hasSize(1);
  }

  @Test
  void aCutOffSiteRefusesWritesIfToldTo() throws Exception {
    cutOff("refuse", "it refuses writes");
    assertThat(cluster.modify("s1", People.add("meanwhile")).exitCode()).isEqualTo(UNAVAILABLE);
    cluster.awaitHttpStatus("s1", "ready?for=writes", 503);

    cluster.ratchet("save-alone", "site1").ok();
    assertThat(add("s1", "ordered").getDiagnosticMessage()).startsWith("saved alone");

    heal();
    assertThat(cluster.search("s0", "(uid=meanwhile)")).isEmpty();
    assertThat(add("s1", "afterwards").getDiagnosticMessage()).isNull();
    cluster.ratchet("save-alone", "site1").failsWith("is not cut off");
  }

  private LDAPResult add(String server, String uid)
      throws LDAPException, LDIFException, IOException {
    try (LDAPConnection connection = cluster.connect(server)) {
      return LDIFReader.decodeChangeRecord(
              true,
              People.add(uid).lines().takeWhile(line -> !line.isBlank()).toArray(String[]::new))
          .processChange(connection);
    }
  }

  @Test
  void aServerIsNotSafeToRevertWhileOneThatItWouldNeedIsCutOff() throws IOException {
    cluster = Cluster.up("--servers", 3);
    cluster.ratchet("status", "--safe-to-revert", "s0", "--wait", 90).ok();
    cluster.lab("partition", "s2").ok();
    eventually(() ->
        cluster
            .ratchet("status", "--safe-to-revert", "s0", "--wait", 0)
            .failsWith("NOT safe", "an answer from s2"));
    cluster.lab("heal").ok();
    cluster.ratchet("status", "--safe-to-revert", "s0", "--wait", 90).ok();
  }

  private void cutOff(String setting, String consequence) throws IOException {
    cluster = Cluster.up("--servers", 4, "--sites", 2, "--set", "when-cut-off=" + setting);
    cluster.lab("partition", "s1,s3").ok();
    cluster.awaitStatus(
        "s1, s3: The site site1 is cut off from the other sites, so " + consequence);
    cluster.awaitLog("s1", "site1 is cut off");
    cluster.awaitMetric("s1", "ratchet_site_cut_off 1");
    assertThat(cluster.httpStatus("s1", "ready")).isEqualTo(200);
    cluster
        .ratchet("status", "--safe-to-revert", "s1", "--wait", 0)
        .failsWith("NOT safe", "its site is cut off");
    cluster.ratchet("drain", "s1").failsWith("nothing was drained", "cut off");
  }

  private void heal() {
    cluster.lab("heal").ok();
    cluster.ratchet("status", "--safe-to-revert", "s1", "s3", "--wait", 90).ok();
    cluster.ratchet("status", "--check", "--wait", 90).ok();
  }
}
