package dev.ratchet.ldap;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** What one of OpenLDAP's tools printed. Its exit code is the LDAP result code. */
record Tools(int code, String output) {
  /** Runs the words of {@code command} as that user. The input ends a virtual list view. */
  static Tools run(Clinic clinic, int user, String command) throws Exception {
    return run(clinic, user, command, "q\n");
  }

  static Tools run(Clinic clinic, int user, String command, String input) throws Exception {
    List<String> words = new ArrayList<>(List.of(command.split(" ", 0)));
    words.addAll(
        1,
        List.of(
            "-x",
            "-H",
            "ldap://127.0.0.1:" + clinic.port(),
            "-D",
            Clinic.user(user),
            "-w",
            "secret-" + user));
    Path typed = Files.writeString(Files.createTempFile("ratchet", ".in"), input);
    try {
      Process tool =
          new ProcessBuilder(words).redirectErrorStream(true).redirectInput(typed.toFile()).start();
      String output = new String(tool.getInputStream().readAllBytes(), UTF_8);
      return new Tools(tool.waitFor(), output.replace("\n ", ""));
    } finally {
      Files.delete(typed);
    }
  }
}
