package dev.ratchet.reconcile.follow;

import static dev.ratchet.write.fixture.WritableStore.ANN;
import static dev.ratchet.write.fixture.WritableStore.BOB;
import static dev.ratchet.write.fixture.WritableStore.CAT;
import static org.assertj.core.api.Assertions.assertThat;

import dev.ratchet.reconcile.api.Following.Changes;
import dev.ratchet.reconcile.api.Following.Position;
import dev.ratchet.reconcile.api.Following.Referrer;
import dev.ratchet.write.fixture.WritableStore;
import org.junit.jupiter.api.Test;

class ClusterChangesTest extends MirroredStore {
  @Test
  void writesAndDeletesAreNamedOnceAndOnlyWithinOneRun() {
    Position start = ClusterChanges.since(Position.NONE, store.directory, "run").until();
    String cat = store.entry(CAT).uuid().toString();
    store.save(WritableStore.modify(BOB, "add: title|title: early"), WritableStore.delete(CAT));

    Changes changes = ClusterChanges.since(start, store.directory, "run");

    assertThat(changes.whole()).isTrue();
    assertThat(changes.written()).map(Referrer::dn).contains(BOB).doesNotContain(ANN);
    assertThat(changes.others()).contains(cat);
    assertThat(ClusterChanges.since(changes.until(), store.directory, "run").written()).isEmpty();
    assertThat(ClusterChanges.since(start, store.directory, "next run").whole()).isFalse();
  }
}
