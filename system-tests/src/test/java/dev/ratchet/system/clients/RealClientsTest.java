package dev.ratchet.system.clients;

import static dev.ratchet.system.Cluster.BASE;
import static dev.ratchet.system.Manual.recipe;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.unboundid.ldif.LDIFReader;
import dev.ratchet.system.Cluster;
import dev.ratchet.system.Outcome;
import dev.ratchet.system.Programs;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.springframework.ldap.core.LdapTemplate;
import org.springframework.ldap.core.support.LdapContextSource;
import org.springframework.security.authentication.AuthenticationManager;
import org.springframework.security.authentication.BadCredentialsException;
import org.springframework.security.authentication.ProviderManager;
import org.springframework.security.authentication.UsernamePasswordAuthenticationToken;
import org.springframework.security.core.GrantedAuthority;
import org.springframework.security.ldap.DefaultSpringSecurityContextSource;
import org.springframework.security.ldap.authentication.BindAuthenticator;
import org.springframework.security.ldap.authentication.LdapAuthenticationProvider;
import org.springframework.security.ldap.search.FilterBasedLdapUserSearch;
import org.springframework.security.ldap.userdetails.NestedLdapAuthoritiesPopulator;

/** Stock clients against a running cluster, configured as docs/clients.md says. */
class RealClientsTest {
  private static final Path FILES = ThrowawayHost.FILES;
  private static final String READER = "cn=reader," + BASE;

  @AutoClose private static Cluster cluster;
  private static Path authority;

  @BeforeAll
  static void start() throws IOException {
    cluster = Cluster.up("--servers", 2, "--ldif", FILES.resolve("ward.ldif"));
    authority = cluster.lab().directory().resolve("credentials/ca.crt");
    cluster.modify("s0", recipe("reader.ldif")).ok();
  }

  private static String url(String server) throws IOException {
    return cluster.lab().server(server).ldapUrl();
  }

  @ParameterizedTest
  @CsvSource({"sssd.conf, sss", "nslcd.conf, ldap"})
  void linuxSignsIn(String file, String user, @TempDir Path work) throws IOException {

    Outcome outcome = onThrowawayHost(file, work, "sign-in.sh");
    assertThat(outcome.ok().lines())
        .as(outcome.err())
        .containsSubsequence(
            "ann:*:5001:6000:Ann Åse:/home/ann:/bin/bash",
            "groups: nurses staff",
            "nurses: ann sss",
            "no such user",
            "ann authenticate wrong: refused",
            "ann authenticate ann-password: accepted",
            "ann acct_mgmt : accepted",
            "locked authenticate locked-password: refused",
            user + " chauthtok old-password new-password-1 new-password-1: accepted",
            user + " authenticate new-password-1: accepted");
    assertThat(outcome.out().contains("ssh-ed25519 AAAA")).isEqualTo(user.equals("sss"));
  }

  @Test
  void freeRadiusTakesThePasswordAndNeverItsHash(@TempDir Path work) throws Exception {

    cluster
        .modify(
            "s0",
            "dn: uid=wifi,ou=people,"
                + BASE
                + "\nobjectClass: account\nobjectClass: simpleSecurityObject\nuserPassword: wifi-password\n")
        .ok();
    String[] found = cluster.search("s0", "(uid=wifi)", "userPassword").strip().split("\n", 0);
    String hash = LDIFReader.decodeEntry(found).getAttributeValue("userPassword");
    assertThat(hash).startsWith("{ARGON2}");
    Files.writeString(
        work.resolve("tries"), "wifi wifi-password\nwifi " + hash + "\nlocked locked-password\n");
    Files.writeString(
        work.resolve("port"), Integer.toString(cluster.lab().server("s0").ports().ldap()));
    Files.writeString(work.resolve("default"), recipe("sites-enabled/default"));
    Outcome outcome = onThrowawayHost("mods-enabled/ldap", work, "radius.sh");
    assertThat(outcome.ok().lines())
        .as(outcome.err())
        .containsExactly(
            "Received Access-Accept", "Received Access-Reject", "Received Access-Reject");
  }

  private static Outcome onThrowawayHost(String recipe, Path work, String script)
      throws IOException {
    return new ThrowawayHost(
            work,
            "nslcd libnss-ldapd libpam-ldapd sssd-ldap pamtester freeradius-ldap freeradius-utils")
        .withRecipes(cluster, recipe)
        .run(script);
  }

  @Test
  void pythonLdap3() throws IOException {
    assertThat(
            Programs.run(
                    "/usr/bin/python3",
                    FILES.resolve("with_ldap3.py"),
                    url("s0"),
                    authority,
                    cluster.lab().adminPassword())
                .ok())
        .isEqualTo("done\n");
  }

  @ParameterizedTest
  @CsvSource({"/usr/bin/python3, session.py, 555 0101", "node, session.mjs, 555 0102"})
  void aSessionMovesToAnotherServer(String program, String file, String number, @TempDir Path work)
      throws IOException {
    if (program.equals("node")) {
      Programs.run("npm", "install", "--prefix", work, "ldapts@8.2.0").ok();
    }
    Path script =
        Files.writeString(
            work.resolve(file),
            recipe(file)
                .replace("ldap1.fernwood.example", ldapsAddress("s0"))
                .replace("ldap4.fernwood.example", ldapsAddress("s1"))
                .replace("/etc/ssl/certs/ratchet-ca.crt", authority.toString())
                .replace("555 0100", number));

    assertThat(Programs.run(program, script).ok()).isEqualTo(number + "\n");
  }

  private static String ldapsAddress(String server) throws IOException {
    return "localhost:" + cluster.lab().server(server).ports().ldaps().orElseThrow();
  }

  @Test
  void springSecurityOverJndi() throws IOException {
    LdapContextSource source =
        new DefaultSpringSecurityContextSource(List.of(url("s0"), url("s1")), BASE);
    source.setUserDn(READER);
    source.setPassword("reader-password");
    source.afterPropertiesSet();
    BindAuthenticator authenticator = new BindAuthenticator(source);
    authenticator.setUserSearch(new FilterBasedLdapUserSearch("ou=people", "(uid={0})", source));
    AuthenticationManager manager =
        new ProviderManager(
            new LdapAuthenticationProvider(
                authenticator, new NestedLdapAuthoritiesPopulator(source, "ou=groups")));

    assertThat(
            manager
                .authenticate(new UsernamePasswordAuthenticationToken("ann", "ann-password"))
                .getAuthorities())
        .extracting(GrantedAuthority::getAuthority)
        .contains("ROLE_NURSES", "ROLE_STAFF");
    for (String name : List.of("ann", "*", "missing")) {
      assertThatThrownBy(
              () -> manager.authenticate(new UsernamePasswordAuthenticationToken(name, "wrong")))
          .isInstanceOf(BadCredentialsException.class);
    }
    assertThat(new LdapTemplate(source).list("ou=groups"))
        .containsExactlyInAnyOrder("cn=nurses", "cn=staff");
  }

  @Test
  void openLdapToolsOverTls() throws IOException {
    String dn = "uid=bo,ou=people," + BASE;
    String ldaps = "ldaps://127.0.0.1:" + cluster.lab().server("s0").ports().ldaps().orElseThrow();
    String trust = "LDAPTLS_CACERT=" + authority;
    Programs.run(
            "env",
            trust,
            "ldappasswd",
            "-x",
            "-ZZ",
            "-H",
            url("s0"),
            "-D",
            dn,
            "-w",
            "bo-password",
            "-a",
            "bo-password",
            "-s",
            "changed-password")
        .ok();
    assertThat(
            Programs.run(
                    "env",
                    trust,
                    "ldapwhoami",
                    "-x",
                    "-H",
                    ldaps,
                    "-D",
                    dn,
                    "-w",
                    "changed-password",
                    "-e",
                    "ppolicy")
                .ok())
        .isEqualTo("dn:" + dn + "\n");
    assertThat(
            cluster
                .ldapAs(
                    READER,
                    "reader-password",
                    "ldapsearch",
                    "s0",
                    "",
                    "-LLL",
                    "-b",
                    BASE,
                    "-E",
                    "!pr=1/noprompt",
                    "-E",
                    "!sss=-uidNumber",
                    "(uidNumber<=5003)",
                    "uid")
                .ok()
                .lines()
                .filter(line -> line.startsWith("uid:")))
        .containsExactly("uid: sss", "uid: bo", "uid: ann");
    assertThat(
            cluster.values(
                "s0", "(memberOf:1.2.840.113556.1.4.1941:=cn=staff,ou=groups," + BASE + ")", "uid"))
        .contains("ann", "sss");
  }

  @Test
  void schemaAddedOverLdapReplicatesAndReplacesAStandIn() throws IOException {
    assertThat(cluster.values("s1", "(badgeNumber=17)", "cn")).containsExactly("door");
    cluster
        .modify(
            "s0",
            """
            dn: cn=schema
            changetype: modify
            add: attributeTypes
            attributeTypes: ( 1.3.6.1.4.1.32473.1 NAME 'badgeNumber' EQUALITY integerMatch ORDERING integerOrderingMatch SYNTAX 1.3.6.1.4.1.1466.115.121.1.27 )
            -
            add: objectClasses
            objectClasses: ( 1.3.6.1.4.1.32473.2 NAME 'badged' AUXILIARY MUST badgeNumber )
            """)
        .ok();
    Cluster.eventually(() ->
        assertThat(cluster.values("s1", "(&(objectClass=badged)(badgeNumber>=9))", "cn"))
            .containsExactly("door"));
    assertThat(
            cluster
                .modify(
                    "s1",
                    "dn: cn=gate,"
                        + BASE
                        + "\nobjectClass: device\nobjectClass: badged\ncn: gate\n")
                .exitCode())
        .isEqualTo(65);
  }
}
