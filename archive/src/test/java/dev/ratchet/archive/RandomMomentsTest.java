package dev.ratchet.archive;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ratchet.archive.folder.Start;
import dev.ratchet.archive.follow.SiteReader;
import dev.ratchet.archive.wire.Standing;
import dev.ratchet.model.Stamp;
import dev.ratchet.replication.ledger.Marks;
import dev.ratchet.replication.ledger.Timeline;
import dev.ratchet.replication.record.Reopenings;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Restores to the dates of random writes, after stalled lines, wrong clocks, cuts, removals,
 * readmissions and reopenings. By the true order of the writes, each must stop just before its
 * write. It may lack earlier ones only with a warning, and be refused only where the clock went
 * back or the archive began anew. {@code -Dseeds} widens it.
 */
class RandomMomentsTest extends ArchiveRig {
  /** When the cluster gave up each write that it has, in true time. */
  private final Map<Stamp, Long> givenUp = new HashMap<>();

  private boolean mayRefuse;
  private Random random;

  static IntStream seeds() {
    return IntStream.range(0, Integer.getInteger("seeds", 24));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void eachIsExactOrSaysWhyNot(int seed) throws IOException {
    random = new Random(seed * 7919L);
    cluster.nodes.forEach(cluster::enrol);
    for (int step = 0; step < 120; step++) {
      cluster.now += random.nextInt(700);
      step(seed % 2 == 1, seed % 4 >= 2);
    }
    if (random.nextBoolean()) {
      cluster.readmit();
    }
    cluster.now += 2000;
    follow(0);
    for (int i = 0; i < 12; i++) {
      check(cluster.writes.get(random.nextInt(cluster.writes.size())));
    }
  }

  private void step(boolean wrongClocks, boolean losses) throws IOException {
    switch (random.nextInt(40)) {
      case 0, 1 -> cluster.cut = true;
      case 2, 3 -> cluster.readmit();
      case 4 -> {
        // Otherwise the archive may hold writes that the first site lacks.
        if (losses || !cluster.cut) {
          cluster.removeSecondSite();
        }
      }
      case 5 -> {
        crash();
        open();
      }
      case 6 -> {
        if (!cluster.cut && follow(0)) {
          backUp();
        }
      }
      case 7, 8 -> {
        cluster.stall =
            () -> {
              cluster.now += random.nextInt(3000);
              write(0);
              read(0);
            };
        read(1);
        cluster.stall = null;
      }
      case 9 -> {
        if (wrongClocks && !cluster.cut && follow(0)) {
          mayRefuse = true;
          cluster.setClocks(random.nextInt(-1, 3) * 20_000L);
          follow(0);
        }
      }
      case 10 -> {
        if (losses && !cluster.cut && follow(0)) {
          reopen();
        }
      }
      case 11, 12, 13, 14, 15, 16, 17, 18 -> follow(random.nextInt(2));
      default -> write(random.nextInt(4));
    }
  }

  /** All go back by a few writes. */
  private void reopen() throws IOException {
    List<Stamp> lost = new ArrayList<>();
    int kept = cluster.nodes.getFirst().journal.size();
    for (int i = 0; i < 3; i++) {
      lost.add(write(i));
      if (random.nextBoolean()) {
        follow(0);
      }
    }
    cluster.nodes.forEach(node -> cluster.forget(node, kept));
    lost.forEach(write -> givenUp.put(write, cluster.now));
    cluster.timeline = new Timeline(0, cluster.timeline.reopenings() + 1);
    cluster.record(
        cluster.nodes.getFirst(),
        Marks.record(Reopenings.MARK + "s0", cluster.timeline.reopenings()));
    follow(0);
  }

  /** As the archiver does. Returns whether the archive has every site's writes. */
  private boolean follow(int site) throws IOException {
    SiteReader.Result result = read(site);
    if (result == SiteReader.Result.OTHER_TIMELINE
        || (result == SiteReader.Result.LOSS
            && !recording.dropLostRecords(
                cluster.standing("url0", Standing.Question.about(List.of(), true))))) {
      mayRefuse = true;
      beginAnew(result == SiteReader.Result.LOSS ? Start.Cause.LOSS : Start.Cause.NEW_TIMELINE);
    } else if (recording.timeWentBack() && result == SiteReader.Result.HAS_EVERY_SITE) {
      backUp();
    }
    return result == SiteReader.Result.HAS_EVERY_SITE;
  }

  private void check(MockCluster.Write last) {
    Restored restored;
    try {
      restored = restore(last.stamp().timeMillis());
    } catch (IOException refusal) {
      assertThat(mayRefuse).as("%s", refusal).isTrue();
      assertThat(refusal).hasMessageMatching(".*(two moments|clock|a gap|begins at|ends before).*");
      return;
    }
    Set<Stamp> due =
        cluster.writes.stream()
            .filter(write -> write.realMillis() < last.realMillis())
            .map(MockCluster.Write::stamp)
            .filter(write -> givenUp.getOrDefault(write, Long.MAX_VALUE) >= last.realMillis())
            .collect(Collectors.toSet());
    assertThat(due).containsAll(restored.writes());
    if (restored.warnings().stream().noneMatch(line -> line.contains("may be missing"))) {
      assertThat(restored.writes()).isEqualTo(due);
    }
    cluster.writes.stream()
        .filter(write -> restored.writes().contains(write.stamp()))
        .forEach(write -> assertThat(restored.writes()).containsAll(write.causes()));
  }
}
