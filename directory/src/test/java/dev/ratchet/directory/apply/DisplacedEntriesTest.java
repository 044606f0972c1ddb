package dev.ratchet.directory.apply;

import static dev.ratchet.directory.fixture.Fixture.add;
import static dev.ratchet.directory.fixture.Fixture.change;
import static dev.ratchet.directory.fixture.Fixture.rename;
import static org.assertj.core.api.Assertions.assertThat;

import dev.ratchet.directory.fixture.Fixture;
import dev.ratchet.model.Change;
import dev.ratchet.state.EntryState;
import dev.ratchet.state.StateCodec;
import dev.ratchet.state.change.EntryId;
import dev.ratchet.state.change.Op;
import dev.ratchet.state.change.Payload;
import dev.ratchet.store.Family;
import dev.ratchet.store.KeyValueBatch;
import dev.ratchet.store.Keys;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A poll returns each entry that a conflict has given another name, or its own again. */
class DisplacedEntriesTest {
  private static final String ANN = "cn=ann,ou=a,dc=x";
  private static final String GROUP = "cn=g,dc=x";
  private static final String LOST = "cn=LostAndFound,dc=x";
  private static final long RIVAL = Fixture.id(1);

  @TempDir Path temp;
  @AutoClose Fixture store;
  long unit;

  @BeforeEach
  void start() throws IOException {
    store =
        Fixture.of(temp.resolve("store"), "ou=a,dc=x", "ou=b,dc=x", ANN, GROUP + "|member=" + ANN);
    unit = store.id("ou=a,dc=x");
  }

  @Test
  void aLoserIsDatedWhenItLosesItsNameAndWhenItGetsItBack() {
    assertThat(pollAfter(add(RIVAL, unit, "cn=ann"))).anyMatch(dn -> dn.contains("CNF:"));
    assertThat(pollAfter(new Op.Delete(RIVAL))).contains(ANN);
  }

  @Test
  void anOrphanAndLostAndFoundAreDated() throws IOException {
    assertThat(pollAfter(new Op.Delete(unit))).contains(LOST, "cn=ann," + LOST);
    store.directory.close();
    store = new Fixture(temp.resolve("store"), Fixture.SETTINGS);
    assertThat(store.search("(uSNChanged>=1)")).contains(LOST, "cn=ann," + LOST);
    assertThat(pollAfter(add(RIVAL, EntryId.BASE, "cn=other"))).containsExactly("cn=other,dc=x");
  }

  @Test
  void theEntryThatCutsACycleIsDatedAtItsStartAndItsEnd() {
    long other = store.id("ou=b,dc=x");
    store.write(rename(unit, other, "ou=a"));
    assertThat(pollAfter(rename(other, unit, "ou=b"))).contains("ou=a," + LOST);
    assertThat(pollAfter(rename(other, EntryId.BASE, "ou=b"))).contains("ou=a,ou=b,dc=x");
  }

  @Test
  void aConflictWithinOneBatchDatesItsLoserAndItsGroups() {
    store.apply(
        List.of(change(2000, add(RIVAL, unit, "cn=ann")), change(2001, new Op.Delete(RIVAL))));
    assertThat(store.search("(uSNChanged>=2)")).containsExactlyInAnyOrder(ANN, GROUP);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aUnitThatWasMovedIntoAHiddenTreeIsDatedWithItsChildrenOnceItShows(boolean replayed) {
    long top = store.id("ou=b,dc=x");
    Change hiding = change(2000, new Op.HideTree(top, EntryId.BASE, 0));
    List<Change> changes =
        List.of(
            hiding,
            change(1999, rename(unit, top, "ou=a")),
            change(2001, new Op.Delete(top, EntryId.BASE, hiding.stamp())));
    if (replayed) {
      store.apply(changes);
    } else {
      changes.forEach(change -> store.apply(List.of(change)));
    }
    assertThat(store.search("(uSNChanged>=3)"))
        .contains("ou=a," + LOST, "cn=ann,ou=a," + LOST, GROUP);
  }

  @Test
  void whatATreeDeleteLeavesIsDatedThoughACrashLeftItsEndHalfStored(@TempDir Path path)
      throws IOException {
    List<Change> end;
    try (Fixture first = Fixture.of(path, "ou=a,dc=x", "cn=ann,ou=a,dc=x", "ou=b,dc=x")) {
      long top = first.id("ou=b,dc=x");
      Change hiding = change(2000, new Op.HideTree(top, EntryId.BASE, 0));
      first.apply(List.of(change(1999, rename(first.id("ou=a,dc=x"), top, "ou=a")), hiding));
      end = List.of(change(2001, new Op.Delete(top, EntryId.BASE, hiding.stamp())));
      // A bulk round of format 3 wrote the entries' records before its USN.
      first.directory.tidy();
      EntryState deleted = new EntryState();
      deleted.apply(Payload.decode(end.getFirst().payload()).getFirst(), end.getFirst().stamp());
      KeyValueBatch half = new KeyValueBatch();
      half.append(Family.ENTRIES, Keys.number(top), StateCodec.encode(deleted));
      half.put(Family.META, Keys.Meta.REACHED.key(), Keys.number(3));
      first.directory.published().write(half);
      first.directory.flush();
    }
    try (Fixture again = new Fixture(path, Fixture.SETTINGS)) {
      again.apply(end);
      assertThat(again.search("(uSNChanged>=3)")).contains("cn=ann,ou=a," + LOST);
    }
  }

  private List<String> pollAfter(Op op) {
    store.write(op);
    return store.search("(uSNChanged>=" + store.directory.appliedUsn() + ")");
  }
}
