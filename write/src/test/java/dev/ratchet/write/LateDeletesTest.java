package dev.ratchet.write;

import static dev.ratchet.write.fixture.WritableStore.ANN;
import static dev.ratchet.write.fixture.WritableStore.BOB;
import static dev.ratchet.write.fixture.WritableStore.CAT;
import static dev.ratchet.write.fixture.WritableStore.NURSES;
import static dev.ratchet.write.fixture.WritableStore.delete;
import static dev.ratchet.write.fixture.WritableStore.modify;
import static org.assertj.core.api.Assertions.assertThat;

import com.unboundid.ldap.sdk.LDAPException;
import com.unboundid.ldap.sdk.ResultCode;
import dev.ratchet.directory.entry.Entry;
import dev.ratchet.write.fixture.WritableStore;
import dev.ratchet.write.request.PermissiveGuard;
import dev.ratchet.write.request.WriteGuard;
import dev.ratchet.write.request.WriteOptions;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** A delete that has waited through a stall destroys nothing newer. */
class LateDeletesTest extends StallingServer {
  @Test
  void aDeleteDestroysNoNewerWrite() {
    there.core.pass(STALL_MILLIS / 2);
    there.save(
        modify(CAT, "replace: title|title: newer"), modify(NURSES, "add: member|member: " + BOB));
    stall();
    assertThat(List.of(CAT, BOB, NURSES))
        .allMatch(dn -> late(delete(dn)).equals(ResultCode.UNAVAILABLE));
    var tree = here.start(delete("ou=lab,o=h"), TREE_DELETE.forRequester(patient()));
    assertThat(tree.join().code()).isEqualTo(ResultCode.UNAVAILABLE);

    assertThat(late(modify(ANN, "replace: title|title: own"))).isEqualTo(ResultCode.SUCCESS);
    assertThat(late(delete(ANN))).isEqualTo(ResultCode.SUCCESS);
  }

  @Test
  void norDoesOneOfATreeThatIsTooLargeToList() {
    here.core.hold();
    var adds =
        IntStream.rangeClosed(0, Deletes.MAX_ENTRIES_PER_CHANGE)
            .mapToObj(i -> here.start(WritableStore.unit("ou=" + i + ",ou=lab,o=h")))
            .toList();
    here.core.release();
    assertThat(adds).allMatch(add -> add.join().saved());
    there.core.pull(here.core);
    there.save(modify(CAT, "replace: title|title: newer"));
    sentNanos = here.writer.pauses().nanos();
    stall();

    var tree = here.start(delete("ou=lab,o=h"), TREE_DELETE.forRequester(patient()));

    assertThat(tree.join().code()).isEqualTo(ResultCode.UNAVAILABLE);
  }

  @Test
  void aGroupIsNotDeletedAfterANewerRemovalOfAMember() {
    there.save(modify(NURSES, "add: member|member: " + BOB));
    there.core.pass(STALL_MILLIS / 2);
    there.save(modify(NURSES, "delete: member|member: " + BOB));
    stall();
    assertThat(late(delete(NURSES))).isEqualTo(ResultCode.UNAVAILABLE);
  }

  @Test
  void aFurtherWriteToTheGroupDoesNotHideThatRemoval() {
    there.save(modify(NURSES, "add: member|member: " + BOB));
    there.core.pass(STALL_MILLIS / 2);
    there.save(modify(NURSES, "delete: member|member: " + BOB));
    stall();
    here.core.pass(1000);
    assertThat(late(modify(NURSES, "add: description|description: own")))
        .isEqualTo(ResultCode.SUCCESS);
    assertThat(late(delete(NURSES))).isEqualTo(ResultCode.UNAVAILABLE);
  }

  @Test
  void aClientsOwnRemovalOfAMemberStopsNoDelete() {
    here.save(modify(NURSES, "add: member|member: " + BOB));
    stall();
    assertThat(late(modify(NURSES, "delete: member|member: " + BOB))).isEqualTo(ResultCode.SUCCESS);
    assertThat(late(delete(NURSES))).isEqualTo(ResultCode.SUCCESS);
  }

  @Test
  void aNewerWriteCountsThoughItKeptItsVersion() throws Exception {
    there.core.pass(STALL_MILLIS / 2);
    assertThat(keepingVersion(there, ANN, WriteOptions.NONE)).isEqualTo(ResultCode.SUCCESS);
    stall();
    WriteOptions late = WriteOptions.NONE.forRequester(patient());
    assertThat(late(delete(ANN))).isEqualTo(ResultCode.UNAVAILABLE);
    assertThat(keepingVersion(here, ANN, late)).isEqualTo(ResultCode.UNAVAILABLE);

    assertThat(keepingVersion(here, BOB, late)).isEqualTo(ResultCode.SUCCESS);
    assertThat(keepingVersion(here, BOB, late)).isEqualTo(ResultCode.SUCCESS);
    assertThat(late(delete(BOB))).isEqualTo(ResultCode.SUCCESS);
  }

  /** A write whose version does not count time, as that of a lockout or a lift does not. */
  private static ResultCode keepingVersion(WritableStore store, String dn, WriteOptions options)
      throws LDAPException {
    WriteGuard guard =
        new PermissiveGuard() {
          @Override
          public long version(@Nullable Entry current, long seen, long timeMillis) {
            return seen + 1;
          }
        };
    var write = store.parse(modify(dn, "replace: title|title: " + store.core.now));
    store.core.pass(1);
    return store.writer.write(write, options, guard).join().code();
  }
}
