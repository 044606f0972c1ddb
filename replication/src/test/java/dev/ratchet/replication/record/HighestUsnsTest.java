package dev.ratchet.replication.record;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ratchet.model.RunId;
import java.util.HashMap;
import java.util.Map;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class HighestUsnsTest {
  @Test
  void agreesWithAMapThoughMostRunsCollide() {
    SplittableRandom random = new SplittableRandom(1);
    HighestUsns table = new HighestUsns();
    Map<RunId, Long> model = new HashMap<>();
    for (int i = 0; i < 5000; i++) {
      RunId run = new RunId(random.nextInt(-20, 20), random.nextInt(-20, 20));
      assertThat(table.of(run)).isEqualTo(model.getOrDefault(run, 0L));
      long usn = random.nextLong(10);
      table.raise(run, usn);
      model.merge(run, usn, Math::max);
    }
    model.forEach((run, usn) -> assertThat(table.of(run)).isEqualTo(usn));
  }
}
