package dev.ratchet.cli.operator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ratchet.admin.api.ClusterReport;
import dev.ratchet.admin.api.ClusterReport.Finding;
import dev.ratchet.admin.api.Member;
import dev.ratchet.admin.api.Safeguards;
import dev.ratchet.admin.api.ServerReport;
import java.util.List;
import org.junit.jupiter.api.Test;

/** What the commands tell an operator who is about to act on it. */
class OperatorTextTest {
  @Test
  void theStatusIsAlignedBySiteAndCannotDriveTheTerminal() {
    List<ServerReport> servers =
        List.of(
            server("a-long-name", "north", "at-gate"),
            server("b\033[2J", "south", ServerReport.UNREACHABLE));
    Finding down = new Finding("down", List.of("b\033[2J"), "No answer.");

    assertThat(
            new StatusText(
                    new ClusterReport(
                        0, false, List.of(down), servers, List.of(), List.of(), Safeguards.NONE))
                .render())
        .isEqualTo(
            """
              SERVER       STATE        LAG  WITNESSES  FREE IDS  INVOCATION  SINCE  BECAUSE
            north: 0 of 1 serving
              a-long-name  at-gate      -    -          -         -           -      -
            south: 0 of 1 serving
              b\\1b[2J      unreachable  -    -          -         -           -      -

            b\\1b[2J: No answer.
            0 of 2 serving in 2 sites.
            """);
  }

  @Test
  void aRevertIsSafeOnlyWithTwoOtherCopiesAndASiteThatIsNotCutOff() {
    assertThat(verdict(true, false, "b", "c")).isEqualTo("a: safe: all that it holds is on b, c.");
    assertThat(verdict(true, false, "b")).isEqualTo("a: NOT safe: only b has all that it holds.");
    assertThat(verdict(true, true, "b", "c")).startsWith("a: NOT safe: its site is cut off");
    assertThat(verdict(false, false)).startsWith("a: NOT safe: it does not answer");
  }

  private static String verdict(boolean answered, boolean cutOff, String... holders) {
    return new RevertSafety.Copies("a", answered, cutOff, List.of(holders), List.of()).describe();
  }

  private static ServerReport server(String name, String site, String state) {
    return ServerReport.without(new Member(name, site + ":7389", site, "", ""), state, "");
  }
}
