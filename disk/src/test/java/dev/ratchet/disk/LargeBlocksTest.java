package dev.ratchet.disk;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ratchet.model.Change;
import dev.ratchet.model.RunId;
import dev.ratchet.model.Stamp;
import dev.ratchet.replication.record.Batch;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LargeBlocksTest {
  private static final int CHANGES = 12;

  @Test
  void largeChangesThatAPeerHasReadDoNotStayInMemory(@TempDir Path place) throws Exception {
    try (Rig rig = new Rig(place)) {
      for (long usn = 1; usn <= CHANGES; usn++) {
        Stamp stamp = new Stamp(usn, usn, new RunId(1, 1), usn);
        Change photo = new Change(stamp, usn - 1, false, new byte[3 << 20]);
        rig.journal.append(new Batch(usn - 1, usn, List.of(photo), List.of(), List.of(), null));
      }
      rig.journal.awaitSync();
      rig.journal.applied(CHANGES);

      Change first = rig.journal.read(0, 1, 1).getFirst();
      for (long usn = 1; usn < CHANGES; usn++) {
        assertThat(rig.journal.read(usn, usn + 1, 1)).hasSize(1);
      }
      assertThat(rig.journal.read(0, 1, 1).getFirst()).isNotSameAs(first);
    }
  }
}
