package dev.ratchet.write;

import static dev.ratchet.write.fixture.WritableStore.BOB;
import static dev.ratchet.write.fixture.WritableStore.modify;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import com.unboundid.ldap.sdk.Filter;
import dev.ratchet.directory.tree.EarlyForgetting;
import dev.ratchet.state.change.Edit;
import dev.ratchet.state.change.Op;
import dev.ratchet.state.change.Removals;
import dev.ratchet.write.fixture.TwoStores;
import dev.ratchet.write.request.WriteOptions;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** When an attribute forgets its removed values, and what must outlast that. */
class ForgettingTest extends TwoStores {
  private static final int ROOM = EntrySize.MAX_BYTES / Removals.BYTES_EACH;

  @Test
  void aDepartedServerIsWaitedForUntilRemovalsTakeHalfOfTheRoom() {
    east.core.hasExpiredClone = true;
    east.core.rollCall.complete(true);
    save(west, modify(BOB, "add: mail|mail: west@h"));
    remember(ROOM / 2 - 1000);
    save(east, modify(BOB, "add: mail|mail: a@h"), modify(BOB, "add: mail|mail: b@h"));
    assertMerged("west@h", "a@h", "b@h");
    assertThat(EarlyForgetting.all(west.directory.published().store())).isEmpty();

    remember(ROOM / 2);
    save(east, modify(BOB, "add: mail|mail: c@h"), modify(BOB, "add: mail|mail: d@h"));
    save(east, modify(BOB, "replace: title|title: any"));
    assertThat(east.entry(BOB).storedBytes()).isLessThan(2000);
    assertMerged("west@h", "a@h", "b@h", "c@h", "d@h");
    west.directory.tidy();
    assertThat(EarlyForgetting.all(west.directory.published().store()))
        .extracting(EarlyForgetting::entry, EarlyForgetting::attribute)
        .containsExactly(tuple(west.entry(BOB).id(), "mail"));

    save(west, modify(BOB, "replace: mail|mail: only@h"));
    assertThat(EarlyForgetting.all(west.directory.published().store())).isEmpty();
  }

  @Test
  void whileAServerIsAwayNewValuesAreTakenUntilTheEntryIsFull() {
    remember(ROOM - 1000);
    save(east, modify(BOB, "add: mail|mail: leaked@h"));
    remember(ROOM);
    save(east, modify(BOB, "delete: mail|mail: leaked@h"));
    assertThat(east.code(modify(BOB, "add: mail|mail: new@h"))).isEqualTo(11);

    east.core.rollCall.complete(true);
    save(east, modify(BOB, "add: mail|mail: new@h"));
    assertMerged("new@h");
    assertThat(EarlyForgetting.all(west.directory.published().store())).isEmpty();
  }

  @Test
  void aConditionalWriteOutlastsASecondServersForgetting() {
    east.core.rollCall.complete(true);
    west.core.rollCall.complete(true);
    remember(Forgetting.FROM_REMOVALS + 1);
    originate(new Edit.Value("mail", "old@h".getBytes(StandardCharsets.UTF_8), true));
    exchange();

    save(east, modify(BOB, "replace: title|title: east"));
    passOnBoth(1000);
    var ifHeld = new WriteOptions(Filter.equals("mail", "old@h"), false, false, false, false);
    String swap = modify(BOB, "delete: mail|mail: old@h|-|add: mail|mail: new@h");
    assertThat(east.start(swap, ifHeld.needingOwner()).join().saved()).isTrue();
    save(west, modify(BOB, "replace: telephoneNumber|telephoneNumber: 123"));
    assertMerged("new@h");
  }

  private void remember(int removals) {
    List<Long> hashes = LongStream.range(0, removals).map(n -> n + 100).boxed().toList();
    passOnBoth(1000);
    originate(new Edit.Condense("mail", Removals.of(hashes, east.core.timeMillis())));
  }

  private void originate(Edit edit) {
    passOnBoth(1000);
    east.core.originate(new Op.Modify(east.entry(BOB).id(), List.of(edit)));
  }

  private void assertMerged(String... values) {
    exchange();
    assertThat(east.values(BOB, "mail")).containsExactlyInAnyOrder(values);
    assertThat(west.values(BOB, "mail")).containsExactlyInAnyOrder(values);
  }
}
