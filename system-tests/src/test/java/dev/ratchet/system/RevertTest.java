package dev.ratchet.system;

import static dev.ratchet.system.Cluster.eventually;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;

/** The main job, seen only through the lab's command line and Debian's ldap-utils. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class RevertTest {
  private static final int INVALID_CREDENTIALS = 49;

  @AutoClose private Cluster cluster;

  @BeforeAll
  void start() throws IOException {
    cluster = Cluster.up();
  }

  @Test
  void revertedServerAnswersNothingStale() throws IOException {
    cluster.modify("s1", People.add("leaver") + People.add("nurse")).ok();
    cluster.ldap("ldappasswd", "s1", "", "-s", "the old password", People.dn("nurse")).ok();
    cluster.lab("snapshot", "s1", "before").ok();
    String identity = cluster.invocationId("s1");
    cluster.modify("s1", People.delete("leaver") + People.add("lost", 20)).ok();
    cluster.ldap("ldappasswd", "s1", "", "-s", "the new password", People.dn("nurse")).ok();

    cluster.lab("revert", "s1", "before").ok();
    cluster.awaitServing("s1");

    assertThat(cluster.search("s1", "(uid=leaver)")).isEmpty();
    assertThat(cluster.values("s1", "(uid=lost*)", "uid")).hasSize(20);
    assertThat(signIn("s1", "nurse", "the old password")).isEqualTo(INVALID_CREDENTIALS);
    assertThat(signIn("s1", "nurse", "the new password")).isZero();
    assertThat(cluster.invocationId("s1")).isNotEqualTo(identity);
    cluster.awaitLog("s1", "generation token", "new invocation ID");

    cluster.modify("s1", People.add("later", 20)).ok();
    eventually(() -> assertThat(cluster.values("s0", "(uid=later*)", "uid")).hasSize(20));
    assertUniqueAndIdentical();
  }

  @Test
  void revertWithoutNewTokenIsNoticedToo() throws IOException {
    cluster.lab("snapshot", "s2", "quiet").ok();
    String identity = cluster.invocationId("s2");
    String token = Files.readString(cluster.lab().server("s2").generation());
    cluster.modify("s2", People.add("unseen")).ok();

    cluster.lab("revert", "s2", "quiet", "--keep-token").ok();
    cluster.awaitServing("s2");

    assertThat(cluster.lab().server("s2").generation()).hasContent(token);
    assertThat(cluster.values("s2", "(uid=unseen)", "uid")).containsExactly("unseen");
    assertThat(cluster.invocationId("s2")).isNotEqualTo(identity);
  }

  @Test
  void plainRestartsKeepTheInvocationId() throws IOException {
    String identity = cluster.invocationId("s0");
    cluster.modify("s0", People.add("stayer")).ok();
    cluster.lab("kill", "s0").ok();
    cluster.lab("start", "s0").ok();
    cluster.awaitServing("s0");
    assertThat(cluster.invocationId("s0")).isEqualTo(identity);

    cluster.lab("down").ok();
    assertThat(cluster.lab().servers()).noneMatch(server -> server.serving());
    cluster.lab("up").ok();
    assertThat(cluster.invocationId("s0")).isEqualTo(identity);
    assertThat(cluster.values("s0", "(uid=stayer)", "uid")).containsExactly("stayer");
  }

  @Test
  void serverAloneRefusesClientsAndStaysAtTheGateOnceReverted() throws IOException {
    cluster.modify("s2", People.add("reader")).ok();
    cluster.lab("snapshot", "s2", "alone").ok();
    cluster.lab("partition", "s0,s1", "s2").ok();
    try {
      cluster.awaitStatus("s2: No witness");
      cluster.awaitStatus("s2: This server sends its clients away", "LDAP port is closed");
      assertThat(cluster.modify("s2", People.add("refused")).err()).contains("Can't contact");

      cluster.lab("revert", "s2", "alone").ok();
      cluster.awaitStatus("s2: Waiting for s");
      assertThat(cluster.lab().server("s2").serving()).isFalse();
    } finally {
      cluster.lab("heal").ok();
    }
    cluster.awaitServing("s2");
    assertThat(cluster.search("s2", "(uid=refused)")).isEmpty();
  }

  @Test
  void clonesAndEmptyServersJoinByThemselves() throws IOException {
    try (Cluster own = Cluster.up("--servers", 2)) {
      own.modify("s0", People.add("first") + People.add("leaver")).ok();
      own.lab("snapshot", "s0", "image").ok();
      own.modify("s0", People.delete("leaver")).ok();

      String printed = own.lab("clone", "s0@image", "c0", "c1").ok() + own.lab("join", "e0").ok();
      assertThat(own.lab("urls").ok())
          .endsWith(printed)
          .matches("(\\w+ ldap://127.0.0.1:\\d+\n){5}");
      own.awaitServing("c0", "c1", "e0");

      List<String> identities = new ArrayList<>();
      for (String server : List.of("s0", "s1", "c0", "c1", "e0")) {
        identities.add(own.invocationId(server));
        own.modify(server, People.add(server + "-", 10)).ok();
      }
      assertThat(identities).doesNotHaveDuplicates();
      assertThat(own.ratchet("verify").ok()).contains("on each of 5 servers");
      assertThat(own.values("c1", "(uid=*)", "uidNumber")).hasSize(51).doesNotHaveDuplicates();
      assertThat(own.search("c0", "(uid=leaver)")).isEmpty();
    }
  }

  private int signIn(String server, String uid, String password) throws IOException {
    return cluster.ldapAs(People.dn(uid), password, "ldapwhoami", server, "").exitCode();
  }

  private void assertUniqueAndIdentical() throws IOException {
    assertThat(cluster.ratchet("verify").ok()).startsWith("Identical");
    for (String attribute : List.of("uidNumber", "objectSid", "entryUUID")) {
      assertThat(cluster.values("s0", "(uid=*)", attribute)).isNotEmpty().doesNotHaveDuplicates();
    }
  }
}
