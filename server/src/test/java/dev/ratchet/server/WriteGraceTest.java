package dev.ratchet.server;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class WriteGraceTest {
  @ParameterizedTest
  @CsvSource({"0,9000,250", "700,9000,700", "9000,9000,2000", "9000,100,100"})
  void itLastsWhileWritesAreUnderWayWithinItsBounds(long finished, long runEnds, long expected) {
    AtomicLong now = new AtomicLong();
    WriteGrace.await(now::get, () -> now.addAndGet(50) >= runEnds, () -> now.get() < finished);
    assertThat(now).hasValue(expected);
  }
}
