package dev.ratchet.bench.result;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.ratchet.bench.history.Event;
import dev.ratchet.bench.history.IdSighting;
import dev.ratchet.bench.history.Key;
import dev.ratchet.bench.history.Rejoin;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RecordingTest {
  @TempDir Path directory;

  @Test
  void aShortStallShowsInTheWorstWindowOfMergedFiles() throws Exception {
    Recording calm = steady();
    Recording stalled = steady();
    for (int i = 0; i < 30; i++) {
      stalled.series(Kind.WRITE).at(1_040).record(200_000, i > 0);
    }
    stalled.series(Kind.WRITE).at(999).record(9_000_000, false);
    stalled.history().events().add(new Event(1, new Key(Key.Kind.COVER, 2), Event.Type.READ, 1, 3));
    stalled.history().identities().add(new IdSighting("cn=é", "id"));
    stalled.history().rejoins().add(new Rejoin("s", Rejoin.Cause.CLONE, 1.5, "a", "b", true));

    Recording merged = new Recording();
    for (Recording part : new Recording[] {calm, stalled}) {
      RecordingFile.write(part, directory.resolve("part"));
      RecordingFile.readInto(merged, directory.resolve("part"));
    }

    assertThat(merged.history()).isEqualTo(stalled.history());
    assertThat(merged.measured(Kind.WRITE).failed()).isEqualTo(1);
    assertThat(merged.measured(Kind.WRITE).millisAt(99)).isBetween(1.0, 1.02);
    assertThat(merged.series(Kind.WRITE).worstMillisAt(99, 1_000, 1_060)).isBetween(200.0, 202.0);
    assertThat(new Report().load(merged).json()).contains("\"worst_5s_p99_ms\" : 200.");
  }

  @Test
  void aSickServersClientsCanBeCountedApart() throws Exception {
    Recording recording = steady();
    recording.series(Kind.WRITE, "sound").at(1_005).record(1_000, true);
    recording.series(Kind.WRITE, "sick").at(1_005).record(2_000_000, false);
    RecordingFile.write(recording, directory.resolve("part"));
    Recording read = new Recording();
    RecordingFile.readInto(read, directory.resolve("part"));

    Series.Span sound = read.timingsOn(List.of("sound")).measured(Kind.WRITE);
    assertThat(sound.failed()).isZero();
    assertThat(sound.millisAt(100)).isBetween(1.0, 1.02);
    assertThat(read.timingsOn(List.of("sick")).measured(Kind.WRITE).failed()).isEqualTo(1);
  }

  @Test
  void anotherFileIsNamedAsSuch() throws Exception {
    Path file = Files.writeString(directory.resolve("notes"), "hello");
    assertThatThrownBy(() -> RecordingFile.readInto(new Recording(), file))
        .hasMessageContaining("is not a ratchet bench recording");
  }

  private static Recording steady() {
    Recording recording = new Recording();
    recording.cover(1_000, 1_060);
    for (int i = 0; i < 6_000; i++) {
      recording.series(Kind.WRITE).at(1_000 + i / 100).record(1_000, true);
    }
    return recording;
  }
}
