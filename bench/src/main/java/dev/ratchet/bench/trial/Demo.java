package dev.ratchet.bench.trial;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.unboundid.ldap.sdk.LDAPException;
import dev.ratchet.bench.history.Rejoin;
import dev.ratchet.bench.result.Kind;
import dev.ratchet.bench.result.Report;
import dev.ratchet.lab.LabServer;
import java.io.IOException;
import java.nio.file.Files;
import java.util.List;

/** The main job from start to finish: a revert and then clones, in the middle of a shift change. */
public final class Demo {
  private static final int STORY_LINES = 16;

  private Demo() {}

  /** The load runs for {@code actSeconds} before and after each fault. */
  public static Report run(Trial trial, int clones, int actSeconds)
      throws IOException, LDAPException {
    List<LabServer> servers = trial.lab.servers();
    LabServer victim = servers.getLast();
    trial.say(
        "%d servers serve. Watch at %s".formatted(servers.size(), servers.getFirst().consoleUrl()));
    trial.say(
        "Sign in there as %s, with the password in %s"
            .formatted(trial.lab.adminDn(), trial.lab.directory().resolve("admin-password")));
    trial.startShift(List.of(servers));
    trial.snapshot(victim);
    long before = trial.savedWrites();
    trial.run(actSeconds);
    trial.say("%,d writes have been saved since.".formatted(trial.savedWrites() - before));
    int logged = log(victim).size();
    Rejoin rejoin = trial.revert(victim);
    retell(trial, victim, logged);
    trial.say(
        "%s saved a write %.1f s after the revert, as %s instead of %s."
            .formatted(victim.name(), rejoin.seconds(), rejoin.idAfter(), rejoin.idBefore()));
    trial.run(actSeconds);
    if (clones > 0) {
      List<LabServer> started = trial.startClones(victim, clones);
      retell(trial, started.getFirst(), 0);
      trial.say("Every clone has saved a write. Clients now use them too.");
      trial.sendClientsTo(started);
      trial.run(actSeconds);
    }
    Report report = trial.finish();
    long failed = trial.recording.measured(Kind.SIGN_IN).failed();
    return failed == 0 ? report : report.failure("failed_sign_ins", Long.toString(failed));
  }

  private static void retell(Trial trial, LabServer server, int from) throws IOException {
    log(server).stream()
        .skip(from)
        .limit(STORY_LINES)
        .forEach(line -> trial.say("    " + server.name() + " | " + line));
  }

  private static List<String> log(LabServer server) throws IOException {
    return new String(Files.readAllBytes(server.log()), UTF_8).lines().toList();
  }
}
