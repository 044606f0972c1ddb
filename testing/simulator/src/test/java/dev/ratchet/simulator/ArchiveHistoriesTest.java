package dev.ratchet.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ratchet.replication.ledger.Claims;
import dev.ratchet.replication.ledger.PoolRange;
import dev.ratchet.replication.port.Tuning;
import dev.ratchet.replication.record.Reopenings;
import dev.ratchet.simulator.check.CopiesProveNothing;
import dev.ratchet.simulator.world.DiskImage;
import dev.ratchet.simulator.world.Fact;
import dev.ratchet.simulator.world.Machine;
import dev.ratchet.simulator.world.SimArchive;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.junit.jupiter.api.Test;

/** Servers that start together ask the archive whether their disks went back. */
class ArchiveHistoriesTest {
  private Story story;
  private SimArchive archive;

  private void begin(int servers, int sites) {
    story = Story.inSites(servers, sites);
    archive = new SimArchive(story.cluster.world);
    story.seconds(3);
    story.settle();
  }

  @Test
  void aRestoreOfEveryDiskWaitsForAnOperatorWhoseWordGivesEachANewIdentity() {
    begin(3, 1);
    restoreAllAfterAWrite();
    requireClosed();
    assertThat(story.status("B").nextStep())
        .contains("The archive has saved writes", "ratchet restore --whole --archive")
        .endsWith("run: ratchet reopen");

    all().forEach(story.cluster.identities::expectNewIdentity);
    story.server("B").reopen();

    awaitAll();
    story.save("A");
    story.settle();
  }

  @Test
  void allMayBeReopenedAtOnce() {
    begin(4, 2);
    restoreAllAfterAWrite();
    requireClosed();

    all().forEach(story.cluster.identities::expectNewIdentity);
    all().forEach(Machine::reopen);

    awaitAll();
    story.settle();
  }

  @Test
  void aReopenedSiteDoesNotWaitForTheSiteWhoseWritesItGaveUp() {
    begin(4, 2);
    List<Machine> first = story.cluster.site("site0");
    first.forEach(Machine::losePower);
    story.seconds(8);
    saveAndArchive("B");
    all().forEach(Machine::losePower);
    first.forEach(Machine::start);
    requireClosed();

    all().forEach(story.cluster.identities::expectNewIdentity);
    first.forEach(Machine::reopen);

    story.until(() -> first.stream().allMatch(Machine::serving));
    story.settle();
  }

  @Test
  void aSecondReopenOfTheSameDisksIsNotAskedForAgainAfterAPowerCut() {
    begin(3, 1);
    Map<Machine, DiskImage> disks = snapshots();
    for (boolean archived : List.of(true, false)) {
      archive.setRunning(archived);
      disks.forEach(story.cluster::revert);
      story.seconds(5);
      story.server("A").reopen();
      awaitAll();
      saveAndArchive("A");
    }

    cutPower(all());
    archive.setRunning(true);

    awaitAll();
  }

  @Test
  void aRestoredDiskThatStartsAfterTheReopenTakesANewIdentityToo() {
    begin(4, 1);
    restoreAllAfterAWrite();
    story.server("D").losePower();
    requireClosed();
    all().forEach(story.cluster.identities::expectNewIdentity);
    story.server("A").reopen();
    story.seconds(5);
    archive.setRunning(false);

    story.server("D").start();

    awaitAll();
    story.settle();
  }

  @Test
  void aSiteThatWasOnlyAwayDuringTheReopenBringsItsWritesBack() {
    begin(9, 3);
    story.network("ABDEGH CFI");
    story.seconds(8);
    Fact write = saveAndArchive("C");
    List<Machine> away = story.cluster.site("site2");
    List<Machine> others = all().stream().filter(machine -> !away.contains(machine)).toList();
    away.forEach(Machine::losePower);
    cutPower(others);
    requireClosed();
    all().forEach(story.cluster.identities::expectNewIdentity);
    others.forEach(Machine::reopen);
    story.seconds(5);
    story.cluster.heal();

    away.forEach(Machine::start);

    awaitAll();
    story.settle();
    assertThat(story.shows("A", write)).isTrue();
  }

  @Test
  void withoutTheArchiveTheyWaitForIt() {
    begin(3, 1);
    restoreAllAfterAWrite();
    archive.setRunning(false);

    requireClosed();
    assertThat(story.status("A").nextStep())
        .contains("Start or reconnect the archive")
        .endsWith("run: ratchet reopen");
  }

  @Test
  void aPowerCutEndsWithTheArchivesWordOrAnOperatorsAndKeepsEachIdentity() {
    begin(3, 1);
    List<UUID> before = invocationIds();
    archive.setRunning(false);
    cutPower(all());
    requireClosed();
    archive.setRunning(true);
    awaitAll();

    archive.setRunning(false);
    cutPower(all());
    requireClosed();
    story.server("A").reopen();
    awaitAll();

    assertThat(invocationIds()).isEqualTo(before);
    assertThat(story.server("A").replica().ledger().roster().marks().get(Reopenings.UNHEARD))
        .as("what read-only servers go by")
        .isPositive();
  }

  @Test
  void aReopenThatEndsTheWaitSkipsThePoolsThatItsHostHasNoted() {
    begin(3, 1);
    archive.setRunning(false);
    Map<Machine, DiskImage> disks = snapshots();
    all().forEach(machine -> machine.replaceDisk(new DiskImage()));
    story.server("A").restoreWhole(disks.get(story.server("A")).copy(), story.cluster.world.random);
    all().forEach(Machine::start);
    awaitAll();
    int poolCount = Tuning.DEFAULT.poolCount();
    BitSet noted = claims("A").takenAndNext(Claims.NOTED_POOLS, PoolRange.all(poolCount));
    restore(disks);
    requireClosed();

    all().forEach(machine -> machine.notedPools().or(noted));
    all().forEach(Machine::reopen);

    awaitAll();
    assertThat(claims("B").lacking(noted, 0, poolCount)).isEmpty();
  }

  @Test
  void aRevertOfAllJustAfterAWholeRestoreStillOffersTheArchive() {
    begin(3, 1);
    archive.setRunning(false);
    DiskImage backup = story.snapshot("A");
    all().forEach(machine -> machine.replaceDisk(new DiskImage()));
    story.server("A").restoreWhole(backup, story.cluster.world.random);
    all().forEach(Machine::start);
    awaitAll();

    List<String> names = List.of("A", "B", "C");
    List<DiskImage> disks = names.stream().map(story::snapshot).toList();
    names.forEach(name -> story.revert(name, disks.get(names.indexOf(name))));

    requireClosed();
    assertThat(story.status("A").nextStep()).contains("ratchet restore --whole --archive");
  }

  @Test
  void aServerThatKeptRunningMakesTheArchiveNeedless() {
    begin(7, 1);
    archive.setRunning(false);
    story.revert("A", story.snapshot("A"));
    story.until(story.server("A")::serving);

    cutPower(all().subList(0, 6));

    awaitAll();
  }

  @Test
  void oneDiskThatWasNotRestoredOpensTheOthers() {
    begin(3, 1);
    Map<Machine, DiskImage> disks = snapshots();
    disks.remove(story.server("C"));
    Fact write = saveAndArchive("A");
    story.server("C").losePower();
    restore(disks);
    requireClosed();

    story.server("C").start();

    awaitAll();
    assertThat(story.shows("A", write)).isTrue();
  }

  @Test
  void sitesThatAreCutOffFromEachOtherOpenIfTogetherTheyHaveAll() {
    begin(6, 2);
    story.network("ACE BDF");
    story.seconds(8);
    saveAndArchive("A");
    saveAndArchive("B");

    cutPower(all());

    awaitAll();
  }

  @Test
  void aSiteThatServesWithoutAWriteDoesNotSpeakForOneThatStartsWithoutIt() {
    begin(9, 3);
    story.network("ADG BEH CFI");
    story.seconds(8);
    saveAndArchive("C");
    story.cluster.site("site2").forEach(Machine::losePower);

    cutPower(story.cluster.site("site0"));

    requireClosed(story.cluster.site("site0"));
    story.cluster.site("site2").forEach(Machine::start);
    awaitAll();
  }

  @Test
  void aRestoredSiteThatIsCutOffStaysClosedUntilItHasBackWhatAnotherHolds() {
    begin(4, 2);
    Map<Machine, DiskImage> disks = snapshots();
    disks.keySet().retainAll(story.cluster.site("site0"));
    Fact write = saveAndArchive("A");
    story.network("AC BD");

    restore(disks);

    requireClosed(story.cluster.site("site0"));
    story.cluster.heal();
    awaitAll();
    assertThat(story.shows("A", write)).isTrue();
  }

  @Test
  void anEmptyOrOlderFolderOpensNoDisk() {
    story = Story.inSites(3, 1);
    archive = new SimArchive(story.cluster.world);
    SimArchive.Folder empty = archive.snapshot();
    story.seconds(3);
    story.settle();
    SimArchive.Folder older = archive.snapshot();
    story.seconds(2);
    archive.reportTo(story.server("A"));
    story.settle();
    restoreAllAfterAWrite();

    for (SimArchive.Folder folder : List.of(empty, older)) {
      archive.revert(folder);
      cutPower(all());
      requireClosed();
      assertThat(story.status("A").nextStep()).contains("folder is empty, or older");
    }
  }

  @Test
  void aRevertedArchiveObjectsOnlyToDisksThatAreOlderStill() {
    begin(3, 1);
    Map<Machine, DiskImage> oldest = snapshots();
    saveAndArchive("A");
    SimArchive.Folder older = archive.snapshot();
    saveAndArchive("A");

    archive.revert(older);
    cutPower(all());
    awaitAll();

    archive.revert(older);
    restore(oldest);
    requireClosed();
  }

  @Test
  void anArchiveThatMissedAReopenDoesNotAskForItAgain() {
    begin(3, 1);
    restoreAllAfterAWrite();
    requireClosed();
    archive.setRunning(false);
    all().forEach(Machine::reopen);
    awaitAll();

    cutPower(all());
    archive.setRunning(true);

    awaitAll();
  }

  @Test
  void aServerOfAWholeRestoreDoesNotSpeakForTheOldDisks() {
    begin(5, 1);
    Map<Machine, DiskImage> disks = snapshots();
    archive.cutOffFrom(all().subList(0, 4));
    saveAndArchive("A");
    DiskImage backup = story.snapshot("E");
    disks.remove(story.server("E"));
    story.network("ABCD E");

    restore(disks);
    story.server("E").restoreWhole(backup, story.cluster.world.random);
    story.server("E").start();
    archive.cutOffFrom(List.of());

    requireClosed();
  }

  private Fact saveAndArchive(String server) {
    Fact write = story.save(server);
    story.seconds(2);
    return write;
  }

  private void restoreAllAfterAWrite() {
    Map<Machine, DiskImage> disks = snapshots();
    saveAndArchive("A");
    restore(disks);
  }

  private void restore(Map<Machine, DiskImage> disks) {
    disks.forEach((machine, disk) -> story.cluster.restore(machine, disk.copy(), "an old disk"));
  }

  private static void cutPower(List<Machine> machines) {
    machines.forEach(Machine::losePower);
    machines.forEach(Machine::start);
  }

  private void requireClosed() {
    requireClosed(all());
  }

  private void requireClosed(List<Machine> machines) {
    story.seconds(12);
    CopiesProveNothing.requireClosed(machines);
  }

  private void awaitAll() {
    story.until(() -> all().stream().allMatch(Machine::serving));
  }

  private Map<Machine, DiskImage> snapshots() {
    Map<Machine, DiskImage> disks = new LinkedHashMap<>();
    all().forEach(machine -> disks.put(machine, machine.snapshotDisk()));
    return disks;
  }

  private Claims claims(String server) {
    return story.server(server).replica().ledger().claims();
  }

  private List<UUID> invocationIds() {
    return all().stream().map(machine -> machine.replica().invocationId()).toList();
  }

  private List<Machine> all() {
    return story.cluster.living();
  }
}
