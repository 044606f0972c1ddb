package dev.ratchet.readonly.follower;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ratchet.directory.Directory;
import dev.ratchet.disk.Folder;
import dev.ratchet.disk.ReadOnlyDirectory;
import dev.ratchet.model.Change;
import dev.ratchet.model.RunId;
import dev.ratchet.model.Stamp;
import dev.ratchet.replication.record.Position;
import dev.ratchet.state.change.Edit;
import dev.ratchet.state.change.EntryId;
import dev.ratchet.state.change.Op;
import dev.ratchet.state.change.Payload;
import dev.ratchet.store.StoreSettings;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.InstantSource;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class CopyLayersTest {
  @Test
  void oldFoldedLayersAreDropped(@TempDir Path place) throws IOException {
    try (ReadOnlyDirectory data = new ReadOnlyDirectory(place);
        Folder folder = data.stage()) {
      BareCopies.load(folder);
      RunId run = new RunId(1, 1);
      StoreSettings settings = StoreSettings.forMemory(0);
      try (Directory seed = Directory.open(Copy.entriesOf(folder), settings)) {
        Op edit =
            new Op.Modify(EntryId.BASE, List.of(new Edit.Replace("l", BareCopies.values("here"))));
        seed.apply(
                1,
                List.of(
                    new Change(new Stamp(1, 1, run, 1), 0, false, Payload.encode(List.of(edit)))))
            .join();
      }
      new Bookmark(new Position(run, 1), List.of()).save(folder);
      InstantSource later = InstantSource.offset(InstantSource.system(), Duration.ofDays(15));

      try (Copy copy = Copy.open(folder, settings.withClock(later))) {
        assertThat(copy.directory.published().layers().fileBytes()).isPositive();
        assertThat(folder.path().resolve("spare")).as("room for the next start").isNotEmptyFile();
        copy.directory.tidy();
        assertThat(copy.directory.published().layers().fileBytes()).isZero();
      }
    }
  }
}
