package dev.ratchet.system;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

class LeaverTest {
  @AutoClose Cluster cluster;

  @Test
  void theWaitNamesEachServerThatMayStillAdmitHer() throws IOException {
    cluster = Cluster.up("--servers", 4, "--sites", 2);
    Cluster.onceTaken(() -> cluster.modify("s0", People.add("ann"))).ok();
    Cluster.onceTaken(() -> cluster.modify("s0", People.add("bob"))).ok();
    // The command's patience is for one write, and not for a new cluster's first links.
    cluster.ratchet("status", "--check", "--wait", 90).ok();
    for (String server : List.of("s1", "s2", "s3")) {
      Cluster.eventually(
          () -> assertThat(cluster.values(server, "(uid=bob)", "uid")).containsExactly("bob"));
    }
    assertThat(cluster.ratchet("user", "disable", "ann", "--wait", "--server", "s0").ok())
        .contains("barred on 4 of 4 servers");
    assertThat(cluster.values("s3", "(uid=ann)", "nsAccountLock")).containsExactly("TRUE");

    cluster.lab("partition", "s0,s2", "s1,s3").ok();
    cluster.lab("kill", "s3").ok();
    cluster.awaitMetric("s0", "ratchet_site_cut_off 1");
    Cluster.eventually(() -> cluster.ratchet("user", "enable", "ann", "--server", "s0").ok());
    cluster
        .ratchet("user", "disable", "bob", "--wait", "--server", "s0")
        .failsWith(
            "barred on 2 of 4", "s1, in", "has not received it", "s3, in", "is out of reach");
  }
}
