package dev.ratchet.store.layer;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.ratchet.model.RunId;
import dev.ratchet.model.Stamp;
import dev.ratchet.state.EntryState;
import dev.ratchet.state.StateCodec;
import dev.ratchet.state.StateFields;
import dev.ratchet.state.change.Edit;
import dev.ratchet.state.change.EntryId;
import dev.ratchet.state.change.Op;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Random;
import java.util.TreeMap;
import java.util.stream.Stream;
import java.util.zip.CRC32C;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class LayerFileTest {
  @TempDir Path folder;

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2, 31, 32, 33, 97, 500, 5_000, 110_000})
  void givesBackWhateverWasWritten(int size) throws IOException {
    Contents contents = new Contents(size, size);
    Path file = folder.resolve("layer");
    int returned = contents.write(file);

    CRC32C crc = new CRC32C();
    crc.update(Files.readAllBytes(file));
    assertThat(returned).isEqualTo((int) crc.getValue());
    LayerFile.verify(file);
    try (LayerFile layer = LayerFile.open(file)) {
      contents.checkScans(layer);
      contents.checkSeeks(layer);
    }
  }

  @Test
  void aStampThatDiffersOnlyInItsVersionIsFree() throws IOException {
    List<Edit> lock = List.of(new Edit.Restate("pwdAccountLockedTime", 1, List.of()));

    assertThat(bytesOfResets(lock)).isLessThan(bytesOfResets(List.of()) + 100);
  }

  /** The old file has the same 1,000 entries, from three origins. */
  @Test
  void aUsnThatFollowsTheTimeAndASidThatFollowsTheIdAreFreeFromTheSixthFormatOn()
      throws IOException {
    Path old = Path.of("src/test/resources/adds-of-format-5.layer");
    Path file = folder.resolve("adds");
    Random random = new Random(1);
    NavigableMap<Long, byte[]> rows = new TreeMap<>();
    while (rows.size() < 1000) {
      RunId run = new RunId(1, random.nextLong(3) << 40);
      long rid = random.nextLong(1L << 31, 1L << 32);
      long millis = random.nextInt(1 << 22);
      long time = 1_800_000_000_000L + millis;
      Edit sid = new Edit.Replace("objectSid", List.of(("S-1-5-21-" + rid).getBytes(UTF_8)));
      EntryState state = new EntryState();
      state.apply(
          new Op.Modify(1, List.of(sid)), new Stamp(time, time, run, run.low() + 3 * millis));
      rows.put(EntryId.created(run, rid), StateCodec.encode(state));
    }
    try (LayerWriter writer = new LayerWriter(file)) {
      rows.forEach(writer::row);
      writer.finish(new byte[0]);
    }
    for (Path each : List.of(old, file)) {
      try (LayerFile layer = LayerFile.open(each)) {
        rows.forEach((id, row) -> assertThat(layer.row(id)).isEqualTo(row));
      }
    }
    assertThat(Files.size(old) - Files.size(file)).isGreaterThan(4 * 1000);
  }

  private long bytesOfResets(List<Edit> more) throws IOException {
    Path file = folder.resolve("resets-" + more.size());
    List<Edit> edits = new ArrayList<>(more);
    edits.add(new Edit.Replace("description", List.of(new byte[] {'x'})));
    Random random = new Random(1);
    try (LayerWriter writer = new LayerWriter(file)) {
      for (int id = 1; id <= 1000; id++) {
        long time = 1_800_000_000_000L + random.nextInt(1 << 22);
        EntryState state = new EntryState();
        state.apply(new Op.Modify(id, edits), new Stamp(time, time, new RunId(1, 1), id));
        writer.row(id, StateCodec.encode(state));
      }
      writer.finish(new byte[0]);
    }
    return Files.size(file);
  }

  @Test
  void everyKindOfStateIsCutIntoFields() {
    Contents contents = new Contents(1, 0);
    StateFields fields = new StateFields();
    assertThat(Stream.generate(contents::state).limit(5_000)).allMatch(fields::read);
  }

  @Test
  void anyWrongByteOrMissingEndIsFoundAndNeverRead() throws IOException {
    Contents contents = new Contents(3, 12);
    contents.write(folder.resolve("whole"));
    byte[] whole = Files.readAllBytes(folder.resolve("whole"));
    for (int at = 0; at < whole.length; at++) {
      byte[] flipped = whole.clone();
      flipped[at] = (byte) (flipped[at] ^ (1 << (at % 8)));
      for (byte[] damaged : List.of(flipped, Arrays.copyOf(whole, at))) {
        Path file = Files.write(folder.resolve("damaged"), damaged);
        assertThatThrownBy(() -> LayerFile.verify(file)).isInstanceOf(DamagedLayerException.class);
        try (LayerFile layer = LayerFile.open(file)) {
          contents.checkScans(layer);
        } catch (DamagedLayerException | UncheckedIOException e) {
          assertThat(e).hasMessageContaining("is damaged");
        }
        Files.delete(file);
      }
    }
  }

  @Test
  void aReaderIsToldALargeRowsLength() throws IOException {
    Contents contents = new Contents(6, 0);
    contents.rows.putAll(Map.of(1L, new byte[9], 2L, new byte[1 << 20]));
    contents.write(folder.resolve("layer"));
    List<Integer> told = new ArrayList<>();
    try (LayerFile layer = LayerFile.open(folder.resolve("layer"))) {
      contents.rows.forEach((id, row) -> assertThat(layer.row(id, told::add)).isEqualTo(row));
    }
    assertThat(told).containsExactly(0, 1 << 20);
  }

  @Test
  void anInterruptLeavesTheFileOpen() throws IOException {
    Contents contents = new Contents(4, 100);
    contents.write(folder.resolve("layer"));
    try (LayerFile layer = LayerFile.open(folder.resolve("layer"))) {
      Thread.currentThread().interrupt();
      contents.checkScans(layer);
      assertThat(Thread.interrupted()).isTrue();
      contents.checkScans(layer);
    }
  }

  @Test
  void aLayerThatIsNotFinishedLeavesNoFile() throws IOException {
    try (LayerWriter writer = new LayerWriter(folder.resolve("layer"))) {
      writer.row(2, new byte[1]);
      assertThatThrownBy(() -> writer.row(2, new byte[1])).hasMessageContaining("in order");
    }
    assertThat(folder).isEmptyDirectory();
  }

  @Test
  void aResetTakesLittleMoreThanItsRandomBytes() throws IOException {
    Contents contents = new Contents(5, 0);
    Random random = new Random(5);
    byte[] hash = new byte[48];
    for (long id = 1; id <= 20_000; id++) {
      random.nextBytes(hash);
      long time = 1_800_000_000_000L + random.nextInt(60_000);
      Edit reset = new Edit.Replace("secret", List.of(Base64.getEncoder().encode(hash)));
      EntryState state = new EntryState();
      state.apply(
          new Op.Modify(id, List.of(reset)), new Stamp(time, time, new RunId(1, id % 4), id));
      contents.rows.put(id, StateCodec.encode(state));
    }
    contents.write(folder.resolve("layer"));
    assertThat(Files.size(folder.resolve("layer"))).isLessThan(20_000 * 53);
  }
}
