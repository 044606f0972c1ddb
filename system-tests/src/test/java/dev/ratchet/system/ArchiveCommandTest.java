package dev.ratchet.system;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import dev.ratchet.admin.api.Invocation;
import dev.ratchet.admin.api.Messages.CommandSignIn;
import dev.ratchet.admin.client.AdminClient;
import dev.ratchet.admin.client.ArchivePlea;
import dev.ratchet.admin.client.PersonProof;
import dev.ratchet.admin.client.Proof;
import dev.ratchet.peer.trust.Keyring;
import dev.ratchet.peer.trust.ServerKey;
import dev.ratchet.server.setup.Credentials;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ArchiveCommandTest {
  private static final String GROUPS =
      """
      dn: cn=staff,%1$s
      changetype: add
      objectClass: groupOfNames
      member: %2$s
      member: %3$s
      member: cn=admin,%1$s

      dn: cn=locums,%1$s
      changetype: add
      objectClass: groupOfNames
      member: %2$s
      member: %3$s
      member: cn=admin,%1$s

      dn: cn=wheel,%1$s
      changetype: add
      objectClass: posixGroup
      memberUid: bob

      """
          .formatted(Cluster.BASE, People.dn("ann"), People.dn("bob"));

  @TempDir Path scratch;
  @AutoClose Cluster cluster;
  private Process archive;

  @AfterEach
  void killTheArchive() throws InterruptedException {
    archive.destroyForcibly().waitFor();
  }

  private void startTheArchive(Path folder, Path key) throws IOException {
    awaitInStep(launch(folder, "--to", key + ".pub"));
  }

  private static void awaitInStep(Path log) {
    Cluster.eventually(() -> assertThat(Files.readString(log)).contains("In step"));
  }

  /** Returns its log. */
  private Path launch(Path folder, Object... options) throws IOException {
    Path log = Files.createTempFile(scratch, "archive", ".log");
    List<Object> command =
        List.of(
            Programs.ROOT.resolve("ratchet"),
            "archive",
            folder,
            "--lab",
            cluster.lab().directory());
    archive =
        new ProcessBuilder(Stream.of(Cluster.join(command, options)).map(String::valueOf).toList())
            .redirectErrorStream(true)
            .redirectOutput(log.toFile())
            .start();
    return log;
  }

  private static String edit(String group, String how, String attribute, String value) {
    return "dn: cn=%s,%s\nchangetype: modify\n%s: %s\n%4$s: %s\n\n"
        .formatted(group, Cluster.BASE, how, attribute, value);
  }

  private static String expiry(String how, int year, String dn) {
    return edit("locums", how, "ratchetMemberEnd", year + "0101000000Z " + dn);
  }

  /** As a storage array does, which leaves the file that would show a copy as it was. */
  private void putBackBlocks(String server, String snapshot) throws IOException {
    Path image = cluster.lab().directory().resolve(server + "/snapshots/" + snapshot);
    Path data = cluster.lab().directory().resolve(server + "/data");
    for (Path file : filesButTheMarker(data)) {
      Files.delete(file);
    }
    for (Path file : filesButTheMarker(image)) {
      Path copy = data.resolve(image.relativize(file));
      Files.createDirectories(copy.getParent());
      Files.copy(file, copy);
    }
  }

  private static List<Path> filesButTheMarker(Path tree) throws IOException {
    try (Stream<Path> paths = Files.walk(tree)) {
      return paths
          .filter(Files::isRegularFile)
          .filter(file -> !file.getFileName().toString().startsWith("marker-"))
          .toList();
    }
  }

  private Outcome restoreWhole(Path folder, Object... options) throws IOException {
    for (var server : cluster.lab().servers()) {
      cluster.lab("kill", server.name()).ok();
      Path home = cluster.lab().directory().resolve(server.name());
      Files.move(home.resolve("data"), home.resolve("data.old"));
    }
    Path config = cluster.lab().directory().resolve("s0/ratchet.conf");
    return Programs.ratchet(
        Cluster.join(
            List.of("restore", "--whole", "--archive", folder, "--config", config), options));
  }

  @Test
  void theLastServerWithWhatAStoppedArchiveLacksIsNotSafeToRevert() throws Exception {
    cluster = Cluster.up();
    Path folder = scratch.resolve("archive");
    awaitInStep(launch(folder));
    killTheArchive();
    for (String server : List.of("s0", "s1")) {
      cluster.lab().snapshot(server, "weekly");
      Cluster.eventually(() -> cluster.ratchet("status", "--safe-to-revert", server).ok());
      cluster.lab("revert", server, "weekly").ok();
      cluster.awaitServing(server);
    }
    Cluster.eventually(() ->
        cluster.ratchet("status", "--safe-to-revert", "s2").failsWith("the archive is behind"));
    awaitInStep(launch(folder));
    Cluster.eventually(() -> cluster.ratchet("status", "--safe-to-revert", "s2").ok());
  }

  @Test
  void itFetchesTheSecretOfARemovalThatItMissedAndNobodyElseCan() throws Exception {
    cluster = Cluster.up();
    Path folder = scratch.resolve("archive");
    Path own = Files.createDirectory(scratch.resolve("credentials"));
    Keyring former = Credentials.load(cluster.lab().credentials());
    former.create(own.resolve(Keyring.FILE_NAME));
    String url = cluster.lab().server("s0").consoleUrl().replace("http:", "https:");
    Object[] options = {"--credentials", own, "--url", url};
    awaitInStep(launch(folder, options));
    killTheArchive();
    cluster.lab("kill", "s2").ok();
    cluster.ratchet("remove", "s2").ok();
    cluster.lab("kill", "s0", "s1").ok();
    cluster.lab("start", "s0", "s1").ok();

    awaitInStep(launch(folder, options));

    cluster.awaitServing("s0", "s1");
    AdminClient client = new AdminClient(() -> former, Cluster.PATIENCE);
    assertThatIOException()
        .isThrownBy(() -> new ArchivePlea(former, ServerKey.generate()).make(client, url))
        .withMessageContaining("no newer secret");
    killTheArchive();
    cluster.ratchet("secret", "rotate").ok();
    assertThatIOException()
        .isThrownBy(() ->
            new ArchivePlea(Credentials.load(own), ServerKey.ofArchive(own)).make(client, url));
  }

  @Test
  void anArchiveThatActsAsAPersonIsAWitnessAndIsMissedAfterARestore() throws Exception {
    cluster = Cluster.up("--servers", 2);
    Path folder = scratch.resolve("archive");
    Path password = Files.writeString(scratch.resolve("password"), cluster.lab().adminPassword());
    Object[] person = {"--as", "cn=admin," + Cluster.BASE, "--password-file", password};
    // The groups name both before they exist.
    cluster.modify("s0", GROUPS + People.add("ann") + People.add("bob")).ok();
    awaitInStep(launch(folder, person));
    String noArchive = "ratchet_archive_in_step_timestamp_seconds 0";
    Cluster.eventually(() -> assertThat(cluster.metrics("s1")).doesNotContain(noArchive));
    cluster.lab().snapshot("s0", "old");
    cluster.lab().snapshot("s1", "old");
    killTheArchive();
    Instant moment = Instant.now().plusMillis(1);
    Cluster.eventually(() -> assertThat(Instant.now()).isAfter(moment));
    cluster
        .modify(
            "s0",
            edit("staff", "delete", "member", People.dn("ann"))
                + expiry("add", 2991, People.dn("bob"))
                + People.replace("ann", "pwdStartTime", "29910101000000Z")
                + People.replace("bob", "oathSecret", "twenty-bytes-of-code"))
        .ok();
    awaitInStep(launch(folder, person));
    killTheArchive();
    cluster.lab("kill", "s0", "s1").ok();
    putBackBlocks("s0", "old");
    putBackBlocks("s1", "old");
    cluster.lab("start", "s0", "s1").ok();
    cluster.awaitStatus("only the archive can tell");
    launch(folder, person);
    cluster.awaitStatus("The archive has saved writes");
    killTheArchive();

    AdminClient stranger =
        new AdminClient(
            new PersonProof(
                new CommandSignIn("", "", Invocation.NONE),
                cluster.lab().credentials().resolve("ca.crt")),
            Cluster.PATIENCE,
            _ -> {},
            Invocation.NONE);
    String url = cluster.lab().server("s0").consoleUrl();
    String pass = Files.readString(folder.resolve("witness.pass"));
    assertThatIOException()
        .isThrownBy(() -> stranger.showing(pass).bytes(url, "status", null))
        .isInstanceOf(Proof.Refused.class);
    assertThatIOException()
        .isThrownBy(() ->
            stranger.showing(pass + "0").bytes(url, "archive/compare", Map.of("base64", "AA==")))
        .isInstanceOf(Proof.Refused.class);

    assertThat(restoreWhole(folder, "--until", moment).ok())
        .contains(
            "cn=staff," + Cluster.BASE + "  member removed: " + People.dn("ann"),
            "expire at 2991-01-01T00:00:00Z: " + People.dn("bob"),
            People.dn("ann") + "  pwdStartTime set to 2991",
            People.dn("bob") + "  oathSecret changed")
        .doesNotContain("twenty-bytes");
    cluster.lab("start", "s0", "s1").ok();
    cluster.awaitServing("s0", "s1");
    assertThat(cluster.metrics("s1")).doesNotContain(noArchive);
    cluster.ratchet("archive", "--retire").ok();
    cluster.awaitMetric("s1", noArchive);
  }

  @Test
  void theDirectoryReturnsToAMomentWithItsHistory() throws Exception {
    cluster = Cluster.up("--servers", 2);
    Path folder = scratch.resolve("archive");
    Path key = scratch.resolve("key");
    Programs.ratchet("backup-key", key).ok();
    cluster.modify("s0", People.add("ann") + People.add("bob") + People.add("leaver")).ok();
    cluster.modify("s0", GROUPS).ok();
    startTheArchive(folder, key);
    Cluster.eventually(() ->
        assertThat(cluster.metrics("s1"))
            .containsPattern("ratchet_last_backup_timestamp_seconds [1-9]"));
    cluster.ratchet("archive", folder).failsWith("another archive is running");
    String noArchive = "ratchet_archive_in_step_timestamp_seconds 0";
    Cluster.eventually(() -> assertThat(cluster.metrics("s1")).doesNotContain(noArchive));
    killTheArchive();
    cluster.ratchet("archive", "--retire").ok();
    cluster.awaitMetric("s1", noArchive);
    cluster
        .modify(
            "s1",
            People.delete("leaver")
                + People.add("cat")
                + edit("staff", "add", "member", People.dn("cat")))
        .ok();
    Instant moment = Instant.now().plusMillis(1);
    Cluster.eventually(() -> assertThat(Instant.now()).isAfter(moment));
    cluster
        .modify(
            "s0",
            expiry("add", 2991, People.dn("ann"))
                + expiry("delete", 2991, People.dn("ann"))
                + expiry("add", 2992, People.dn("bob"))
                + expiry("add", 2993, People.dn("bob"))
                + edit("locums", "add", "member", People.dn("cat"))
                + expiry("add", 2994, People.dn("cat"))
                + expiry("add", 2001, "cn=admin," + Cluster.BASE)
                + People.delete("ann")
                + People.replace("bob", "nsAccountLock", "true")
                + People.replace("cat", "userPassword", "a-long-new-password")
                + People.add("late")
                + edit("staff", "delete", "member", People.dn("bob"))
                + edit("staff", "delete", "member", People.dn("cat"))
                + edit("staff", "add", "member", People.dn("cat"))
                + edit("wheel", "delete", "memberUid", "bob")
                + edit("wheel", "add", "memberUid", "passer-by")
                + edit("wheel", "delete", "memberUid", "passer-by"))
        .ok();
    startTheArchive(folder, key);
    killTheArchive();
    try (Stream<Path> files = Files.list(folder)) {
      assertThat(files)
          .allSatisfy(file ->
              assertThat(Files.readString(file, StandardCharsets.ISO_8859_1))
                  .doesNotContain("ARGON2", "fernwood"));
    }

    Programs.ratchet("export", "--archive", folder).failsWith("is encrypted");
    assertThat(Programs.ratchet("export", "--archive", folder, "--key", key).ok())
        .contains("uid: late")
        .doesNotContain("uid: ann");
    cluster.lab().snapshot("s0", "old");
    cluster.lab().snapshot("s1", "old");
    assertThat(
            cluster
                .ratchet(
                    "recover",
                    "--archive",
                    folder,
                    "--until",
                    moment,
                    "--key",
                    key,
                    People.dn("ann"))
                .ok())
        .contains("undeleted");

    startTheArchive(folder, key);
    cluster.lab("kill", "s0", "s1").ok();
    putBackBlocks("s0", "old");
    putBackBlocks("s1", "old");
    cluster.lab("start", "s0", "s1").ok();
    cluster.awaitStatus("The archive has saved writes", "restore --whole --archive", "reopen");
    killTheArchive();

    assertThat(restoreWhole(folder, "--until", moment, "--key", key).ok())
        .contains(
            People.dn("ann") + "  deleted",
            People.dn("bob") + "  disabled",
            People.dn("cat") + "  password reset",
            "cn=staff," + Cluster.BASE + "  member removed: " + People.dn("bob"),
            "cn=wheel," + Cluster.BASE + "  memberUid removed: bob",
            "  membership set to expire at 2993-01-01T00:00:00Z: " + People.dn("bob"),
            "  membership set to expire at 2001-01-01T00:00:00Z: cn=admin,")
        .doesNotContain("leaver", "passer-by", "removed: " + People.dn("cat"))
        .doesNotContain("2991-", "2992-", "2994-");
    assertThat(cluster.lab().directory().resolve("s0/data/history")).isNotEmptyDirectory();
    cluster.lab("start", "s0", "s1").ok();
    cluster.awaitServing("s0", "s1");
    assertThat(cluster.values("s1", "(&(uid=*)(!(nsAccountLock=true)))", "uid"))
        .containsOnly("ann", "bob", "cat");
    assertThat(cluster.ratchet("history", People.dn("leaver")).ok()).contains("add", "delete");
    assertThat(cluster.ratchet("history", People.dn("ann")).ok())
        .contains("add")
        .doesNotContain("delete");
  }
}
