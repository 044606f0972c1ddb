package dev.ratchet.admin.client;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ratchet.admin.api.Member;
import dev.ratchet.admin.api.SecretMessages.HeldSecrets;
import dev.ratchet.admin.api.SecretMessages.Holders;
import dev.ratchet.admin.api.ServerReport;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class MusterTest {
  @Test
  void onlyARemovalGoesOnWithoutAServerThatIsAway() {
    assertThat(muster("ab", "c", "d", "", true).refusal()).isEmpty();
    assertThat(muster("ab", "c", "d", "", false).refusal()).get().asString().contains("--without");
  }

  /** Each side removes the other's servers one by one, all but the last. */
  @Test
  void exactlyOneSideOfACutReplacesTheSecret() {
    for (String all : List.of("abcd", "abcde", "dcbaef", "abcdefg")) {
      for (int cut = 2; cut <= all.length() - 2; cut++) {
        Set<Boolean> left = verdicts(all.substring(0, cut), all.substring(cut));
        Set<Boolean> right = verdicts(all.substring(cut), all.substring(0, cut));
        assertThat(left).as("%s cut at %d", all, cut).doesNotContainAnyElementsOf(right);
      }
    }
  }

  private static Set<Boolean> verdicts(String here, String there) {
    return IntStream.range(0, there.length() - 1)
        .mapToObj(i ->
            muster(
                here,
                there.substring(i + 1),
                there.substring(i, i + 1),
                there.substring(0, i),
                true))
        .map(muster -> muster.refusal().isEmpty())
        .collect(Collectors.toSet());
  }

  /** Each letter is a server. */
  private static Muster muster(
      String present, String away, String removing, String removed, boolean forRemoval) {
    List<ServerReport> reports = new ArrayList<>();
    Map<String, HeldSecrets> held = new HashMap<>();
    for (String name : letters(present + away)) {
      String state = present.contains(name) ? ServerReport.SERVING : ServerReport.UNREACHABLE;
      reports.add(ServerReport.without(new Member(name, name, "", "", ""), state, ""));
    }
    letters(present).forEach(name -> held.put(name, new HeldSecrets(1, 1, "", null)));
    Holders holders = new Holders(Map.of(), letters(removed), 1, List.of(), List.of());
    return new Muster(reports, held, holders, Set.copyOf(letters(removing)), forRemoval);
  }

  private static List<String> letters(String servers) {
    return servers.chars().mapToObj(Character::toString).toList();
  }
}
