package dev.ratchet.system;

import static dev.ratchet.system.Cluster.eventually;
import static java.net.http.HttpRequest.BodyPublishers.noBody;
import static java.net.http.HttpResponse.BodyHandlers.discarding;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;
import static org.assertj.core.api.Assertions.assertThatNoException;

import com.unboundid.ldap.sdk.LDAPConnection;
import dev.ratchet.admin.api.ClusterAccess;
import dev.ratchet.admin.api.Invocation;
import dev.ratchet.admin.api.Messages.CommandSignIn;
import dev.ratchet.admin.api.Messages.Person;
import dev.ratchet.admin.api.Messages.Ticket;
import dev.ratchet.admin.api.SecretMessages.Replacement;
import dev.ratchet.admin.client.AdminClient;
import dev.ratchet.admin.client.PersonProof;
import dev.ratchet.admin.client.Rotation;
import dev.ratchet.lab.LabServer;
import dev.ratchet.peer.trust.Keyring;
import dev.ratchet.security.policy.Role;
import dev.ratchet.server.setup.Credentials;
import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Commands that act as a person, on a machine that has no cluster secret. */
class PersonsTest {
  @TempDir Path home;

  @Test
  void eachRoleRunsItsOwnCommandsUnderItsOwnName() throws IOException {
    try (Cluster cluster = clusterWithRoles()) {
      as(cluster, "monitor", "s0", "status").ok();
      as(cluster, "monitor", "s0", "verify").ok();
      as(cluster, "monitor", "s0", "drain", "s1").failsWith("may not run");
      as(cluster, "monitor", "s0", "history", "--since", "2000-01-01T00:00:00Z")
          .failsWith("may not run");
      as(cluster, "operator", "s0", "export").failsWith("may not run");
      as(cluster, "operator", "s0", "drain", "s1", "--notice", 0).ok();
      as(cluster, "operator", "s0", "drain", "--end").ok();
      as(cluster, "operator", "s0", "remove", "s2").failsWith("still running");
      as(cluster, "auditor", "s0", "status").failsWith("may not run");
      assertThat(as(cluster, "auditor", "s0", "history", "--since", "2000-01-01T00:00:00Z").ok())
          .contains("add " + dn("monitor"), "ratchetRole: operator")
          .doesNotContain("{ARGON2}", "555-0100");
      assertThat(as(cluster, "administrator", "s0", "history", dn("monitor")).ok())
          .contains("555-0100");
      as(cluster, "administrator", "s0", "group", "add", "night").ok();

      as(cluster, "administrator", "s0", "show", dn("monitor")).ok();

      assertThat(lines(cluster))
          .anyMatch(line -> line.contains("/api/history; returns homePhone"))
          .anyMatch(line -> line.contains("/api/entry; returns homePhone"))
          .anyMatch(line -> isCommand(line, "monitor", 50, "drain s1"))
          .anyMatch(line -> isCommand(line, "operator", 0, "drain s1"))
          .anyMatch(line -> isCommand(line, "operator", 53, "remove s2"))
          .anyMatch(line -> isCommand(line, "administrator", 0, "group add night"))
          .noneMatch(line -> line.contains("cluster secret") || line.contains("-password"));
      assertThat(cluster.metrics("s0")).contains("\nratchet_secret_commands_total 0.0\n");

      Files.writeString(home.resolve("monitor"), "monitor-password\n");
      cluster
          .ratchet("status", "--as", dn("monitor"), "--password-file", home.resolve("monitor"))
          .ok();
      cluster.ratchet("backup", home.resolve("nightly"), "--unattended").ok();
      cluster
          .ratchet("export", "--unattended")
          .failsWith("only for status, dns, backup and archive");
      assertThat(lines(cluster))
          .anyMatch(line -> line.contains("nightly; with the cluster secret, unattended"));
      cluster.ratchet("status").ok();
      assertThat(cluster.metrics("s0")).contains("\nratchet_secret_commands_total 1.0\n");
      assertThat(lines(cluster)).anyMatch(line -> line.contains("status; with the cluster secret"));

      assertListsAreAudited(cluster);

      // The name that a command gives itself opens no route.
      AdminClient posing = signedIn(cluster, "operator");
      String url = cluster.lab().server("s0").consoleUrl();
      for (String path :
          List.of("export", "backup", "entry?dn=", "history?by=x", "desk/accounts?text=a")) {
        assertThatIOException()
            .isThrownBy(() -> posing.bytes(url, path, null))
            .withMessageContaining("has no role");
      }
      for (String path : List.of("secret", "secret/replace", "certificate", "change", "reopen")) {
        assertThatIOException()
            .isThrownBy(() -> posing.bytes(url, path, ""))
            .withMessageContaining("has no role");
      }
      assertThatIOException()
          .isThrownBy(() ->
              posing.bytes(
                  url,
                  "secret/after-removal",
                  new Replacement(List.of(cluster.lab().server("s1").peerAddress()))))
          .withMessageContaining("has not heard of the removal");

      // What a server at its gate asks of a peer.
      Keyring before = Credentials.load(cluster.lab().credentials());
      AdminClient peer = new AdminClient(() -> before, Cluster.PATIENCE);
      var signIn =
          new CommandSignIn("monitor", "monitor-password", new Invocation("status", "", "", false));
      Ticket ticket = peer.post(url, "voucher/command", signIn, Ticket.class);
      assertThat(peer.post(url, "voucher/ticket", ticket, Person.class))
          .isEqualTo(new Person(dn("monitor"), List.of(Role.MONITOR)));

      cluster.lab("stop", "s2").ok();
      eventually(() -> as(cluster, "operator", "s0", "remove", "s2").ok());
      assertThat(Credentials.load(cluster.lab().credentials()).secrets())
          .doesNotContain(before.inUse());
      // Its ticket was sealed under the old secret, so it signs in again.
      assertThat(posing.bytes(url, "status", null)).isNotEmpty();
      as(cluster, "operator", "s0", "readmit", "s2").ok();

      as(cluster, "administrator", "s0", "backup", home.resolve("backup")).ok();
      eventually(() ->
          assertThat(as(cluster, "monitor", "s1", "status").ok())
              .contains("Last good backup: 2", "A clone of a snapshot from before 2"));
    }
  }

  @Test
  void aRevertedServerRefusesADisabledOperatorAndAStrangerGetsNoPassword() throws IOException {
    try (Cluster cluster = clusterWithRoles()) {
      Programs.ratchet("certificate", "--new-authority", "--authority", home.resolve("other")).ok();
      Files.writeString(home.resolve("operator"), "operator-password");
      cluster
          .ratchet(
              "status",
              "--as",
              "operator",
              "--password-file",
              home.resolve("operator"),
              "--cluster-ca",
              home.resolve("other/ca.crt"))
          .failsWith("certif");
      assertThat(lines(cluster)).noneMatch(line -> line.contains("\"actor\":\"" + dn("operator")));

      as(cluster, "operator", "s1", "status").ok();
      cluster.lab().snapshot("s1", "before");
      String disable =
          "dn: %s\nchangetype: modify\nadd: nsAccountLock\nnsAccountLock: TRUE\n"
              .formatted(dn("operator"));
      Cluster.onceTaken(() -> cluster.modify("s0", disable)).ok();
      cluster.lab("partition", "s1", "s0,s2").ok();
      cluster.lab().revert("s1", "before", false);
      eventually(() -> as(cluster, "operator", "s1", "status").failsWith("its entries may be old"));
      cluster.ratchet("open-for-reads", "--server", "s1").ok();
      as(cluster, "operator", "s1", "status").failsWith("its entries may be old");
      assertThat(lines(cluster))
          .anyMatch(line ->
              line.contains("open-for-reads; /api/open-for-reads; with the cluster secret"));

      cluster.lab("heal").ok();
      eventually(() -> as(cluster, "operator", "s1", "drain", "s0").failsWith("cannot sign in"));
      assertThat(lines(cluster)).anyMatch(line -> isCommand(line, "operator", 49, "drain s0"));
    }
  }

  @Test
  void undoAndRecoverLeaveALineForWhatTheyRead() throws IOException {
    try (Cluster cluster = clusterWithRoles()) {
      Path backup = home.resolve("backup");
      cluster.ratchet("backup", backup).ok();
      String change = "dn: %s\nchangetype: modify\nreplace: %s\n%2$s: 555-0199\n";
      cluster.modify("s0", change.formatted(dn("monitor"), "mobile")).ok();
      as(
              cluster,
              "administrator",
              "s0",
              "recover",
              "--dry-run",
              "--attribute",
              "mobile",
              backup,
              dn("monitor"))
          .ok();
      assertThat(lines(cluster)).noneMatch(line -> line.contains("\"operation\":\"search"));

      cluster.modify("s0", change.formatted(dn("monitor"), "homePhone")).ok();
      as(cluster, "administrator", "s0", "recover", "--dry-run", backup, dn("monitor")).ok();
      String admin = "cn=admin," + Cluster.BASE;
      as(
          cluster,
          "administrator",
          "s0",
          "undo",
          "--dry-run",
          "--by",
          admin,
          "--since",
          "2000-01-01T00:00:00Z");
      for (String how :
          List.of(
              "search\".*/api/recover/amend", "search-begun\".*/api/undo", "search\".*/api/undo")) {
        assertThat(lines(cluster))
            .filteredOn(line -> line.matches(".*\"operation\":\"" + how + ";.*"))
            .as(how)
            .singleElement()
            .asString()
            .contains("\"actor\":\"" + dn("administrator"), "homePhone", "userPassword")
            .doesNotContain("555-01", "mobile");
      }
    }
  }

  @Test
  void anExportEndsAndNoLargeRequestIsKeptOnceThePersonIsDisabled() throws IOException {
    try (Cluster cluster = clusterWithRoles()) {
      StringBuilder photos = new StringBuilder();
      byte[] photo = new byte[1 << 20];
      for (int i = 0; i < 32; i++) {
        new Random(i).nextBytes(photo);
        photos.append(
            "dn: %s\nchangetype: add\nobjectClass: inetOrgPerson\ncn: p\nsn: p\njpegPhoto:: %s\n\n"
                .formatted(dn("p" + i), Base64.getEncoder().encodeToString(photo)));
      }
      cluster.modify("s0", photos.toString()).ok();
      String url = cluster.lab().server("s0").consoleUrl();
      AdminClient administrator = signedIn(cluster, "administrator");
      assertThatIOException()
          .isThrownBy(() -> signedIn(cluster, "monitor").bytes(url, "hashes", photo))
          .withMessageContaining("only an administrator");

      try (InputStream export = administrator.download(url, "export").body()) {
        export.skipNBytes(photo.length);
        cluster.ratchet("user", "disable", "administrator", "--wait").ok();
        assertThatIOException().isThrownBy(() -> export.skipNBytes(24L * photo.length));
      }
      assertThatIOException()
          .isThrownBy(() -> administrator.bytes(url, "hashes", photo))
          .withMessageContaining("only an administrator");
    }
  }

  @Test
  void anOperatorHasNoSayOverTheSecret() throws IOException {
    try (Cluster cluster = clusterWithRoles()) {
      String url = cluster.lab().server("s0").consoleUrl();
      String s2 = cluster.lab().server("s2").peerAddress();
      AdminClient operator = signedIn(cluster, "operator");
      Replacement nobody = new Replacement(List.of());
      for (String address : List.of(s2, "127.0.0.1:1")) {
        assertThatIOException()
            .isThrownBy(() -> operator.bytes(url, "gone?address=" + address, ""))
            .withMessageMatching(".*(is still running|has no server).*");
      }
      assertThat(
              operator.post(url, "secret/after-removal", nobody, Rotation.Outcome.class).number())
          .isOne();

      cluster.lab("stop", "s2").ok();
      eventually(() ->
          assertThatNoException()
              .isThrownBy(() -> operator.bytes(url, "gone?secret=2147483647&address=" + s2, "")));
      for (int i = 0; i < 2; i++) {
        assertThat(as(cluster, "operator", "s0", "remove", "s2").ok()).contains("only secret 2.");
        operator.bytes(url, "gone?address=" + s2, "");
      }
    }
  }

  @Test
  void noHeaderHidesACommandAndNoStatusNamesAHiddenPerson() throws Exception {
    try (Cluster cluster = clusterWithRoles()) {
      LabServer s0 = cluster.lab().server("s0");
      String hide =
          "dn: cn=hide,cn=config\nchangetype: add\nobjectClass: ratchetReadRule\nratchetScope: %s\n"
              .formatted(dn("auditor"));
      cluster.modify("s0", hide).ok();
      URI ldap = URI.create(s0.ldapUrl());
      try (var _ =
          new LDAPConnection(ldap.getHost(), ldap.getPort(), dn("auditor"), "auditor-password")) {
        assertThat(as(cluster, "administrator", "s0", "status", "--json").ok())
            .contains(dn("auditor"));
        assertThat(as(cluster, "monitor", "s0", "status", "--json").ok())
            .doesNotContain(dn("auditor"));
      }

      Keyring secret = Credentials.load(cluster.lab().credentials());
      var signIn =
          new CommandSignIn(
              "administrator", "administrator-password", new Invocation("drain", "", "", false));
      Ticket ticket =
          new AdminClient(() -> secret, Cluster.PATIENCE)
              .post(s0.consoleUrl(), "voucher/command", signIn, Ticket.class);
      String path = "/api/drain?padding=" + "x".repeat(2000) + "&withdraw=yes";
      HttpRequest.Builder request =
          HttpRequest.newBuilder(URI.create(s0.consoleUrl()).resolve(path))
              .header("Authorization", ClusterAccess.TICKET + ticket.text())
              .header(ClusterAccess.COMMAND_HEADER, "drain 100%");
      try (HttpClient http = HttpClient.newHttpClient()) {
        assertThat(http.send(request.POST(noBody()).build(), discarding()).statusCode())
            .isEqualTo(200);
        request.GET().header(ClusterAccess.READ_ONLY_HEADER, "99-elsewhere");
        assertThat(http.send(request.build(), discarding()).statusCode()).isEqualTo(404);
      }
      assertThat(lines(cluster))
          .filteredOn(line -> line.contains("drain 100%; " + path))
          .satisfiesExactly(
              first -> assertThat(first).contains("\"command-begun\""),
              second -> assertThat(isCommand(second, "administrator", 0, "drain")).isTrue());
    }
  }

  private static AdminClient signedIn(Cluster cluster, String name) throws IOException {
    return new AdminClient(
        new PersonProof(
            new CommandSignIn(name, name + "-password", new Invocation("status", "", "", false)),
            cluster.lab().credentials().resolve("ca.crt")),
        Cluster.PATIENCE,
        _ -> {},
        Invocation.NONE);
  }

  private void assertListsAreAudited(Cluster cluster) throws IOException {
    cluster
        .modify(
            "s0",
            """
            dn: cn=own-phones,cn=config
            changetype: add
            objectClass: ratchetUniqueRule
            ratchetAttribute: homePhone
            """)
        .ok();
    assertThat(as(cluster, "administrator", "s0", "conflicts", "list").ok()).contains("555-0100");
    cluster
        .modify(
            "s0",
            """
            dn: cn=names,cn=config
            changetype: add
            objectClass: ratchetAuditRule

            dn: %s
            changetype: delete
            """
                .formatted(dn("auditor")))
        .ok();
    assertThat(as(cluster, "administrator", "s0", "deleted").ok()).contains(dn("auditor"));
    assertThat(lines(cluster))
        .anyMatch(line -> line.contains("/api/conflicts; returns homePhone"))
        .anyMatch(line -> line.contains("/api/deleted\",\"entries\":1}"));
  }

  private static Cluster clusterWithRoles() throws IOException {
    Cluster cluster = Cluster.up();
    StringBuilder ldif =
        new StringBuilder(
            "dn: cn=phones,cn=config\nchangetype: add\nobjectClass: ratchetReadRule\nratchetAttribute: homePhone\n\n");
    ldif.append(
        "dn: cn=calls,cn=config\nchangetype: add\nobjectClass: ratchetAuditRule\nratchetAttribute: homePhone\n\n");
    for (String role : List.of("monitor", "operator", "auditor", "administrator")) {
      ldif.append(
          """
          dn: %2$s
          changetype: add
          objectClass: inetOrgPerson
          cn: %1$s
          sn: %1$s
          homePhone: 555-0100
          userPassword: %1$s-password

          dn: cn=%1$s,cn=config
          changetype: add
          objectClass: ratchetAccessRule
          ratchetRole: %1$s
          member: %2$s

          """
              .formatted(role, dn(role)));
    }
    for (String record : ldif.toString().split("\n\n", 0)) {
      Cluster.onceTaken(() -> cluster.modify("s0", record + "\n")).ok();
    }
    return cluster;
  }

  private Outcome as(Cluster cluster, String name, String server, Object... command)
      throws IOException {
    Path password = Files.writeString(home.resolve(name), name + "-password");
    Path authority =
        Files.write(
            home.resolve("ca.crt"),
            Files.readAllBytes(cluster.lab().credentials().resolve("ca.crt")));
    return Programs.ratchet(
        Cluster.join(
            List.of(command),
            "--url",
            cluster.lab().server(server).consoleUrl(),
            "--cluster-ca",
            authority,
            "--as",
            name,
            "--password-file",
            password));
  }

  private static String dn(String name) {
    return "uid=" + name + "," + Cluster.BASE;
  }

  private static boolean isCommand(String line, String name, int result, String words) {
    return line.contains("\"operation\":\"command\"")
        && line.contains("\"actor\":\"" + dn(name))
        && line.contains("\"result\":" + result + ",\"detail\":\"" + words);
  }

  private static List<String> lines(Cluster cluster) throws IOException {
    List<String> lines = new ArrayList<>();
    for (LabServer server : cluster.lab().servers()) {
      Path log = server.config().resolveSibling("audit.log");
      lines.addAll(Files.exists(log) ? Files.readAllLines(log) : List.of());
    }
    return lines;
  }
}
