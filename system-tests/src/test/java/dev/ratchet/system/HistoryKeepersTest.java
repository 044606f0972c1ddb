package dev.ratchet.system;

import static dev.ratchet.system.Cluster.BASE;
import static dev.ratchet.system.Cluster.eventually;
import static org.assertj.core.api.Assertions.assertThat;

import com.unboundid.ldap.sdk.LDAPConnection;
import com.unboundid.ldap.sdk.Modification;
import com.unboundid.ldap.sdk.ModificationType;
import dev.ratchet.admin.api.HistoryPage;
import dev.ratchet.admin.api.Member;
import dev.ratchet.admin.client.AdminClient;
import dev.ratchet.lab.Disks;
import dev.ratchet.peer.trust.Keyring;
import dev.ratchet.server.setup.Credentials;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** The servers that keep the history hand it on to each other. */
class HistoryKeepersTest {
  private static final String UNIT = "ou=kept," + BASE;
  private static final int CHANGES = 100;

  @AutoClose Cluster cluster;

  @Test
  void theHistoryOutlivesEveryDiskIfEachGoesOnlyWhenThatIsSafe() throws Exception {
    cluster = Cluster.up();
    try (LDAPConnection client = cluster.connect("s0")) {
      client.add("dn: " + UNIT, "objectClass: organizationalUnit");
      for (int i = 1; i < CHANGES; i++) {
        // So large that they take many requests to fetch.
        String text = i + "x".repeat(30_000);
        client.modify(UNIT, new Modification(ModificationType.REPLACE, "description", text));
      }
    }

    cluster
        .ratchet("status", "--safe-to-revert", "s0", "s1", "s2", "--wait", 0)
        .failsWith("no other server that keeps the history");
    for (String server : new String[] {"s0", "s1", "s2"}) {
      cluster.ratchet("status", "--safe-to-revert", server, "--wait", 60).ok();
      cluster.lab("kill", server).ok();
      Disks.delete(cluster.lab().server(server).data());
      cluster.lab("start", server).ok();
      cluster.awaitServing(server);
    }

    cluster
        .ratchet(
            "history", UNIT, "--since", "2028-01-01T00:00:00Z", "--until", "2027-01-01T00:00:00Z")
        .failsWith("must lie before");
    eventually(() -> {
      String history = cluster.ratchet("history", UNIT, "--json").ok();
      assertThat(history.lines().filter(line -> line.contains(UNIT)).count()).isEqualTo(CHANGES);
      assertThat(history.lines().toList().getLast()).endsWith("\"gaps\": []}");
    });
  }

  @Test
  void anyTwoServersOfAClustersOnlySiteMayGoTogether() throws Exception {
    cluster = Cluster.up("--servers", 4);
    cluster.ratchet("status", "--check", "--wait", 90).ok();
    List<String> keepers = keepers(cluster);

    cluster
        .ratchet("status", "--safe-to-revert", keepers.get(0), keepers.get(1), "--wait", 90)
        .ok();
  }

  static List<String> keepers(Cluster cluster) throws IOException {
    Keyring keyring = Credentials.load(cluster.lab().credentials());
    return new AdminClient(() -> keyring, Cluster.PATIENCE)
            .get(
                cluster.lab().server("s0").consoleUrl(),
                "history/keepers",
                HistoryPage.Keepers.class)
            .members()
            .stream()
            .map(Member::name)
            .toList();
  }
}
