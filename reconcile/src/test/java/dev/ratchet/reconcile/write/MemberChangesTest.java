package dev.ratchet.reconcile.write;

import static dev.ratchet.write.fixture.WritableStore.ANN;
import static dev.ratchet.write.fixture.WritableStore.BOB;
import static dev.ratchet.write.fixture.WritableStore.CAT;
import static dev.ratchet.write.fixture.WritableStore.NURSES;
import static dev.ratchet.write.fixture.WritableStore.modify;
import static dev.ratchet.write.fixture.WritableStore.rename;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.ratchet.directory.entry.Entry;
import dev.ratchet.reconcile.api.Undo.CopiedValues;
import dev.ratchet.reconcile.api.Undo.EntryCopy;
import dev.ratchet.schema.Dn;
import dev.ratchet.write.fixture.WritableStore;
import dev.ratchet.write.request.Mod;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class MemberChangesTest {
  @Test
  void membersAreWrittenInStepsUnderTheNamesThatTheyHaveByThen(@TempDir Path folder)
      throws Exception {
    try (WritableStore store = new WritableStore(folder)) {
      store.save(modify(NURSES, "replace: member|member: " + ANN + "|member: " + CAT));
      Entry group = store.entry(NURSES);
      Entry bob = store.entry(BOB);
      List<String> uuids = List.of(store.entry(ANN).uuid().toString(), bob.uuid().toString());
      List<CopiedValues> values = List.of(CopiedValues.of("member", List.of(), uuids, List.of()));
      EntryCopy copy = new EntryCopy(group.uuid().toString(), NURSES, "", values);
      MemberChanges changes = new MemberChanges(copy, group, store.directory, _ -> true);
      store.save(rename(ANN, "uid=wed", null));
      store.save(rename(BOB, "uid=married", null));
      Dn married = store.directory.get(bob.id()).dn();

      Map<Long, Dn> names = new HashMap<>();
      assertThat(describe(changes.take(1, names))).containsExactly("ADD " + married);
      assertThat(names).isEqualTo(Map.of(bob.id(), married));
      assertThat(describe(changes.take(9, names))).containsExactly("DELETE " + CAT);
      assertThat(changes.isEmpty()).isTrue();
    }
  }

  private static List<String> describe(List<Mod> mods) {
    return mods.stream()
        .flatMap(mod -> mod.values().stream().map(dn -> mod.kind() + " " + new String(dn, UTF_8)))
        .toList();
  }
}
