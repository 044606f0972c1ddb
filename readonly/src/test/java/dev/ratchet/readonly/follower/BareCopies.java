package dev.ratchet.readonly.follower;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.ratchet.directory.load.Loader;
import dev.ratchet.disk.Folder;
import dev.ratchet.schema.Dn;
import dev.ratchet.schema.Schema;
import java.io.IOException;
import java.util.List;
import java.util.Map;

/** Makes the entries of a copy that has only its base. */
final class BareCopies {
  private BareCopies() {}

  static void load(Folder folder) throws IOException {
    Schema schema = Schema.standard();
    try (Loader loader = Loader.create(Copy.entriesOf(folder), Dn.of("o=h"), schema, 1)) {
      loader.add(
          Dn.of("o=h"),
          Map.of(schema.attr("objectClass"), values("organization"), schema.attr("o"), values("h")),
          1);
      assertThat(loader.finish(schema).problems()).isEmpty();
    }
  }

  static List<byte[]> values(String text) {
    return List.of(text.getBytes(UTF_8));
  }
}
