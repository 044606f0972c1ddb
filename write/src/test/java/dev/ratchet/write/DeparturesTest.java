package dev.ratchet.write;

import static dev.ratchet.write.fixture.WritableStore.ANN;
import static dev.ratchet.write.fixture.WritableStore.BOB;
import static dev.ratchet.write.fixture.WritableStore.CAT;
import static dev.ratchet.write.fixture.WritableStore.NURSES;
import static dev.ratchet.write.fixture.WritableStore.delete;
import static dev.ratchet.write.fixture.WritableStore.modify;
import static dev.ratchet.write.fixture.WritableStore.person;
import static dev.ratchet.write.fixture.WritableStore.rename;
import static org.assertj.core.api.Assertions.assertThat;

import com.unboundid.ldap.sdk.LDAPException;
import com.unboundid.ldap.sdk.ResultCode;
import dev.ratchet.write.fixture.WritableStore;
import dev.ratchet.write.request.Requester;
import dev.ratchet.write.request.WriteOptions;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** A write that has waited through a stall leaves for the owner only if it has no rival. */
class DeparturesTest extends StallingServer {
  private static final String SWAP = "delete: sn|sn: One|-|add: sn|sn: Two";

  @Test
  void oneWithNoRivalLeaves() throws Exception {
    there.save(modify(BOB, "replace: sn|sn: apart"));
    stall();
    assertThat(mayLeave(modify(ANN, SWAP))).isTrue();
    assertThat(mayLeave(person("uid=eve,ou=icu,o=h"))).isTrue();
    assertThat(mayLeave(delete(CAT))).isTrue();
  }

  @Test
  void aValueThatWasSetAgainIsNotSwapped() throws Exception {
    there.save(modify(ANN, "replace: sn|sn: One"));
    stall();
    assertThat(mayLeave(modify(ANN, SWAP))).isFalse();
    assertThat(mayLeave(delete(ANN))).isFalse();
  }

  @Test
  void noneLeavesForANameThatHasChangedHands() throws Exception {
    String temp = "uid=temp,ou=icu,o=h";
    there.save(delete(BOB), person(BOB), person(temp), delete(temp));
    stall();
    for (String write :
        List.of(
            modify(BOB, SWAP),
            person(temp),
            modify(ANN, "add: manager|manager: " + BOB),
            modify(NURSES, "add: member|member: " + BOB),
            rename(CAT, "uid=temp", "ou=icu,o=h"))) {
      assertThat(mayLeave(write)).as(write).isFalse();
    }
  }

  @Test
  void aTreeDeleteHasEveryChangeForARival() throws Exception {
    there.save(modify(CAT, "replace: title|title: newer"));
    stall();
    assertThat(mayLeave(delete("ou=lab,o=h"), TREE_DELETE)).isFalse();
  }

  @Test
  void noneLeavesIfASiteIsOutOfReach() throws Exception {
    here.core.caughtUp = CompletableFuture.completedFuture(false);
    stall();
    assertThat(mayLeave(modify(ANN, SWAP))).isFalse();
  }

  @Test
  void ofTwoOnDifferentConnectionsOneIsRefused() throws Exception {
    stall();
    assertThat(mayLeave(modify(ANN, SWAP))).isTrue();
    assertThat(mayLeave(modify(ANN, SWAP))).isTrue();
    connection = new Object();
    assertThat(mayLeave(modify(ANN, SWAP))).isFalse();
    assertThat(late(modify(ANN, "replace: sn|sn: sent first"))).isEqualTo(ResultCode.UNAVAILABLE);
  }

  @Test
  void whatTheOwnerMadeForTheSameConnectionIsNoRival() throws Exception {
    saveAtOwner(modify(ANN, "replace: sn|sn: One"), here);
    stall();
    assertThat(mayLeave(modify(ANN, SWAP))).isTrue();
    assertThat(late(modify(ANN, "replace: sn|sn: next"))).isEqualTo(ResultCode.SUCCESS);
  }

  @Test
  void whatItMadeForAnotherConnectionOrServerIs() throws Exception {
    saveAtOwner(modify(ANN, "replace: sn|sn: One"), here);
    connection = new Object();
    here.writer.departures().forwardId(patient());
    saveAtOwner(modify(BOB, "replace: sn|sn: One"), there);
    saveAtOwner(modify(CAT, "replace: sn|sn: One"), there);
    stall();
    for (String dn : List.of(ANN, BOB, CAT)) {
      assertThat(mayLeave(modify(dn, SWAP))).as(dn).isFalse();
    }
  }

  private void saveAtOwner(String ldif, WritableStore sender) {
    long id = sender.writer.departures().forwardId(patient());
    Requester remote =
        new Requester() {
          @Override
          public void requireWaiting() {}

          @Override
          public long forwardId() {
            return id;
          }
        };
    WriteOptions options = WriteOptions.NONE.forRequester(remote).needingOwner();
    assertThat(there.start(ldif, options).join().saved()).isTrue();
  }

  private boolean mayLeave(String ldif) throws LDAPException {
    return mayLeave(ldif, WriteOptions.NONE);
  }

  private boolean mayLeave(String ldif, WriteOptions options) throws LDAPException {
    return here.writer
        .departures()
        .mayLeave(here.parse(ldif), options.forRequester(patient()), Runnable::run)
        .join();
  }
}
