package dev.ratchet.simulator;

import static dev.ratchet.simulator.world.Scheduler.MILLISECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.ratchet.simulator.world.Machine;
import dev.ratchet.simulator.world.SimRequest;
import dev.ratchet.simulator.world.SimSession;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

/** How long a session waits at a server that does not follow the one that it came from. */
class MovingSessionTest {
  private static final long WAN_ROUND_TRIP = 40 * MILLISECOND;
  private static final List<String> BYSTANDERS = List.of("H", "I", "G", "F", "D", "C", "B", "A");

  private final Story story = Story.of(8);
  private final SimSession session = new SimSession();

  @Test
  void aLiveServerIsAskedAtOnce() {
    readAtHAfterAWriteElsewhere();

    assertThat(readsAtFWithin(0.01)).isTrue();
  }

  @Test
  void theWitnessesOfADeadServerAreAskedAtOnce() {
    readAtHAfterAWriteElsewhere();
    story.server("H").crash();

    assertThat(readsAtFWithin(0.01)).isTrue();
  }

  @Test
  void theWitnessesOfAFrozenServerInTheSiteAreAskedSoon() {
    story.warm("F");
    readAtHAfterAWriteElsewhere();
    story.server("H").pause();

    assertThat(readsAtFWithin(0.03)).isTrue();
  }

  @Test
  void anIdleServerWaitsOnceForTheLeaseOfAFrozenOne() {
    readAtHAfterAWriteElsewhere();
    story.server("H").pause();

    assertThat(readsAtFWithin(0.03 + 0.06)).isTrue();
  }

  @Test
  void aServerInAnotherSiteIsAskedAsSoonAsItsLinkOpens() {
    assertThat(waitWithNoLink(_ -> {})).isLessThan(3 * WAN_ROUND_TRIP + 10 * MILLISECOND);
  }

  @Test
  void othersAreAskedSoonIfNoLinkToItOpens() {
    long widened = 100 * MILLISECOND + WAN_ROUND_TRIP + 10 * MILLISECOND;
    assertThat(waitWithNoLink(Machine::crash)).isLessThan(widened);
    assertThat(waitWithNoLink(Machine::pause)).isLessThan(widened);
  }

  /**
   * A session goes to another site just as something befalls the server that it came from. Links
   * are drawn at random, so it takes the first pair whose links fit, and where a fetch is needed.
   */
  private static long waitWithNoLink(Consumer<Machine> fault) {
    Story sites = Story.inSites(9, 3);
    sites.seconds(20);
    sites.save("E");
    sites.seconds(0.5);
    for (String from : BYSTANDERS) {
      for (String to : BYSTANDERS) {
        sites.warm(to);
        sites.warm(from);
        if (!isLinkedOnlyToAWitness(sites, to, from)) {
          continue;
        }
        SimSession moving = new SimSession();
        assertThat(sites.cluster.send(sites.server(from), moving, null, 0).succeeded()).isTrue();
        SimRequest read = sites.cluster.send(sites.server(to), moving, null, 0);
        if (!read.answered()) {
          long began = sites.cluster.now();
          fault.accept(sites.server(from));
          sites.until(read::succeeded);
          return sites.cluster.now() - began;
        }
      }
    }
    throw new AssertionError("no server had to fetch");
  }

  /** The other server and its witnesses are all in other sites, and only a witness is linked. */
  private static boolean isLinkedOnlyToAWitness(Story story, String server, String other) {
    List<String> witnesses = story.witnesses(other).chars().mapToObj(Character::toString).toList();
    String site = story.server(server).site();
    return !story.server(other).site().equals(site)
        && witnesses.stream().noneMatch(witness -> story.server(witness).site().equals(site))
        && !story.hasLink(server, other)
        && !story.hasLink(other, server)
        && witnesses.stream().anyMatch(witness -> story.hasLink(server, witness));
  }

  /** H writes nothing itself, so only its vector can tell others how far its journal goes. */
  private void readAtHAfterAWriteElsewhere() {
    story.warm("H");
    story.save("A");
    story.seconds(0.05);
    story.cluster.send(story.server("H"), session, null, 0);
  }

  private boolean readsAtFWithin(double seconds) {
    SimRequest read = story.cluster.send(story.server("F"), session, null, 0);
    assertThat(read.answered()).as("F must fetch").isFalse();
    story.seconds(seconds);
    return read.succeeded();
  }
}
