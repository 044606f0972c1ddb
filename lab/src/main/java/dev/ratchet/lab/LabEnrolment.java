package dev.ratchet.lab;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.file.Files;
import java.util.ArrayList;
import java.util.List;

/** Gives a lab's new read-only servers their credentials, as an operator would. */
final class LabEnrolment {
  private LabEnrolment() {}

  /** If one fails, it takes back all that was made for any of them. */
  static void enrol(Lab lab, List<LabServer> servers, List<String> groups) throws IOException {
    List<LabServer> enrolled = new ArrayList<>();
    try {
      for (LabServer server : servers) {
        List<String> arguments =
            new ArrayList<>(List.of("add", server.name(), "--out=" + server.ownCredentials()));
        groups.forEach(group -> arguments.add("--group=" + group));
        run(lab, arguments);
        enrolled.add(server);
        for (String name : List.of("ca.crt", "ldap.crt", "ldap.key")) {
          Files.copy(lab.credentials().resolve(name), server.ownCredentials().resolve(name));
        }
      }
    } catch (IOException e) {
      for (LabServer server : servers) {
        Disks.delete(server.directory());
      }
      for (LabServer server : enrolled) {
        run(lab, List.of("remove", server.name()));
      }
      throw e;
    }
  }

  private static void run(Lab lab, List<String> arguments) throws IOException {
    List<String> command = new ArrayList<>(List.of(Lab.launcher().toString(), "read-only"));
    command.addAll(arguments);
    command.add("--lab=" + lab.directory());
    Process process = new ProcessBuilder(command).redirectErrorStream(true).start();
    String output = new String(process.getInputStream().readAllBytes(), UTF_8);
    if (process.onExit().join().exitValue() != 0) {
      throw new IOException(output.strip());
    }
  }
}
