package dev.ratchet.system.clients;

import static dev.ratchet.system.Cluster.BASE;
import static org.assertj.core.api.Assertions.assertThat;

import com.unboundid.asn1.ASN1StreamReader;
import com.unboundid.ldap.protocol.LDAPMessage;
import dev.ratchet.system.Cluster;
import dev.ratchet.system.Manual;
import dev.ratchet.system.Outcome;
import dev.ratchet.system.Programs;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** OpenLDAP's tools and SSSD sign in to two sites as docs/certificates-and-tickets.md says. */
class SaslClientsTest {
  private static final String ANN = "dn:uid=ann,ou=people," + BASE;

  @AutoClose private static Cluster cluster;

  @BeforeAll
  static void start() throws IOException {
    cluster =
        Cluster.up(
            "--servers", 4, "--sites", 2, "--ldif", ThrowawayHost.FILES.resolve("ward.ldif"));
  }

  @Test
  void byCertificate(@TempDir Path work) throws Exception {
    String request = "openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes ";
    Programs.run(
            "sh",
            "-ec",
            "cd $0; "
                + request
                + "-subj /CN=cards -keyout ca.key -out cards-ca.pem; "
                + request
                + "-subj /CN=Ann -CA cards-ca.pem -CAkey ca.key -keyout ann.key -out ann.crt"
                + " -addext 'subjectAltName=otherName:1.3.6.1.4.1.311.20.2.3;UTF8:ann@fernwood.example'",
            work)
        .ok();
    String rule = Manual.recipe("certificate-rule.ldif").replace("file:", "file:" + work + "/");
    Cluster.onceTaken(() -> cluster.modify("s0", rule)).ok();
    String ldaps = "ldaps://127.0.0.1:" + cluster.lab().server("s1").ports().ldaps().orElseThrow();
    for (String server : List.of(cluster.lab().server("s0").ldapUrl() + " -ZZ", ldaps)) {
      Cluster.eventually(() ->
          assertThat(
                  Programs.run(
                          "sh",
                          "-c",
                          "cd $0; LDAPTLS_CACERT=$1 LDAPTLS_CERT=ann.crt LDAPTLS_KEY=ann.key ldapwhoami -Q -Y EXTERNAL -H "
                              + server,
                          work,
                          cluster.lab().directory().resolve("credentials/ca.crt"))
                      .ok())
              .isEqualTo(ANN + "\n"));
    }
  }

  @Test
  void byTicketAndNeverByItsReplay(@TempDir Path work) throws Exception {
    ThrowawayHost host =
        new ThrowawayHost(work, "krb5-kdc krb5-admin-server libsasl2-modules-gssapi-mit sssd-ldap")
            .withRecipes(cluster, "keytab.ldif", "host.ldif", "sssd-gssapi.conf");
    Files.writeString(work.resolve("admin-password"), cluster.lab().adminPassword());
    Files.writeString(work.resolve("ports"), port("s0") + " " + port("s1") + "\n");
    addCrowd();
    cluster.lab("snapshot", "s0", "before").ok();
    Cluster.onceTaken(() ->
            cluster.modify("s0", "dn: cn=password-policy,cn=config\nobjectClass: ratchetPolicy\n"))
        .ok();

    Outcome outcome = host.run("gssapi.sh");
    assertThat(outcome.ok().lines())
        .as(outcome.err())
        .containsExactly(
            "disabled: refused 49",
            "default: " + ANN,
            "other site: " + ANN,
            "signed: " + ANN,
            "bare: " + ANN,
            "tls: " + ANN,
            "as herself: " + ANN,
            "as another: refused 49",
            "large answer: whole",
            "sssd: 20 in the crowd",
            "after a change of password: refused 49");
    assertThat(work.resolve("sssd.log")).content().contains("using OpenLDAP deref");

    // Another account takes the principal, so that nothing but the replay speaks against the
    // ticket.
    Cluster.onceTaken(
            () -> cluster.modify("s0", "dn: uid=ann,ou=people," + BASE + "\nchangetype: delete\n"))
        .ok();
    Cluster.onceTaken(() ->
            cluster.modify(
                "s0",
                "dn: uid=ann,ou=people,"
                    + BASE
                    + "\nobjectClass: inetOrgPerson\ncn: Heir\nsn: Heir\n"))
        .ok();
    cluster.lab("revert", "s0", "before").ok();
    cluster.awaitServing("s0");
    for (String server : List.of("s0", "s1")) {
      Cluster.eventually(
          () -> assertThat(cluster.values(server, "(uid=ann)", "cn")).containsExactly("Heir"));
      String trace = Files.readString(work.resolve("trace"));
      List<List<Integer>> attempts = new ArrayList<>();
      // A server that says busy ends the handshake before it has judged the replay.
      Cluster.eventually(() -> {
        attempts.add(replay(trace, server));
        assertThat(attempts.getLast().subList(0, 2)).doesNotContain(51);
      });
      assertThat(attempts).noneMatch(codes -> codes.contains(0));
      assertThat(attempts.getLast()).startsWith(14, 14).hasSize(3).last().isIn(49, 51);
    }
  }

  /** SSSD dereferences a group of over ten members. */
  private static void addCrowd() {
    StringBuilder group =
        new StringBuilder(
            "dn: cn=crowd,ou=groups,"
                + BASE
                + "\nobjectClass: groupOfNames\nobjectClass: posixGroup\n");
    for (int i = 0; i < 20; i++) {
      String dn = "uid=p" + i + ",ou=people," + BASE;
      Cluster.onceTaken(() ->
              cluster.modify(
                  "s0",
                  "dn: "
                      + dn
                      + "\nobjectClass: account\nobjectClass: posixAccount\ncn: p\ngidNumber: 1\nhomeDirectory: /\n"))
          .ok();
      group.append("member: ").append(dn).append('\n');
    }
    Cluster.onceTaken(() -> cluster.modify("s0", group.toString())).ok();
  }

  private static int port(String server) throws IOException {
    return cluster.lab().server(server).ports().ldap();
  }

  /** Sends the three bind requests in libldap's trace, and returns the result codes. */
  private static List<Integer> replay(String trace, String server) throws Exception {
    List<Integer> codes = new ArrayList<>();
    try (Socket socket = new Socket(InetAddress.getLoopbackAddress(), port(server))) {
      ASN1StreamReader replies = new ASN1StreamReader(socket.getInputStream());
      Matcher sent = Pattern.compile("ldap_write: .*\n((?:  .*\n)+)").matcher(trace);
      while (codes.size() < 3 && sent.find()) {
        String hex =
            sent.group(1)
                .lines()
                .map(line -> line.substring(8, 58).replace(" ", ""))
                .collect(Collectors.joining());
        socket.getOutputStream().write(HexFormat.of().parseHex(hex));
        codes.add(LDAPMessage.readFrom(replies, true).getBindResponseProtocolOp().getResultCode());
      }
    }
    return codes;
  }
}
