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
import java.util.stream.Stream;

/** Waits until every server shows what one of them has saved. */
final class Everywhere {
  private static final Duration PATIENCE = Duration.ofSeconds(20);
  private static final int WAIT_MILLIS_A_QUESTION = 500;

  private Everywhere() {}

  /** For each server, why it is not known to show all that the session's server holds; or empty. */
  static Map<Member, String> await(OneServer.Session session) throws IOException {
    List<Member> full = session.get("roster", RosterReport.class).members();
    Stream<Member> readOnly =
        ReadOnlySurvey.take(session.client(), session.server(), full).servers().stream()
            .map(ReadOnlyReport::server);
    return await(session, Stream.concat(full.stream(), readOnly).toList());
  }

  static Map<Member, String> awaitFullServers(OneServer.Session session) throws IOException {
    return await(session, session.get("roster", RosterReport.class).members());
  }

  private static Map<Member, String> await(OneServer.Session session, List<Member> servers)
      throws IOException {
    Positions saved = session.get("position", Positions.class);
    long deadline = System.nanoTime() + PATIENCE.toNanos();
    List<String> doubts =
        AllAtOnce.map(servers, server -> doubtAbout(server, saved, session.client(), deadline));
    Map<Member, String> byServer = new LinkedHashMap<>();
    servers.forEach(server -> byServer.put(server, doubts.get(byServer.size())));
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
