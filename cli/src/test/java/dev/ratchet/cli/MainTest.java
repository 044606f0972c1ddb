package dev.ratchet.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;

class MainTest {
  private final StringWriter out = new StringWriter();
  private final StringWriter err = new StringWriter();

  static List<String> commands() {
    return Commands.NAMES;
  }

  @ParameterizedTest
  @MethodSource("commands")
  void everyCommandHasHelpAndIsInTheManual(String name) throws IOException {
    assertThat(run(name, "--help")).isZero();
    assertThat(out.toString()).startsWith("Usage: ratchet " + name);
    assertThat(Files.readString(Path.of("../docs/commands.md")))
        .containsPattern("`" + name + "[ `]");
  }

  @ParameterizedTest
  @CsvSource({
    "statsu, Did you mean: ratchet status",
    "status --jsno, --json",
    "undelete, Missing required parameter",
    "fork --data here, --credentials",
    "status --wait soon, soon"
  })
  void aMistakeInTheWordsIsNamedAndExitsWithTwo(String words, String hint) {
    assertThat(run(words.split(" ", -1))).isEqualTo(2);
    assertThat(err.toString()).contains(hint).doesNotContain("Exception");
    assertThat(out.toString()).isEmpty();
  }

  @Test
  void aReleaseCannotSimulate() {
    assertThat(run("simulate", "age", "data")).isEqualTo(2);
  }

  private int run(String... words) {
    return Main.commandLine(words[0])
        .setOut(new PrintWriter(out, true))
        .setErr(new PrintWriter(err, true))
        .execute(words);
  }
}
