package dev.ratchet.write;

import static dev.ratchet.write.fixture.WritableStore.ANN;
import static dev.ratchet.write.fixture.WritableStore.BOB;
import static dev.ratchet.write.fixture.WritableStore.CAT;
import static dev.ratchet.write.fixture.WritableStore.delete;
import static dev.ratchet.write.fixture.WritableStore.modify;
import static dev.ratchet.write.fixture.WritableStore.rename;
import static org.assertj.core.api.Assertions.assertThat;

import com.unboundid.ldap.sdk.LDAPException;
import dev.ratchet.directory.entry.Entry;
import dev.ratchet.directory.fixture.Fixture;
import dev.ratchet.directory.search.Access;
import dev.ratchet.directory.search.Scope;
import dev.ratchet.schema.Filter;
import dev.ratchet.write.fixture.TwoStores;
import dev.ratchet.write.fixture.WritableStore;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** One site takes away a DN attribute's definition while another writes its first values. */
class RedefinedNamesTest extends TwoStores {
  private static final String TO_TEXT =
      "replace: attributeTypes|attributeTypes: ( 1.3.6.1.4.1.32473.1 NAME 'boss' SUP name )";
  private static final String DAN = "uid=dan,ou=icu,o=h";
  private static final String ROB = "uid=rob,ou=icu,o=h";

  @BeforeEach
  void start() throws Exception {
    east.save(modify("cn=schema", TO_TEXT.replace("SUP name", "SUP distinguishedName")));
    exchange();
    west.save(
        modify(CAT, "add: objectClass|objectClass: extensibleObject"),
        modify(CAT, "add: boss|boss: " + BOB + "|boss: " + DAN));
  }

  @ParameterizedTest
  @ValueSource(strings = {TO_TEXT, "delete: attributeTypes"})
  void theValuesShowAsNamesAndPollsSeeThemChange(String change) {
    east.save(modify("cn=schema", change));
    exchange();
    for (WritableStore store : List.of(east, west)) {
      assertThat(store.values(CAT, "boss")).containsExactlyInAnyOrder(BOB, DAN);
      store.directory.tidy();
    }
    east.save(rename(BOB, "uid=rob", null));
    exchange();
    for (WritableStore store : List.of(east, west)) {
      assertThat(store.values(CAT, "boss")).containsExactlyInAnyOrder(ROB, DAN);
      assertThat(store.entry(CAT).usnChanged()).isEqualTo(store.directory.appliedUsn());
    }
    east.save(rename("ou=icu,o=h", "ou=care", null));
    assertThat(east.entry(CAT).usnChanged()).isEqualTo(east.directory.appliedUsn());
    east.save(delete("uid=rob,ou=care,o=h"));
    assertThat(east.values(CAT, "boss")).containsExactly("uid=dan,ou=care,o=h");
  }

  @Test
  void filtersFindThemWithAndWithoutAnIndex() throws Exception {
    east.save(modify("cn=schema", TO_TEXT));
    exchange();
    east.save(modify("cn=indexes,cn=config", "add: ratchetIndex|ratchetIndex: boss sub"));
    east.directory.tidy();
    assertThat(east.directory.published().catalog().indexes()).allMatch(index -> index.ready());
    for (WritableStore store : List.of(east, west)) {
      for (String filter : List.of("boss=" + BOB, "boss=" + DAN, "boss=uid=b*", "boss=*bob,ou*")) {
        assertThat(search(store, filter)).as(filter).containsExactly(CAT);
      }
      assertThat(search(store, "boss=ratchet-entry*")).isEmpty();
    }
  }

  @Test
  void theyAreEditedByTheirNamesAndNewValuesAreText() {
    east.save(modify("cn=schema", TO_TEXT));
    exchange();
    assertThat(east.code(modify(CAT, "add: boss|boss: " + BOB))).isEqualTo(20);
    assertThat(east.code(modify(CAT, "add: boss|boss: ratchet-entry=7"))).isEqualTo(21);
    east.save(
        modify(CAT, "add: boss|boss: " + ANN),
        modify(CAT, "delete: boss|boss: " + DAN),
        rename(ANN, "uid=anna", null));
    assertThat(east.values(CAT, "boss")).containsExactlyInAnyOrder(ANN, BOB);

    east.save(
        modify(CAT, "delete: boss|boss: " + BOB + "|-|add: boss|boss: " + BOB),
        rename(BOB, "uid=rob", null));
    assertThat(east.values(CAT, "boss")).containsExactlyInAnyOrder(ANN, BOB);
    east.directory.tidy();
    long tidied = east.entry(CAT).usnChanged();
    east.save(delete(ROB));
    assertThat(east.entry(CAT).usnChanged()).isEqualTo(tidied);
  }

  @ParameterizedTest
  @CsvSource({"true, ann", "true, eve", "false, ann", "false, eve"})
  void aLaterDeleteEndsTheValueInTheOtherSitesForm(boolean removerHasText, String uid) {
    String dn = "uid=" + uid + ",ou=icu,o=h";
    east.save(
        modify("cn=schema", TO_TEXT),
        modify(CAT, "add: objectClass|objectClass: extensibleObject"));
    WritableStore remover = removerHasText ? east : west;
    WritableStore adder = removerHasText ? west : east;
    adder.core.pass(1_000);
    adder.save(modify(CAT, "add: boss|boss: " + dn));
    remover.core.pass(2_000);
    remover.save(modify(CAT, "add: boss|boss: " + dn), modify(CAT, "delete: boss|boss: " + dn));
    exchange();
    for (WritableStore store : List.of(east, west)) {
      assertThat(store.values(CAT, "boss")).containsExactlyInAnyOrder(BOB, DAN);
    }
  }

  @Test
  void aDeleteOfTextLeavesAReferenceThatIsSpelledOtherwise() {
    east.save(modify("cn=schema", TO_TEXT));
    exchange();
    String spaced = "boss|boss: " + BOB.replace(",", ", ");
    east.save(modify(CAT, "add: " + spaced), modify(CAT, "delete: " + spaced));
    assertThat(east.values(CAT, "boss")).containsExactlyInAnyOrder(BOB, DAN);
  }

  @Test
  void aDeleteOfAReferenceLeavesTextThatHasFollowedAnotherEntry() {
    east.save(modify("cn=schema", TO_TEXT));
    exchange();
    east.save(modify(CAT, "replace: boss|boss: " + ANN));
    east.core.pass(1_000);
    east.save(
        modify("cn=schema", TO_TEXT.replace("SUP name", "SUP distinguishedName")),
        rename(ANN, "uid=anna", null));
    east.core.pass(1_000);
    east.save(
        WritableStore.person(ANN),
        modify(CAT, "add: boss|boss: " + ANN),
        modify(CAT, "delete: boss|boss: " + ANN));
    assertThat(east.values(CAT, "boss")).containsExactly("uid=anna,ou=icu,o=h");
  }

  private static List<String> search(WritableStore store, String text) throws LDAPException {
    Filter filter =
        Filter.compile(com.unboundid.ldap.sdk.Filter.create(text), store.directory.schema());
    return Fixture.drain(
            store.directory.search(store.entry("o=h"), Scope.SUBTREE, filter, Access.ALL))
        .stream()
        .map(Entry::toString)
        .toList();
  }
}
