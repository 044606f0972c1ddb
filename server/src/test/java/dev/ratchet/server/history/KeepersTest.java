package dev.ratchet.server.history;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ratchet.replication.record.Placement;
import dev.ratchet.replication.record.ServerEntry;
import java.util.List;
import java.util.UUID;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class KeepersTest {
  /** The servers' sites are given in the order in which they joined. Server 1 asks. */
  @ParameterizedTest
  @CsvSource({
    "aa, 1 0",
    "aaaa, 1 0 2",
    "aaaab, 1 0 2 4",
    "aaaabbb, 1 0 2 4 5",
    "ababab, 1 3 0 2",
    "aabab, 1 0 2 4"
  })
  void theyAreTheTwoOldestOfEachSiteAndTheThreeOldestOfAll(String sites, String keepers) {
    List<ServerEntry> servers =
        IntStream.range(0, sites.length()).mapToObj(i -> server(i, sites.charAt(i))).toList();

    assertThat(Keepers.of(servers.reversed(), "1", sites.substring(1, 2)))
        .map(ServerEntry::address)
        .containsExactly(keepers.split(" ", 0));
  }

  private static ServerEntry server(int age, char site) {
    return new ServerEntry(
        "" + age, "" + site, "", 1, List.of(), new UUID(0, age), "", 0, age, false, Placement.NONE);
  }
}
