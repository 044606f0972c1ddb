package dev.ratchet.server;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ratchet.model.Change;
import dev.ratchet.model.RunId;
import dev.ratchet.model.Stamp;
import dev.ratchet.peer.trust.Keyring;
import dev.ratchet.replication.ledger.Ledger;
import dev.ratchet.replication.ledger.Marks;
import dev.ratchet.replication.record.Batch;
import dev.ratchet.replication.record.Control;
import dev.ratchet.replication.record.Control.Departure;
import dev.ratchet.replication.record.Placement;
import dev.ratchet.replication.record.ServerEntry;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

final class SecretHoldersTest {
  private static final RunId RUN = new RunId(1, 1);

  private final Keyring first = Keyring.found(UUID.randomUUID());
  private final Keyring second = first.stage(0, List.of("a:1", "b:1")).step().step();
  private Ledger ledger = Ledger.ofSummary(Optional.empty());

  @BeforeEach
  void join() {
    ledger.replay(new Batch(0, 0, List.of(), List.of(), List.of(), RUN));
    List.of("a", "b", "c").forEach(name -> publish(name + ":1", "key=" + name));
  }

  @Test
  void onlyANewSecretEndsTheDebtOfARemoval() {
    remove("c:1");
    readmit("c:1", first);

    assertThat(holders(first).removedWithSecret()).containsExactly("c:1");
    assertThat(holders(first.step().step()).removedWithSecret()).containsExactly("c:1");
    assertThat(holders(second).removedWithSecret()).isEmpty();
    assertThat(holders(Keyring.found(UUID.randomUUID())).removedWithSecret()).isEmpty();
  }

  @Test
  void aSecretThatTheOtherSideOfACutGaveToARemovedServerIsADebt() {
    Keyring rotated = first.step().step().step();
    remove("c:1");
    holders(rotated).noteOwn("c:1", this::mark);

    assertThat(holders(rotated).removedWithSecret()).containsExactly("c:1");
    readmit("c:1", rotated);
    assertThat(holders(rotated).removedWithSecret()).containsExactly("c:1");
  }

  @Test
  void aServerIsBehindUntilItSaysThatItHasTheNewSecret() {
    assertThat(holders(first).behind()).isEmpty();
    remove("c:1");
    holders(second).noteOwn("a:1", this::mark);
    assertThat(holders(second).behind()).containsExactly("b:1");
  }

  @Test
  void everyDiskOfAServerIsEntitledUntilItsRemoval() {
    publish("b:1", "key=new spare=kept");
    assertThat(holders(second).keysEntitledAt("b:1")).containsExactly("new", "kept", "b");

    remove("b:1");
    assertThat(holders(second).keysEntitledAt("b:1")).isEmpty();
    readmit("b:1", second);
    assertThat(holders(second).keysEntitledAt("b:1")).isEmpty();
    publish("b:1", "key=heir");
    assertThat(holders(second).keysEntitledAt("b:1")).containsExactly("heir");
  }

  @Test
  void aListedServerThatTheSecretDoesNotNameIsEntitledOnceItHasHeldIt() {
    assertThat(holders(second).keysEntitledAt("c:1")).isEmpty();
    holders(second).noteOwn("c:1", this::mark);
    assertThat(holders(second).keysEntitledAt("c:1")).containsExactly("c");
  }

  @Test
  void aRemovalDatesTheClonesThatNeedTheSecretAndARotationTheRevertsToo() {
    holders(first).noteReplacement("a:1", 100, this::mark);
    assertThat(holders(first).clonesNeedSecretBefore()).isZero();

    holders(second).noteReplacement("a:1", 200, this::mark);
    holders(second).noteOwn("a:1", this::mark);
    holders(second).noteReplacement("newcomer:1", 300, this::mark);
    assertThat(holders(second).clonesNeedSecretBefore()).isEqualTo(200);
    assertThat(holders(second).revertsNeedSecretBefore()).isZero();

    Keyring third = second.step().step().step();
    holders(third).noteReplacement("a:1", 400, this::mark);
    assertThat(holders(third).revertsNeedSecretBefore()).isEqualTo(400);
    assertThat(holders(third).highest()).isEqualTo(2);
  }

  @Test
  void aServerThatARemovalLeftOutIsPassedOverUntilItHoldsTheSecret() {
    assertThat(holders(first).passedOver()).isEmpty();
    assertThat(holders(first.step().step().step()).passedOver()).isEmpty();
    assertThat(holders(second).passedOver()).containsExactly("c:1");

    holders(second).noteOwn("c:1", this::mark);
    assertThat(holders(second).passedOver()).isEmpty();
  }

  @Test
  void soIsAnArchive() {
    holders(first).noteArchive("key", this::mark);
    List<String> archive = holders(first).archives();
    assertThat(archive).hasSize(1);
    assertThat(holders(first.stage(0, archive).step().step()).archives()).isEqualTo(archive);
    assertThat(holders(second).archives()).isEmpty();

    holders(second).noteArchive("key", this::mark);
    assertThat(holders(second).archives()).isEqualTo(archive);
  }

  private SecretHolders holders(Keyring held) {
    return new SecretHolders(ledger.roster(), held);
  }

  private void remove(String address) {
    append(new Departure(address, ledger.roster().removalVersion(address), true));
    holders(first).noteKnown(address, 1, this::mark);
  }

  private void readmit(String address, Keyring held) {
    append(new Departure(address, ledger.roster().version(address) + 1, false));
    holders(held).noteKnown(address, 0, this::mark);
  }

  private void publish(String address, String details) {
    long version = ledger.roster().version(address) + 1;
    UUID id = UUID.randomUUID();
    append(
        new ServerEntry(
            address, "", details, version, List.of(), id, "", 0, 0, false, Placement.NONE));
  }

  private void mark(String name, long value) {
    append(Marks.record(name, value));
  }

  /** Each record also passes through a summary, as at a restart. */
  private void append(Control record) {
    long usn = ledger.lastUsn();
    ledger.append(new Change(new Stamp(0, 0, RUN, usn + 1), usn, true, record.encode()));
    ledger = Ledger.ofSummary(Optional.of(ledger.summarize()));
  }
}
