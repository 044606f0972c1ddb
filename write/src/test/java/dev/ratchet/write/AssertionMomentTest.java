package dev.ratchet.write;

import static dev.ratchet.write.fixture.WritableStore.ANN;
import static dev.ratchet.write.fixture.WritableStore.BOB;
import static dev.ratchet.write.fixture.WritableStore.CAT;
import static dev.ratchet.write.fixture.WritableStore.modify;
import static dev.ratchet.write.fixture.WritableStore.rename;
import static org.assertj.core.api.Assertions.assertThat;

import com.unboundid.ldap.sdk.Filter;
import com.unboundid.ldap.sdk.ResultCode;
import dev.ratchet.directory.entry.Entry;
import dev.ratchet.schema.AttributeType;
import dev.ratchet.write.fixture.WritableStore;
import dev.ratchet.write.request.PermissiveGuard;
import dev.ratchet.write.request.WriteGuard;
import dev.ratchet.write.request.WriteOptions;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A write's assertion sees the entries that its values name in one state. */
class AssertionMomentTest {
  @Test
  void twoNamesThatWereNeverHeldTogetherFailIt(@TempDir Path folder) throws Exception {
    try (WritableStore store = new WritableStore(folder)) {
      store.save(
          modify(
              ANN, "add: manager|manager: %s|-|add: secretary|secretary: %s".formatted(BOB, CAT)));
      CompletableFuture<Void> between = new CompletableFuture<>();
      CompletableFuture<Void> renamed = new CompletableFuture<>();
      WriteGuard pausing =
          new PermissiveGuard() {
            @Override
            public boolean readable(Entry entry, AttributeType type) {
              if (type.name().equals("secretary")) {
                between.complete(null);
                renamed.join();
              }
              return true;
            }
          };
      Filter never =
          Filter.createANDFilter(
              Filter.createEqualityFilter("manager", BOB),
              Filter.createEqualityFilter("secretary", CAT.replace("=cat", "=kit")));
      var write = store.parse(modify(ANN, "replace: title|title: asserted"));
      WriteOptions options = new WriteOptions(never, false, false, false, false);
      var result =
          CompletableFuture.supplyAsync(() -> store.writer.write(write, options, pausing).join());

      between.join();
      try {
        store.save(rename(BOB, "uid=rob", null), rename(CAT, "uid=kit", null));
      } finally {
        renamed.complete(null);
      }
      assertThat(result.join().code()).isEqualTo(ResultCode.ASSERTION_FAILED);
    }
  }
}
