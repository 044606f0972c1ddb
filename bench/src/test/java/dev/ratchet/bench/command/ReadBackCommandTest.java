package dev.ratchet.bench.command;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ratchet.bench.probe.ReadBack;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Function;
import org.junit.jupiter.api.Test;

class ReadBackCommandTest {
  @Test
  void aFlickerFailsTheRunAsAStaleAnswerDoes() {
    assertThat(passesWithOne(counts -> counts.flickered)).isFalse();
    assertThat(passesWithOne(counts -> counts.stale)).isFalse();
    assertThat(passesWithOne(counts -> counts.unanswered)).isTrue();
  }

  private static boolean passesWithOne(Function<ReadBack.Counts, LongAdder> kind) {
    ReadBack.Counts counts = new ReadBack.Counts();
    kind.apply(counts).increment();
    ReadBackCommand command = new ReadBackCommand();
    command.inFlight = true;
    return command.report(counts).passed();
  }
}
