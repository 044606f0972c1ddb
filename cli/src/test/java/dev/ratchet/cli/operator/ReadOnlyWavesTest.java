package dev.ratchet.cli.operator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ratchet.admin.api.Member;
import dev.ratchet.admin.api.ReadOnlyReport;
import dev.ratchet.admin.api.ReadOnlyReport.Enrolled;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

final class ReadOnlyWavesTest {
  @Test
  void aWaveTakesAtMostAFifthAndNeverBothServersOfAClinic() {
    List<ReadOnlyReport> servers = new ArrayList<>();
    List<Enrolled> enrolled = new ArrayList<>();
    for (int i = 0; i < 20; i++) {
      String clinic = "clinic" + i / 2;
      Member server = new Member("r" + i, "r" + i + ":7389", clinic, "", "");
      servers.add(
          new ReadOnlyReport(
              server, server.name(), "serving", "s0", 0, 0, 0, List.of(), List.of()));
      enrolled.add(new Enrolled(server.name(), List.of("cn=" + clinic)));
    }

    List<List<ReadOnlyReport>> waves = ReadOnlyWaves.plan(servers, enrolled);

    assertThat(waves.stream().flatMap(List::stream)).containsExactlyInAnyOrderElementsOf(servers);
    assertThat(waves.getFirst()).hasSize(4);
    assertThat(waves)
        .allSatisfy(wave ->
            assertThat(wave)
                .hasSizeBetween(1, 4)
                .extracting(report -> report.server().site())
                .doesNotHaveDuplicates());
  }
}
