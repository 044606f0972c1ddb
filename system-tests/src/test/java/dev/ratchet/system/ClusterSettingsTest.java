package dev.ratchet.system;

import static dev.ratchet.system.Cluster.eventually;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Settings that are given once, on real servers. */
class ClusterSettingsTest {
  private static final String ADA = "uid=ada,ou=people," + Cluster.BASE;
  private static final int SIZE_LIMIT_EXCEEDED = 4;

  @Test
  void aSettingReachesEveryServerAndTheStatusNamesThoseThatDiffer() throws IOException {
    try (Cluster cluster = Cluster.up()) {
      Programs.ratchetWithInput(
              "correct horse\n",
              "user",
              "add",
              "ada",
              "--password",
              "--lab",
              cluster.lab().directory())
          .ok();
      cluster.lab("snapshot", "s1", "before").ok();

      cluster.ratchet("settings", "set", "size-limit", 1).ok();
      for (String server : List.of("s0", "s1", "s2")) {
        eventually(() -> assertThat(searchAll(cluster, server)).isEqualTo(SIZE_LIMIT_EXCEEDED));
      }
      cluster.lab("join", "r0", "--read-only").ok();
      cluster.awaitServing("r0");
      eventually(() -> assertThat(searchAll(cluster, "r0")).isEqualTo(SIZE_LIMIT_EXCEEDED));
      assertThat(cluster.ratchet("settings", "set", "journal-retention", "120m").ok())
          .contains("next start");
      cluster.awaitStatus(
          "s0, s1, s2: Its journal-retention is 6h, but the cluster's is 2h. Restart it");

      cluster.lab("revert", "s1", "before").ok();
      cluster.awaitServing("s1");
      assertThat(searchAll(cluster, "s1")).isEqualTo(SIZE_LIMIT_EXCEEDED);
      cluster.awaitStatus("s0, s2: Its journal-retention is 6h");

      cluster.lab("stop", "s2").ok();
      Files.writeString(
          cluster.lab().directory().resolve("s2/ratchet.conf"),
          "size-limit = 500\n",
          StandardOpenOption.APPEND);
      cluster.lab("start", "s2").ok();
      cluster.awaitStatus(
          "s0: Its journal-retention is 6h",
          "s2: Its size-limit is 500, but the cluster's is 1. Take that out");
      assertThat(searchAll(cluster, "s2")).isZero();
      assertThat(cluster.log("s2")).doesNotContain("settings have changed");

      eventually(() -> cluster.ratchet("settings", "unset", "size-limit").ok());
      cluster.awaitStatus("s2: Its size-limit is 500, but other servers' is 100000");
      eventually(() -> assertThat(searchAll(cluster, "s0")).isZero());
      assertThat(cluster.ratchet("settings", "show").ok())
          .contains("journal-retention = 2h\n", "size-limit = 100000  # the default");
    }
  }

  @Test
  void aBadValueIsRefusedOrIgnored(@TempDir Path scratch) throws IOException {
    Path ldif =
        Files.writeString(
            scratch.resolve("in.ldif"),
            """
            dn: dc=fernwood,dc=example
            objectClass: domain
            dc: fernwood

            dn: cn=setting:idle-time,cn=config
            objectClass: applicationProcess
            cn: setting:idle-time
            description: soon
            """);
    try (Cluster cluster = Cluster.up("--servers", 2, "--ldif", ldif)) {
      cluster.awaitStatus("The cluster's idle-time is 'soon', but must be a duration");
      cluster.ratchet("settings", "set", "history-retention", "3m").failsWith("at least 1d");
      cluster.ratchet("settings", "set", "idle-time", "999999999d").failsWith("at most");
      cluster.ratchet("settings", "unset", "cache-size").failsWith("each server's file");
      for (String name : List.of("setting:idle-time", "SETTING:size-limit")) {
        Cluster.onceTaken(() ->
                cluster.modify(
                    "s0", "dn: cn=" + name + ",cn=config\nobjectClass: applicationProcess\n"))
            .failsWith("ratchet settings");
      }
      assertThat(
              Cluster.onceTaken(() ->
                      cluster.ldap(
                          "ldapdelete", "s0", "", "-e", "!1.2.840.113556.1.4.805", "cn=config"))
                  .exitCode())
          .isNotZero();
      assertThat(cluster.ratchet("settings", "show").ok()).contains("idle-time = soon");

      cluster.ratchet("settings", "set", "when-cut-off", "refuse").ok();
      cluster.lab("stop", "s1").ok();
      Files.writeString(
          cluster.lab().directory().resolve("s1/data/cluster-settings"), "when-cut-off=\\u12");
      cluster.lab("start", "s1").ok();
      cluster.awaitServing("s1");
      cluster.awaitStatus(
          "2 of 2 serving", "s0: Its when-cut-off is save, but the cluster's is refuse");
    }
  }

  private static int searchAll(Cluster cluster, String server) {
    return Cluster.onceTaken(() ->
            cluster.ldapAs(ADA, "correct horse", "ldapsearch", server, "", "-b", Cluster.BASE))
        .exitCode();
  }
}
