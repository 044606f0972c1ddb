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

import dev.ratchet.directory.fixture.Blocks;
import dev.ratchet.write.fixture.TwoStores;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** West writes DN values while east, which has not seen them, renames or deletes their entries. */
class FollowingNamesTest extends TwoStores {
  private static final String ANNA = "uid=anna,ou=icu,o=h";
  private static final String DAN = "uid=dan,ou=lab,o=h";
  private static final String ANN_MANAGES_CAT = modify(CAT, "replace: manager|manager: " + ANN);
  private static final String ANN_BECOMES_ANNA = rename(ANN, "uid=anna", null);

  private static final String THREE_OWNERS =
      modify(NURSES, "add: owner|owner: " + ANN + "|owner: " + BOB + "|owner: " + CAT);
  private static final String ANN_OWNS_NO_MORE = modify(NURSES, "delete: owner|owner: " + ANN);

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void valuesFollowARenameWhicheverWasMadeFirst(boolean renameFirst) {
    (renameFirst ? west : east).core.pass(60_000);
    west.save(
        ANN_MANAGES_CAT,
        person(DAN) + "|manager: UID=Ann,ou=icu,o=h",
        modify(NURSES, "add: owner|owner: " + ANN + "|owner: " + BOB + "|owner: " + CAT));
    east.save(ANN_BECOMES_ANNA, person(ANN), rename("ou=icu,o=h", "ou=care", null));

    assertThat(healed(CAT, "manager")).containsExactly("uid=anna,ou=care,o=h");
    assertThat(healed(DAN, "manager")).containsExactly("uid=anna,ou=care,o=h");
    assertThat(healed(NURSES, "owner"))
        .containsExactlyInAnyOrder("uid=anna,ou=care,o=h", "uid=bob,ou=care,o=h", CAT);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aValueEndsWithItsEntryAndReturnsWithIt(boolean deleteFirst) {
    long ann = east.entry(ANN).id();
    (deleteFirst ? west : east).core.pass(60_000);
    west.save(ANN_MANAGES_CAT);
    east.save(delete(ANN), person(ANN));
    assertThat(healed(CAT, "manager")).isEmpty();

    east.save(delete(ANN));
    assertThat(east.undelete(ANN, ann).join().saved()).isTrue();
    assertThat(healed(CAT, "manager")).containsExactly(ANN);
  }

  @Test
  void aValueFollowsTwoRenamesThatMissedEachOther() {
    east.save(ANN_MANAGES_CAT);
    healed(CAT, "manager");
    west.save(rename("ou=icu,o=h", "ou=care", null));
    east.save(ANN_BECOMES_ANNA);

    assertThat(healed(CAT, "manager")).containsExactly("uid=anna,ou=care,o=h");
  }

  @Test
  void aValueInADeletedEntryFollowsOnceThatIsBack() {
    long cat = east.entry(CAT).id();
    east.save(ANN_MANAGES_CAT);
    healed(CAT, "manager");
    east.save(delete(CAT), ANN_BECOMES_ANNA, person(ANN));
    healed(NURSES, "member");
    assertThat(east.undelete(CAT, cat).join().saved()).isTrue();

    assertThat(healed(CAT, "manager")).containsExactly(ANNA);
  }

  @Test
  void aValueThatMeansTheNextHolderOfTheNameOrNobodyIsLeftAlone() {
    east.save(ANN_MANAGES_CAT, ANN_BECOMES_ANNA, modify(BOB, "add: manager|manager: " + ANN));
    east.core.pass(1_000);
    east.save(person(ANN), ANN_MANAGES_CAT);

    assertThat(healed(CAT, "manager")).containsExactly(ANN);
    assertThat(healed(BOB, "manager")).containsExactly(ANN);
  }

  @Test
  void aRenameLosesToANewManagerThatItHasNotSeen() {
    west.save(ANN_MANAGES_CAT);
    east.save(ANN_BECOMES_ANNA);
    east.core.pull(west.core);
    west.core.pass(1_000);
    west.save(modify(CAT, "replace: manager|manager: " + BOB));
    assertThat(east.values(CAT, "manager")).containsExactly(ANNA);
    assertThat(healed(CAT, "manager")).containsExactly(BOB);
  }

  @Test
  void aCatchUpThatIsWrittenAsFilesFollowsToo() {
    west.save(ANN_MANAGES_CAT, person(DAN) + "|manager: " + ANN);
    east.save(ANN_BECOMES_ANNA);
    east.core.hold();
    east.core.pull(west.core);
    Blocks.apply(east.directory, west.core.journal(), 1);
    east.core.release();

    assertThat(east.values(CAT, "manager")).containsExactly(ANNA);
    assertThat(east.values(DAN, "manager")).containsExactly(ANNA);
  }

  /** At 0 no clock moves, which is how it looks when the clocks are behind the value's stamp. */
  @ParameterizedTest
  @ValueSource(ints = {-60_000, 0, 60_000})
  void aRemovalOutlastsRenamesThatMissedIt(int renamedLaterBy) {
    share(THREE_OWNERS, ANN_MANAGES_CAT, modify(BOB, "add: seeAlso|seeAlso: " + ANN));
    (renamedLaterBy > 0 ? east : west).core.pass(Math.abs(renamedLaterBy));
    west.save(
        ANN_OWNS_NO_MORE,
        modify(CAT, "delete: manager|manager: " + ANN),
        modify(BOB, "delete: seeAlso|seeAlso: " + ANN));
    east.save(ANN_BECOMES_ANNA, rename("ou=icu,o=h", "ou=care", null));

    assertThat(healed(NURSES, "owner")).containsExactlyInAnyOrder("uid=bob,ou=care,o=h", CAT);
    assertThat(healed(CAT, "manager")).isEmpty();
    assertThat(healed("uid=bob,ou=care,o=h", "seeAlso")).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(ints = {-60_000, 0, 60_000})
  void aReplaceOutlastsRenamesThatMissedIt(int renamedLaterBy) {
    share(THREE_OWNERS);
    (renamedLaterBy > 0 ? east : west).core.pass(Math.abs(renamedLaterBy));
    west.save(modify(NURSES, "replace: owner|owner: " + BOB));
    east.save(ANN_BECOMES_ANNA, rename("ou=icu,o=h", "ou=care", null));

    assertThat(healed(NURSES, "owner")).containsExactly("uid=bob,ou=care,o=h");
  }

  @Test
  void aRemovalOutlastsTwoRenamesThatMissedEachOther() {
    share(THREE_OWNERS);
    west.save(
        rename("ou=icu,o=h", "ou=care", null),
        modify(NURSES, "delete: owner|owner: uid=ann,ou=care,o=h"));
    east.core.pass(60_000);
    east.save(ANN_BECOMES_ANNA);

    assertThat(healed(NURSES, "owner")).containsExactlyInAnyOrder("uid=bob,ou=care,o=h", CAT);
  }

  @Test
  void aRemovalOutlastsARenameThatHadSeenIt() {
    share(THREE_OWNERS);
    west.save(ANN_OWNS_NO_MORE);
    east.save(ANN_BECOMES_ANNA);
    exchange();
    west.save(rename(ANNA, "uid=anne", null));

    assertThat(healed(NURSES, "owner")).containsExactlyInAnyOrder(BOB, CAT);
  }

  @Test
  void aRemovalUnderTheNewNameBeatsAnEarlierAddUnderTheOld() {
    share(THREE_OWNERS);
    west.save(ANN_OWNS_NO_MORE, modify(NURSES, "add: owner|owner: " + ANN));
    east.core.pass(60_000);
    east.save(ANN_BECOMES_ANNA, modify(NURSES, "delete: owner|owner: " + ANNA));
    east.core.pull(west.core);

    assertThat(east.values(NURSES, "owner")).containsExactlyInAnyOrder(BOB, CAT);
    assertThat(healed(NURSES, "owner")).containsExactlyInAnyOrder(BOB, CAT);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aValueThatIsAddedAgainStays(boolean underTheNewName) {
    share(THREE_OWNERS, modify(NURSES, "add: seeAlso|seeAlso: " + ANN));
    west.save(ANN_OWNS_NO_MORE);
    east.save(ANN_BECOMES_ANNA);
    if (underTheNewName) {
      east.core.pass(60_000);
      east.save(modify(NURSES, "delete: owner|owner: " + ANNA + "|-|add: owner|owner: " + ANNA));
    } else {
      west.save(modify(NURSES, "add: owner|owner: " + ANN));
    }

    assertThat(healed(NURSES, "owner")).containsExactlyInAnyOrder(ANNA, BOB, CAT);
    assertThat(healed(NURSES, "seeAlso")).containsExactly(ANNA);
  }

  @Test
  void aRemovalInACatchUpThatIsWrittenAsFilesHoldsToo() {
    share(THREE_OWNERS);
    west.save(ANN_OWNS_NO_MORE);
    east.save(ANN_BECOMES_ANNA);
    east.core.hold();
    east.core.pull(west.core);
    Blocks.apply(east.directory, List.of(west.core.journal().getLast()), 1);
    east.core.release();

    assertThat(east.values(NURSES, "owner")).containsExactlyInAnyOrder(BOB, CAT);
  }

  private List<String> healed(String dn, String attribute) {
    exchange();
    assertThat(west.values(dn, attribute)).isEqualTo(east.values(dn, attribute));
    return east.values(dn, attribute);
  }

  private void share(String... writes) {
    east.save(writes);
    healed(NURSES, "owner");
  }
}
