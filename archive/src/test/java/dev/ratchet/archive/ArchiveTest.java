package dev.ratchet.archive;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.ratchet.archive.folder.Encryption;
import dev.ratchet.archive.folder.Start;
import dev.ratchet.archive.follow.Archiver;
import dev.ratchet.archive.follow.Backups;
import dev.ratchet.archive.follow.SiteReader;
import dev.ratchet.archive.follow.Witness;
import dev.ratchet.model.Stamp;
import dev.ratchet.replication.ledger.Timeline;
import dev.ratchet.replication.record.Position;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Random;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.FutureTask;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** How the archive follows, keeps its files and speaks as a witness. */
class ArchiveTest extends ArchiveRig {
  @Test
  void itTellsWaitingServersWhatAllOfThemLackAlsoAfterItsOwnCrash() throws IOException {
    Stamp write = write(0);
    read(0);
    crash();
    open();
    Witness witness = new Witness(cluster, recording);
    cluster.nodes.forEach(node -> node.waits = true);
    cluster.nodes.subList(0, 3).forEach(node -> cluster.forget(node, 1));

    assertThat(witness.turn(cluster.contacts())).isFalse();
    assertThat(cluster.nodes).allSatisfy(node -> assertThat(node.testimony.unheld()).isEmpty());

    cluster.nodes.getLast().down = true;
    assertThat(witness.turn(cluster.contacts())).isTrue();
    assertThat(cluster.nodes.get(2).testimony.unheld())
        .containsExactly(new Position(write.origin(), write.originUsn()));
  }

  @Test
  void aServerMustHaveWhatHadReachedEverySiteThoughAnotherSiteHoldsIt() throws IOException {
    Stamp write = write(1);
    read(0);
    read(0);
    crash();
    open();
    assertThat(unheldAfterRestoreOfFirstSite()).containsExactly(position(write));
  }

  @Test
  void aServerMustHaveWhatItHeldWhileASiteWasAway() throws IOException {
    Stamp write = write(1);
    cluster.cut = true;
    write(3);
    read(1);
    assertThat(unheldAfterRestoreOfFirstSite()).containsExactly(position(write));
  }

  @Test
  void aServerThatServesWithoutAWriteDoesNotSpeakForOneThatLostIt() throws IOException {
    cluster.cut = true;
    Stamp write = write(0);
    read(0);
    cluster.nodes.getFirst().waits = true;
    assertThat(unheldAfterRestoreOfFirstSite()).containsExactly(position(write));
  }

  @Test
  void alsoIfTheArchiveHasRestartedSince() throws IOException {
    Stamp write = write(1);
    cluster.cut = true;
    write(3);
    read(1);
    new Witness(cluster, recording).turn(cluster.contacts());
    crash();
    open();
    assertThat(unheldAfterRestore(new Witness(cluster, recording)))
        .containsExactly(position(write));
  }

  @Test
  void itsFolderIsNoOlderThanItWasOnceTheClocksHaveGoneBack() throws IOException {
    cluster.setClocks(3_600_000);
    write(0);
    read(0);
    long marked = recording.inStepMillis();
    cluster.setClocks(0);
    write(0);
    read(0);
    backUp();
    backUp();
    crash();
    open();
    cluster.nodes.getFirst().waits = true;
    new Witness(cluster, recording).turn(cluster.contacts());

    assertThat(recording.millis()).isLessThan(marked);
    assertThat(cluster.nodes.getFirst().testimony.millis()).isGreaterThanOrEqualTo(marked);
  }

  private List<Position> unheldAfterRestoreOfFirstSite() {
    Witness witness = new Witness(cluster, recording);
    witness.turn(cluster.contacts());
    return unheldAfterRestore(witness);
  }

  private List<Position> unheldAfterRestore(Witness witness) {
    for (MockCluster.Node node : List.of(cluster.nodes.get(0), cluster.nodes.get(2))) {
      cluster.forget(node, 1);
      node.waits = true;
    }
    witness.turn(cluster.contacts());
    return cluster.nodes.getFirst().testimony.unheld();
  }

  private static Position position(Stamp write) {
    return new Position(write.origin(), write.originUsn());
  }

  /** It leaves backups as they are, and puts its name before changes. */
  private record Label(String recipients) implements Encryption {
    @Override
    public Content encrypted(Content plain) {
      return out -> {
        if (out instanceof ByteArrayOutputStream) {
          out.write(recipients.charAt(0));
        }
        plain.writeTo(out);
      };
    }

    @Override
    public Encryption reread() {
      return this;
    }

    byte[] open(byte[] message) throws IOException {
      if (message[0] != recipients.charAt(0)) {
        throw new IOException("it is for another key");
      }
      return Arrays.copyOfRange(message, 1, message.length);
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void eachKeyRestoresTheMomentsOfItsTime(boolean restarts) throws IOException {
    Backups backups = new Backups(cluster, folder, recording, new Archiver.Terms(DAY, DAY));
    recording.encryptWith(new Label("old"));
    assertThat(backups.turn(cluster.sources(""))).isPresent();
    Stamp early = write(0);
    read(0);
    encryption = new Label("new");
    if (restarts) {
      crash();
      open();
      recording.followKey();
    } else {
      recording.encryptWith(encryption);
    }
    assertThat(recording.isRestorable()).isFalse();
    backUp();
    Stamp late = write(0);
    read(0);

    key = new Label("old")::open;
    assertThat(restore(early.timeMillis() + 1).writes()).containsOnly(early);
    key = new Label("new")::open;
    assertThat(restore(null).writes()).containsOnly(early, late);
  }

  @Test
  void aBackupNeedsNoFileWithEarlierPieces() throws IOException {
    write(0);
    read(0);
    read(0);
    read(0);
    backUp();
    for (int i = 0; i < 4; i++) {
      read(0);
    }
    for (Path file : files(".changes")) {
      if (Long.parseLong(file.getFileName().toString(), 0, 12, 10) < recording.started().number()) {
        Files.write(file, new byte[1]);
      }
    }
    assertThat(restore(null).writes()).hasSize(1);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11})
  void everyMomentIsExactThroughCutsMountsRevertsAndCrashes(int seed) throws IOException {
    Random random = new Random(seed);
    int skew = seed % 2 * 8;
    cluster.nodes.forEach(node -> node.skewMillis = random.nextInt(-skew, skew + 1));
    long first = cluster.now + 1;
    BitSet claimed = new BitSet();
    for (int step = 0; step < 150; step++) {
      MockCluster.Node node = cluster.nodes.get(random.nextInt(4));
      switch (random.nextInt(24)) {
        case 0 -> cluster.cut = true;
        case 1 -> cluster.heal(random.nextBoolean());
        case 2 -> cluster.revert(node, random.nextInt(node.journal.size()), false);
        case 3 -> {
          cluster.nodes.forEach(each -> each.down = false);
          node.down = true;
        }
        case 4 -> {
          readers.getFirst().turn(cluster.sources("site0"));
          crash();
          open();
        }
        case 5 -> {
          cluster.claim(node, step);
          claimed.set(step);
        }
        case 6 -> {
          if (!cluster.cut) {
            backUp();
          }
        }
        case 7, 8 -> read(random.nextInt(2));
        default -> cluster.write(node);
      }
    }
    long last = cluster.now;
    cluster.now += 100;
    cluster.heal(true);
    for (int turn = 0; read(turn % 2) != SiteReader.Result.HAS_EVERY_SITE; turn++) {
      assertThat(turn).isLessThan(20);
    }
    for (long until : random.longs(12, first, last).toArray()) {
      Restored restored = restore(until);
      assertThat(restored.warnings()).isEmpty();
      assertThat(restored.pools().stream()).containsAll(claimed.stream().boxed().toList());
      for (MockCluster.Write write : cluster.writes) {
        if (restored.writes().contains(write.stamp())) {
          assertThat(write.realMillis()).isLessThan(until + skew);
          assertThat(restored.writes()).containsAll(write.causes());
        } else {
          assertThat(write.realMillis()).isGreaterThanOrEqualTo(until - skew);
        }
      }
    }
    assertThat(restore(null).writes()).hasSameSizeAs(cluster.writes);
  }

  @Test
  void aSlowClockPutsNoEffectBeforeItsCause() throws IOException {
    cluster.nodes.get(1).skewMillis = -5;
    cluster.now += 100;
    Stamp cause = write(0);
    Stamp effect = write(1);
    read(0);
    assertThat(effect.timeMillis()).isLessThan(cause.timeMillis());
    assertThat(restore(effect.timeMillis() + 1).writes()).isEmpty();
    assertThat(restore(cause.timeMillis() + 1).writes()).containsOnly(cause, effect);
  }

  @Test
  void aCutOffSitesWritesCountOnceTheyArrive() throws IOException {
    cluster.cut = true;
    Stamp late = write(1);
    Stamp known = write(0);
    write(0);
    write(1);
    read(0);
    assertThat(restore(known.timeMillis() + 1).writes()).containsOnly(known);
    assertThat(restore(known.timeMillis() + 1).warnings())
        .singleElement()
        .asString()
        .contains("out of the archive's reach");
    cluster.heal(true);
    assertThat(read(0)).isEqualTo(SiteReader.Result.BLOCKED);
    assertThat(read(1)).isEqualTo(SiteReader.Result.HAS_EVERY_SITE);
    assertThat(restore(known.timeMillis() + 1).writes()).containsOnly(late, known);
  }

  @Test
  void momentsInAGapAreRefused() throws IOException {
    Stamp early = write(0);
    read(0);
    cluster.cut = true;
    Stamp late = write(1);
    read(0);
    cluster.heal(true);
    cluster.nodes.get(1).down = true;
    cluster.nodes.get(3).down = true;
    assertThat(read(0)).isEqualTo(SiteReader.Result.BLOCKED);
    beginAnew(Start.Cause.GAP);
    read(0);
    assertThat(restore(early.timeMillis() + 1).writes()).containsOnly(early);
    assertThatThrownBy(() -> restore(late.timeMillis() + 1)).hasMessageContaining("has a gap");
    assertThat(restore(null).writes()).containsOnly(early, late);
  }

  @Test
  void momentsOutsideTheArchiveAreRefused() throws IOException {
    read(0);
    assertThatThrownBy(() -> restore(MockCluster.START)).hasMessageContaining("begins at");
    assertThatThrownBy(() -> restore(cluster.now + 1)).hasMessageContaining("ends before");
  }

  @Test
  void aClockThatWentBackMakesItsTimesAmbiguous() throws IOException {
    Stamp early = write(0);
    read(0);
    long normal = cluster.now;
    cluster.now += DAY.toMillis();
    read(0);
    cluster.now = normal + 100;
    Stamp later = write(0);
    read(0);
    cluster.now += 100;
    read(0);
    assertThatThrownBy(() -> restore(normal + 150)).hasMessageContaining("two moments");
    assertThat(recording.timeWentBack()).isTrue();
    backUp();
    long afterBackup = cluster.now + 1;
    read(0);
    assertThat(restore(afterBackup).writes()).containsOnly(early, later);
    assertThat(restore(early.timeMillis() + 1).writes()).containsOnly(early);
  }

  @Test
  void writesThatTheClusterHasLostAreNeitherMixedInNorDroppedInSilence() throws IOException {
    Stamp lost = write(0);
    read(0);
    cluster.nodes.forEach(node -> cluster.forget(node, 1));
    Stamp next = write(0);
    assertThat(read(0)).isEqualTo(SiteReader.Result.LOSS);
    beginAnew(Start.Cause.LOSS);
    read(0);
    assertThatThrownBy(() -> restore(null)).hasMessageContaining("lost saved writes");
    assertThat(restore(lost.timeMillis() + 1).writes()).containsOnly(lost);
    assertThat(restore(cluster.now).writes()).containsOnly(next);
  }

  @Test
  void theLossOfASiteThatSavedAloneIsNoticed() throws IOException {
    read(0);
    cluster.cut = true;
    write(1);
    assertThat(read(0)).isEqualTo(SiteReader.Result.HAS_ITS_SITE);
    assertThat(read(1)).isEqualTo(SiteReader.Result.HAS_ITS_SITE);
    cluster.forget(cluster.nodes.get(1), 1);
    cluster.forget(cluster.nodes.get(3), 1);
    cluster.heal(false);
    assertThat(read(0)).isEqualTo(SiteReader.Result.LOSS);
  }

  @Test
  void anotherTimelineIsNotMixedIn() throws IOException {
    read(0);
    cluster.timeline = new Timeline(0, 1);
    write(0);
    assertThat(read(0)).isEqualTo(SiteReader.Result.OTHER_TIMELINE);
    assertThat(restore(null).writes()).isEmpty();
  }

  @Test
  void noDamagedOrMissingFileGivesAWrongDirectory() throws IOException {
    Stamp early = write(0);
    for (int i = 0; i < 8; i++) {
      read(0);
      write(i % 4);
    }
    read(0);
    int earlyRestores = 0;
    for (Path file : files(".changes", ".backup")) {
      byte[] sound = Files.readAllBytes(file);
      List<byte[]> spoiled =
          new ArrayList<>(List.of(new byte[0], Arrays.copyOf(sound, sound.length - 1)));
      for (int at = 0; file.toString().endsWith(".changes") && at < sound.length; at += 37) {
        spoiled.add(sound.clone());
        spoiled.getLast()[at] ^= 1;
      }
      for (byte[] bytes : spoiled) {
        Files.write(file, bytes);
        assertThatThrownBy(() -> restore(null))
            .hasMessageContainingAll(file.getFileName().toString(), "damaged");
      }
      Files.delete(file);
      assertThatThrownBy(() -> restore(null)).hasMessageMatching(".*(is missing|no backup).*");
      if (!file.getFileName().toString().startsWith("000000000001")) {
        assertThat(restore(early.timeMillis() + 1).writes()).containsOnly(early);
        earlyRestores++;
      }
      Files.write(file, sound);
    }
    assertThat(earlyRestores).isGreaterThan(2);
  }

  @Test
  void aFileFromBeforeTheArchivesOwnRevertDoesNotFitIn() throws IOException {
    read(0);
    read(0);
    write(0);
    read(0);
    read(0);
    List<Path> last = files("5.changes", "6.changes");
    byte[] foreign = Files.readAllBytes(last.getLast());
    crash();
    for (Path file : files("5.changes", "6.changes", ".end")) {
      Files.delete(file);
    }
    write(1);
    open();
    read(0);
    read(0);
    assertThat(restore(null).writes()).hasSize(2);
    Files.write(last.getLast(), foreign);
    assertThatThrownBy(() -> restore(null)).hasMessageContaining("does not follow");
  }

  @Test
  void afterDamageItBeginsAnew() throws IOException {
    write(0);
    read(0);
    crash();
    Files.delete(files(".changes").getLast());
    open();
    assertThat(recording.flaw()).contains("is missing");
    beginAnew(Start.Cause.GAP);
    read(0);
    assertThat(restore(null).writes()).hasSize(1);
  }

  @Test
  void aBackupThatNoPieceNamesIsPassedOver() throws IOException {
    write(0);
    read(0);
    recording.startNextBackup(Start.Cause.NEXT_BACKUP);
    folder.addBackup(recording.started().number(), cluster.now, out -> out.write(1));
    assertThat(restore(null).writes()).hasSize(1);
    crash();
    open();
    assertThat(files(".backup")).hasSize(1);
    assertThat(recording.isRestorable()).isTrue();
    backUp();
    read(0);
    assertThat(restore(null).writes()).hasSize(1);
  }

  @Test
  void theRetentionKeepsWhatItsOldestMomentNeeds() throws IOException {
    assertThatRetentionKeepsWhatItsOldestMomentNeeds();
  }

  private void assertThatRetentionKeepsWhatItsOldestMomentNeeds() throws IOException {
    for (int day = 0; day < 6; day++) {
      cluster.now += DAY.toMillis() * 2 / 3;
      write(0);
      read(0);
      backUp();
    }
    assertThat(files(".backup")).hasSize(3);
    assertThat(files(".changes").getFirst().getFileName().toString())
        .doesNotStartWith("000000000001");
    assertThat(restore(cluster.now - DAY.toMillis()).writes()).hasSize(4);
  }

  @Test
  void oldFilesGoThoughNoNewBackupCanBeTaken() throws IOException {
    read(0);
    backUp();
    cluster.now += 2 * DAY.toMillis();
    read(0);
    cluster.nodes.forEach(node -> node.down = true);
    assertThatThrownBy(this::backUp).hasMessageContaining("it is down");
    assertThat(files(".backup")).hasSize(1);
    assertThat(restore(null).writes()).isEmpty();
  }

  @Test
  void aBackupThatIsDatedInTheFutureDoesNotStopTheRetention() throws IOException {
    long normal = cluster.now;
    cluster.now = Instant.parse("2200-01-01T00:00:00Z").toEpochMilli();
    read(0);
    backUp();
    cluster.now = normal;

    assertThatRetentionKeepsWhatItsOldestMomentNeeds();
  }

  @Test
  void manyChangesBringABackupWhichIsKeptWhileItIsRecent() throws IOException {
    Backups backups = new Backups(cluster, folder, recording, new Archiver.Terms(DAY, DAY));
    assertThat(backups.turn(cluster.sources(""))).isEmpty();
    cluster.writeNoise(9 << 20);
    read(0);
    assertThat(backups.turn(cluster.sources(""))).isPresent();
    assertThat(backups.turn(cluster.sources(""))).isEmpty();
    Stamp early = write(0);
    for (int i = 0; i < 5; i++) {
      read(0);
      recording.startNextBackup(Start.Cause.MANY_CHANGES);
      assertThat(backups.turn(cluster.sources(""))).isPresent();
      write(0);
    }
    assertThat(files(".backup")).hasSize(4);
    assertThat(restore(early.timeMillis() + 1).writes()).hasSize(2).contains(early);
  }

  @Test
  void aSiteThatGivesNoAnswerHasEachServersReason() {
    cluster.nodes.forEach(node -> node.down = true);
    cluster.nodes.get(2).whyDown = "the secret is old";
    assertThat(readers.getFirst().turn(cluster.sources("site0")).trouble())
        .contains("it is down", "the secret is old");
  }

  @Test
  void theLogSaysWhenItIsBehindForAnotherReason() throws Exception {
    cluster.nodes.forEach(node -> node.down = true);
    BlockingQueue<String> log = new LinkedBlockingQueue<>();
    Archiver archiver = new Archiver(cluster, folder, new Archiver.Terms(DAY, DAY), log::add);
    FutureTask<Void> running =
        new FutureTask<>(() -> {
          archiver.run();
          return null;
        });
    Thread.ofPlatform().start(running);
    try {
      assertThat(log.poll(2, TimeUnit.MINUTES)).startsWith("Behind").contains("it is down");
      cluster.nodes.getFirst().whyDown = "the secret is old";
      assertThat(log.poll(2, TimeUnit.MINUTES)).startsWith("Behind").contains("the secret is old");
    } finally {
      archiver.stop();
      running.get();
    }
  }
}
