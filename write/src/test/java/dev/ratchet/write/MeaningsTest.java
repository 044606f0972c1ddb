package dev.ratchet.write;

import static dev.ratchet.write.fixture.WritableStore.ANN;
import static dev.ratchet.write.fixture.WritableStore.BOB;
import static dev.ratchet.write.fixture.WritableStore.CAT;
import static dev.ratchet.write.fixture.WritableStore.NURSES;
import static dev.ratchet.write.fixture.WritableStore.delete;
import static dev.ratchet.write.fixture.WritableStore.modify;
import static dev.ratchet.write.fixture.WritableStore.person;
import static dev.ratchet.write.fixture.WritableStore.rename;
import static dev.ratchet.write.fixture.WritableStore.unit;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.unboundid.ldap.sdk.LDAPException;
import dev.ratchet.directory.entry.Entry;
import dev.ratchet.directory.search.Access;
import dev.ratchet.directory.search.Cursor;
import dev.ratchet.directory.search.Scope;
import dev.ratchet.model.Format;
import dev.ratchet.schema.Filter;
import dev.ratchet.state.change.ChangeSize;
import dev.ratchet.state.change.Edit;
import dev.ratchet.state.change.Op;
import dev.ratchet.state.change.Payload;
import dev.ratchet.write.fixture.TwoStores;
import dev.ratchet.write.fixture.WritableStore;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** An edit means what it meant to its server, whatever another server had seen or is told later. */
class MeaningsTest extends TwoStores {
  private static final String WARD =
      "replace: attributeTypes|attributeTypes: ( 1.3.6.1.4.1.32473.1 NAME 'ward' SUP name %s)";
  private static final String EXACT = "EQUALITY caseExactMatch ";
  private static final String DAN = "uid=dan,ou=icu,o=h";
  private static final String UID = "#'01'B";

  @BeforeEach
  void allowAnyAttribute() {
    for (String dn : List.of(BOB, NURSES)) {
      save(east, modify(dn, "add: objectClass|objectClass: extensibleObject"));
    }
    save(east, modify("cn=schema", WARD.formatted("")));
    exchange();
  }

  @Test
  void aNewEqualityRuleBringsBackNoValueThatWasDeletedInAnotherSpelling() {
    save(east, edit(BOB, "add", "ward", "ICU"));
    save(west, edit(BOB, "add", "ward", "icu"), edit(BOB, "delete", "ward", "icu"));
    assertThat(healed(BOB, "ward")).isEmpty();

    save(east, modify("cn=schema", WARD.formatted(EXACT)));
    assertThat(healed(BOB, "ward")).isEmpty();
    save(east, edit(BOB, "add", "ward", "ICU"));
    assertThat(healed(BOB, "ward")).containsExactly("ICU");
  }

  @Test
  void aRemovalUnderAStricterRuleEndsNoOtherSpelling() {
    save(
        east,
        modify("cn=schema", WARD.formatted(EXACT)),
        edit(BOB, "add", "ward", "ICU"),
        edit(BOB, "add", "ward", "icu"));
    exchange();
    save(east, modify("cn=schema", WARD.formatted("")));
    save(west, edit(BOB, "delete", "ward", "icu"));
    assertThat(healed(BOB, "ward")).containsExactly("ICU");
  }

  @ParameterizedTest
  @CsvSource({"member, uid=bob", "owner, uid=bob", "member, ou=icu", "owner, ou=icu"})
  void aLaterRemovalOfANameWinsThoughAThirdServerHadRenamedItsEntry(
      String attribute, String renamed) throws Exception {
    boolean unit = renamed.startsWith("ou=");
    String name = unit ? "uid=bob,ou=care,o=h" : DAN;
    renameOnAThirdServer(
        unit ? rename("ou=icu,o=h", "ou=care", null) : rename(BOB, "uid=dan", null));
    save(east, edit(NURSES, "add", attribute, name));
    save(west, edit(NURSES, "add", attribute, name), edit(NURSES, "delete", attribute, name));
    assertThat(healed(NURSES, attribute)).doesNotContain(name);
  }

  @ParameterizedTest
  @ValueSource(strings = {"member", "owner"})
  void soDoesOneByTheServerThatHadSeenTheRename(String attribute) throws Exception {
    renameOnAThirdServer(rename(BOB, "uid=dan", null));
    save(west, edit(NURSES, "add", attribute, DAN));
    save(east, edit(NURSES, "add", attribute, DAN), edit(NURSES, "delete", attribute, DAN));
    assertThat(healed(NURSES, attribute)).doesNotContain(DAN);
  }

  @Test
  void aRunSaysOnceWhatItHasSeen() throws Exception {
    renameOnAThirdServer(rename(BOB, "uid=dan", null));
    save(east, edit(NURSES, "add", "member", DAN));
    save(east, edit(NURSES, "delete", "member", DAN), edit(NURSES, "add", "member", DAN));
    assertThat(east.core.journal())
        .flatMap(change -> Payload.decode(change.payload()))
        .flatMap(ChangeSize::editsOf)
        .filteredOn(Edit.SeenMoves.class::isInstance)
        .hasSize(1);
  }

  @ParameterizedTest
  @ValueSource(strings = {"member", "owner"})
  void anAddChangesNoSpellingThatAPollWouldMiss(String attribute) {
    String spelled = "uid=DAN,ou=NEW,o=h";
    save(east, edit(NURSES, "add", attribute, spelled), unit("ou=new,o=h"));
    assertThat(east.values(NURSES, attribute)).contains(spelled);
    save(east, person("uid=dan,ou=new,o=h"));
    assertThat(east.values(NURSES, attribute)).contains(spelled);

    long polled = east.entry(NURSES).usnChanged();
    save(east, rename(spelled, "uid=Dan", null));
    assertThat(east.values(NURSES, attribute)).contains("uid=Dan,ou=new,o=h");
    assertThat(east.entry(NURSES).usnChanged()).isGreaterThan(polled);
  }

  @ParameterizedTest
  @CsvSource({"3, false", "4, false", "3, true", "4, true"})
  void aUniqueMemberWithAUidIsAMember(int format, boolean beforeItsEntry) throws Exception {
    String danny = "uid=danny,ou=icu,o=h";
    east.core.format = format;
    save(east, person(DAN), delete(DAN));
    List<String> steps = List.of(person(DAN), edit(NURSES, "add", "uniqueMember", DAN + UID));
    save(east, (beforeItsEntry ? steps.reversed() : steps).toArray(String[]::new));
    east.core.format = Format.NEWEST;
    assertThat(healed(DAN, "memberOf")).containsExactly(NURSES);

    long polled = east.entry(NURSES).usnChanged();
    save(east, rename(DAN, "uid=danny", null), person(DAN));
    assertThat(east.entry(NURSES).usnChanged()).isGreaterThan(polled);
    assertThat(healed(NURSES, "uniqueMember")).containsExactly(danny + UID);
    assertThat(healed(DAN, "memberOf")).isEmpty();
    assertThat(search("(memberOf=" + NURSES + ")")).containsExactlyInAnyOrder(ANN, danny);
    assertThat(search("(uniqueMember=" + danny + UID + ")")).containsExactly(NURSES);
    assertThat(search("(|(uniqueMember=%s)(uniqueMember=%s))".formatted(danny, DAN + UID)))
        .isEmpty();
    assertThat(east.code(edit(NURSES, "add", "uniqueMember", danny + UID))).isEqualTo(20);

    save(
        east,
        edit(NURSES, "add", "uniqueMember", danny),
        edit(NURSES, "add", "uniqueMember", danny + "#'1'B"));
    save(east, edit(NURSES, "delete", "uniqueMember", danny + UID));
    assertThat(healed(NURSES, "uniqueMember")).containsExactlyInAnyOrder(danny, danny + "#'1'B");
    save(east, edit(NURSES, "replace", "uniqueMember", danny + "#'1'B"));
    assertThat(healed(danny, "memberOf")).containsExactly(NURSES);
    save(east, delete(danny));
    assertThat(healed(NURSES, "uniqueMember")).isEmpty();
  }

  @Test
  void aLaterRemovalOfAUidValueWinsUnderAnyNameOfItsEntry() {
    save(east, edit(NURSES, "add", "uniqueMember", BOB + UID));
    save(
        west,
        rename(BOB, "uid=dan", null),
        edit(NURSES, "add", "uniqueMember", DAN + UID),
        edit(NURSES, "delete", "uniqueMember", DAN + UID));
    assertThat(healed(NURSES, "uniqueMember")).isEmpty();
    assertThat(healed(DAN, "memberOf")).isEmpty();
    save(east, edit(NURSES, "add", "uniqueMember", DAN + UID));
    assertThat(healed(NURSES, "uniqueMember")).containsExactly(DAN + UID);
  }

  @Test
  void noClientCanWriteTheStoredFormOfAUidValue() {
    assertThat(
            east.code(
                edit(
                    NURSES,
                    "add",
                    "uniqueMember",
                    "uid=bob,ratchet-entry=" + east.entry(BOB).id() + UID)))
        .isEqualTo(21);
  }

  @Test
  void aMemberWithAnOptionBecomesAMember() throws Exception {
    String tagged = "member;lang-de";
    List<byte[]> values = Stream.of(ANN, BOB, CAT).map(dn -> dn.getBytes(UTF_8)).toList();
    east.core.originate(
        new Op.Modify(east.entry(NURSES).id(), List.of(new Edit.Replace(tagged, values))));
    save(east, rename(BOB, "uid=dan", null), delete(CAT), person(CAT));

    repair(east);
    assertThat(healed(NURSES, tagged)).isEmpty();
    assertThat(healed(NURSES, "member")).containsExactlyInAnyOrder(ANN, DAN);
    assertThat(healed(DAN, "memberOf")).containsExactly(NURSES);
  }

  @Test
  void aServerThatDoesSoLateBringsBackNoRemovedMember() throws Exception {
    Edit tagged = new Edit.Replace("member;lang-de", List.of(BOB.getBytes(UTF_8)));
    east.core.originate(new Op.Modify(east.entry(NURSES).id(), List.of(tagged)));
    west.core.pull(east.core);
    repair(east);
    passOnBoth(1_000);
    save(east, edit(NURSES, "delete", "member", BOB));
    passOnBoth(1_000);

    repair(west);
    assertThat(healed(NURSES, "member")).containsExactly(ANN);
  }

  private static void repair(WritableStore server) throws Exception {
    server.writer.chores().repairs.advance();
    assertThat(server.core.raiseMark(Repairs.MARK, 0).join()).isPositive();
  }

  private void renameOnAThirdServer(String write) throws Exception {
    passOnBoth(1_000);
    try (WritableStore third = new WritableStore(folder, 3, null)) {
      third.core.now = east.core.now;
      third.save(write);
      east.core.pull(third.core);
    }
  }

  private static String edit(String dn, String kind, String attribute, String value) {
    return modify(dn, "%s: %s|%s: %s".formatted(kind, attribute, attribute, value));
  }

  private List<String> healed(String dn, String attribute) {
    exchange();
    assertThat(west.values(dn, attribute)).isEqualTo(east.values(dn, attribute));
    return east.values(dn, attribute);
  }

  private List<String> search(String filter) throws LDAPException {
    Cursor cursor =
        east.directory.search(
            east.entry("o=h"), Scope.SUBTREE,
            Filter.compile(com.unboundid.ldap.sdk.Filter.create(filter), east.directory.schema()),
                Access.ALL);
    List<String> found = new ArrayList<>();
    while (!cursor.done()) {
      if (cursor.next() instanceof Entry entry) {
        found.add(entry.toString());
      }
    }
    return found;
  }
}
