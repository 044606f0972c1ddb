package dev.ratchet.system.clients;

import static dev.ratchet.system.Cluster.BASE;
import static org.assertj.core.api.Assertions.assertThat;

import com.unboundid.ldap.sdk.LDAPConnection;
import com.unboundid.ldap.sdk.LDAPException;
import com.unboundid.ldap.sdk.Modification;
import com.unboundid.ldap.sdk.ModificationType;
import dev.ratchet.system.Cluster;
import dev.ratchet.system.Outcome;
import dev.ratchet.system.Programs;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.io.TempDir;

/** A real OpenLDAP server, and a cluster that must equal it whenever it is said to be in step. */
abstract class FollowedServer {
  static final String EAST = "ou=east," + BASE;
  static final String WEST = "ou=west," + BASE;
  static final String REPLICA = "cn=replica," + BASE;
  static final String GROUP = "cn=all," + BASE;

  @TempDir Path folder;
  @AutoClose Slapd slapd;
  @AutoClose LDAPConnection old;
  @AutoClose Cluster cluster;
  private Process follower;

  @AfterEach
  void stop() {
    if (follower != null) {
      follower.destroyForcibly().onExit().join();
    }
  }

  void start(String more, String settings, Object... labOptions) throws Exception {
    String ldif =
        """
        dn: %s\nobjectClass: domain\ndc: fernwood

        dn: %s\nobjectClass: organizationalUnit\nou: east

        dn: %s\nobjectClass: organizationalUnit\nou: west

        dn: %s\nobjectClass: groupOfNames\ncn: all\nmember: cn=ann,%2$s\nmember: cn=bob,%3$s

        """
                .formatted(BASE, EAST, WEST, GROUP)
            + person("replica", BASE)
            + person("ann", EAST)
            + person("bob", WEST)
            + more;
    slapd =
        new Slapd(
            folder,
            Files.writeString(folder.resolve("old.ldif"), ldif),
            "sortvals member\n" + settings + "access to * by * read\noverlay syncprov\n");
    old = slapd.connect();
    Path export = folder.resolve("export.ldif");
    Programs.run("/usr/sbin/slapcat", "-f", folder.resolve("slapd.conf"), "-l", export).ok();
    List<Object> options = new ArrayList<>(List.of("--servers", 2, "--ldif", export));
    options.addAll(List.of(labOptions));
    cluster = Cluster.up(options.toArray());
  }

  private List<String> command(Object... more) throws IOException {
    List<Object> words =
        new ArrayList<>(
            List.of(
                Programs.ROOT.resolve("ratchet"),
                "follow",
                "--lab",
                cluster.lab().directory(),
                "--from",
                "ldap://127.0.0.1:" + old.getConnectedPort(),
                "--bind-dn",
                REPLICA,
                "--password-file",
                Files.writeString(folder.resolve("password"), "secret\n")));
    words.addAll(List.of(more));
    return words.stream().map(Object::toString).collect(Collectors.toList());
  }

  Outcome once(Object... options) throws IOException {
    List<String> command = command(options);
    command.add("--once");
    return Programs.run("", command);
  }

  void follow(Object... options) throws IOException {
    startFollower(options);
    awaitEqual();
  }

  void startFollower(Object... options) throws IOException {
    follower =
        new ProcessBuilder(command(options))
            .redirectErrorStream(true)
            .redirectOutput(folder.resolve("follow.log").toFile())
            .start();
  }

  void signalFollower(String signal) {
    Programs.run("sh", "-c", "kill -" + signal + " " + follower.pid()).ok();
  }

  String lastReport() throws IOException {
    return Files.readString(folder.resolve("follow.log")).lines().reduce("", (_, line) -> line);
  }

  void awaitEqual() {
    Cluster.untilTaken(() -> {
      assertThat(lastReport()).contains("In step.");
      assertEqual();
    });
  }

  /** The cluster stores a hash where the old server has clear text. */
  void assertEqual() throws IOException, LDAPException {
    try (LDAPConnection ratchet = cluster.connect("s0")) {
      assertThat(withoutPasswords(ratchet)).isEqualTo(withoutPasswords(old));
    }
  }

  private static List<String> withoutPasswords(LDAPConnection server) throws LDAPException {
    return Slapd.content(server).stream()
        .filter(line -> !line.contains(" userPassword: "))
        .toList();
  }

  void replace(String name, String attribute, String value) throws LDAPException {
    old.modify(
        "cn=" + name + "," + BASE, new Modification(ModificationType.REPLACE, attribute, value));
  }

  static String person(String name, String parent) {
    return "dn: cn=%s,%s\nobjectClass: person\ncn: %1$s\nsn: Some\nuserPassword: secret\n\n"
        .formatted(name, parent);
  }
}
