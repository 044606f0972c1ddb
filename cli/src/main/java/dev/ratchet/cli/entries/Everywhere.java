package dev.ratchet.cli.entries;

import dev.ratchet.admin.api.Member;
import dev.ratchet.admin.api.Messages.Positions;
import dev.ratchet.admin.api.ReadOnlyReport;
import dev.ratchet.admin.api.RosterReport;
import dev.ratchet.admin.client.AdminClient;
import dev.ratchet.admin.client.AllAtOnce;
import dev.ratchet.admin.client.ReadOnlySurvey;
import dev.ratchet.cli.connect.OneServer;
import java.io.IOException;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/** Waits until every server shows what one of them has saved. */
final class Everywhere {
  private static final Duration PATIENCE = Duration.ofSeconds(20);
  private static final int WAIT_MILLIS_A_QUESTION = 500;

  private Everywhere() {}

  /** For each server, why it is not known to show all that the session's server holds; or empty. */
  static Map<Member, String> await(OneServer.Session session) throws IOException {
    Positions saved = session.get("position", Positions.class);
    // The full servers go first: a read-only one that gets its permit afterwards gets the change
    // too.
    Map<Member, String> doubts = await(session, saved, fullServers(session));
    List<Member> sure = doubts.keySet().stream().filter(it -> "".equals(doubts.get(it))).toList();
    Set<Member> silent = ConcurrentHashMap.newKeySet();
    List<Member> readOnly =
        ReadOnlySurvey.askAll(session.client(), sure, silent::add).servers().stream()
            .map(ReadOnlyReport::server)
            .toList();
    silent.forEach(it -> doubts.put(it, "has not said which read-only servers it knows"));
    doubts.putAll(await(session, saved, readOnly));
    return doubts;
  }

  static Map<Member, String> awaitFullServers(OneServer.Session session) throws IOException {
    return await(session, session.get("position", Positions.class), fullServers(session));
  }

  static List<Member> fullServers(OneServer.Session session) throws IOException {
    return session.get("roster", RosterReport.class).members();
  }

  private static Map<Member, String> await(
      OneServer.Session session, Positions saved, List<Member> servers) throws IOException {
    long deadline = System.nanoTime() + PATIENCE.toNanos();
    List<String> doubts =
        AllAtOnce.map(servers, server -> doubtAbout(server, saved, session.client(), deadline));
    Map<Member, String> byServer = new LinkedHashMap<>();
    for (int i = 0; i < servers.size(); i++) {
      byServer.put(servers.get(i), doubts.get(i));
    }
    return byServer;
  }

  private static String doubtAbout(
      Member server, Positions saved, AdminClient client, long deadline) {
    try {
      while (!client
          .ask(
              server.adminUrl(),
              "lacking?waitMillis=" + WAIT_MILLIS_A_QUESTION,
              saved,
              Positions.class)
          .tokens()
          .isEmpty()) {
        if (System.nanoTime() - deadline > 0) {
          return "has not received it";
        }
      }
      return "";
    } catch (IOException e) {
      return "is out of reach";
    }
  }
}
