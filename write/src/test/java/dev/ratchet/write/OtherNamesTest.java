package dev.ratchet.write;

import static dev.ratchet.write.Forgetting.FROM_REMOVALS;
import static dev.ratchet.write.fixture.WritableStore.ANN;
import static dev.ratchet.write.fixture.WritableStore.BOB;
import static dev.ratchet.write.fixture.WritableStore.CAT;
import static dev.ratchet.write.fixture.WritableStore.NURSES;
import static dev.ratchet.write.fixture.WritableStore.modify;
import static dev.ratchet.write.fixture.WritableStore.rename;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.unboundid.ldap.sdk.Filter;
import dev.ratchet.state.change.Edit;
import dev.ratchet.state.change.EntryId;
import dev.ratchet.state.change.Op;
import dev.ratchet.state.change.Removals;
import dev.ratchet.write.fixture.TwoStores;
import dev.ratchet.write.request.WriteOptions;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Edits of an attribute whose values are stored under a former name, or in both encodings. */
class OtherNamesTest extends TwoStores {
  private static final String TEXT = "caseIgnoreMatch SYNTAX 1.3.6.1.4.1.1466.115.121.1.15";
  private static final String DN = "distinguishedNameMatch SYNTAX 1.3.6.1.4.1.1466.115.121.1.12";
  private static final String OTHER =
      "attributeTypes: ( 1.3.6.1.4.1.32473.3 NAME 'other' DESC '%s' SUP name )";

  @Test
  void editsUnderANewFirstNameAllHold() {
    renamed(TEXT, "badge: one|badge: stolen");
    save(east, modify(BOB, "delete: tag|tag: STOLEN"), modify(BOB, "add: badge|badge: two"));
    save(west, modify(BOB, "add: tag|tag: three"));
    assertMerged("tag", "one", "two", "three");
  }

  @Test
  void soDoThoseOfValuesThatNameEntries() {
    renamed(DN, "badge: " + ANN + "|badge: " + CAT);
    save(east, modify(BOB, "delete: tag|tag: " + CAT + "|-|add: tag|tag: " + BOB));
    save(west, modify(BOB, "add: tag|tag: " + NURSES), rename(ANN, "uid=anna", null));
    assertMerged("tag", "uid=anna,ou=icu,o=h", BOB, NURSES);
  }

  @Test
  void soDoThoseOfAServerThatLacksTheNewName() {
    defined(TEXT, "badge: one|badge: stolen");
    save(east, define("( 'tag' 'badge' )", TEXT));
    save(west, modify(BOB, "delete: badge|badge: stolen|-|add: badge|badge: two"));
    save(east, modify(BOB, "add: tag|tag: three"));
    assertMerged("tag", "one", "two", "three");
  }

  @Test
  void theLaterSingleValueWinsUnderEitherName() {
    defined(TEXT + " SINGLE-VALUE", "badge: 0");
    save(east, modify(ANN, "add: objectClass|objectClass: extensibleObject"));
    exchange();
    save(east, define("( 'tag' 'badge' )", TEXT + " SINGLE-VALUE"));
    save(east, modify(BOB, "replace: tag|tag: 1"));
    save(west, modify(BOB, "replace: badge|badge: 2"), modify(ANN, "replace: badge|badge: 3"));
    save(east, modify(ANN, "replace: tag|tag: 4"));
    assertMerged("tag", "2");
    assertThat(west.values(ANN, "tag")).containsExactly("4");
  }

  @ParameterizedTest
  @CsvSource({
    "replace: badge|badge: 2, 2",
    "delete: badge|-|add: badge|badge: 2, 2",
    "add: badge|badge: ONE|-|delete: badge|badge: ONE, 0 also"
  })
  void aServerThatLacksTheNewNameEndsEarlierValuesUnderIt(String edit, String left)
      throws Exception {
    defined(TEXT, "badge: 0");
    save(east, define("( 'tag' 'badge' )", TEXT), modify(BOB, "add: tag|tag: one|tag: also"));
    save(west, modify(BOB, edit));
    assertMerged("tag", left.split(" ", -1));
    assertThat(east.start(modify(BOB, "replace: sn|sn: x"), ifTag("one")).join().saved()).isFalse();

    save(east, define("( 'tag' 'badge' 'third' )", TEXT));
    assertMerged("tag", left.split(" ", -1));
    save(west, modify(BOB, "add: tag|tag: one"));
    assertMerged("tag", (left + " one").split(" ", -1));
  }

  @ParameterizedTest
  @CsvSource({
    "replace: badge|badge: 2, 2",
    "add: badge|badge: one|-|delete: badge|badge: one, also"
  })
  void soDoesOneThatKnewBothNamesInTheOtherOrder(String edit, String left) {
    save(
        east,
        define("( 'badge' 'tag' )", TEXT),
        modify(BOB, "add: objectClass|objectClass: extensibleObject"));
    exchange();
    save(east, define("( 'tag' 'badge' )", TEXT), modify(BOB, "add: tag|tag: one|tag: also"));
    save(west, modify(BOB, edit));
    assertMerged("tag", left);
  }

  @ParameterizedTest
  @CsvSource({
    "caseIgnoreMatch, caseExactMatch, ONE, 0",
    "caseIgnoreMatch, caseExactMatch, one, 0",
    "caseExactMatch, caseIgnoreMatch, ONE, 0 one",
    "caseExactMatch, caseIgnoreMatch, one, 0"
  })
  void aDeleteUnderTheOldNameGoesByItsOwnServersRule(
      String oldRule, String newRule, String deleted, String left) {
    defined(TEXT.replace("caseIgnoreMatch", oldRule), "badge: 0");
    save(east, define("( 'tag' 'badge' )", TEXT.replace("caseIgnoreMatch", newRule)));
    save(east, modify(BOB, "add: tag|tag: one"));
    save(west, modify(BOB, "add: badge|badge: " + deleted));
    save(west, modify(BOB, "delete: badge|badge: " + deleted));
    assertMerged("tag", left.split(" ", -1));
  }

  @Test
  void aReplaceUnderTheNewNameEndsAnUnseenValueUnderTheOld() {
    defined(TEXT, "badge: 0");
    save(east, modify(BOB, "delete: badge"));
    exchange();
    save(west, modify(BOB, "add: badge|badge: unseen"));
    save(east, define("( 'tag' 'badge' )", TEXT), modify(BOB, "replace: tag|tag: 1"));
    save(west, modify(BOB, "add: badge|badge: later"));
    assertMerged("tag", "1", "later");
  }

  @Test
  void aLaterDeleteEndsASingleValueUnderEitherName() {
    defined(TEXT + " SINGLE-VALUE", "badge: 0");
    save(east, define("( 'tag' 'badge' )", TEXT + " SINGLE-VALUE"));
    save(east, modify(BOB, "replace: tag|tag: 1"));
    save(west, modify(BOB, "delete: badge"));
    assertMerged("tag");
  }

  @Test
  void twoAttributesThatAreMadeOneKeepAllTheirValues() {
    defined(TEXT, "badge: 0");
    String tag = "( 1.3.6.1.4.1.32473.2 NAME 'tag' EQUALITY " + TEXT + " )";
    save(east, modify("cn=schema", "add: attributeTypes|attributeTypes: " + tag));
    save(east, modify(BOB, "replace: tag|tag: 1"), modify(BOB, "replace: badge|badge: 2"));
    save(east, define("( 'tag' 'badge' )", TEXT));
    assertMerged("tag", "1", "2");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"|attributeTypes: ( 1.3.6.1.4.1.32473.2 NAME 'badge' EQUALITY " + TEXT + " )", ""})
  void theNamesPartOnlyOnceNoEndedValueWouldReturn(String second) {
    ended("replace: badge|badge: 2");
    String parting = define("'tag'", TEXT) + second;
    assertThat(east.code(parting)).isEqualTo(53);
    assertMerged("tag", "2");

    save(east, modify(BOB, "replace: tag|tag: 2"), parting);
    assertMerged("tag", "2");
  }

  @Test
  void anEditOfANameThatTheOtherSiteHasDroppedCountsForThatNameAlone() {
    defined(TEXT, "badge: 0");
    save(east, define("( 'tag' 'badge' )", TEXT), modify(BOB, "add: tag|tag: one"));
    save(west, modify(BOB, "replace: badge|badge: 2"));
    save(east, define("'tag'", TEXT));
    assertMerged("tag", "one");
    assertMerged("badge", "2");
  }

  @Test
  void theNamesDoNotPartWhileADeletedEntryHasAnEndedValue() {
    ended("replace: badge|badge: 2");
    save(east, "dn: " + BOB + "|changetype: delete");
    assertThat(east.code(define("'tag'", TEXT))).isEqualTo(53);
  }

  @ParameterizedTest
  @CsvSource({
    "badge, replace: badge|badge: 2",
    "badge, replace: badge|badge: 2|badge: ENDED|-|delete: badge|badge: ENDED",
    "badge, add: badge|badge: 2|badge: ENDED|-|delete: badge|badge: ENDED|badge: 0",
    "tag, replace: badge|badge: 2"
  })
  void anEndedValueStaysSoWhenEitherNameForgetsItsRemovals(String forgetting, String edit) {
    ended(edit);
    east.core.rollCall.complete(true);
    for (int turn = 0; turn < 2; turn++) {
      passOnBoth(1000);
      List<Long> hashes = LongStream.rangeClosed(100, 100 + FROM_REMOVALS).boxed().toList();
      originate(new Edit.Condense(forgetting, Removals.of(hashes, east.core.timeMillis())));
      originate(new Edit.Value(forgetting, "last".getBytes(UTF_8), false));
      save(east, modify(BOB, "replace: title|title: a"), modify(BOB, "replace: title|title: b"));
      assertThat(east.entry(BOB).storedBytes()).isLessThan(2000);
      assertMerged("tag", "2");
    }
    save(west, modify(BOB, "add: tag|tag: ended"));
    assertMerged("tag", "2", "ended");
  }

  @Test
  void anEndedValueStaysSoWhenTheSchemaForgetsItsRemovedDefinitions() {
    ended("replace: badge|badge: 2");
    condenseDefinitions();
    assertMerged("tag", "2");

    List<Long> hashes = LongStream.rangeClosed(100, 100 + FROM_REMOVALS).boxed().toList();
    Edit many = new Edit.Condense("attributeTypes", Removals.of(hashes, east.core.timeMillis()));
    east.core.originate(new Op.Modify(EntryId.SCHEMA, List.of(many)));
    save(east, modify("cn=schema", "add: attributeTypes|" + OTHER.formatted("a")));
    save(east, modify("cn=schema", "delete: attributeTypes|" + OTHER.formatted("a")));
    assertMerged("tag", "2");
  }

  @Test
  void soDoesOneOfAnAttributeThatAlwaysHadBothNames() {
    endedUnderBothNames();
    save(east, define("( 'badge' 'tag' ) DESC 'again'", TEXT), define("( 'tag' 'badge' )", TEXT));
    condenseDefinitions();
    assertMerged("tag", "2");
  }

  @Test
  void butItReturnsIfTheVeryFirstDefinitionHasComeBackBefore() {
    endedUnderBothNames();
    save(east, define("( 'badge' 'tag' )", TEXT));
    assertMerged("badge", "2");
    condenseDefinitions();
    assertMerged("badge", "2", "ended");
  }

  @Test
  void twoAttributesThatAreMadeOneKeepAllTheirValuesThoughTheirDefinitionsAreForgotten() {
    defined(TEXT, "badge: 0");
    String tag = "( 1.3.6.1.4.1.32473.2 NAME 'tag' EQUALITY " + TEXT + " )";
    save(east, modify("cn=schema", "add: attributeTypes|attributeTypes: " + tag));
    save(east, modify(BOB, "replace: tag|tag: 1"), modify(BOB, "replace: badge|badge: 2"));
    save(east, define("'third'", TEXT));
    condenseDefinitions();
    save(east, define("( 'badge' 'tag' )", TEXT), define("( 'tag' 'badge' )", TEXT));
    assertMerged("tag", "1", "2");
  }

  private void endedUnderBothNames() {
    save(
        east,
        define("( 'badge' 'tag' )", TEXT),
        modify(BOB, "add: objectClass|objectClass: extensibleObject"));
    exchange();
    save(east, define("( 'tag' 'badge' )", TEXT), modify(BOB, "add: tag|tag: ended"));
    save(west, modify(BOB, "replace: badge|badge: 2"));
    assertMerged("tag", "2");
  }

  private void condenseDefinitions() {
    east.core.rollCall.complete(true);
    for (int turn = 0; turn < 6; turn++) {
      String large = OTHER.formatted(Integer.toString(turn).repeat(60_000));
      save(east, modify("cn=schema", "add: attributeTypes|" + large));
      save(east, modify("cn=schema", "delete: attributeTypes|" + large));
    }
    assertThat(east.directory.get(EntryId.SCHEMA).storedBytes()).isLessThan(130_000);
  }

  /** In a cut, one site adds a value under a new first name, and the other ends it. */
  private void ended(String edit) {
    defined(TEXT, "badge: 0");
    save(east, define("( 'tag' 'badge' )", TEXT), modify(BOB, "add: tag|tag: ended"));
    save(west, modify(BOB, edit));
    assertMerged("tag", "2");
  }

  private void originate(Edit edit) {
    passOnBoth(1000);
    east.core.originate(new Op.Modify(east.entry(BOB).id(), List.of(edit)));
  }

  private static WriteOptions ifTag(String value) {
    return WriteOptions.NONE.asserting(Filter.equals("tag", value)).needingOwner();
  }

  @Test
  void aValueCanBeRespelt() {
    renamed(TEXT, "badge: one|badge: two");
    save(east, modify(BOB, "delete: tag|tag: ONE|-|add: tag|tag: ONE"));
    assertMerged("tag", "ONE", "two");
  }

  @Test
  void aConditionalWriteDeletesUnderBothNames() {
    renamed(TEXT, "badge: one|badge: two");
    save(east, modify(BOB, "add: tag|tag: three"));
    passOnBoth(1000);
    var ifHeld = new WriteOptions(Filter.equals("tag", "one"), false, false, false, false);
    String swap = modify(BOB, "delete: tag|tag: one|tag: three|-|add: tag|tag: four");
    assertThat(east.start(swap, ifHeld.needingOwner()).join().saved()).isTrue();
    assertMerged("tag", "two", "four");
  }

  @Test
  void editsOfCertificatesInBothEncodingsAllHold() {
    save(east, certificate("add", "0"));
    save(west, modify(BOB, "add: userCertificate|userCertificate: 1|userCertificate: 4"));
    exchange();
    save(east, certificate("add", "2"), certificate("delete", "4"), certificate("delete", "0"));
    save(west, certificate("add", "3"));
    assertMerged("userCertificate;binary", "2", "3");
    assertMerged("userCertificate", "1");
  }

  private static String certificate(String verb, String value) {
    return modify(BOB, verb + ": userCertificate;binary|userCertificate;binary: " + value);
  }

  private static String define(String names, String kind) {
    return modify(
        "cn=schema",
        "replace: attributeTypes|attributeTypes: ( 1.3.6.1.4.1.32473.1 NAME %s EQUALITY %s )"
            .formatted(names, kind));
  }

  private void defined(String kind, String values) {
    save(
        east,
        define("'badge'", kind),
        modify(BOB, "add: objectClass|objectClass: extensibleObject|-|add: badge|" + values));
    exchange();
  }

  private void renamed(String kind, String values) {
    defined(kind, values);
    save(east, define("( 'tag' 'badge' )", kind));
    exchange();
  }

  private void assertMerged(String attribute, String... values) {
    exchange();
    assertThat(east.values(BOB, attribute)).containsExactlyInAnyOrder(values);
    assertThat(west.values(BOB, attribute)).containsExactlyInAnyOrder(values);
  }
}
