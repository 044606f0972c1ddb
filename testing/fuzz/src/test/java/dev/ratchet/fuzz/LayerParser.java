package dev.ratchet.fuzz;

import static dev.ratchet.fuzz.Parser.require;

import dev.ratchet.state.EntryState;
import dev.ratchet.state.StateCodec;
import dev.ratchet.store.Keys;
import dev.ratchet.store.layer.DamagedLayerException;
import dev.ratchet.store.layer.KeyCursor;
import dev.ratchet.store.layer.LayerFile;
import dev.ratchet.store.layer.LayerWriter;
import dev.ratchet.store.layer.Section;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;

/** A layer's file. Any read gives what was written, or reports damage. */
final class LayerParser implements Parser {
  private static final int ROWS = 40;

  private final Path file = Files.createTempFile("fuzz", ".layer");
  private final byte[] sample;

  LayerParser() throws IOException {
    file.toFile().deleteOnExit();
    Files.delete(file);
    try (LayerWriter writer = new LayerWriter(file)) {
      for (int id = 1; id <= ROWS; id++) {
        writer.row(id, row(id));
      }
      writer.section("keys");
      for (int id = 1; id <= ROWS; id++) {
        writer.key(Keys.number(id), Long.BYTES, row(id));
      }
      writer.finish(new byte[0]);
    }
    sample = Files.readAllBytes(file);
  }

  private static byte[] row(long id) {
    EntryState state = new EntryState();
    state.load("cn", Parser.utf8("name " + id * id));
    return StateCodec.encode(state);
  }

  @Override
  public List<byte[]> samples() {
    return List.of(sample);
  }

  /** An input counts as accepted if it opens. */
  @Override
  public boolean accepts(byte[] input) throws IOException {
    Files.delete(file);
    Files.write(file, input);
    try (LayerFile layer = LayerFile.open(file)) {
      require(passesVerification() == Arrays.equals(input, sample), "a verification is wrong");
      readAll(layer);
      return true;
    } catch (DamagedLayerException e) {
      return false;
    } catch (UncheckedIOException e) {
      require(e.getCause() instanceof DamagedLayerException, "damage is not reported as such");
      return true;
    }
  }

  private boolean passesVerification() throws IOException {
    try {
      LayerFile.verify(file);
      return true;
    } catch (DamagedLayerException e) {
      return false;
    }
  }

  private static void readAll(LayerFile layer) {
    Section section = layer.section("keys");
    KeyCursor keys = section.from(new byte[0]);
    for (int id = 1; id <= ROWS; id++) {
      require(Arrays.equals(layer.row(id), row(id)), "a row is wrong");
      require(section.mayHold(Keys.number(id), 0, Long.BYTES), "a filter hides a key");
      require(keys.next() && Keys.lastNumber(keys.key()) == id, "a key is wrong");
      require(Arrays.equals(keys.value(), row(id)), "a value is wrong");
    }
  }
}
