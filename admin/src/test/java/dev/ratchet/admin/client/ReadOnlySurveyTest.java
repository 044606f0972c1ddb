package dev.ratchet.admin.client;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpServer;
import dev.ratchet.admin.api.ClusterReport;
import dev.ratchet.admin.api.ClusterReport.Finding;
import dev.ratchet.admin.api.Member;
import dev.ratchet.admin.api.ReadOnlyReport;
import dev.ratchet.admin.api.ReadOnlyReport.Enrolled;
import dev.ratchet.admin.api.ReadOnlyReport.Listing;
import dev.ratchet.admin.api.Safeguards;
import dev.ratchet.peer.trust.Keyring;
import dev.ratchet.platform.Json;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.Test;

final class ReadOnlySurveyTest {
  private static final Enrolled NORTH = new Enrolled("north", List.of());
  private static final Member SILENT = new Member("s0", "", "", "", "");

  @Test
  void aServerThatDoesNotAnswerIsNotTakenToKnowNoEnrolment() throws IOException {
    Keyring keyring = Keyring.found(UUID.randomUUID());
    AdminClient client = new AdminClient(() -> keyring, Duration.ofMinutes(1));
    HttpServer port =
        HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    port.createContext(
        "/api/read-only",
        exchange -> {
          exchange.sendResponseHeaders(200, 0);
          exchange.getResponseBody().write(Json.write(new Listing(List.of(NORTH), List.of())));
          exchange.close();
        });
    port.start();
    try {
      String url = "http://127.0.0.1:" + port.getAddress().getPort();
      List<Member> all = List.of(SILENT, new Member("s1", "", "", "", url));
      assertThat(ReadOnlySurvey.take(client, SILENT, all).enrolled()).containsExactly(NORTH);

      List<Member> silent = new CopyOnWriteArrayList<>();
      assertThat(ReadOnlySurvey.askAll(client, all, silent::add).servers()).hasSize(1);
      assertThat(silent).containsExactly(SILENT);
    } finally {
      port.stop(0);
    }
  }

  @Test
  void aReadOnlyServersAlarmIsShownAndFailsTheCheck() {
    var alarm = new Finding("alarm", List.of(), "ALARM. Ended.");
    var north =
        new ReadOnlyReport(
            new Member("north", "", "", "", ""),
            "north",
            "serving",
            "s0",
            0,
            0,
            0,
            List.of(),
            List.of(alarm));
    var well =
        new ClusterReport(0, true, List.of(), List.of(), List.of(), List.of(), Safeguards.NONE);
    ClusterReport all = ReadOnlySurvey.addTo(well, List.of(north));
    assertThat(all.healthy()).isFalse();
    assertThat(all.attention())
        .containsExactly(new Finding("alarm", List.of("north"), alarm.text()));
  }
}
