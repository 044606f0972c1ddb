package dev.ratchet.interop.importing;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ratchet.interop.exporting.Exporter;
import dev.ratchet.model.Change;
import dev.ratchet.model.Stamp;
import dev.ratchet.state.change.Edit;
import dev.ratchet.state.change.Op;
import dev.ratchet.state.change.Payload;
import dev.ratchet.write.fixture.SmallHeap;
import dev.ratchet.write.fixture.WritableStore;
import java.io.OutputStream;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LargeExportTest {
  private static final int PEOPLE = 300;

  @Test
  void photosAreExportedInASmallHeap(@TempDir Path folder) throws Exception {
    SmallHeap.run(LargeExportTest.class, folder, "");
  }

  static void main(String[] words) throws Exception {
    Path folder = Path.of(words[0]);
    try (WritableStore store = new WritableStore(folder)) {
      Edit photo = new Edit.Replace("jpegPhoto", List.of(new byte[300_000]));
      for (int i = 0; i < PEOPLE; i++) {
        store.save(WritableStore.person("uid=p" + i + ",o=h"));
      }
      // Past the fixture's journal, which keeps every change.
      for (int i = 0; i < PEOPLE; i++) {
        Op op = new Op.Modify(store.entry("uid=p" + i + ",o=h").id(), List.of(photo));
        long usn = store.directory.appliedUsn() + 1;
        Stamp stamp = new Stamp(usn, usn, store.core.run(), usn);
        store
            .directory
            .apply(usn, List.of(new Change(stamp, 0, false, Payload.encode(List.of(op)))))
            .join();
      }
      long entries =
          Exporter.write(store.directory, folder, OutputStream.nullOutputStream(), false, 0);
      assertThat(entries).isGreaterThan(PEOPLE);
    }
  }
}
