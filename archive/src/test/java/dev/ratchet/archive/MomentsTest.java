package dev.ratchet.archive;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.ratchet.archive.folder.Start;
import dev.ratchet.archive.follow.SiteReader;
import dev.ratchet.archive.wire.Standing;
import dev.ratchet.model.Stamp;
import dev.ratchet.replication.ledger.Marks;
import dev.ratchet.replication.ledger.Timeline;
import java.io.IOException;
import java.time.Instant;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A moment is exact, or refused, whenever and in whichever order its changes arrived. */
class MomentsTest extends ArchiveRig {
  private static final long HOUR = 3_600_000;

  @BeforeEach
  void enrol() throws IOException {
    cluster.nodes.forEach(cluster::enrol);
    pass(2);
  }

  /** The archive reads the first site once a second. */
  private void pass(int seconds) throws IOException {
    for (int i = 0; i < seconds; i++) {
      cluster.now += 1000;
      read(0);
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {500, 5000})
  void aLateAnswerMovesNoMoment(int lateMillis) throws IOException {
    cluster.cut = true;
    read(1);
    cluster.stall =
        () -> {
          cluster.now += lateMillis;
          write(0);
          read(0);
        };
    read(1);
    cluster.heal(false);
    pass(1);
    assertThat(recording.timeWentBack()).isFalse();
    assertThat(restore(cluster.writes.getFirst().stamp().timeMillis()).writes()).isEmpty();
  }

  @Test
  void aSourceWithASlowClockPutsNoWriteBeforeItsOwnDate() throws IOException {
    cluster.nodes.get(1).skewMillis = 15;
    Stamp write = write(1);
    read(0);
    pass(1);
    assertThat(restore(write.timeMillis()).writes()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aRemovedSiteIsNamedAndItsWritesCountOnceItIsBack(boolean backsUp) throws IOException {
    long before = cluster.now - 1500;
    cluster.cut = true;
    Stamp alone = write(1);
    cluster.removeSecondSite();
    pass(2);
    if (backsUp) {
      backUp();
    }
    long until = cluster.now + 1;
    pass(2);
    write(1);
    assertThat(restore(before).warnings()).isEmpty();
    for (long moment : List.of(alone.timeMillis() + 1, until)) {
      assertThat(restore(moment).warnings())
          .singleElement()
          .asString()
          .contains("site1", "missing");
    }
    cluster.readmit();
    pass(1);
    assertThat(restore(alone.timeMillis() + 1).writes()).containsOnly(alone);
    assertThat(restore(until).writes()).containsOnly(alone);
  }

  @Test
  void aSiteThatWentBackAsAWholeWhileItWasCutOffIsNamed() throws IOException {
    int kept = cluster.nodes.get(1).journal.size();
    cluster.cut = true;
    Stamp alone = write(1);
    pass(2);
    assertThat(restore(alone.timeMillis() + 1).warnings())
        .singleElement()
        .asString()
        .contains("site1");
    cluster.forget(cluster.nodes.get(1), kept);
    cluster.forget(cluster.nodes.get(3), kept);
    cluster.readmit();
    pass(1);
    assertThat(restore(alone.timeMillis() + 1).warnings())
        .singleElement()
        .asString()
        .contains("site1");
  }

  @Test
  void aRemovalAfterTheMomentIsNotRestored() throws IOException {
    cluster.cut = true;
    long until = cluster.now + 1;
    pass(2);
    cluster.removeSecondSite();
    pass(2);
    assertThat(restore(until).removed()).isEmpty();
    assertThat(restore(null).removed()).containsOnly("s1", "s3");
  }

  @Test
  void writesAfterTheClocksWereAheadCountByTheirOwnDates() throws IOException {
    cluster.setClocks(HOUR);
    Stamp ahead = write(0);
    pass(2);
    cluster.setClocks(0);
    pass(2);
    backUp();
    Stamp first = write(0);
    Stamp second = write(1);
    Stamp third = write(0);
    cluster.now += 15_000;
    pass(1);
    assertThat(restore(third.timeMillis()).writes()).containsOnly(ahead, first, second);
  }

  /** The archive misses nothing, the first time, the step, or both. */
  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2, 3})
  void aTimeThatCameTwiceIsRefused(int misses) throws IOException {
    pass(10);
    long stopped = cluster.now;
    cluster.now += 10_000;
    Stamp bad = write(0);
    cluster.now += 2000;
    if (misses % 2 == 0) {
      read(0);
    }
    cluster.setClocks(-20_000);
    write(1);
    if (misses < 2) {
      pass(1);
      backUp();
    }
    cluster.now += 30_000;
    pass(1);
    assertThatThrownBy(() -> restore(bad.timeMillis())).hasMessageContaining("two moments");
    assertThat(restore(stopped - 9000).writes()).isEmpty();
    assertThat(restore(cluster.now - 20_500).writes()).hasSize(2);
  }

  @Test
  void aTimeThatCameTwiceIsRefusedThoughOnlyAWriteShowsItsFirstComing() throws IOException {
    cluster.now += 30_000;
    Stamp bad = write(0);
    cluster.now += 5000;
    read(0);
    cluster.setClocks(-20_000);
    pass(1);
    backUp();
    pass(20);
    assertThatThrownBy(() -> restore(bad.timeMillis())).hasMessageContaining("two moments");
  }

  @Test
  void aWriteThatACutOffSiteHasDatedAheadIsNotLeftOutInSilence() throws IOException {
    cluster.cut = true;
    cluster.nodes.get(1).skewMillis = HOUR;
    Stamp alone = write(1);
    long until = cluster.now + 1;
    pass(2);
    cluster.heal(false);
    pass(2);
    assertThatThrownBy(() -> restore(until)).hasMessageContaining("a clock that was ahead");
    assertThat(restore(cluster.now - 500).writes()).containsOnly(alone);
  }

  @Test
  void theLossOfTheCoresOwnRecordsLeavesNoGapAndTheyMayComeBack() throws IOException {
    cluster.cut = true;
    cluster.record(cluster.nodes.get(1), Marks.record("any", 1));
    read(1);
    cluster.removeSecondSite();
    Stamp first = write(0);
    assertThat(read(0)).isEqualTo(SiteReader.Result.LOSS);
    assertThat(recording.dropLostRecords(standing())).isTrue();
    pass(1);
    backUp();
    cluster.readmit();
    Stamp second = write(1);
    pass(1);
    assertThat(restore(first.timeMillis() + 1).writes()).containsOnly(first);
    assertThat(restore(null).writes()).containsOnly(first, second);
  }

  @ParameterizedTest
  @ValueSource(strings = {"LOSS", "GAP", "NEW_TIMELINE"})
  void theTimeThatIsOfferedForLostWritesHasThem(Start.Cause cause) throws IOException {
    cluster.cut = true;
    cluster.now += 5000;
    Stamp lost = write(1);
    cluster.record(cluster.nodes.get(1), Marks.record("any", 1));
    read(1);
    crash();
    open();
    cluster.removeSecondSite();
    assertThat(recording.dropLostRecords(standing())).isFalse();
    beginAnew(cause);
    pass(1);
    Matcher offer =
        Pattern.compile("lost saved writes.* --until (\\S+) has those")
            .matcher(catchThrowable(() -> restore(null)).getMessage());
    assertThat(offer.find()).isTrue();
    assertThat(restore(Instant.parse(offer.group(1)).toEpochMilli()).writes()).containsOnly(lost);

    cluster.readmit();
    pass(1);
    assertThat(restore(null).writes()).containsOnly(lost);
  }

  @Test
  void theArchiveSaysThatAReopenHasLostWritesButNotThatARestoreHas() throws IOException {
    int kept = cluster.nodes.getFirst().journal.size();
    for (Timeline next : List.of(new Timeline(0, 1), new Timeline(1, 1))) {
      write(0);
      pass(1);
      cluster.nodes.forEach(node -> cluster.forget(node, kept));
      cluster.timeline = next;
      assertThat(recording.beginAnew(Start.Cause.NEW_TIMELINE, standing()))
          .isEqualTo(next.epoch() == 0);
    }
  }

  private Standing standing() throws IOException {
    return cluster.standing("url0", Standing.Question.about(List.of(), true));
  }
}
