package dev.ratchet.directory.upkeep;

import static dev.ratchet.directory.fixture.Fixture.modify;
import static dev.ratchet.directory.fixture.Fixture.set;
import static org.assertj.core.api.Assertions.assertThat;

import dev.ratchet.directory.fixture.Fixture;
import dev.ratchet.directory.fixture.Transfers;
import dev.ratchet.directory.index.Postings;
import dev.ratchet.directory.recycle.Tombstones;
import dev.ratchet.directory.search.Cursor;
import dev.ratchet.directory.search.Scope;
import dev.ratchet.model.ByteWriter;
import dev.ratchet.state.EntryState;
import dev.ratchet.state.StateCodec;
import dev.ratchet.state.change.EntryId;
import dev.ratchet.state.change.Op;
import dev.ratchet.store.BaseTables;
import dev.ratchet.store.Database;
import dev.ratchet.store.Family;
import dev.ratchet.store.Ids;
import dev.ratchet.store.IndexedValue;
import dev.ratchet.store.KeyValueBatch;
import dev.ratchet.store.Keys;
import dev.ratchet.store.Progress;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The store's files pass between this release and those that know no layers. */
class OlderStoresTest {
  private static final String ANN = "uid=ann,dc=x";

  @TempDir Path path;
  @AutoClose Fixture store;
  private long ann;
  private long bob;

  @BeforeEach
  void load() throws IOException {
    store = Fixture.of(path, ANN + "|mail=old@ward", "uid=bob,dc=x");
    store.directory.tidy();
    ann = store.id(ANN);
    bob = store.id("uid=bob,dc=x");
  }

  @Test
  void changesThatFormatThreeHadNotTidiedAreFoundAndFolded() throws IOException {
    applyAsFormatThree(modify(ann, set("mail", "new@ward")), new Op.Delete(bob, EntryId.BASE));

    // The first opening is lost in a crash.
    for (int opening = 0; opening < 3; opening++) {
      reopen();
      for (int i = 0; opening == 1 && i < 4; i++) {
        store.write(modify(EntryId.BASE));
        store.directory.flush();
        store.directory.upkeep().mergeLayers();
      }
      assertThat(store.search("(uSNChanged=1)")).as("opening %d", opening).containsExactly(ANN);
      assertThat(store.search("(mail=*ew@w*)")).as("opening %d", opening).containsExactly(ANN);
      assertThat(Tombstones.since(store.directory.published(), 0)).contains(bob);
      if (opening == 1) {
        store.directory.tidy();
        store.directory.flush();
      }
    }
    Cursor stale = store.cursor("dc=x", Scope.SUBTREE, "(|(mail=old@ward)(uid=bob))");
    assertThat(Fixture.drain(stale)).isEmpty();
    assertThat(stale.examined()).isZero();
  }

  @Test
  void anOlderReleaseStartsFromTheBaseAndLeavesTheLayersVoid() throws IOException {
    store.write(modify(ann, set("sn", "Folded")));
    store.directory.tidy();
    Op unfolded = modify(ann, set("mail", "new@ward"));
    store.write(unfolded);
    store.directory.flush();
    assertThat(baseUsn()).isOne();

    applyAsFormatThree(unfolded, modify(ann, set("cn", "Later")));
    reopen();
    assertThat(store.directory.appliedUsn()).isEqualTo(3);
    assertThat(store.search("(&(sn=folded)(mail=new@ward)(cn=later))")).containsExactly(ANN);
  }

  @Test
  void anUntidiedEntryIsNotTakenForDeletedWhereItsLayerIsMounted(@TempDir Path other)
      throws IOException {
    applyAsFormatThree(modify(ann, set("sn", "Untidied")));
    reopen();
    store.directory.checkpoint(other.resolve("copy"));
    store.write(Fixture.rename(ann, EntryId.BASE, "uid=bo"));
    for (int i = 0; i < 4; i++) {
      store.write(modify(bob));
      store.directory.tidy();
    }
    store.directory.upkeep().mergeLayers();
    try (Fixture copy = new Fixture(other.resolve("copy"), Fixture.SETTINGS)) {
      copy.apply(List.of(Fixture.change(5000, Fixture.add(Fixture.id(1), EntryId.BASE, "uid=bo"))));
      Transfers.mountAll(store.directory, copy.directory);
      assertThat(copy.directory.get(ann).conflicted()).isTrue();
    }
  }

  private BaseTables base() {
    return store.directory.published().store().database().base();
  }

  private long baseUsn() {
    return Keys.lastNumber(base().get(Family.META, Keys.Meta.PROGRESS.key()));
  }

  private void applyAsFormatThree(Op... ops) {
    long seconds = store.directory.published().nowSeconds();
    for (Op op : ops) {
      long usn = baseUsn() + 1;
      EntryState state = new EntryState();
      state.apply(op, Fixture.change(1000 + usn).stamp());
      state.arrived(usn, seconds);
      KeyValueBatch batch = new KeyValueBatch();
      batch.append(Family.ENTRIES, Keys.number(op.id()), StateCodec.encode(state));
      List<IndexedValue> values = new ArrayList<>();
      Postings.of(
          store.directory.published().catalog(),
          op.id(),
          state,
          key -> batch.put(Family.INDEX, key, Database.NONE),
          values::add);
      ByteWriter waiting =
          new ByteWriter()
              .list(
                  values,
                  (value, out) ->
                      out.varLong(value.index()).bytes(value.value()).varLong(value.id()));
      batch.put(Family.META, Keys.Meta.RECENT_VALUES.key(Keys.number(usn)), waiting.toArray());
      batch.put(
          Family.META,
          Keys.Meta.LOG.key(Keys.number(usn)),
          new ByteWriter().varLong(seconds).raw(Ids.encode(new long[] {op.id()})).toArray());
      batch.put(Family.META, Keys.Meta.PROGRESS.key(), new Progress(usn, 3).encode());
      base().write(batch);
    }
    base().flush();
  }

  private void reopen() throws IOException {
    store.close();
    store = new Fixture(path, Fixture.SETTINGS);
  }
}
