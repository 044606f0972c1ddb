package dev.ratchet.write;

import static dev.ratchet.write.fixture.WritableStore.ANN;
import static dev.ratchet.write.fixture.WritableStore.NURSES;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatNoException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assertions.assertTimeoutPreemptively;

import dev.ratchet.directory.entry.EndedMembers;
import dev.ratchet.directory.published.PublishedState;
import dev.ratchet.directory.published.TimedGroups;
import dev.ratchet.directory.recycle.Tombstone;
import dev.ratchet.state.GroupEnds;
import dev.ratchet.state.change.Op;
import dev.ratchet.write.fixture.WritableStore;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** No membership is ended for good by a time that is not the cluster's. */
class MemberExpiryTest {
  @TempDir Path folder;
  @AutoClose private WritableStore store;
  private EndedMembers groups;

  @BeforeEach
  void giveAnnAnEnd() throws Exception {
    store = new WritableStore(folder);
    PublishedState published = store.directory.published();
    groups = new EndedMembers(published, () -> Instant.ofEpochMilli(store.core.now));
    published.endMembershipsBy(groups);
    store.save(
        WritableStore.modify(
            NURSES, "add: ratchetMemberEnd|ratchetMemberEnd: 20300101000000Z " + ANN));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aFailingGroupIsReportedAndStopsNoOther(boolean nursesFail) {
    String team = "cn=team,o=h";
    store.save(
        "dn: %s|objectClass: groupOfNames|member: %s|ratchetMemberEnd: 20300101000000Z %2$s"
            .formatted(team, ANN));
    store.core.now = Instant.parse("2031-01-01T00:00:00Z").toEpochMilli();
    long failing = store.entry(nursesFail ? NURSES : team).id();
    store.directory.published().endMembershipsBy(new Failing(groups, failing));
    MemberExpiry expiry = new MemberExpiry(store.directory, store.writer, store.core);
    long checks = store.core.checks();

    assertThatThrownBy(expiry::run).hasRootCauseMessage("unreadable");
    assertTimeoutPreemptively(Duration.ofSeconds(30), () -> store.core.awaitCheck(checks + 1));
    assertThatThrownBy(expiry::run).hasRootCauseMessage("unreadable");

    store.directory.published().endMembershipsBy(groups);
    store.core.pass(60_000);
    assertThatNoException().isThrownBy(expiry::run);
  }

  @Test
  void aDeletedMemberKeepsItsEndUntilItIsPurged() {
    store.core.rollCall.complete(true);
    store.save(WritableStore.delete(ANN));
    store.core.now = Instant.parse("2040-01-01T00:00:00Z").toEpochMilli();
    assertThat(endsAfterTidying()).isOne();
    store.purge();
    assertThat(endsAfterTidying()).isZero();
  }

  @Test
  void anUndeleteFromAServerThatHadNotPurgedItBringsNoMembershipBack() {
    store.core.rollCall.complete(true);
    long ann = store.entry(ANN).id();
    store.save(WritableStore.delete(ANN));
    Tombstone kept = Tombstone.of(store.directory, ann);
    Op[] undelete =
        Stream.concat(kept.undeletion(kept.name()).stream(), kept.carried().stream())
            .toArray(Op[]::new);
    store.core.now = Instant.parse("2040-01-01T00:00:00Z").toEpochMilli();
    store.purge();
    assertThat(endsAfterTidying()).isZero();

    store.core.originate(undelete);

    assertThat(store.values(ANN, "memberOf")).isEmpty();
  }

  private int endsAfterTidying() {
    SpentEnds spent = new SpentEnds(store.writer, store.core, 0);
    for (int turn = 0; turn < 3; turn++) {
      spent.run(groups).join();
    }
    return groups.endsOf(store.entry(NURSES).id()).all().size();
  }

  private record Failing(TimedGroups groups, long id) implements TimedGroups {
    @Override
    public Set<Long> ids() {
      return groups.ids();
    }

    @Override
    public GroupEnds endsOf(long group) {
      if (group == id) {
        throw new IllegalStateException("unreadable");
      }
      return groups.endsOf(group);
    }

    @Override
    public long nowMillis() {
      return groups.nowMillis();
    }

    @Override
    public long version() {
      return groups.version();
    }
  }

  @Test
  void nothingIsLookedAtWhileTheTimeIsUnknown() {
    store.core.knowsTime = false;
    store.core.now = Instant.parse("2031-01-01T00:00:00Z").toEpochMilli();
    long reads = groups.reads();
    long checks = store.core.checks();

    new MemberExpiry(store.directory, store.writer, store.core).run();

    assertThat(groups.reads()).isEqualTo(reads);
    assertThat(store.core.checks()).isEqualTo(checks);
  }

  @Test
  void aWriteThatBeganByAFastClockIsRefused() {
    var nurses = store.entry(NURSES);
    var chore = new EndChore(EndChore.Step.ANNOUNCE, groups.endsOf(nurses.id()).all());

    assertThat(chore.start(nurses, store.writer).join().saved()).isFalse();
    assertThat(store.values(NURSES, "member")).contains(ANN);
  }
}
