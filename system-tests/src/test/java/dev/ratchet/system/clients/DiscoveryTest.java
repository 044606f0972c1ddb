package dev.ratchet.system.clients;

import static dev.ratchet.system.Cluster.eventually;
import static dev.ratchet.system.Manual.recipe;
import static org.assertj.core.api.Assertions.assertThat;

import com.unboundid.ldap.sdk.LDAPConnection;
import com.unboundid.ldap.sdk.LDAPException;
import dev.ratchet.lab.LabServer;
import dev.ratchet.system.Cluster;
import dev.ratchet.system.Outcome;
import dev.ratchet.system.PortRange;
import dev.ratchet.system.Programs;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.Random;
import java.util.Set;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The recipes of docs/discovery.md, with a real DNS server. */
class DiscoveryTest {
  private static final String ZONE = "ldap.fernwood.example";
  private static final String BALANCER = "127.0.0.2";

  @AutoClose private Cluster cluster;
  @TempDir Path work;

  @Test
  void clientsThatKnowOnlyDnsFollowTheServers() throws Exception {
    ThrowawayHost host = new ThrowawayHost(work, "nsd sssd-ldap pamtester");
    Path ward = ThrowawayHost.FILES.resolve("ward.ldif");
    cluster = Cluster.up("--servers", 2, "--ldif", ward, "--set", "balancers=" + BALANCER);
    cluster.modify("s0", recipe("reader.ldif")).ok();
    Path config = cluster.lab().server("s0").config();
    Programs.ratchet("certificate", "--config", config, "--host", "*." + ZONE).ok();
    awaitZoneWith(2);
    int port = PortRange.onePort();
    writeRecipes(host, port);

    Process programs = host.start("discovery.sh");
    try {
      eventually(() -> assertThat(work.resolve("signed-in")).exists());
      eventually(() -> assertThat(answering(port)).hasSize(2));

      cluster.lab("join", "s2").ok();
      awaitZoneWith(3);
      eventually(() -> assertThat(answering(port)).contains(cluster.invocationId("s2")));

      cluster.lab("partition", "s2").ok();
      awaitZoneWith(2);
      assertThat(zone()).doesNotContain(" " + cluster.lab().server("s2").ports().ldap() + " ");
    } finally {
      programs.destroyForcibly().onExit().join();
    }

    cluster.lab("kill", "s0", "s1").ok();
    String last = zone();
    Outcome failed = updateZone();
    assertThat(failed.err()).contains("no server is ready");
    assertThat(zone()).isEqualTo(last);
  }

  private void writeRecipes(ThrowawayHost host, int port) throws IOException {
    String site = cluster.lab().server("s0").site();
    Random random = new Random();
    write("dns-address", "127.53.%d.%d".formatted(random.nextInt(256), random.nextInt(1, 255)));
    write("ratchet.conf", recipe("nsd.conf.d/ratchet.conf").replace("/var/lib/nsd", "/mnt"));
    host.withRecipes(cluster, "sssd.conf");
    write(
        "sssd.conf",
        Files.readString(work.resolve("sssd.conf"))
            .replaceFirst("ldap_uri.*\n", recipe("discovery").replace("north", site)));
    write(
        "haproxy.cfg",
        "global\n maxconn 100\n"
            + recipe("haproxy-srv.cfg")
                .replace("north", site)
                .replace(
                    "bind :389", "bind " + LabServer.HOST + ":" + port + "\n source " + BALANCER)
                .replace("balance source", "balance roundrobin")
                // A lab's servers share an address, so all get the first one's health.
                .replace("port 7390", "port " + cluster.lab().server("s0").ports().admin())
                .replace("init-addr none", "init-addr none resolve-opts allow-dup-ip")
                .replaceAll(".*check-ssl.*", ""));
  }

  private void awaitZoneWith(int servers) {
    eventually(() -> {
      updateZone().ok();
      assertThat(zone().lines().filter(line -> line.contains("._sites."))).hasSize(servers);
    });
  }

  private Outcome updateZone() throws IOException {
    String inLab =
        "ratchet() { '%s' \"$@\" --lab '%s'; }\nsystemctl() { touch '%s'; }\n"
            .formatted(
                Programs.ROOT.resolve("build/bin/ratchet"),
                cluster.lab().directory(),
                work.resolve("reload"));
    return Programs.run(
        "bash", "-c", inLab + recipe("ratchet-zone").replace("/var/lib/nsd", work.toString()));
  }

  private String zone() throws IOException {
    return Files.readString(work.resolve("ratchet.zone"));
  }

  private void write(String file, String text) throws IOException {
    Files.writeString(work.resolve(file), text);
  }

  private static Set<String> answering(int port) {
    Set<String> ids = new HashSet<>();
    for (int i = 0; i < 6; i++) {
      try (LDAPConnection client = new LDAPConnection(LabServer.HOST, port)) {
        ids.add(client.getEntry("", "invocationId").getAttributeValue("invocationId"));
      } catch (LDAPException e) {
        throw new AssertionError(e);
      }
    }
    return ids;
  }
}
