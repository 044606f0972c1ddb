package dev.ratchet.system;

import static dev.ratchet.system.Cluster.BASE;
import static dev.ratchet.system.Cluster.eventually;
import static dev.ratchet.system.Cluster.onceTaken;
import static org.assertj.core.api.Assertions.assertThat;

import com.unboundid.ldap.sdk.LDAPConnection;
import com.unboundid.ldap.sdk.ResultCode;
import dev.ratchet.lab.LabServer;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A read-only server's life, through the lab and the operators' commands. */
class ReadOnlyTest {
  @AutoClose Cluster cluster;

  private static String person(String name) {
    return "dn: cn=%s,%s\nobjectClass: person\nsn: %1$s\nuserPassword: secret of %1$s\n"
        .formatted(name, BASE);
  }

  private Outcome signIn(String server, String name) throws IOException {
    return cluster.ldapAs("cn=" + name + "," + BASE, "secret of " + name, "ldapwhoami", server, "");
  }

  private boolean holdsPasswordOf(String server, String name) {
    AtomicInteger found = new AtomicInteger();
    Cluster.untilTaken(() -> {
      try (LDAPConnection admin = cluster.connect("s0")) {
        String hash = admin.getEntry("cn=" + name + "," + BASE).getAttributeValue("userPassword");
        found.set(
            Programs.run("grep", "-rqF", hash, cluster.lab().server(server).directory())
                .exitCode());
        assertThat(found).as("grep has read every file").hasValueLessThan(2);
      }
    });
    return found.get() == 0;
  }

  private void awaitBarred(String name, String report) {
    eventually(() ->
        assertThat(cluster.ratchet("user", "disable", name, "--wait").out()).contains(report));
  }

  @Test
  void aRemovalEndsBothEnrolmentsOfANameThatTwoSitesGaveOut(@TempDir Path out) throws Exception {
    // A site of two saves nothing in a cut that begins while one of its servers stalls.
    cluster = Cluster.up("--servers", 6, "--sites", 2);
    cluster.ratchet("status", "--check", "--wait", 90).ok();
    cluster.lab("partition", "s0,s2,s4", "s1,s3,s5").ok();
    for (String server : List.of("s0", "s1")) {
      cluster.awaitMetric(server, "ratchet_site_cut_off 1");
      onceTaken(() -> cluster.modify(server, person("at-" + server))).ok();
      cluster
          .ratchet("read-only", "add", "north", "--out", out.resolve(server), "--server", server)
          .ok();
      cluster.ratchet("group", "add", "of-" + server, "--server", server).ok();
    }
    cluster.lab().heal();
    for (String server : List.of("s0", "s1", "s2", "s3", "s4", "s5")) {
      eventually(() ->
          assertThat(cluster.search(server, "(cn=of-*)", "1.1"))
              .contains("cn=of-s0,ou=groups," + BASE, "cn=of-s1,ou=groups," + BASE));
    }

    cluster
        .ratchet("read-only", "add-group", "north", "of-s0", "--server", "s0")
        .failsWith("in two places");
    cluster.ratchet("read-only", "remove", "north", "--server", "s0").ok();
    assertThat(cluster.ratchet("read-only", "list", "--server", "s1").ok()).isEmpty();
  }

  @Test
  void theStatusNamesItsUnsentAuditLogAndFailsForItsEndedCertificate() throws Exception {
    cluster = Cluster.up("--servers", 2);
    cluster.lab("join", "r1", "--read-only").ok();
    cluster.awaitServing("r1");
    try (PortRange unused = PortRange.any()) {
      String collector = LabServer.HOST + ":" + unused.base();
      eventually(() -> cluster.ratchet("settings", "set", "audit-syslog", collector).ok());
      awaitFindingOf("r1", "cannot send its audit log");
      eventually(() -> cluster.ratchet("status", "--check").ok());

      // A running server would keep its last good certificate.
      cluster.lab("stop", "r1").ok();
      Programs.run(
              "sh",
              "-c",
              "cd $0 && openssl x509 -in ldap.crt -signkey ldap.key -days -1 -out ended && mv ended ldap.crt",
              cluster.lab().server("r1").directory().resolve("credentials"))
          .ok();
      cluster.lab().start(List.of("r1"));
      cluster.awaitServing("r1");
      awaitFindingOf("r1", "ALARM. The tls-certificate ends");
      awaitFindingOf("r1", "cannot send its audit log");
      assertThat(cluster.ratchet("status", "--check").exitCode()).isOne();
    }
  }

  @Test
  void theStatusFailsForOneThatIsFullAndNamesItsLargestUser() throws Exception {
    cluster = Cluster.up("--servers", 2);
    cluster.lab("join", "r1", "--read-only").ok();
    cluster.awaitServing("r1");
    eventually(() -> cluster.ratchet("settings", "set", "max-connections", 100).ok());
    List<LDAPConnection> leaked = new ArrayList<>();
    try {
      for (int i = 0; i < 110; i++) {
        Cluster.untilTaken(() -> leaked.add(cluster.connect("r1")));
      }
      awaitFindingOf("r1", "ALARM. It is at max-connections");
      awaitFindingOf("r1", "largest users is cn=admin");
    } finally {
      leaked.forEach(LDAPConnection::close);
    }
  }

  private void awaitFindingOf(String server, String text) {
    eventually(() ->
        assertThat(cluster.ratchet("status").ok().lines())
            .anyMatch(line -> line.split(": ", 2)[0].contains(server) && line.contains(text)));
  }

  @Test
  void itJoinsIsCutOffRevertedClonedMaintainedAndRemoved(@TempDir Path scratch) throws Exception {
    cluster = Cluster.up("--servers", 2);
    onceTaken(() -> cluster.modify("s0", person("nurse"))).ok();
    cluster.lab("join", "r1", "--read-only", "--group", "nurse").ok();
    cluster.awaitServing("r1");
    onceTaken(() -> cluster.modify("r1", person("visitor"))).ok();
    onceTaken(() -> signIn("r1", "visitor")).ok();
    assertThat(holdsPasswordOf("r1", "nurse")).isTrue();
    assertThat(holdsPasswordOf("r1", "visitor")).isFalse();
    assertThat(holdsPasswordOf("r1", "admin")).isFalse();

    cluster.lab().snapshot("r1", "monday");
    cluster.lab().partition(List.of(List.of("r1")));
    cluster.awaitMetric("r1", "ratchet_read_only_linked 0");
    for (String name : AlertRules.metricsOfReadOnlyServers()) {
      assertThat(cluster.metrics("r1")).contains("\n" + name + " ");
    }
    signIn("r1", "nurse").ok();
    assertThat(signIn("r1", "visitor").exitCode()).isEqualTo(ResultCode.UNAVAILABLE_INT_VALUE);
    assertThat(cluster.httpStatus("r1", "ready")).isEqualTo(200);
    awaitBarred("nurse", "2 of 3 servers.\n  r1,");

    cluster.lab().revert("r1", "monday", /* keepToken= */ true);
    eventually(() -> assertThat(cluster.metrics("r1")).contains("state=\"at-gate\""));
    cluster.lab().heal();
    cluster.lab().clone("r1", "monday", List.of("r2"));
    cluster.awaitServing("r1", "r2");
    assertThat(onceTaken(() -> signIn("r1", "nurse")).exitCode())
        .isEqualTo(ResultCode.INVALID_CREDENTIALS_INT_VALUE);
    assertThat(holdsPasswordOf("r2", "nurse")).isFalse();

    cluster.awaitStatus("Read-only: 2 of 2 serving");
    awaitBarred("visitor", "4 of 4");
    assertThat(cluster.ratchet("verify").ok()).contains("r2, which is read-only");
    String closed = "! ldapwhoami -x -H " + cluster.lab().server("r2").ldapUrl();
    cluster
        .ratchet(
            "maintain", "r2", "--run", closed, "--notice", 0, "--progress", scratch.resolve("p"))
        .ok();
    assertThat(cluster.lab().server("r2").serving()).isTrue();
    cluster
        .ratchet(
            "maintain", "r2", "--run", "false", "--notice", 0, "--progress", scratch.resolve("q"))
        .failsWith("drain --end");
    cluster
        .ratchet("maintain", "r2", "--run", "true", "--wait", 1, "--progress", scratch.resolve("r"))
        .failsWith("not healthy", "r2");
    assertThat(cluster.ratchet("drain", "--end").ok()).contains("Serving again: r2");

    cluster.lab().partition(List.of(List.of("r2")));
    cluster.awaitMetric("r2", "ratchet_read_only_linked 0");
    for (String source : List.of("s0", "s1")) {
      cluster.lab("stop", source).ok();
      cluster.lab("start", source).ok();
      cluster.awaitServing(source);
    }
    awaitBarred("visitor", "3 of 4 servers.\n  r2,");

    Outcome removal = cluster.ratchet("read-only", "remove", "r1");
    assertThat(removal.exitCode()).isOne();
    assertThat(removal.out()).contains("r2 is out of reach");
    awaitBarred("visitor", "2 of 3 servers.\n  r2,");
    cluster.awaitStatus("Read-only and removed");
    assertThat(cluster.ratchet("status", "--check").exitCode()).isOne();
    cluster.lab().heal();
    cluster.awaitLog("r2", "erases its data", "closed the LDAP port");
    assertThat(cluster.ratchet("status", "--check", "--wait", 60).ok()).doesNotContain("Read-only");
  }

  @Test
  void theCommandsTellOfADynamicGroupADiscardedCloneAndAServerThatIsGone() throws Exception {
    cluster = Cluster.up("--servers", 2);
    cluster.lab("join", "r1", "--read-only").ok();
    cluster.awaitServing("r1");
    String all =
        "dn: cn=all,%s\nobjectClass: groupOfURLs\nmemberURL: ldap:///%1$s??sub?(sn=*)\n"
            .formatted(BASE);
    onceTaken(() -> cluster.modify("s0", all)).ok();
    assertThat(cluster.ratchet("read-only", "add-group", "r1", "all").err()).contains("memberURL");

    cluster.lab().snapshot("r1", "image");
    cluster.lab().clone("r1", "image", List.of("r2"));
    cluster.awaitServing("r2");
    cluster.lab("stop", "r1", "r2").ok();
    Path settings = cluster.lab().server("r1").directory().resolve("ratchet.conf");
    Files.writeString(settings, Files.readString(settings).replace("name = r1", "name = r2"));
    cluster.lab("start", "r1").ok();
    cluster.awaitStatus("Read-only: 1 of 2 serving");
    cluster
        .ratchet("maintain", "--dry-run", "--run", "true")
        .failsWith(cluster.lab().server("r2").peerAddress() + " follows no");
    cluster
        .ratchet("maintain", "--dry-run", "--run", "true", "--without", "r2")
        .failsWith("several servers");

    cluster.lab("stop", "r1").ok();
    Files.writeString(
        settings,
        Files.readString(settings).replaceFirst("(?m)^address = [^:]+", "address = 127.0.0.2"));
    cluster.lab("start", "r1").ok();
    cluster.awaitStatus("names other servers");
    assertThat(cluster.httpStatus("r1", "ready")).isEqualTo(503);

    cluster.lab("stop", "r1").ok();
    assertThat(cluster.ratchet("read-only", "remove", "r1").exitCode()).isOne();
    cluster.ratchet("read-only", "add", "r1", "--out", settings.resolveSibling("anew")).ok();
    cluster.ratchet("read-only", "remove", "r1", "--gone").ok();
    assertThat(cluster.ratchet("read-only", "list").ok().lines()).containsExactly("r1");
    cluster.ratchet("read-only", "remove", "r1", "--gone").ok();
    assertThat(cluster.ratchet("status", "--check", "--wait", 60).ok()).doesNotContain("Read-only");
  }
}
