package dev.ratchet.system;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;

/** How a program ended, and what it printed. */
public record Outcome(List<String> command, int exitCode, String out, String err) {

  /** Asserts success, and returns the standard output. */
  public String ok() {
    assertThat(exitCode).as("%s", this).isZero();
    return out;
  }

  /** Asserts a failure without a stack trace, whose message has all these parts. */
  public void failsWith(String... parts) {
    assertThat(exitCode).as("%s", this).isNotZero();
    assertThat(err + out).as("%s", this).contains(parts).doesNotContain("\tat ");
  }
}
