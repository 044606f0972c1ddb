package dev.ratchet.system;

import static dev.ratchet.system.Cluster.eventually;
import static org.assertj.core.api.Assertions.assertThat;

import com.unboundid.ldap.sdk.LDAPConnection;
import com.unboundid.ldap.sdk.LDAPConnectionPool;
import com.unboundid.ldap.sdk.LDAPException;
import dev.ratchet.admin.api.Messages.Note;
import dev.ratchet.admin.client.AdminClient;
import dev.ratchet.lab.LabServer;
import dev.ratchet.peer.trust.Keyring;
import dev.ratchet.server.setup.Credentials;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.Executors;
import java.util.concurrent.FutureTask;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class MaintainTest {
  private static final List<String> SERVERS = List.of("s0", "s1", "s2");

  @TempDir Path scratch;

  @Test
  void everyServerIsRevertedBehindTheBalancerAndNoSignInFails() throws Exception {
    try (Cluster cluster = Cluster.up("--set", "balancers=" + Haproxy.ADDRESS);
        Haproxy balancer = new Haproxy(cluster.lab(), false)) {
      for (String server : SERVERS) {
        cluster.lab().snapshot(server, "weekly");
      }
      cluster.ratchet("status", "--check", "--wait", 90).ok();
      Cluster.onceTaken(() -> cluster.modify("s0", People.add("ann"))).ok();
      Cluster.onceTaken(
              () -> cluster.modify("s0", People.replace("ann", "userPassword", "her password")))
          .ok();
      AtomicBoolean done = new AtomicBoolean();
      FutureTask<Integer> signIns = new FutureTask<>(() -> signInUntil(done, balancer));
      new Thread(signIns).start();
      try {
        String revert =
            "%s lab revert %s \"$RATCHET_SERVER\" weekly"
                .formatted(Programs.ROOT.resolve("build/bin/ratchet"), cluster.lab().directory());
        assertThat(maintain(cluster, revert).ok()).contains("Done: 3 of 3");
      } finally {
        done.set(true);
      }

      assertThat(signIns.get()).isPositive();
      for (String server : SERVERS) {
        assertThat(cluster.log(server)).contains("the generation token does not match");
        eventually(
            () -> assertThat(cluster.values(server, "(uid=ann)", "uid")).containsExactly("ann"));
      }
    }
  }

  @Test
  void itStopsAtAFailureAndResumesWithoutRunningACommandTwice() throws Exception {
    try (Cluster cluster = Cluster.up()) {
      cluster.ratchet("status", "--check", "--wait", 90).ok();
      Path broken = Files.createFile(scratch.resolve("s1"));
      Path ran = scratch.resolve("ran");
      String command =
          "test ! -e %s/$RATCHET_SERVER &&\necho $RATCHET_SERVER $RATCHET_HOST >>%s"
              .formatted(scratch, ran);
      assertThat(maintain(cluster, command, "--dry-run").ok())
          .isEqualTo("Wave 1: s0\nWave 2: s1\nWave 3: s2\n");
      maintain(cluster, command, "--resume").failsWith("nothing to resume");

      maintain(cluster, command, "--notice", 0).failsWith("s1: the command failed", "--resume");
      assertThat(ran).hasContent("s0 127.0.0.1");
      assertThat(cluster.lab().server("s1").serving()).isFalse();
      maintain(cluster, command).failsWith("has not ended");
      maintain(cluster, "true", "--resume").failsWith("another command");

      Files.delete(broken);
      maintain(cluster, command, "--notice", 0, "--resume").ok();
      assertThat(ran).hasContent("s0 127.0.0.1\ns1 127.0.0.1\ns2 127.0.0.1");
      assertThat(cluster.lab().server("s2").serving()).isTrue();

      cluster.lab("kill", "s2").ok();
      maintain(cluster, command, "s0", "--wait", 1).failsWith("not healthy", "s2");
      assertThat(scratch.resolve("progress")).doesNotExist();
    }
  }

  @Test
  void aLiveRunIsNotResumedAndADeadServerCanBeLeftOut() throws Exception {
    try (Cluster cluster = Cluster.up("--servers", 4)) {
      cluster.ratchet("status", "--check", "--wait", 90).ok();
      List<String> keepers = HistoryKeepersTest.keepers(cluster);
      String dead = keepers.getLast();
      cluster.lab("kill", dead).ok();
      cluster.awaitStatus("Does not reach " + dead);
      Path hold = Files.createFile(scratch.resolve("hold"));
      Path ran = scratch.resolve("ran");
      String command =
          "echo $RATCHET_SERVER >>%s; while test -e %s; do sleep 1; done".formatted(ran, hold);
      Object[] options = {keepers.getFirst(), "--without", dead, "--notice", 0};
      FutureTask<Outcome> first = new FutureTask<>(() -> maintain(cluster, command, options));
      new Thread(first).start();
      try {
        eventually(() -> assertThat(ran).exists());
        maintain(cluster, command, "--resume").failsWith("still going");
        maintain(cluster, command).failsWith("still going");
        Path elsewhere = Files.copy(scratch.resolve("progress"), scratch.resolve("elsewhere"));
        Files.write(elsewhere, Files.readAllLines(elsewhere).subList(0, 2));
        cluster
            .ratchet("maintain", "--run", command, "--progress", elsewhere, "--resume", "--wait", 1)
            .failsWith("another run is still going");
      } finally {
        Files.delete(hold);
      }
      first.get().ok();
      assertThat(ran).hasContent(keepers.getFirst());

      cluster
          .ratchet("status", "--safe-to-revert", keepers.get(0), keepers.get(1), "--wait", 0)
          .failsWith("no other server that keeps the history");
    }
  }

  @Test
  void aRunThatHasWaitedForAnotherLeavesDrainedWhatThatOneLeft() throws Exception {
    try (Cluster cluster = Cluster.up()) {
      cluster.ratchet("status", "--check", "--wait", 90).ok();
      Keyring keyring = Credentials.load(cluster.lab().directory().resolve("credentials"));
      AdminClient client = new AdminClient(() -> keyring, Cluster.PATIENCE);
      String url = cluster.lab().server("s1").consoleUrl();
      Callable<Note> claim = () -> client.post(url, "maintenance?run=first", "", Note.class);
      Path said = scratch.resolve("said");
      Path ran = scratch.resolve("ran");
      FutureTask<Outcome> second =
          new FutureTask<>(() ->
              Programs.run(
                  "sh",
                  "-c",
                  "\"$0\" maintain s0 --lab \"$1\" --progress \"$2.progress\" --notice 0 --run \"$3\" 2>\"$2\"",
                  Programs.ROOT.resolve("ratchet"),
                  cluster.lab().directory(),
                  said,
                  "touch " + ran));
      try (ScheduledExecutorService first = Executors.newSingleThreadScheduledExecutor()) {
        assertThat(claim.call().message()).isEqualTo("first");
        var _ =
            first.scheduleWithFixedDelay(
                () -> new FutureTask<>(claim).run(), 1, 1, TimeUnit.SECONDS);
        new Thread(second).start();
        eventually(() -> assertThat(said).content().contains("Waiting for another run"));
        eventually(() -> cluster.ratchet("drain", "s0", "--notice", 0).ok());
      }
      int before = Files.readString(said).length();
      client.post(url, "maintenance/end?run=first", "", Note.class);

      eventually(
          () -> assertThat(Files.readString(said).substring(before)).contains("Waiting for s0"));
      assertThat(ran).doesNotExist();
      eventually(() -> cluster.ratchet("drain", "--end").ok());
      second.get().ok();
      assertThat(ran).exists();
    }
  }

  private Outcome maintain(Cluster cluster, String command, Object... options) {
    return cluster.ratchet(
        Cluster.join(
            List.of("maintain", "--run", command, "--progress", scratch.resolve("progress")),
            options));
  }

  /** As an application's pool does, it replaces a connection that the server has closed. */
  private static int signInUntil(AtomicBoolean done, Haproxy balancer)
      throws LDAPException, InterruptedException {
    try (var pool = new LDAPConnectionPool(new LDAPConnection(LabServer.HOST, balancer.port), 1)) {
      pool.setRetryFailedOperationsDueToInvalidConnections(true);
      int count = 0;
      for (; !done.get(); count++) {
        pool.bind(People.dn("ann"), "her password");
        Thread.sleep(10);
      }
      return count;
    }
  }
}
