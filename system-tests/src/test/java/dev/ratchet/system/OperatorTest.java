package dev.ratchet.system;

import static dev.ratchet.system.Cluster.BASE;
import static dev.ratchet.system.Cluster.eventually;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.unboundid.util.ssl.PEMFileTrustManager;
import com.unboundid.util.ssl.SSLUtil;
import dev.ratchet.admin.api.ClusterReport;
import dev.ratchet.admin.api.Messages.Conflict;
import dev.ratchet.admin.api.Messages.Conflicts;
import dev.ratchet.admin.api.ServerReport;
import dev.ratchet.lab.LabServer;
import dev.ratchet.platform.Json;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.cert.X509Certificate;
import java.util.List;
import javax.net.ssl.SSLSocket;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.io.TempDir;

/** An operator's daily commands and a monitoring system's requests, on two sites. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class OperatorTest {
  @AutoClose private final HttpClient http = HttpClient.newHttpClient();
  @AutoClose private Cluster cluster;

  @BeforeAll
  void start() throws IOException {
    cluster = Cluster.up("--servers", 4, "--sites", 2);
  }

  @Test
  void statusShowsEachSite() throws IOException {
    cluster.ratchet("status", "--check", "--wait", 60).ok();
    eventually(() ->
        assertThat(cluster.ratchet("status").ok())
            .containsSubsequence("site0: 2 of 2 serving", "s0", "s2", "site1: 2 of 2", "s1", "s3")
            .contains(cluster.invocationId("s3").substring(0, 8), "4 of 4 serving in 2 sites"));

    Object config = cluster.lab().server("s1").config();
    String json = Programs.ratchet("status", "--json", "--config", config).ok();
    ClusterReport report = Json.read(ClusterReport.class, json.getBytes(UTF_8));
    assertThat(report.servers()).hasSize(4).allMatch(ServerReport::serving);
    assertThat(report.server("s2").invocationId()).isEqualTo(cluster.invocationId("s2"));
  }

  @Test
  void usersGroupsAndPasswordsNeedNoLdif() throws IOException {
    String dn = "uid=zoe,ou=people," + BASE;
    assertThat(onS0("first secret\n", "user", "add", "zoe", "--name", "Zoë Ng", "--password").ok())
        .isEqualTo(dn + "\n");
    onS0("", "user", "add", "../root").failsWith("cannot name a home directory");
    onS0("", "user", "add", "zoe").failsWith("taken by " + dn);
    cluster.ldapAs(dn, "first secret", "ldapwhoami", "s0", "").ok();
    onS0("second secret\n", "user", "password", "zoe").ok();
    onS0("", "user", "disable", "zoe").ok();
    assertThat(cluster.ldapAs(dn, "second secret", "ldapwhoami", "s0", "").exitCode()).isNotZero();
    onS0("", "user", "enable", "zoe").ok();
    cluster.ldapAs(dn, "second secret", "ldapwhoami", "s0", "").ok();

    onS0("", "group", "add", "nurses").ok();
    onS0("", "user", "disable", "nurses", "--wait").failsWith("is not an account");
    onS0("", "user", "disable", dn.substring(dn.indexOf(',') + 1)).failsWith("is not an account");
    onS0("", "group", "add-member", "nurses", "zoe").ok();
    onS0("", "group", "add-member", "nurses", "nobody").failsWith("no entry", "nobody");
    assertThat(onS0("", "show", "zoe").ok())
        .contains("cn: Zoë Ng", "memberOf: cn=nurses,ou=groups," + BASE, "uidNumber: ", "VERSION")
        .doesNotContain("{ARGON2}");
    onS0("", "group", "remove-member", "nurses", "zoe").ok();
    assertThat(cluster.values("s0", "(uid=zoe)", "memberOf")).isEmpty();
    onS0("", "user", "delete", "zoe").ok();
    onS0("", "group", "delete", "nurses").ok();
    assertThat(cluster.search("s0", "(|(uid=zoe)(cn=nurses))")).isEmpty();
  }

  @Test
  void partitionMakesRevertUnsafeAndLeavesConflictsToResolve() throws IOException {
    String ward = "dn: ou=ward," + BASE + "\n";
    cluster.modify("s0", ward + "objectClass: organizationalUnit\nou: ward\n").ok();
    // The founder keeps the history, and stays.
    cluster.ratchet("status", "--safe-to-revert", "s1", "s2", "--wait", 60).ok();
    cluster.ratchet("verify").ok();
    cluster.lab("partition", "s0,s2", "s1,s3").ok();
    try {
      eventually(() -> cluster.modify("s0", People.add("twin")).ok());
      eventually(() -> cluster.modify("s1", People.add("twin")).ok());
      cluster.modify("s0", ward + "changetype: delete\n").ok();
      cluster
          .modify("s1", "dn: cn=pump,ou=ward," + BASE + "\nobjectClass: device\ncn: pump\n")
          .ok();
      cluster
          .ratchet("status", "--safe-to-revert", "s0", "--wait", 2)
          .failsWith("s0: NOT safe: only s2");
      eventually(
          () -> cluster.ratchet("status", "--check").failsWith("s1, s3: Cut off from s0, s2"));
      cluster.ratchet("verify", "--wait", 1).failsWith("NOT converged", "uid=twin", "cn=pump");
    } finally {
      cluster.lab("heal").ok();
    }
    cluster.ratchet("verify", "--wait", 60).ok();

    cluster.awaitStatus("2 entries have lost a name or parent");
    List<Conflict> conflicts = conflicts();
    assertThat(conflicts).extracting(Conflict::kind).containsExactly("name", "orphan");
    onS0("", "conflicts", "rename", conflicts.get(0).dn(), "uid=twin2").ok();
    onS0("", "conflicts", "rename", conflicts.get(1).dn(), "cn=pump", "--under", BASE).ok();
    assertThat(conflicts()).isEmpty();
    assertThat(cluster.values("s0", "(|(uid=twin*)(cn=pump))", "dn"))
        .containsExactlyInAnyOrder(People.dn("twin"), People.dn("twin2"), "cn=pump," + BASE);
  }

  @Test
  void gateIsVisibleAndCanBeOpenedForReads() throws Exception {
    cluster.modify("s3", People.add("patient")).ok();
    cluster.lab("snapshot", "s3", "stuck").ok();
    cluster.lab("partition", "s3").ok();
    try {
      cluster.lab("revert", "s3", "stuck").ok();
      cluster.awaitStatus("s3: Waiting for s");
      cluster.ratchet("status", "--check").failsWith("at-gate");
      assertThat(get("s3", "live").statusCode()).isEqualTo(200);
      assertThat(get("s3", "ready").statusCode()).isEqualTo(503);
      cluster.awaitMetric("s3", "ratchet_suspect 1");

      cluster.ratchet("open-for-reads", "--server", "s3").ok();
      cluster.awaitServing("s3");
      assertThat(cluster.values("s3", "(uid=patient)", "uid")).containsExactly("patient");
      assertThat(cluster.modify("s3", People.add("never")).exitCode()).isIn(52, 53);
      assertThat(get("s3", "ready?for=writes").statusCode()).isEqualTo(503);
    } finally {
      cluster.lab("heal").ok();
    }
    cluster.awaitHttpStatus("s3", "ready?for=writes", 200);
    eventually(() -> cluster.ratchet("status", "--check").ok());
  }

  @Test
  void deadServerIsRemoved() throws IOException {
    cluster.lab("join", "extra").ok();
    cluster.awaitServing("extra");
    cluster.awaitStatus("extra", "5 of 5 serving");
    cluster.ratchet("remove", "extra").failsWith("still running");
    cluster.lab("kill", "extra").ok();
    cluster.awaitStatus("ratchet remove extra");
    cluster.ratchet("remove", "extra").ok();
    eventually(() -> assertThat(cluster.ratchet("status").ok()).doesNotContain("extra"));

    cluster.lab().start(List.of("extra"));
    cluster.awaitLog("extra", "ratchet readmit");
    cluster.ratchet("readmit", "s1").failsWith("was removed");
    // The lab has one host, and only this server of it is removed.
    cluster.ratchet("remove", LabServer.HOST).failsWith("several servers", "have been removed");
    cluster.ratchet("readmit", LabServer.HOST).ok();
    cluster.awaitServing("extra");
    cluster.lab("kill", "extra").ok();
    eventually(() -> cluster.ratchet("remove", "extra").ok());
  }

  @Test
  void everyAlertRuleUsesMetricsThatExist() throws Exception {
    String metrics = get("s0", "metrics").body();
    assertThat(AlertRules.metricsOfFullServers())
        .allSatisfy(name -> assertThat(metrics).containsPattern("\n" + name + "[ {]"));
  }

  @Test
  void certificateGainsANameWhileServing() throws Exception {
    LabServer server = cluster.lab().server("s0");
    assertThat(
            Programs.ratchet("certificate", "--config", server.config(), "--host", "*.a.test").ok())
        .contains("localhost", "127.0.0.1", "*.a.test");
    var authority = new PEMFileTrustManager(cluster.lab().credentials().resolve("ca.crt").toFile());
    eventually(() -> {
      try (var socket =
          (SSLSocket)
              new SSLUtil(authority)
                  .createSSLSocketFactory()
                  .createSocket("127.0.0.1", server.ports().ldaps().orElseThrow())) {
        var shown = (X509Certificate) socket.getSession().getPeerCertificates()[0];
        assertThat(shown.getSubjectAlternativeNames()).contains(List.of(2, "*.a.test"));
      }
    });
  }

  @Test
  void interfaceNeedsCredentials() throws Exception {
    for (String path : List.of("status", "cluster", "entry?dn=", "backup", "export")) {
      assertThat(get("s0", "api/" + path).statusCode()).as(path).isEqualTo(403);
    }
  }

  @Test
  void awayFromLoopbackItSpeaksOnlyHttps(@TempDir Path scratch) throws IOException {
    try (Cluster remote = Cluster.up("--servers", 2)) {
      remote.lab().down();
      for (LabServer server : remote.lab().servers()) {
        String config = Files.readString(server.config());
        config = config.replace("admin-listen = 127.0.0.1", "admin-listen = 0.0.0.0");
        // One server shows browsers the configured certificate, and the other issues its own.
        Files.writeString(
            server.config(),
            server.name().equals("s0") ? config : config.replaceAll("(tls-|ldaps-).*", ""));
      }
      remote.lab().start(List.of("s0", "s1"));
      Path credentials = remote.lab().credentials();
      for (LabServer server : remote.lab().servers()) {
        String url = "https://localhost:" + server.ports().admin();
        Path authority = credentials.resolve("ca.crt");
        eventually(() -> Programs.run("curl", "-fsS", "--cacert", authority, url + "/ready").ok());
      }
      String url = "https://127.0.0.1:" + remote.lab().server("s1").ports().admin();
      Programs.ratchet("verify", "--url", url, "--credentials", credentials).ok();
      // curl has checked the certificates, whose authority the browser does not know.
      try (Browser browser = new Browser("--ignore-certificate-errors")) {
        browser.driver.get(url);
        browser.type("[name=password]", remote.lab().adminPassword());
        eventually(() -> assertThat(browser.text()).contains("2 of 2 serving"));
      }
      Path config = remote.lab().server("s0").config();
      Programs.ratchet("status", "--check", "--wait", 90, "--config", config).ok();
      Programs.ratchet("backup", scratch.resolve("b"), "--url", url, "--credentials", credentials)
          .ok();
      Programs.ratchet("status", "--url", url, "--credentials", cluster.lab().credentials())
          .failsWith("another cluster");
    }
  }

  private List<Conflict> conflicts() {
    String json = onS0("", "conflicts", "list", "--json").ok();
    return Json.read(Conflicts.class, json.getBytes(UTF_8)).conflicts();
  }

  private Outcome onS0(String input, Object... command) {
    Object[] target = {"--lab", cluster.lab().directory(), "--server", "s0"};
    return Programs.ratchetWithInput(input, Cluster.join(List.of(command), target));
  }

  private HttpResponse<String> get(String server, String path) throws Exception {
    URI uri = URI.create(cluster.lab().server(server).consoleUrl() + path);
    return http.send(HttpRequest.newBuilder(uri).build(), HttpResponse.BodyHandlers.ofString());
  }
}
