package dev.ratchet.directory;

import static dev.ratchet.directory.fixture.Fixture.add;
import static dev.ratchet.directory.fixture.Fixture.id;
import static dev.ratchet.directory.fixture.Fixture.member;
import static dev.ratchet.directory.fixture.Fixture.modify;
import static dev.ratchet.directory.fixture.Fixture.set;
import static org.assertj.core.api.Assertions.assertThat;

import dev.ratchet.directory.entry.Entry;
import dev.ratchet.directory.fixture.Fixture;
import dev.ratchet.directory.search.Cursor;
import dev.ratchet.directory.search.Scope;
import dev.ratchet.state.change.Edit;
import dev.ratchet.state.change.EntryId;
import dev.ratchet.state.change.MemberKind;
import dev.ratchet.state.change.Op;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What has come and gone must not go on costing. Cost is counted in reads of the store. */
class ChurnTest {
  private static final String ANN = "cn=ann,dc=x";
  private static final String GROUP = "cn=g,dc=x";
  private static final int MANY = 5_000;
  private static final int FEW_READS = 30;

  @TempDir Path temp;
  private Fixture store;
  private long unit;

  @BeforeEach
  void load() throws IOException {
    store = Fixture.of(temp.resolve("store"), ANN, GROUP + "|member=" + ANN, "ou=u,dc=x");
    unit = store.id("ou=u,dc=x");
  }

  @AfterEach
  void close() {
    store.close();
  }

  @Test
  void aDeletedSubtreeCostsASignInNothing() {
    each(MANY, i -> add(id(i), unit, "cn=n" + i));
    each(MANY + 1, i -> new Op.Delete(i < MANY ? id(i) : unit));

    assertThat(reads(() -> assertThat(store.search("(member=" + ANN + ")")).containsExactly(GROUP)))
        .isLessThan(FEW_READS);
  }

  @Test
  void orphansDoNotMakeUnrelatedWritesCostly() {
    long ann = store.id(ANN);
    each(MANY, i -> add(id(i), unit, "cn=n" + i));
    each(MANY, i -> modify(store.id(GROUP), member(id(i), true)));
    store.write(new Op.Delete(unit), add(id(MANY), EntryId.BASE, "cn=other"));
    assertThat(store.values(GROUP, "member")).hasSize(MANY + 1);

    store.write(new Op.Delete(id(MANY)), Fixture.rename(ann, EntryId.BASE, "cn=anne"));

    assertThat(reads(() -> assertThat(store.get("cn=n1,cn=LostAndFound,dc=x")).isNotNull()))
        .isLessThan(FEW_READS);
    assertThat(reads(() -> assertThat(store.values(GROUP, "member")).contains("cn=anne,dc=x")))
        .isLessThan(FEW_READS);
    assertThat(store.search("(cn=LostAndFound)")).containsExactly("cn=LostAndFound,dc=x");
  }

  @Test
  void linksToDeletedGroupsGoOnceAReadMeetsThem() {
    long ann = store.id(ANN);
    each(MANY, i -> add(id(i), unit, "cn=n" + i, member(ann, true)));
    store.directory.tidy();
    each(MANY, i -> new Op.Delete(id(i)));
    store.directory.tidy();
    // A read samples the links, and misses the deleted ones once in 5,001 times.
    for (int i = 0; i < 5; i++) {
      assertThat(store.values(ANN, "memberOf")).containsExactly(GROUP);
    }

    store.directory.tidy();

    assertThat(reads(() -> assertThat(store.search("(member=" + ANN + ")")).containsExactly(GROUP)))
        .isLessThan(FEW_READS);
  }

  @Test
  void substringListsAreRebuiltWhenMostlyStale() throws IOException {
    store.write(modify(store.id(ANN), set("mail", "ann@gone.example")));
    for (int round = 0; round < 3; round++) {
      int first = round * MANY;
      each(MANY, i -> add(id(first + i), unit, "ou=n" + i, set("mail", i + "@gone.example")));
      each(MANY, i -> new Op.Delete(id(first + i)));
      store.directory.tidy();
      store.directory.close();
      store = new Fixture(temp.resolve("store"), Fixture.SETTINGS);
    }
    store.directory.tidy();

    Cursor cursor = store.cursor("dc=x", Scope.SUBTREE, "(mail=*@gone*)");
    assertThat(Fixture.drain(cursor)).map(Entry::toString).containsExactly(ANN);
    assertThat(cursor.examined()).isEqualTo(1);
  }

  @Test
  void aParkedSubstringSearchOutlivesItsIndex() {
    each(MANY, i -> add(id(64L * i), unit, "ou=n" + i, set("mail", i + "@kept.example")));
    store.directory.tidy();
    Cursor cursor = store.cursor("dc=x", Scope.SUBTREE, "(mail=*@kept*)");
    assertThat(cursor.next()).isNotNull();
    var before = store.directory.published().catalog().indexes();

    for (int round = 0; round < 3; round++) {
      each(MANY, i -> modify(id(64L * i), set("mail", i + "@kept.example")));
      store.directory.tidy();
    }
    store.directory.tidy();
    store.directory.tidy();

    assertThat(store.directory.published().catalog().indexes())
        .hasSameSizeAs(before)
        .isNotEqualTo(before);
    assertThat(Fixture.drain(cursor)).hasSize(MANY - 1);
  }

  @Test
  void cachedIndexListsFollowWrites() {
    each(
        MANY,
        i -> add(id(i), unit, "cn=n" + i, set("sn", "s" + i % 2), set("mail", "m" + i + "@x")));
    store.directory.tidy();
    assertThat(store.search("(sn=s1)")).hasSize(MANY / 2);
    assertThat(store.search("(mail=*123@*)")).hasSize(5);

    store.write(modify(id(MANY - 2), set("sn", "s1"), set("mail", "new123@x")));
    store.directory.tidy();

    assertThat(store.search("(sn=s1)")).hasSize(MANY / 2 + 1);
    assertThat(store.search("(mail=*123@*)")).hasSize(6);
  }

  @Test
  void removedUidsAreNotPassedOnEveryRead() {
    long group = store.id(GROUP);
    each(3, i -> modify(group, uid("u" + i, true)));
    assertThat(store.values(GROUP, "memberUid")).containsExactly("u0", "u1", "u2");

    store.write(modify(group, uid("u1", false)));

    assertThat(store.values(GROUP, "memberUid")).containsExactly("u0", "u2");
    var attr = store.directory.schema().attr("memberUid");
    assertThat(store.get(GROUP).attribute(attr).ber())
        .isSameAs(store.get(GROUP).attribute(attr).ber());
  }

  @Test
  void aLongListOutlastsTheLogOfOtherGroupsEdits() {
    long ann = store.id(ANN);
    each(MANY, i -> add(id(i), unit, "cn=n" + i));
    each(MANY, i -> modify(store.id(GROUP), member(id(i), true)));
    assertThat(store.values(GROUP, "member")).hasSize(MANY + 1);
    store.write(modify(store.id(GROUP), member(ann, false)), new Op.Delete(id(0)));
    for (int round = 0; round < 4; round++) {
      List<Edit> flood = Collections.nCopies(20_000, member(ann, true));
      store.write(new Op.Modify(unit, flood));
      store.directory.tidy();
    }

    assertThat(reads(() -> assertThat(store.values(GROUP, "member")).hasSize(MANY - 1)))
        .isLessThan(FEW_READS);
  }

  private static Edit uid(String uid, boolean present) {
    return new Edit.MemberName(
        MemberKind.MEMBER_UID, Fixture.bytes(uid), Fixture.bytes(uid), present);
  }

  private void each(int count, IntFunction<Op> op) {
    store.write(IntStream.range(0, count).mapToObj(op).toArray(Op[]::new));
  }

  private long reads(Runnable action) {
    long before = reads();
    action.run();
    return reads() - before;
  }

  private long reads() {
    var cached = store.directory.published().store();
    return cached.cacheLookups(true) + cached.cacheLookups(false);
  }
}
