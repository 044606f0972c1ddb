package dev.ratchet.system.clients;

import static dev.ratchet.system.Cluster.BASE;
import static org.assertj.core.api.Assertions.assertThat;

import dev.ratchet.system.Cluster;
import dev.ratchet.system.Manual;
import dev.ratchet.system.Outcome;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * MIT's KDC and FreeRADIUS, set up as docs/kerberos-and-wifi.md says, read the first of two sites.
 */
class OnePasswordTest {
  private static final String ANN = "uid=ann,ou=people," + BASE;

  @Test
  void aResetAndADisableHoldForKerberosAndWifiThroughARevert(@TempDir Path work) throws Exception {
    ThrowawayHost host =
        new ThrowawayHost(work, "krb5-kdc-ldap krb5-admin-server freeradius-ldap eapoltest");
    try (Cluster cluster =
        Cluster.up(
            "--servers", 4, "--sites", 2, "--ldif", ThrowawayHost.FILES.resolve("ward.ldif"))) {
      host.withRecipes(cluster, "kdc.conf", "kerberos.ldif", "mods-enabled/wifi-ldap");
      Files.writeString(work.resolve("admin-password"), cluster.lab().adminPassword());
      Files.writeString(
          work.resolve("port"), Integer.toString(cluster.lab().server("s0").ports().ldap()));
      cluster.modify("s0", Manual.recipe("key-holder.ldif")).ok();
      cluster.modify("s0", "dn: cn=password-policy,cn=config\nobjectClass: ratchetPolicy\n").ok();
      cluster.modify("s0", Manual.recipe("wifi.ldif")).ok();
      cluster
          .modify(
              "s0",
              "dn: cn=desk,cn=config\nobjectClass: ratchetAccessRule\nratchetRole: help-desk\nmember: "
                  + ANN)
          .ok();
      host.run("kerberos-realm.sh").ok();
      set(cluster, "s0", "userPassword", "first");
      cluster.lab("snapshot", "s0", "before").ok();
      Cluster.eventually(
          () -> assertThat(cluster.values("s1", "(krbLastPwdChange=*)", "uid")).contains("ann"));

      set(cluster, "s1", "userPassword", "second");
      String reset = cluster.search("s1", "(uid=ann)", "userPassword");
      cluster.lab("revert", "s0", "before").ok();
      cluster.awaitServing("s0");
      Cluster.eventually(
          () -> assertThat(cluster.search("s0", "(uid=ann)", "userPassword")).isEqualTo(reset));
      assertThat(accepted(host)).as("Ann holds a role").containsExactly("kinit second");
      cluster
          .modify(
              "s0",
              "dn: cn=anns-wifi,cn=config\nobjectClass: ratchetAccessRule\nratchetRole: key-reader\nmember: cn=keys,%s\nratchetScope: %s"
                  .formatted(BASE, ANN))
          .ok();
      assertThat(accepted(host)).containsExactly("kinit second", "wifi second");

      set(cluster, "s0", "userAccountControl", "514");
      assertThat(accepted(host)).isEmpty();
    }
  }

  private static List<String> accepted(ThrowawayHost host) {
    Outcome outcome = host.run("kerberos-and-wifi.sh");
    System.err.print(outcome.err());
    return outcome.ok().lines().toList();
  }

  private static void set(Cluster cluster, String server, String attribute, String value) {
    String change =
        "dn: %s\nchangetype: modify\nreplace: %s\n%2$s: %s\n".formatted(ANN, attribute, value);
    Cluster.eventually(() -> cluster.modify(server, change).ok());
  }
}
