package dev.ratchet.bench.traffic;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ratchet.bench.result.Report;
import java.util.Map;
import org.junit.jupiter.api.Test;

class TrafficTest {
  /**
   * Each site makes 100 changes. The east's reach the hub twice, and a clone there copies 5,000.
   */
  @Test
  void oneWastefulLinkShowsAndALocalCatchUpDoesNot() {
    Traffic traffic = new Traffic();
    traffic.add(
        server("hub", 0, 0, Map.of()),
        server("hub", 300, 100, Map.of("east", 200, "we\\\"st", 100)));
    traffic.add(server("east", 0, 0, Map.of()), server("east", 300, 0, Map.of("hub", 200)));
    traffic.add(server("we\\\"st", 0, 0, Map.of()), server("we\\\"st", 300, 0, Map.of("hub", 200)));
    traffic.addNewRun(server("east", 90_000, 0, Map.of("east", 5_000)));

    assertThat(traffic.wan("t_wan", traffic.report("t", traffic.links(new Report()))).json())
        .contains("\"t_changes_made\" : 300.0")
        .contains("\"t_changes_already_held\" : 100.0")
        .contains("\"t_wan_changes_beyond_one_copy\" : 100.0")
        .contains("\"t_wan_crossings_worst_link\" : 2.0")
        .contains("\"t_wan_copies_into_worst_site\" : 1.5")
        .contains("\"hub > east\" : \"0.020 MB, 200 changes, 200 due\"");
  }

  /** Four sites in a row make 100 changes each, and every change crosses every link once. */
  @Test
  void aTreeWithTwoHubsWastesNothing() {
    Traffic traffic = new Traffic();
    Map.of(
            "a", Map.of("b", 300),
            "b", Map.of("a", 100, "c", 200),
            "c", Map.of("b", 200, "d", 100),
            "d", Map.of("c", 300))
        .forEach(
            (site, from) -> traffic.add(server(site, 0, 0, Map.of()), server(site, 400, 0, from)));

    assertThat(traffic.wan("wan", new Report()).json())
        .contains("\"wan_crossings_worst_link\" : 1.0,");
  }

  @Test
  void aServerBetweenRunsHasNoCounts() {
    assertThat(Scrape.parse("ratchet_serving 0\n")).isEmpty();
  }

  private static Scrape server(String site, int lastUsn, int held, Map<String, Integer> received) {
    StringBuilder text = new StringBuilder();
    text.append("ratchet_run_info{run=\"a\",site=\"%s\"} 1\n".formatted(site));
    text.append("ratchet_last_usn %d.0\n".formatted(lastUsn));
    text.append("ratchet_duplicates_received_total %d\n".formatted(held));
    int all = received.values().stream().mapToInt(n -> n).sum();
    text.append("ratchet_changes_received_total %d\n".formatted(all));
    received.forEach((from, n) -> {
      text.append("ratchet_link_received_changes_total{site=\"%s\"} %d\n".formatted(from, n));
      text.append("ratchet_link_received_bytes_total{site=\"%s\"} %d00\n".formatted(from, n));
    });
    return Scrape.parse(text.toString()).orElseThrow();
  }
}
