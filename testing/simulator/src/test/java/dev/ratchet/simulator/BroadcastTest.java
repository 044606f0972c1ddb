package dev.ratchet.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class BroadcastTest {
  @Test
  void everyOtherServerHearsItOnceAndNothingIsJournaled() {
    Story story = Story.inSites(9, 3);
    story.seconds(10);
    List<List<Byte>> heard =
        "BCDEFGHI".chars().mapToObj(c -> listen(story, "" + (char) c)).toList();
    List<Byte> echo = listen(story, "A");
    long usn = story.status("A").lastUsn();

    story.server("A").replica().broadcast(new byte[] {7});
    story.seconds(1);
    assertThat(heard).allMatch(List.of((byte) 7)::equals);
    assertThat(echo).isEmpty();
    assertThat(story.status("A").lastUsn()).isEqualTo(usn);
  }

  @Test
  void aRestartedServerHearsTheRecentOnesAgainEvenItsOwn() {
    Story story = Story.of(3);
    story.server("A").replica().broadcast(new byte[] {1});
    story.seconds(301);
    story.server("A").replica().broadcast(new byte[] {2});
    story.seconds(1);
    story.restart("A");
    story.until(story.server("A")::serving);
    assertThat(listen(story, "A")).containsExactly((byte) 2);
  }

  @Test
  void aCutOffSideHearsThemAtTheHeal() {
    Story story = Story.of(4);
    List<Byte> heard = listen(story, "D");
    story.network("ABC D");
    story.server("A").replica().broadcast(new byte[] {3});
    story.seconds(20);
    assertThat(heard).isEmpty();

    story.cluster.heal();
    story.seconds(10);
    assertThat(heard).containsExactly((byte) 3);
  }

  @Test
  void aFloodCrossesToAnotherSiteAtALimitedRateWithTheNewestFirst() {
    Story story = Story.inSites(4, 2);
    story.seconds(10);
    List<Byte> heard = listen(story, "B");
    for (int i = 0; i < 10_000; i++) {
      story.server("A").replica().broadcast(new byte[] {0});
    }
    story.seconds(0.5);
    story.server("A").replica().broadcast(new byte[] {9});
    story.seconds(0.7);
    assertThat(heard).contains((byte) 9).hasSizeLessThan(5000);
  }

  private static List<Byte> listen(Story story, String server) {
    List<Byte> heard = new ArrayList<>();
    story.server(server).replica().listen(body -> heard.add(body[0]));
    return heard;
  }
}
