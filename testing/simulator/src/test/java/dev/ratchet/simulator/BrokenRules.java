package dev.ratchet.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ratchet.simulator.Mutant.Patch;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.DynamicTest;
import org.junit.jupiter.api.io.TempDir;

/** Makes a test that breaks one rule, and expects a named checker to fail in a story. */
abstract class BrokenRules {
  static final Patch NO_DEPUTIES_ASKED =
      new Patch("GateRule", "requireAll(ledger.serverLists().deputiesOf(site));", "");

  @TempDir Path scratch;

  DynamicTest rule(String rule, String checker, String story, Patch... patches) {
    return DynamicTest.dynamicTest(
        rule,
        () ->
            assertThat(verdict(story, patches))
                .as("without the rule that " + rule)
                .startsWith(checker));
  }

  private String verdict(String story, Patch... patches)
      throws IOException, ReflectiveOperationException {
    Mutant mutant = new Mutant(List.of(patches), Files.createTempDirectory(scratch, "mutant"));
    int dot = story.lastIndexOf('.');
    return mutant.verdictOn(story.substring(0, dot), story.substring(dot + 1));
  }
}
