package dev.ratchet.lab;

import java.nio.file.Path;

/** One server of a lab, running or not: its name, place and addresses. */
public record LabServer(
    String name, Path directory, String site, ServerPorts ports, boolean readOnly) {
  public static final String HOST = "127.0.0.1";

  public String ldapUrl() {
    return "ldap://" + HOST + ":" + ports.ldap();
  }

  /** The address that names this server among its peers. */
  public String peerAddress() {
    return HOST + ":" + ports.peer();
  }

  /** The web console, metrics and health checks. */
  public String consoleUrl() {
    return "http://" + HOST + ":" + ports.admin() + "/";
  }

  public Path data() {
    return directory.resolve("data");
  }

  /** The generation token. */
  public Path generation() {
    return directory.resolve("generation");
  }

  /** The output of every start of this server, appended. */
  public Path log() {
    return directory.resolve("log");
  }

  public Path config() {
    return directory.resolve("ratchet.conf");
  }

  /** Whether the LDAP port is open, which it is only after the gate. Also true while paused. */
  public boolean serving() {
    return ServerPorts.accepts(ports.ldap());
  }

  Path ownCredentials() {
    return directory.resolve("credentials");
  }

  Path blockedPeers() {
    return directory.resolve("blocked-peers");
  }

  Path snapshot(String snapshot) {
    return directory.resolve("snapshots").resolve(snapshot);
  }
}
