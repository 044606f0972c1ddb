package dev.ratchet.system;

import static dev.ratchet.system.Cluster.eventually;
import static org.assertj.core.api.Assertions.assertThat;

import com.unboundid.ldap.sdk.Attribute;
import com.unboundid.ldap.sdk.LDAPConnection;
import dev.ratchet.server.setup.Credentials;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The audit log on its way to a real rsyslog, which is set up as the manual says. */
class AuditSyslogTest {
  @AutoClose final PortRange ports = PortRange.any();
  @TempDir Path scratch;
  private Process rsyslog;

  @AfterEach
  void killCollector() throws InterruptedException {
    if (rsyslog != null) {
      rsyslog.destroyForcibly().waitFor();
    }
  }

  @Test
  void everyLineArrivesThoughTheCollectorFreezesAndBothAreKilled() throws Exception {
    try (Cluster cluster = Cluster.up("--servers", 2)) {
      startCollector(cluster, "another.example");
      cluster.ratchet("settings", "set", "audit-syslog", "127.0.0.1:" + ports.base()).ok();
      cluster.awaitStatus("cannot send its audit log", "No subject alternative name");
      cluster.awaitMetric("s0", "ratchet_audit_syslog_failing 1");
      assertThat(received()).isEmpty();

      killCollector();
      startCollector(cluster, "127.0.0.1");
      add(cluster, "first", 1);
      awaitAll(cluster, "s0");
      assertThat(received())
          .containsPattern(
              "<110>1 \\S+Z 127.0.0.1 ratchet - audit \\[meta sequenceId=\"1\"] \\{\"time");
      cluster.awaitMetric("s0", "ratchet_audit_syslog_failing 0");

      cluster.lab("join", "r0", "--read-only").ok();
      cluster.awaitServing("r0");
      eventually(() -> cluster.search("r0", "(ou=first0)"));
      awaitAll(cluster, "r0");

      Programs.run("kill", "-STOP", rsyslog.pid()).ok();
      add(cluster, "unread", 3); // The sockets take these.
      cluster.awaitMetric("s0", "ratchet_audit_syslog_failing 1");
      cluster.lab("stop", "s0").ok();
      killCollector();
      startCollector(cluster, "127.0.0.1");
      cluster.lab("start", "s0").ok();
      cluster.awaitServing("s0");
      awaitAll(cluster, "s0");

      Programs.run("kill", "-STOP", rsyslog.pid()).ok();
      add(cluster, "x".repeat(900), 700); // More than the sockets hold.
      killCollector();
      cluster.awaitMetric("s0", "ratchet_audit_syslog_failing 1");
      cluster.lab("kill", "s0").ok();
      cluster.lab("start", "s0").ok();
      startCollector(cluster, "127.0.0.1");
      awaitAll(cluster, "s0");
      eventually(() ->
          assertThat(received()).contains("the server has started again", "the connection ended"));
    }
  }

  private static void add(Cluster cluster, String name, int count) throws Exception {
    try (LDAPConnection admin = cluster.connect("s0")) {
      for (int i = 0; i < count; i++) {
        String dn = "ou=" + name + i + "," + Cluster.BASE;
        Cluster.untilTaken(() -> admin.add(dn, new Attribute("objectClass", "organizationalUnit")));
      }
    }
  }

  private void awaitAll(Cluster cluster, String server) throws IOException {
    List<String> written =
        Files.readAllLines(cluster.lab().directory().resolve(server + "/audit.log"));
    assertThat(written).isNotEmpty();
    eventually(() ->
        assertThat(received().lines().map(line -> line.replaceFirst("^[^{]*", "")))
            .containsAll(written));
  }

  private String received() throws IOException {
    Path file = scratch.resolve("ratchet-audit.log");
    return Files.exists(file) ? Files.readString(file) : "";
  }

  private void startCollector(Cluster cluster, String certifiedName) throws IOException {
    Path keys = scratch.resolve(certifiedName);
    Programs.ratchet(
            "certificate",
            "--authority",
            Credentials.defaultAuthority(cluster.lab().credentials()),
            "--host",
            certifiedName,
            "--out",
            keys)
        .ok();
    Path config =
        Files.writeString(
            scratch.resolve("rsyslog.conf"),
            Manual.recipe("rsyslog.d/ratchet.conf")
                .replace("/etc/ratchet-logs", keys.toString())
                .replace("/var/log", scratch.toString())
                .replace("port=\"6514\"", "address=\"127.0.0.1\" port=\"" + ports.base() + "\""));
    rsyslog =
        new ProcessBuilder("/usr/sbin/rsyslogd", "-n", "-iNONE", "-f", config.toString())
            .redirectErrorStream(true)
            .redirectOutput(
                ProcessBuilder.Redirect.appendTo(Path.of("target", "rsyslog.log").toFile()))
            .start();
  }
}
