package dev.ratchet.store;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ratchet.directory.fixture.Fixture;
import dev.ratchet.state.change.EntryId;
import dev.ratchet.state.change.Name;
import dev.ratchet.state.change.Op;
import dev.ratchet.state.change.Op.HeldName.Event;
import dev.ratchet.store.layer.LayerFile;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class TenureKeysTest {
  private static final byte[] INDEX = Keys.index(Keys.FORMER_NAME_INDEX);

  @Test
  void aLayerAnswersAsItsMemoryTableDidWithoutStoringThem(@TempDir Path path) throws IOException {
    try (Fixture store = Fixture.of(path)) {
      for (int i = 0; i < 9; i++) {
        Name name = new Name(EntryId.BASE, "cn=" + i % 5, "cn=" + i % 5);
        Event event = i % 4 == 0 ? Event.LOSS : Event.DELETE;
        store.write(
            new Op.HeldName(Fixture.id(i), name, i, event),
            new Op.HeldName(Fixture.id(i + 20), name, i, event));
      }
      Database database = store.directory.published().store().database();
      List<byte[]> keys = from(database, INDEX);
      List<String> unsealed = answers(database, keys);

      store.directory.flush();
      assertThat(answers(database, keys)).isEqualTo(unsealed);
      try (HeldLayers held = database.layers().hold(all -> all);
          LayerFile file = LayerFile.open(held.layers().getLast().file())) {
        var stored = file.section("#" + Keys.FORMER_NAME_INDEX).from(Database.NONE);
        assertThat(stored.next()).isTrue();
        assertThat(stored.key()).startsWith(TenureKeys.TAKEN);
      }
    }
  }

  private static List<String> answers(Database database, List<byte[]> keys) {
    List<byte[]> answers = new ArrayList<>();
    for (byte[] key : keys) {
      for (int length = INDEX.length; length <= key.length + 1; length++) {
        byte[] start = Arrays.copyOf(key, length);
        from(database, start).stream().limit(2).forEach(answers::add);
        from(database, Keys.after(start)).stream().limit(2).forEach(answers::add);
      }
      answers.add(database.lastIndexKey(Keys.termOf(key)));
    }
    return answers.stream().map(HexFormat.of()::formatHex).toList();
  }

  private static List<byte[]> from(Database database, byte[] start) {
    List<byte[]> keys = new ArrayList<>();
    database.scan(Family.INDEX, start, Keys.after(INDEX), at -> keys.add(at.key()));
    return keys;
  }
}
