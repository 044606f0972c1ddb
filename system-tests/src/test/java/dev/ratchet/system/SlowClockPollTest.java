package dev.ratchet.system;

import static dev.ratchet.system.Cluster.eventually;
import static org.assertj.core.api.Assertions.assertThat;

import com.unboundid.util.StaticUtils;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

class SlowClockPollTest {
  @Test
  void aPollByTimeFindsAGroupThatLostAMember() throws IOException {
    try (Cluster cluster = Cluster.up()) {
      String group =
          "dn: cn=staff,%1$s\nobjectClass: groupOfNames\nmember: cn=admin,%1$s\nmember: %2$s\n"
              .formatted(Cluster.BASE, People.dn("bob"));
      cluster.modify("s1", People.add("bob") + group).ok();
      cluster.lab().stop(List.of("s0"));
      cluster.startWithClock("s0", "-1d");
      cluster.awaitLog("s0", "changes are dated by theirs");
      cluster.awaitServing("s0");
      eventually(() -> cluster.modify("s1", People.delete("bob")).ok());

      long anHourAgo = System.currentTimeMillis() - Duration.ofHours(1).toMillis();
      String since = StaticUtils.encodeGeneralizedTime(anHourAgo);
      eventually(() -> assertThat(cluster.values("s0", "(uid=bob)", "uid")).isEmpty());
      assertThat(cluster.values("s0", "(cn=staff)", "modifyTimestamp").getFirst())
          .isGreaterThan(since);
      assertThat(cluster.values("s0", "(modifyTimestamp>=" + since + ")", "cn")).contains("staff");
    }
  }
}
