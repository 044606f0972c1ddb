package dev.ratchet.directory.apply;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class BusyEntriesTest {
  @Test
  void picksABusyEntryNowAndThenAndNoneThatChangesOnce() {
    BusyEntries busy = new BusyEntries();
    long hot = 7;
    long[] picked =
        LongStream.range(100, 1_000_100)
            .map(id -> id % 4 == 0 ? hot : id)
            .filter(busy::isDueAfterAppend)
            .toArray();
    assertThat(picked).containsOnly(hot).hasSizeBetween(700, 1300);
  }
}
