package dev.ratchet.directory;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.ratchet.directory.fixture.Fixture;
import dev.ratchet.store.BaseTables;
import dev.ratchet.store.StoreCheck;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.rocksdb.RocksDBException;

/** A close can hang for good if it meets tables that are still being opened in the background. */
class QuickCloseTest {
  @Test
  void anOpenLeavesNoTableToTheBackground(@TempDir Path store) throws IOException {
    Fixture.load(store.resolve("entries"), "uid=ann,dc=x");
    List<Path> tables;
    try (var files = Files.list(store.resolve("entries"))) {
      tables = files.filter(StoreCheck::isTable).toList();
    }
    assertThat(tables).isNotEmpty();
    for (Path table : tables) {
      Files.delete(table);
    }

    assertThatThrownBy(() -> new BaseTables(store.resolve("entries"), false, 1 << 20, 1 << 20, 1))
        .isInstanceOf(RocksDBException.class);
  }
}
