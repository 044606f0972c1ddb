package dev.ratchet.reconcile.follow;

import static dev.ratchet.write.fixture.WritableStore.ANN;
import static java.nio.charset.StandardCharsets.UTF_8;

import dev.ratchet.reconcile.api.Following.Copies;
import dev.ratchet.reconcile.api.Undo.CopiedValues;
import dev.ratchet.reconcile.api.Undo.EntryCopy;
import dev.ratchet.reconcile.write.OperatorWrites;
import dev.ratchet.security.Security;
import dev.ratchet.security.hashing.SiteHelp;
import dev.ratchet.write.fixture.WritableStore;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Base64;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.io.TempDir;

/** A store that takes copies of Ann's entry. */
abstract class MirroredStore {
  WritableStore store;
  Security security;
  OperatorWrites writes;
  private List<CopiedValues> original;

  @BeforeEach
  void open(@TempDir Path folder) throws Exception {
    store = new WritableStore(folder);
    security = new Security(store.directory, store.writer, store.core, SiteHelp.NONE, null);
    writes = new OperatorWrites(security, security.operator(), () -> {});
    original =
        store.entry(ANN).writtenAttributes().stream()
            .map(each -> CopiedValues.of(each.attr().name(), each.values()))
            .toList();
  }

  @AfterEach
  void close() throws Exception {
    security.close();
    store.close();
  }

  /** As she was at first, with each "name: value" added and each "-name" left out. */
  EntryCopy ann(String... changes) {
    Map<String, List<byte[]>> values = new LinkedHashMap<>();
    for (CopiedValues each : original) {
      values.put(
          each.name(),
          new ArrayList<>(each.base64().stream().map(Base64.getDecoder()::decode).toList()));
    }
    for (String change : changes) {
      String[] parts = change.split(": ", 2);
      if (parts.length == 1) {
        values.remove(change.substring(1));
      } else {
        values.computeIfAbsent(parts[0], _ -> new ArrayList<>()).add(parts[1].getBytes(UTF_8));
      }
    }
    return new EntryCopy(
        store.entry(ANN).uuid().toString(),
        ANN,
        "",
        values.entrySet().stream()
            .map(each -> CopiedValues.of(each.getKey(), each.getValue()))
            .toList());
  }

  /** Returns the problem, if any. */
  String send(EntryCopy copy, boolean rechecked, boolean passwordUnseen) {
    List<String> it = List.of(copy.uuid());
    Copies copies =
        new Copies(
            "",
            List.of(),
            List.of(copy),
            rechecked ? it : List.of(),
            passwordUnseen ? it : List.of());
    return new Mirror(store.directory, writes).apply(copies).getFirst().outcome().problem();
  }

  String send(EntryCopy copy) {
    return send(copy, false, false);
  }
}
