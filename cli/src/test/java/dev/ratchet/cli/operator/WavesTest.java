package dev.ratchet.cli.operator;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.ratchet.admin.api.Member;
import dev.ratchet.admin.api.ServerReport;
import dev.ratchet.platform.Json;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class WavesTest {
  private static final List<String> VOTERS = List.of("0", "1", "2", "3", "4");

  @ParameterizedTest
  @CsvSource({"3, 1, 1, 3", "3, 3, 1, 3", "6, 2, 1, 6", "23, 1, 4, 9", "322, 14, 4, 10"})
  void noWaveHasTwoVotersAServerWithItsWitnessOrMuchOfASite(
      int servers, int sites, long ofASite, int mostWaves) {
    List<ServerReport> cluster =
        IntStream.range(0, servers).mapToObj(i -> server(i, servers, sites)).toList();
    List<ServerReport> left = new ArrayList<>(cluster);
    for (int waves = 1; !left.isEmpty(); waves++) {
      assertThat(waves).isLessThanOrEqualTo(mostWaves);
      List<ServerReport> wave = Waves.next(cluster, left, new HistoryKeepers(List.of("0", "1")));
      List<String> addresses = Drainer.addresses(wave);
      assertThat(2 * wave.size()).isLessThan(servers);
      assertThat(addresses.stream().filter(VOTERS::contains)).hasSizeLessThan(2);
      wave.forEach(each -> assertThat(each.witnesses()).doesNotContainAnyElementsOf(addresses));
      assertThat(
              wave.stream()
                  .collect(
                      Collectors.groupingBy(each -> each.server().site(), Collectors.counting()))
                  .values())
          .allMatch(count -> count <= ofASite);
      left.removeAll(wave);
    }
  }

  @Test
  void aWaveLeavesAKeeperOfTheHistoryAndTheLastOneComesLast() {
    List<ServerReport> cluster = IntStream.range(0, 23).mapToObj(i -> server(i, 23, 1)).toList();
    List<ServerReport> left = List.of(cluster.get(10), cluster.get(15), cluster.get(20));
    assertThat(
            Drainer.addresses(Waves.next(cluster, left, new HistoryKeepers(List.of("10", "15")))))
        .containsExactly("10", "20");
    assertThat(
            Drainer.addresses(Waves.next(cluster, left, new HistoryKeepers(List.of("10", "dead")))))
        .containsExactly("15", "20");
  }

  private static ServerReport server(int i, int servers, int sites) {
    Member member = new Member("s" + i, "" + i, "site" + i % sites, "", "");
    List<String> witnesses = List.of("" + (i + 1) % servers, "" + (i + 2) % servers);
    String json =
        text(ServerReport.without(member, ServerReport.SERVING, ""))
            .replace("\"witnesses\":[]", "\"witnesses\":" + text(witnesses))
            .replace("\"voters\":[]", "\"voters\":" + text(VOTERS))
            .replace("\"witnessInReach\":false", "\"witnessInReach\":true");
    return Json.read(ServerReport.class, json.getBytes(UTF_8));
  }

  private static String text(Object value) {
    return new String(Json.write(value), UTF_8);
  }
}
