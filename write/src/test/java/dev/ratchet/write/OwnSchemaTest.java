package dev.ratchet.write;

import static dev.ratchet.write.fixture.WritableStore.ANN;
import static dev.ratchet.write.fixture.WritableStore.BOB;
import static dev.ratchet.write.fixture.WritableStore.CAT;
import static dev.ratchet.write.fixture.WritableStore.NURSES;
import static dev.ratchet.write.fixture.WritableStore.modify;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.unboundid.ldap.sdk.LDAPException;
import dev.ratchet.directory.entry.Entry;
import dev.ratchet.directory.fixture.Fixture;
import dev.ratchet.directory.search.Access;
import dev.ratchet.directory.search.Scope;
import dev.ratchet.schema.Definitions;
import dev.ratchet.schema.Filter;
import dev.ratchet.state.Ber;
import dev.ratchet.state.change.Edit;
import dev.ratchet.state.change.Op;
import dev.ratchet.write.fixture.WritableStore;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What a site defines is one thing under all its names and its OID. */
class OwnSchemaTest {
  private static final String OID = "1.3.6.1.4.1.32473.2";
  private static final String BADGED = "( " + OID + " NAME 'badged' DESC 'x' AUXILIARY MAY host )";
  private static final String EXTENSIBLE =
      modify(BOB, "add: objectClass|objectClass: extensibleObject");

  @TempDir Path folder;
  @AutoClose WritableStore store;

  @BeforeEach
  void start() throws Exception {
    store = new WritableStore(folder);
  }

  @Test
  void aClassIsTheSameByItsNameAndItsOid() throws Exception {
    store.save(classes("add", BADGED), modify(ANN, "add: objectClass|objectClass: " + OID));
    Edit asImported = new Edit.Value("objectClass", OID.getBytes(UTF_8), true);
    store.core.originate(new Op.Modify(store.entry(BOB).id(), List.of(asImported)));

    assertThat(search("(objectClass=badged)")).containsExactlyInAnyOrder(ANN, BOB);
    assertThat(search("(objectClass=" + OID + ")")).containsExactlyInAnyOrder(ANN, BOB);
    assertThat(store.code(modify(BOB, "add: objectClass|objectClass: badged"))).isEqualTo(20);
    store.save(
        modify(ANN, "delete: objectClass|objectClass: " + OID),
        modify(BOB, "delete: objectClass|objectClass: badged"));
    assertThat(search("(objectClass=badged)")).isEmpty();
  }

  @Test
  void aValueWithAnUnknownOptionCanBeEditedButNotAddedElsewhere() {
    Edit asImported = new Edit.Replace("sn;prior", List.of("Stone".getBytes(UTF_8)));
    store.core.originate(new Op.Modify(store.entry(BOB).id(), List.of(asImported)));
    String replace = "replace: sn;prior|sn;prior: Brook";
    store.save(modify(BOB, replace), modify(BOB, "delete: sn;prior|sn;prior: brook"));
    assertThat(store.code(modify(ANN, replace))).isEqualTo(17);
    store.save(types("'option-prior' SUP name"), modify(ANN, replace));
  }

  @Test
  void aDefinitionIsDeletedInItsPublishedFormOrByItsOid() {
    store.save(classes("add", BADGED));
    String published = store.directory.schema().published().get("objectClasses").getLast();
    store.save(classes("delete", published), classes("add", BADGED), classes("delete", OID));
    assertThat(store.directory.schema().objectClass("badged")).isNull();
    assertThat(store.code(classes("delete", OID))).isEqualTo(16);
  }

  @Test
  void aDefinitionReplacesItsStandInThoughItBuildsOnAnother() {
    String staff = "( " + OID + " NAME 'staff' SUP %s AUXILIARY )";
    store.save(
        classes("add", Definitions.standInClass("staff")),
        classes("add", Definitions.standInClass("base")));
    assertThat(store.code(classes("add", staff.formatted("missing")))).isEqualTo(21);
    store.save(classes("add", staff.formatted("base")));
    assertThat(store.directory.schema().objectClass("staff").oid()).isEqualTo(OID);
  }

  @Test
  void aNameIsTakenUnderEveryNameOfItsAttribute() {
    String type = "( " + OID + " NAME ( 'badge' 'tag' ) SUP name )";
    String entry = "dn: %s=7,o=h|objectClass: device|objectClass: extensibleObject|cn: x";
    store.save(
        modify("cn=schema", "add: attributeTypes|attributeTypes: " + type), entry.formatted("tag"));
    assertThat(store.code(entry.formatted("badge"))).isEqualTo(68);
    assertThat(store.code(entry.formatted(OID))).isEqualTo(68);
    store.save(WritableStore.rename("tag=7,o=h", "badge=7", null));
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 100})
  void anEarlierDeleteEndsNoValueThatANewRuleMakesEqual(int otherRemovals) throws Exception {
    store.save(
        types("'ward' SUP name EQUALITY caseExactMatch"),
        EXTENSIBLE,
        modify(BOB, "add: ward|ward: icu|ward: ICU|ward: lab|ward: LAB"),
        modify(BOB, "delete: ward|ward: icu"));
    removeValues(otherRemovals);
    store.save(modify(BOB, "delete: ward|ward: LAB"));
    store.core.pass(1_000);
    store.save(types("'ward' SUP name"));
    removeValues(otherRemovals);
    assertThat(store.values(BOB, "ward")).containsExactly("ICU", "lab");
    assertThat(search("(ward=icu)")).containsExactly(BOB);

    store.core.pass(1_000);
    store.core.originate(edit(new Edit.Value("ward", "Icu".getBytes(UTF_8), false)));
    assertThat(store.values(BOB, "ward")).containsExactly("lab");
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 100})
  void aValueThatWasDeletedInAnotherSpellingStaysAwayWhileTheRuleIsTheSame(int otherRemovals) {
    store.save(types("'ward' SUP name"), EXTENSIBLE, modify(BOB, "add: ward|ward: lab|ward: ICU"));
    store.core.pass(1_000);
    store.core.originate(edit(new Edit.Value("ward", "Icu".getBytes(UTF_8), false)));
    removeValues(otherRemovals);
    List<String> changes = new ArrayList<>();
    for (int i = 0; i < 50; i++) {
      changes.add(types("'ward' DESC '" + i + "' SUP name"));
    }
    changes.add(modify("cn=schema", "delete: attributeTypes"));
    changes.add(types("( 'ward' 'unit' ) SUP description EQUALITY caseIgnoreMatch"));
    for (String change : changes) {
      store.core.pass(1_000);
      store.save(change);
      assertThat(store.values(BOB, "ward")).as(change).containsExactly("lab");
    }
  }

  @ParameterizedTest
  @CsvSource({"0,0", "100,0", "0,100"})
  void aDeleteThatDidNotRecordItsRuleKeepsItsMeaningUnderNewRules(int earlier, int later) {
    store.save(
        types("'ward' SUP name"),
        EXTENSIBLE,
        modify(BOB, "add: ward|ward: lab|ward: ICU|ward: I-CU"));
    store.core.pass(1_000);
    store.core.originate(edit(new Edit.Value("ward", "Icu".getBytes(UTF_8), false)));
    removeValues(earlier);
    for (String rule : List.of("caseExact", "telephoneNumber", "caseIgnore", "caseExact")) {
      store.core.pass(1_000);
      store.save(types("'ward' SUP name EQUALITY " + rule + "Match"));
      removeValues(later);
      assertThat(store.values(BOB, "ward")).as(rule).containsExactly("lab", "I-CU");
    }
  }

  @Test
  void aDeleteEndsEverySpellingOfTextThatBecameADn() {
    String both = "add: ward|ward: %s|ward: %s".formatted(BOB, BOB.replace(",", ", "));
    store.save(types("'ward' SUP name"), EXTENSIBLE, modify(BOB, both));
    for (String change :
        List.of(
            types("'ward' SUP distinguishedName"),
            modify(BOB, "delete: ward|ward: " + BOB + "|-|add: ward|ward: cn=other"),
            types("'ward' DESC 'new' SUP distinguishedName"))) {
      store.core.pass(1_000);
      store.save(change);
    }
    assertThat(store.values(BOB, "ward")).containsExactly("cn=other");
  }

  /** Each case is the definitions before the delete, and those after it. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "STAND_IN>STAND_IN,NUMBER>STAND_IN,NUMBER_2",
        "STAND_IN,EXACT>STAND_IN",
        "EXACT>PLAIN>EXACT>PLAIN",
        "BELOW,EXACT_ABOVE>BELOW,PLAIN_ABOVE>PLAIN,PLAIN_ABOVE"
      })
  void noSeriesOfDefinitionsLetsAnEarlierDeleteEndAnotherValue(String series) {
    String own = "( " + OID + " NAME 'ward' %s )";
    String above = "( " + OID + ".1 NAME 'above' %s )";
    Map<String, String> texts =
        Map.of(
            "STAND_IN", Definitions.standInType("ward"),
            "NUMBER", own.formatted("SUP telephoneNumber"),
            "NUMBER_2", own.formatted("DESC '2' SUP telephoneNumber"),
            "EXACT", own.formatted("SUP name EQUALITY caseExactMatch"),
            "PLAIN", own.formatted("SUP name"),
            "BELOW", own.formatted("SUP above"),
            "EXACT_ABOVE", above.formatted("SUP name EQUALITY caseExactMatch"),
            "PLAIN_ABOVE", above.formatted("SUP name"));
    String deleted = series.contains("NUMBER") ? "A-1" : "a1";
    for (String step : series.split(">", -1)) {
      store.core.pass(1_000);
      store.save(
          modify(
              "cn=schema",
              Stream.of(step.split(","))
                  .map(name -> "|attributeTypes: " + texts.get(name))
                  .reduce("replace: attributeTypes", String::concat)));
      if (store.entry(BOB).state().attribute("ward") == null) {
        store.core.pass(1_000);
        store.save(
            EXTENSIBLE,
            modify(BOB, "add: ward|ward: A1|ward: " + deleted),
            modify(BOB, "delete: ward|ward: " + deleted));
      }
      assertThat(store.values(BOB, "ward")).as(step).containsExactly("A1");
    }
  }

  @Test
  void norOnceTheDefinitionIsDeleted() {
    store.save(
        types("'ward' SUP name EQUALITY caseExactMatch"),
        EXTENSIBLE,
        modify(BOB, "add: ward|ward: icu|ward: ICU"),
        modify(BOB, "delete: ward|ward: icu"),
        modify("cn=schema", "delete: attributeTypes"));
    assertThat(store.values(BOB, "ward")).containsExactly("ICU");
  }

  @Test
  void valuesUnderTwoNamesThatADefinitionJoinsAreOneAttribute() {
    store.save(EXTENSIBLE);
    store.core.originate(edit(new Edit.Replace("ward", List.of("icu".getBytes(UTF_8)))));
    store.core.originate(edit(new Edit.Replace("wardName", List.of("er".getBytes(UTF_8)))));
    store.save(types("( 'ward' 'wardName' ) SUP name"));
    List<Integer> shown = new ArrayList<>();
    store
        .entry(BOB)
        .anyAttribute(
            attr -> attr.name().equals("ward"), (_, ber, at, _) -> !shown.add(Ber.count(ber, at)));
    assertThat(shown).containsExactly(2);
    store.save(modify(BOB, "add: ward|ward: maternity"));
    assertThat(store.values(BOB, "ward")).containsExactlyInAnyOrder("icu", "er", "maternity");
  }

  @Test
  void aDnAttributeKeepsAnAliasUnderWhichItHasValues() {
    store.save(
        types("'boss' SUP distinguishedName"),
        EXTENSIBLE,
        modify(BOB, "add: boss|boss: " + ANN),
        types("( 'chief' 'boss' ) SUP distinguishedName"));
    assertThat(store.code(types("'chief' SUP distinguishedName"))).isEqualTo(53);
    store.save(modify(BOB, "replace: chief|chief: " + ANN), types("'chief' SUP distinguishedName"));
    assertThat(store.values(BOB, "chief")).containsExactly(ANN);
  }

  @Test
  void aMemberWithAnOptionFromAnEarlierReleaseIsFound() throws Exception {
    Edit asImported = new Edit.Replace("member;lang-de", List.of(BOB.getBytes(UTF_8)));
    store.core.originate(new Op.Modify(store.entry(NURSES).id(), List.of(asImported)));
    store.directory.tidy();
    assertThat(search("(member=" + BOB + ")")).containsExactly(NURSES);
    assertThat(search("(member=" + ANN + ")")).containsExactly(NURSES);
    assertThat(search("(member=" + WritableStore.CAT + ")")).isEmpty();
    store.core.originate(new Op.Delete(store.entry(ANN).id()));
    assertThat(search("(member=*)")).containsExactly(NURSES);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "delete: member;lang-de|member;lang-de: " + BOB,
        "delete: member;lang-de",
        "replace: member;lang-de"
      })
  void aMemberWithAnOptionCanBeRemovedUnlessItIsTheLast(String removal) throws Exception {
    Edit asImported = new Edit.Replace("member;lang-de", List.of(BOB.getBytes(UTF_8)));
    Op restore = new Op.Modify(store.entry(NURSES).id(), List.of(asImported));
    store.core.originate(restore);
    store.save(modify(NURSES, removal));
    assertThat(search("(member=" + BOB + ")")).isEmpty();
    assertThat(store.values(NURSES, "member")).containsExactly(ANN);

    store.core.pass(1000);
    store.core.originate(restore);
    store.save(modify(NURSES, "delete: member"));
    assertThat(store.code(modify(NURSES, removal))).isEqualTo(65);
  }

  /** Each attribute is only there with an option, as an import or 0.4.0 may have left it. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "memberUid|bea|=bea =b* =*ea =*e* =* :caseIgnoreIA5Match:=BEA",
        "member|" + CAT + "|=" + CAT + " =* :distinguishedNameMatch:=" + CAT,
        "member|" + CAT + "|:" + Filter.InChain.OID + ":=" + CAT,
        "uniqueMember|" + CAT + "|=" + CAT + " =* :uniqueMemberMatch:=" + CAT,
        "owner|" + CAT + "|=" + CAT + " =* :" + Filter.InChain.OID + ":=" + CAT,
        "displayName|Beatrix|=beatrix ~=beatrix =bea* =*atr* =*ix =* :caseExactMatch:=Beatrix",
        "uidNumber|6|=6 >=5 <=7 =* :1.2.840.113556.1.4.803:=2"
      })
  void everyKindOfFilterFindsAValueWithAnOption(String attribute, String value, String tests)
      throws Exception {
    store.core.originate(
        edit(new Edit.Replace(attribute + ";lang-de", List.of(value.getBytes(UTF_8)))));
    store.directory.tidy();
    for (String test : tests.split(" ", -1)) {
      for (String description : List.of(attribute, attribute + ";lang-de")) {
        String filter = "(" + description + test + ")";
        assertThat(search(filter)).as(filter).contains(BOB);
        assertThat(search("(!" + filter + ")")).as("not %s", filter).doesNotContain(BOB);
      }
      assertThat(search("(" + attribute + ";lang-fr" + test + ")")).as(test).isEmpty();
    }
  }

  /** So many are condensed at the next write. */
  private void removeValues(int count) {
    for (int i = 0; i < count; i++) {
      store.core.pass(1);
      store.save(modify(BOB, "add: mail|mail: " + i), modify(BOB, "delete: mail|mail: " + i));
    }
  }

  private Op edit(Edit edit) {
    return new Op.Modify(store.entry(BOB).id(), List.of(edit));
  }

  private static String types(String fromName) {
    return modify(
        "cn=schema",
        "replace: attributeTypes|attributeTypes: ( " + OID + " NAME " + fromName + " )");
  }

  private static String classes(String operation, String value) {
    return modify("cn=schema", operation + ": objectClasses|objectClasses: " + value);
  }

  private List<String> search(String text) throws LDAPException {
    Filter filter =
        Filter.compile(com.unboundid.ldap.sdk.Filter.create(text), store.directory.schema());
    return Fixture.drain(
            store.directory.search(store.entry("o=h"), Scope.SUBTREE, filter, Access.ALL))
        .stream()
        .map(Entry::toString)
        .toList();
  }
}
