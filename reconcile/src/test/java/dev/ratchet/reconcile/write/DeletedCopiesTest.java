package dev.ratchet.reconcile.write;

import static dev.ratchet.write.fixture.WritableStore.BOB;
import static dev.ratchet.write.fixture.WritableStore.delete;
import static org.assertj.core.api.Assertions.assertThat;

import dev.ratchet.directory.entry.Entry;
import dev.ratchet.directory.recycle.RecycleBin.Item;
import dev.ratchet.reconcile.api.Undo.EntryCopy;
import dev.ratchet.state.change.Op;
import dev.ratchet.write.fixture.WritableStore;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DeletedCopiesTest {
  /** Release 0.4.0 did not mark a conflict's loser as it deleted it. */
  @Test
  void aCopyThatHadLostItsNameComesBackAsALoser(@TempDir Path folder) throws Exception {
    try (WritableStore store = new WritableStore(folder)) {
      Entry bob = store.entry(BOB);
      store.save(delete(BOB));
      String marked = "uid=bob CNF:" + bob.uuid() + ",ou=icu,o=h";

      long named = bob.nameStamp().timeMillis();
      EntryCopy copy =
          new EntryCopy(bob.id(), bob.uuid().toString(), marked, "", List.of(), 0, named);
      assertThat(new DeletedCopies(store.directory, List.of(copy)).kept(copy).dn())
          .hasToString(marked);

      EntryCopy ofUnknownAge = new EntryCopy(copy.uuid(), marked, "", List.of());
      assertThat(new DeletedCopies(store.directory, List.of(copy)).kept(ofUnknownAge).dn())
          .hasToString(marked);

      EntryCopy settledSince =
          new EntryCopy(bob.id(), copy.uuid(), marked, "", List.of(), 0, named - 1);
      assertThat(new DeletedCopies(store.directory, List.of(copy)).kept(settledSince).dn())
          .hasToString(BOB);
    }
  }

  /** Release 0.4.0 added an entry again under a new key, and kept its first tombstone. */
  @Test
  void ofTwoTombstonesWithOneUuidTheNewerCounts(@TempDir Path folder) throws Exception {
    try (WritableStore store = new WritableStore(folder)) {
      Entry first = store.entry(BOB);
      long secondId = first.id() + 1_000_000;
      store.save(delete(BOB));
      store.core.pass(5000);
      store.core.originate(new Op.Add(secondId, first.uuid(), first.name(), List.of()));
      store.core.originate(new Op.Delete(secondId, first.parentId()));

      EntryCopy copy =
          new EntryCopy(first.id(), first.uuid().toString(), BOB, "", List.of(), 0, null);
      assertThat(new DeletedCopies(store.directory, List.of(copy)).kept(copy).id())
          .isEqualTo(secondId);
    }
  }

  @Test
  void anEntryThatIsDeletedAfterTheBinWasReadIsFound(@TempDir Path folder) throws Exception {
    try (WritableStore store = new WritableStore(folder)) {
      Entry bob = store.entry(BOB);
      EntryCopy copy = new EntryCopy(bob.uuid().toString(), BOB, "", List.of());
      DeletedCopies deleted = new DeletedCopies(store.directory, List.of(copy));
      assertThat(deleted.kept(copy)).isNull();

      store.save(delete(BOB));
      assertThat(deleted.kept(copy)).extracting(Item::id).isEqualTo(bob.id());
    }
  }
}
