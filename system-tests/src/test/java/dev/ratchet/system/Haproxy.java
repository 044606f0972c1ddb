package dev.ratchet.system;

import static dev.ratchet.system.Cluster.eventually;

import dev.ratchet.lab.Lab;
import dev.ratchet.lab.LabServer;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/** Debian's HAProxy with the manual's recipe, in front of a lab of three. */
final class Haproxy implements AutoCloseable {
  /** It connects from here, so that the tests' own connections need no PROXY header. */
  static final String ADDRESS = "127.0.0.2";

  final int port;
  final int tlsPort;
  private final Process process;

  /**
   * With {@code spreads}, one client's connections go to different servers, as the manual allows.
   */
  Haproxy(Lab lab, boolean spreads) throws IOException {
    port = PortRange.onePort();
    tlsPort = PortRange.onePort();
    String recipe =
        Manual.recipe("haproxy.cfg")
            .replace("bind :389", "bind " + LabServer.HOST + ":" + port)
            .replace("bind :636", "bind " + LabServer.HOST + ":" + tlsPort)
            .replace("mode tcp", "mode tcp\n source " + ADDRESS)
            .replace("balance source", spreads ? "balance leastconn" : "balance source")
            // An admin port on loopback has no TLS.
            .replaceAll(".*check-ssl.*", "");
    for (LabServer server : lab.servers()) {
      String printed = "ldap" + (server.ports().index() + 1) + ".fernwood.example:389";
      String real = LabServer.HOST + ":" + server.ports().ldap();
      recipe =
          recipe
              .replace(printed + " port 7390", real + " port " + server.ports().admin())
              .replace(printed, real)
              .replace(
                  printed.replace(":389", ":636"),
                  LabServer.HOST + ":" + server.ports().ldaps().orElseThrow());
    }
    Path config =
        Files.writeString(
            lab.directory().resolve("haproxy.cfg"), "global\n maxconn 500\n" + recipe);
    process =
        new ProcessBuilder("/usr/sbin/haproxy", "-db", "-f", config.toString()).inheritIO().start();
    eventually(() -> Programs.run("ldapwhoami", "-x", "-H", url()).ok());
  }

  String url() {
    return "ldap://" + LabServer.HOST + ":" + port;
  }

  @Override
  public void close() {
    process.destroyForcibly().onExit().join();
  }
}
