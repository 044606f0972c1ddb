package dev.ratchet.directory.verify;

import static dev.ratchet.directory.fixture.Fixture.bytes;
import static dev.ratchet.directory.fixture.Fixture.member;
import static dev.ratchet.directory.fixture.Fixture.modify;
import static dev.ratchet.directory.fixture.Fixture.rename;
import static dev.ratchet.directory.fixture.Fixture.set;
import static org.assertj.core.api.Assertions.assertThat;

import dev.ratchet.directory.apply.NameKeys;
import dev.ratchet.directory.fixture.Fixture;
import dev.ratchet.directory.index.Grams;
import dev.ratchet.directory.published.PublishedState;
import dev.ratchet.state.RowSummaries;
import dev.ratchet.state.change.Edit;
import dev.ratchet.state.change.EntryId;
import dev.ratchet.state.change.MemberKind;
import dev.ratchet.state.change.Op;
import dev.ratchet.store.CachedStore;
import dev.ratchet.store.Database;
import dev.ratchet.store.Family;
import dev.ratchet.store.IndexedValue;
import dev.ratchet.store.KeyValueBatch;
import dev.ratchet.store.Keys;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Servers with equal records differ if one shows its clients something else. */
class DerivedStateTest {
  private static final String ANN = "cn=ann,ou=a,dc=x";
  private static final String GROUP = "cn=g,dc=x";

  @AutoClose Fixture sound;
  @AutoClose Fixture faulty;
  private PublishedState published;
  private long unit;
  private long ann;
  private long group;

  @BeforeEach
  void load(@TempDir Path path) throws IOException {
    sound =
        Fixture.of(
            path.resolve("sound"),
            "ou=a,dc=x",
            ANN + "|mail=old",
            GROUP + "|objectClass=groupOfNames|member=ou=a,dc=x");
    sound.directory.checkpoint(path.resolve("faulty"));
    faulty = new Fixture(path.resolve("faulty"), Fixture.SETTINGS);
    published = faulty.directory.published();
    unit = sound.id("ou=a,dc=x");
    ann = sound.id(ANN);
    group = sound.id(GROUP);
  }

  @Test
  void aParentThatIsRememberedUnderItsOldName() {
    assertThat(faulty.get(ANN)).isNotNull();
    sound.write(rename(unit, EntryId.BASE, "ou=b"));
    published.write(recordAndName(unit));
    assertThat(faulty.directory.get(ann).dn()).hasToString(ANN);
    assertThat(differing()).containsExactly(unit);
  }

  @Test
  void aNameThatTheIndexLacks() {
    sound.write(rename(ann, EntryId.BASE, "cn=ann"));
    published.write(record(ann));
    assertThat(faulty.get("cn=ann,dc=x")).isNull();
    assertThat(differing()).containsExactly(ann);
  }

  @Test
  void aNameThatIsCachedAsUnused() {
    assertThat(faulty.get("cn=ann,dc=x")).isNull();
    sound.write(rename(ann, EntryId.BASE, "cn=ann"));
    writePastTheCache(recordAndName(ann));
    assertThat(faulty.get("cn=ann,dc=x")).isNull();
    assertThat(differing()).containsExactly(ann);
  }

  @Test
  void aCachedRecordWithAnOldMemberOf() {
    assertThat(faulty.values(ANN, "memberOf")).isEmpty();
    writePastTheCache(annJoins());
    assertThat(faulty.values(ANN, "memberOf")).isEmpty();
    assertThat(differing()).contains(ann);
  }

  @Test
  void aDeletedEntryThatIsStillCached() {
    assertThat(faulty.get(ANN)).isNotNull();
    sound.write(new Op.Delete(ann));
    writePastTheCache(record(ann));
    assertThat(differing()).containsExactly(ann);
  }

  @Test
  void anOldSummary() {
    published.store().summaries().keep();
    var _ = published.store().summaries().page(RowSummaries.firstOfPage(ann));
    writePastTheCache(annJoins());
    assertThat(differing()).containsExactly(ann);
  }

  @Test
  void anOldListOfMembers() {
    assertThat(faulty.values(GROUP, "member")).hasSize(1);
    published.write(annJoins());
    assertThat(faulty.values(GROUP, "member")).hasSize(1);
    assertThat(differing()).containsExactly(group);
  }

  @Test
  void aMembershipThatTheIndexLacks() {
    KeyValueBatch batch = annJoins();
    batch.delete(Family.INDEX, annInGroup());
    published.write(batch);
    assertThat(faulty.values(GROUP, "member")).hasSize(1);
    assertThat(differing()).containsExactly(ann);
  }

  @Test
  void aValueThatTheIndexOrItsCacheLacks() {
    sound.write(modify(ann, set("mail", "new")));
    published.write(record(ann));
    assertThat(faulty.search("(mail=new)")).isEmpty();
    assertThat(differing()).containsExactly(ann);

    int index = published.catalog().ready(published.schema().type("mail"), false).number();
    KeyValueBatch key = new KeyValueBatch();
    key.put(Family.INDEX, Keys.posting(index, bytes("new"), ann), Database.NONE);
    writePastTheCache(key);
    assertThat(differing()).containsExactly(ann);
    published.write(key);
    assertThat(faulty.search("(mail=*new)")).isEmpty();
    assertThat(differing()).as("for the substring index").containsExactly(ann);

    int pieces = published.catalog().ready(published.schema().type("mail"), true).number();
    published.write(Grams.appends(List.of(new IndexedValue(pieces, bytes("new"), ann))));
    assertThat(differing()).isEmpty();
  }

  @Test
  void aFaultThatBothServersHave(@TempDir Path home) throws IOException {
    sound.write(modify(ann, set("mail", "new")));
    published.write(record(ann));
    try (Fixture twin = faulty.copy(home.resolve("twin"))) {
      assertThat(twin.digest().get(ann))
          .isNotEqualTo(faulty.digest().get(ann))
          .isEqualTo(twin.digest().get(ann))
          .matches(EntryDigests::isFaulty);
    }
    assertThat(sound.digest().values()).noneMatch(EntryDigests::isFaulty);
  }

  @Test
  void anOldListOfUids() {
    sound.write(modify(group, uid("bob")));
    faulty.write(modify(group, uid("bob")));
    assertThat(faulty.values(GROUP, "memberUid")).containsExactly("bob");

    KeyValueBatch batch = annJoinsByUid();
    batch.put(Family.INDEX, NameKeys.posting(annsUid()), Database.NONE);
    published.write(batch);

    assertThat(faulty.values(GROUP, "memberUid")).containsExactly("bob");
    assertThat(differing()).containsExactly(group);
  }

  @Test
  void aUidThatTheIndexLacks() {
    published.write(annJoinsByUid());

    assertThat(faulty.search("(memberUid=ann)")).isEmpty();
    assertThat(differing()).containsExactly(group);
  }

  @Test
  void theSameWritesWithNothingMissedDoNotShow() {
    published.write(annJoins());
    assertThat(faulty.values(GROUP, "member")).hasSize(2);
    assertThat(faulty.values(ANN, "memberOf")).containsExactly(GROUP);
    assertThat(differing()).isEmpty();
  }

  @Test
  void keysInTheBaseAndInSeveralLayersDoNotShowButALackingOneDoes() {
    List<Op> changes =
        List.of(
            modify(ann, set("mail", "new")),
            modify(group, member(ann, true)),
            rename(ann, EntryId.BASE, "cn=anne"),
            Fixture.add(Fixture.id(1), unit, "cn=bob"));
    for (Op change : changes) {
      sound.write(change);
      faulty.write(change);
      faulty.directory.flush();
    }
    sound.directory.tidy();
    assertThat(differing()).isEmpty();

    sound.write(modify(ann, set("mail", "newest")));
    published.write(record(ann));
    assertThat(differing()).containsExactly(ann);
  }

  @Test
  void eachEntryOfALargeDirectoryHasOneTurnIn256() {
    List<Long> turns = new ArrayList<>();
    for (long turn = -1; turn < 256; turn++) {
      if (new KeySample(turn).among(40_000_000).test(ann)) {
        turns.add(turn);
      }
    }
    assertThat(turns).hasSize(2).contains(KeySample.ALL.turn());
  }

  private KeyValueBatch annJoins() {
    sound.write(modify(group, member(ann, true)));
    KeyValueBatch batch = record(ann);
    batch.addAll(record(group));
    batch.put(Family.INDEX, annInGroup(), Database.NONE);
    return batch;
  }

  private KeyValueBatch annJoinsByUid() {
    sound.write(modify(group, uid("ann")));
    KeyValueBatch batch = record(group);
    batch.put(Family.NAMES, annsUid(), soundStore().name(annsUid()));
    return batch;
  }

  private byte[] annsUid() {
    return Keys.namedMember(group, MemberKind.MEMBER_UID, bytes("ann"));
  }

  private static Edit uid(String uid) {
    return new Edit.MemberName(MemberKind.MEMBER_UID, bytes(uid), bytes(uid), true);
  }

  private byte[] annInGroup() {
    return Keys.posting(Keys.membersTerm(group, MemberKind.MEMBER), ann);
  }

  private CachedStore soundStore() {
    return sound.directory.published().store();
  }

  private KeyValueBatch record(long id) {
    KeyValueBatch batch = new KeyValueBatch();
    byte[] key = Keys.number(id);
    batch.put(Family.ENTRIES, key, soundStore().database().get(Family.ENTRIES, key));
    return batch;
  }

  private KeyValueBatch recordAndName(long id) {
    KeyValueBatch batch = record(id);
    NameKeys.claim(id, soundStore().row(id).name(), batch);
    return batch;
  }

  private void writePastTheCache(KeyValueBatch batch) {
    published.store().database().base().write(batch);
  }

  private List<Long> differing() {
    Map<Long, Long> expected = sound.digest();
    List<Long> ids = new ArrayList<>();
    EntryDigests.scan(
        faulty.directory,
        0,
        Long.MAX_VALUE,
        UnaryOperator.identity(),
        new KeySample(0),
        Runnable::run,
        (id, hash) -> expected.getOrDefault(id, 0L) == hash || ids.add(id));
    return ids;
  }
}
