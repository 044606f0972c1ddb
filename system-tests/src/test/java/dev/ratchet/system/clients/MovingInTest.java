package dev.ratchet.system.clients;

import static dev.ratchet.system.Cluster.BASE;
import static dev.ratchet.system.Cluster.eventually;
import static dev.ratchet.system.clients.SambaDomain.PASSWORD;
import static dev.ratchet.system.clients.SambaDomain.USERS;
import static dev.ratchet.system.clients.SambaDomain.signsIn;
import static java.nio.charset.StandardCharsets.UTF_16LE;
import static org.assertj.core.api.Assertions.assertThat;

import com.unboundid.ldap.sdk.LDAPConnection;
import com.unboundid.ldap.sdk.LDAPURL;
import com.unboundid.ldap.sdk.Modification;
import com.unboundid.ldap.sdk.ModificationType;
import dev.ratchet.system.Cluster;
import dev.ratchet.system.PortRange;
import dev.ratchet.system.Programs;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.api.io.TempDir;

/** A cluster of two sites follows a live Samba domain, and a live 389 Directory Server. */
@EnabledIfSystemProperty(named = "long", matches = "true")
class MovingInTest {
  @TempDir Path work;
  private final List<Process> started = new ArrayList<>();

  @AfterEach
  void stop() {
    started.forEach(process -> process.destroyForcibly().onExit().join());
  }

  @Test
  void fromActiveDirectoryWithPasswords() throws Exception {
    SambaDomain domain = new SambaDomain(work);
    try (domain;
        Cluster cluster = domain.imported();
        LDAPConnection old =
            new LDAPConnection(
                new LDAPURL(domain.url).getHost(), 389, SambaDomain.ADMINISTRATOR, PASSWORD)) {
      String url = cluster.lab().server("s1").ldapUrl();
      cluster
          .modify(
              "s1",
              "dn: cn=password-policy,cn=config\nchangetype: modify\nadd: ratchetOldDirectory\nratchetOldDirectory: "
                  + domain.url
                  + "\n-\nadd: ratchetOldPasswordPeriod\nratchetOldPasswordPeriod: 0")
          .ok();
      assertThat(signsIn(url, "ann@fernwood.example", "wrong")).isFalse();
      assertThat(signsIn(url, "ann@fernwood.example", PASSWORD)).isTrue();
      assertThat(signsIn(url, "cat@fernwood.example", PASSWORD)).isFalse();
      follow(cluster, domain.url, SambaDomain.ADMINISTRATOR);
      assertThat(cluster.values("s1", "(userPassword=*)", "sAMAccountName")).contains("ann");

      old.modify(
          "CN=ann Okafor," + USERS,
          new Modification(
              ModificationType.REPLACE, "unicodePwd", "\"New-pw-12345!\"".getBytes(UTF_16LE)));
      old.add("dn: OU=ward," + BASE, "objectClass: organizationalUnit");
      old.add("dn: CN=dee,OU=ward," + BASE, "objectClass: user", "sAMAccountName: dee");
      old.modifyDN("CN=bob Okafor," + USERS, "CN=bob", true, "OU=ward," + BASE);
      old.delete("CN=cat Okafor," + USERS);
      eventually(() -> {
        assertThat(cluster.values("s1", "(|(sn=Okafor)(cn=dee))", "cn"))
            .containsExactlyInAnyOrder("ann Okafor", "bob", "dee");
        assertThat(signsIn(url, "ann@fernwood.example", "New-pw-12345!")).isTrue();
        assertInStep();
      });

      domain.close();
      assertThat(signsIn(url, "ann@fernwood.example", "New-pw-12345!")).isTrue();
      assertThat(signsIn(url, "ann@fernwood.example", PASSWORD)).isFalse();
    }
  }

  @Test
  void from389DirectoryServer() throws Exception {
    String manager = "cn=Directory Manager";
    try (PortRange ports = PortRange.any()) {
      String url = "ldap://127.0.0.1:" + ports.base();
      Files.writeString(work.resolve("port"), Integer.toString(ports.base()));
      started.add(new ThrowawayHost(work, "389-ds-base").start("389-server.sh"));
      eventually(() -> assertThat(work.resolve("ready")).exists());
      try (LDAPConnection old = new LDAPConnection("127.0.0.1", ports.base(), manager, PASSWORD)) {
        add(old, "ann");
        add(old, "bob");
        String export =
            Programs.run(
                    "ldapsearch",
                    "-x",
                    "-H",
                    url,
                    "-D",
                    manager,
                    "-w",
                    PASSWORD,
                    "-b",
                    BASE,
                    "*",
                    "+")
                .ok();
        try (Cluster cluster =
            Cluster.up(
                "--servers",
                4,
                "--sites",
                2,
                "--ldif",
                Files.writeString(work.resolve("export.ldif"), export))) {
          add(old, "cat");
          follow(cluster, url, manager);
          add(old, "dee");
          old.delete("cn=bob," + BASE);
          old.modifyDN("cn=cat," + BASE, "cn=kat", true);
          old.modify(
              "cn=ann," + BASE,
              new Modification(ModificationType.REPLACE, "nsAccountLock", "true"));
          eventually(() -> {
            assertThat(cluster.values("s1", "(&(sn=Lee)(userAccountControl=512))", "cn"))
                .containsExactlyInAnyOrder("kat", "dee");
            assertInStep();
          });
          assertThat(signsIn(cluster.lab().server("s1").ldapUrl(), "cn=dee," + BASE, PASSWORD))
              .isTrue();
        }
      }
    }
  }

  private static void add(LDAPConnection old, String name) throws Exception {
    old.add(
        "dn: cn=" + name + "," + BASE,
        "objectClass: person",
        "sn: Lee",
        "userPassword: " + PASSWORD);
  }

  private void follow(Cluster cluster, String url, String account) throws IOException {
    started.add(
        new ProcessBuilder(
                Programs.ROOT.resolve("ratchet").toString(),
                "follow",
                "--lab=" + cluster.lab().directory(),
                "--from=" + url,
                "--bind-dn=" + account,
                "--password-file=" + Files.writeString(work.resolve("password"), PASSWORD))
            .redirectErrorStream(true)
            .redirectOutput(work.resolve("follow.log").toFile())
            .start());
    eventually(this::assertInStep);
  }

  private void assertInStep() throws IOException {
    assertThat(Files.readString(work.resolve("follow.log"))).containsPattern("In step.*\n\\z");
  }
}
