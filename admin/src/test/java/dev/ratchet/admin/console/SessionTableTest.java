package dev.ratchet.admin.console;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class SessionTableTest {
  @Test
  void aSessionEndsAfterEightHoursThoughItIsInUse() {
    AtomicLong now = new AtomicLong(Long.MAX_VALUE - Duration.ofHours(1).toNanos());
    SessionTable<String> sessions = new SessionTable<>(now::get, _ -> false);
    String first = sessions.add("ann", "ann");
    for (int hour = 1; hour <= 8; hour++) {
      now.addAndGet(Duration.ofHours(1).toNanos());
      assertThat(sessions.get(first)).contains("ann");
    }
    String second = sessions.add("bob", "bob");
    now.incrementAndGet();
    assertThat(sessions.get(first)).isEmpty();
    assertThat(sessions.get(second)).contains("bob");
  }

  @Test
  void oneAccountsFloodDisplacesOnlyItsOwnOldest() {
    SessionTable<String> sessions =
        new SessionTable<>(new AtomicLong()::incrementAndGet, _ -> false);
    String earlier = sessions.add("kim", "earlier");
    List<String> flood =
        Stream.generate(() -> sessions.add("ann", "flood"))
            .limit(SessionTable.MAX_SESSIONS)
            .toList();
    String later = sessions.add("admin", "later");

    assertThat(sessions.get(earlier)).isPresent();
    assertThat(sessions.get(later)).isPresent();
    assertThat(flood.stream().filter(token -> sessions.get(token).isEmpty()))
        .containsExactlyElementsOf(flood.subList(0, 2));
  }
}
