package dev.ratchet.directory.recycle;

import static dev.ratchet.directory.fixture.Fixture.member;
import static dev.ratchet.directory.fixture.Fixture.modify;
import static dev.ratchet.directory.fixture.Fixture.set;
import static org.assertj.core.api.Assertions.assertThat;

import dev.ratchet.directory.apply.PurgedEntries;
import dev.ratchet.directory.fixture.Fixture;
import dev.ratchet.model.Format;
import dev.ratchet.state.Deletion;
import dev.ratchet.state.change.Edit;
import dev.ratchet.state.change.MemberKind;
import dev.ratchet.state.change.Op;
import dev.ratchet.store.CachedStore;
import dev.ratchet.store.Database;
import dev.ratchet.store.Family;
import dev.ratchet.store.Ids;
import dev.ratchet.store.Keys;
import dev.ratchet.store.StoreSettings;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.UUID;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.Parameter;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What a tombstone keeps, what an undelete brings back, and what a purge leaves. */
@ParameterizedClass
@ValueSource(ints = {Format.FOURTH, Format.FIFTH})
class TombstoneTest {
  @Parameter int format;

  private static final String ANN = "uid=ann,dc=x";
  private static final String GROUP = "cn=g,dc=x";
  private static final long AUTHOR = 77;

  @TempDir Path temp;
  @AutoClose Fixture store;
  private long ann;
  private long group;

  @BeforeEach
  void load() throws IOException {
    store =
        Fixture.of(
            temp.resolve("store"),
            ANN + "|mail=ann@x|userPassword=secret",
            "uid=bob,dc=x",
            GROUP + "|member=" + ANN + "|member=uid=bob,dc=x|memberUid=ann");
    ann = store.id(ANN);
    group = store.id(GROUP);
  }

  @Test
  void anEntryComesBackWithItsValuesGroupsAndLateEdits() {
    UUID uuid = store.get(ANN).uuid();
    store.write(new Op.Delete(ann, AUTHOR));
    store.directory.tidy();
    store.write(modify(ann, set("sn", "Late")));
    store.directory.tidy();
    assertThat(store.search("(|(mail=ann@x)(sn=late))")).isEmpty();
    assertThat(store.values(GROUP, "member")).containsExactly("uid=bob,dc=x");
    assertThat(tombstone(ann).deletions()).extracting(Deletion::author).containsExactly(AUTHOR);

    undelete(ann);
    assertThat(store.directory.get(uuid)).hasToString(ANN);
    assertThat(store.values(ANN, "userPassword")).containsExactly("secret");
    assertThat(store.search("(&(mail=ann@x)(sn=late)(memberOf=" + GROUP + "))"))
        .containsExactly(ANN);
    assertThat(store.values(GROUP, "member")).contains(ANN);
  }

  @Test
  void aGroupComesBackWithTheMembersThatItHadNotLost() {
    store.write(new Op.Delete(group, AUTHOR));
    store.write(
        modify(ann, set("sn", "Tidied")), modify(group, member(store.id("uid=bob,dc=x"), false)));
    store.directory.tidy();
    assertThat(store.get(ANN).linkedGroups(MemberKind.MEMBER)).isEmpty();

    undelete(group);
    assertThat(store.values(GROUP, "member")).containsExactly(ANN);
    assertThat(store.search("(memberUid=ann)")).containsExactly(GROUP);
  }

  @Test
  void aRepeatedAddComesBackWithTheTimeOfTheFirst() {
    store.write(modify(group, new Edit.Member(MemberKind.MEMBER, ann, true, null, 7L)));
    store.write(new Op.Delete(group, AUTHOR), modify(ann, set("sn", "Tidied")));
    store.directory.tidy();
    assertThat(store.get(ANN).state().links()).isEmpty();

    undelete(group);
    assertThat(store.get(ANN).state().link(group, MemberKind.MEMBER).began()).isEqualTo(7);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aPurgeLeavesOnlyTheLinksOfAGroupThatCanReturn(boolean erased) throws IOException {
    store.write(new Op.Delete(group, erased ? null : AUTHOR), modify(ann, set("sn", "Tidied")));
    store.directory.tidy();
    store.directory.checkpoint(temp.resolve("copy"));
    StoreSettings purging = Fixture.SETTINGS.withTombstoneLifetime(Duration.ofDays(-1));
    try (Fixture copy = new Fixture(temp.resolve("copy"), purging)) {
      copy.directory.tidy();
      assertThat(Tombstone.of(copy.directory, group)).isNull();
      CachedStore purged = copy.directory.published().store();
      Ids left = new Ids();
      Ids linked = new Ids();
      for (int index :
          List.of(Keys.MEMBERS_INDEX, Keys.MEMBER_NAME_INDEX, Keys.PARKED_LINK_INDEX)) {
        Ids into = index == Keys.MEMBER_NAME_INDEX ? left : linked;
        purged.collect(Keys.index(index), Keys.index(index + 1), into, Integer.MAX_VALUE);
      }
      assertThat(linked.sorted())
          .isEqualTo(erased ? new long[0] : new long[] {ann, store.id("uid=bob,dc=x")});
      purged.database().scanNames(Keys.namedMembers(group), _ -> left.add(group).size() > 0);
      assertThat(left.toArray()).isEmpty();
    }
  }

  @Test
  void whatArrivesForAPurgedEntryCannotEraseItElsewhere() {
    long purged = Fixture.id(99);
    store.write(new Op.Undelete(purged, List.of(Fixture.change(1).stamp())));
    store.write(modify(purged, set("mail", "late@x")));
    store.directory.tidy();

    Database database = store.directory.published().store().database();
    assertThat(database.get(Family.ENTRIES, Keys.number(purged))).isEmpty();
    assertThat(PurgedEntries.isNoted(database, purged)).isFalse();
    assertThat(store.search("(mail=late@x)")).isEmpty();
  }

  private Tombstone tombstone(long id) {
    return Tombstone.of(store.directory, id);
  }

  private void undelete(long id) {
    store.write(OldUndeletes.of(tombstone(id), format).toArray(Op[]::new));
  }
}
