package dev.ratchet.reference.route;

import dev.ratchet.history.HistoryStore;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;

/** A history for each server, which lasts as long as its route. */
final class KeptHistories {
  private final Path scratch;
  private final Map<String, HistoryStore> stores = new HashMap<>();

  KeptHistories(Path scratch) {
    this.scratch = scratch;
  }

  HistoryStore of(Sight sight) throws IOException {
    if (!stores.containsKey(sight.name())) {
      stores.put(sight.name(), new HistoryStore(Files.createTempDirectory(scratch, "history")));
    }
    return stores.get(sight.name());
  }

  void close() {
    for (HistoryStore store : stores.values()) {
      try {
        store.close();
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }
  }
}
