package dev.ratchet.system;

import static dev.ratchet.system.Cluster.eventually;
import static org.assertj.core.api.Assertions.assertThat;

import dev.ratchet.directory.Directory;
import dev.ratchet.lab.Disks;
import dev.ratchet.model.Change;
import dev.ratchet.model.RunId;
import dev.ratchet.model.Stamp;
import dev.ratchet.store.StoreSettings;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Equal vectors over unequal content, which no fault should cause and nothing else would show. */
class DivergenceTest {
  private static final StoreSettings SMALL = StoreSettings.forMemory(32 << 20);

  @Test
  void alarmRisesVerifyNamesTheEntriesAndReseedingRepairs(@TempDir Path scratch)
      throws IOException {
    try (Cluster cluster = Cluster.up("--set", "compare-interval=1s")) {
      Path data = cluster.lab().server("s2").data();
      Path entries = data.resolve("state-1/entries");
      Path older = scratch.resolve("older");
      cluster.modify("s2", People.add("same", 30) + People.add("edited")).ok();
      cluster.lab().stop(List.of("s2"));
      Disks.copy(entries, older, _ -> false);
      restartS2(cluster);
      cluster.modify("s2", People.replace("edited", "title", "Nurse") + People.add("missed")).ok();
      cluster.lab().stop(List.of("s2"));

      skipAhead(older, entries);
      restartS2(cluster);

      cluster.awaitLog("s2", "alarm: Its content differs");
      eventually(() -> cluster.ratchet("status", "--check").failsWith("s2: ALARM"));
      Outcome verify = cluster.ratchet("verify");
      verify.failsWith("DIVERGED: 2 entries differ", People.dn("edited"), People.dn("missed"));
      assertThat(verify.out()).containsPattern("absent +on s2").doesNotContain("uid=same");

      cluster.lab().stop(List.of("s2"));
      Disks.delete(data);
      restartS2(cluster);
      cluster.ratchet("verify").ok();
      eventually(() -> cluster.ratchet("status", "--check").ok());
    }
  }

  /** Puts the older store in the newer one's place, claiming changes that it never applied. */
  private static void skipAhead(Path older, Path entries) throws IOException {
    long applied;
    try (Directory newer = Directory.open(entries, SMALL)) {
      applied = newer.appliedUsn();
    }
    try (Directory store = Directory.open(older, SMALL)) {
      Change nothing = new Change(new Stamp(1, 1, RunId.IMPORT, 1), 0, true, new byte[0]);
      int skipped = Math.toIntExact(applied - store.appliedUsn());
      store.apply(store.appliedUsn() + 1, Collections.nCopies(skipped, nothing)).join();
    }
    Disks.delete(entries);
    Files.move(older, entries);
  }

  private static void restartS2(Cluster cluster) throws IOException {
    cluster.lab().start(List.of("s2"));
    cluster.awaitServing("s2");
  }
}
