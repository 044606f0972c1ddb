package dev.ratchet.admin;

import static dev.ratchet.directory.write.fixture.WritableStore.ADMIN;
import static dev.ratchet.directory.write.fixture.WritableStore.ANN;
import static dev.ratchet.directory.write.fixture.WritableStore.person;
import static dev.ratchet.directory.write.fixture.WritableStore.rename;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.ratchet.admin.api.Following.Copies;
import dev.ratchet.admin.api.Undo.EntryCopy;
import dev.ratchet.directory.request.Requester;
import dev.ratchet.directory.write.fixture.WritableStore;
import dev.ratchet.schema.Dn;
import dev.ratchet.security.Caller;
import dev.ratchet.security.Security;
import dev.ratchet.security.SiteHelp;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class MirroredEntryTest {
  @Test
  void aWriteSparesAnEntryThatTakesTheNameMeanwhile(@TempDir Path folder) throws Exception {
    try (WritableStore store = new WritableStore(folder);
        Security security =
            new Security(store.directory, store.writer, store.core, SiteHelp.NONE, null)) {
      Caller admin = security.bind(ADMIN, "pw".getBytes(UTF_8), "127.0.0.1").join().caller();
      CompletableFuture<Void> resolved = new CompletableFuture<>();
      CompletableFuture<Void> replaced = new CompletableFuture<>();
      Requester slow =
          new Requester() {
            @Override
            public void requireWaiting() {}

            @Override
            public void hold(int entryBytes) {
              resolved.complete(null);
              replaced.join();
            }
          };
      Mirror mirror = new Mirror(store.directory, new OperatorWrites(security, admin, slow));
      EntryCopy deletion = new EntryCopy(store.entry(ANN).uuid().toString(), "", "", List.of());
      var results =
          CompletableFuture.supplyAsync(
              () -> mirror.apply(new Copies("", List.of(), List.of(deletion))));
      resolved.join();
      store.save(rename(ANN, "uid=wed", null), person(ANN));
      replaced.complete(null);

      assertThat(results.join().getFirst().outcome().problem()).contains("renamed");
      assertThat(store.directory.get(Dn.of(ANN))).isNotNull();
    }
  }
}
