package dev.ratchet.write;

import static dev.ratchet.write.fixture.WritableStore.ANN;
import static dev.ratchet.write.fixture.WritableStore.BOB;
import static dev.ratchet.write.fixture.WritableStore.NURSES;
import static dev.ratchet.write.fixture.WritableStore.delete;
import static dev.ratchet.write.fixture.WritableStore.modify;
import static dev.ratchet.write.fixture.WritableStore.person;
import static dev.ratchet.write.fixture.WritableStore.rename;
import static dev.ratchet.write.fixture.WritableStore.unit;
import static org.assertj.core.api.Assertions.assertThat;

import dev.ratchet.directory.fixture.Fixture;
import dev.ratchet.directory.recycle.RecycleBin;
import dev.ratchet.directory.search.Access;
import dev.ratchet.directory.search.Scope;
import dev.ratchet.model.Format;
import dev.ratchet.schema.Dn;
import dev.ratchet.schema.Filter;
import dev.ratchet.write.fixture.TwoStores;
import dev.ratchet.write.fixture.WritableStore;
import dev.ratchet.write.request.ParsedWrite;
import dev.ratchet.write.request.WriteGuard;
import dev.ratchet.write.request.WriteOptions;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Names that differ only in case, or only in characters that do not show. */
class SimilarNamesTest extends TwoStores {
  private static final String UPPER = "badge=Ab,o=h";
  private static final String LOWER = "badge=ab,o=h";
  private static final String PASTED = "uid=do\u00adra,ou=icu,o=h";
  private static final String TYPED = "uid=dora,ou=icu,o=h";

  @BeforeEach
  void defineBadges() {
    save(east, define("caseExactMatch"));
    exchange();
  }

  private static String define(String rule) {
    return modify(
        "cn=schema",
        "replace: attributeTypes|attributeTypes: ( 1.3.6.1.4.1.32473.1 NAME 'badge' SUP name EQUALITY "
            + rule
            + " )");
  }

  private static String badge(String dn) {
    return "dn: " + dn + "|objectClass: device|objectClass: extensibleObject|cn: x";
  }

  private List<String> search(String filter) throws Exception {
    Filter compiled =
        Filter.compile(com.unboundid.ldap.sdk.Filter.create(filter), east.directory.schema());
    return Fixture.drain(
            east.directory.search(east.entry("o=h"), Scope.SUBTREE, compiled, Access.ALL))
        .stream()
        .map(entry -> entry.dn().toString())
        .toList();
  }

  @Test
  void aRuleThatKeepsCaseTellsNamesAndTheirSubtreesApart() throws Exception {
    save(east, badge(UPPER), unit("ou=keys," + UPPER));
    assertThat(east.directory.get(Dn.of(LOWER))).isNull();
    assertThat(east.directory.get(Dn.of("ou=keys," + LOWER))).isNull();
    save(east, badge(LOWER), unit("ou=keys," + LOWER), modify(LOWER, "add: l|l: low"));
    assertThat(east.code(badge(UPPER))).isEqualTo(68);
    assertThat(search("(l=low)")).containsExactly(LOWER);
    assertThat(search("(entryDN=" + UPPER + ")")).containsExactly(UPPER);
    assertThat(search("(entryDN:dnOneLevelMatch:=" + UPPER + ")"))
        .containsExactly("ou=keys," + UPPER);

    save(east, delete("ou=keys," + LOWER), rename("ou=keys," + UPPER, "ou=keys", LOWER));
    save(east, delete(UPPER));
    assertThat(search("(|(badge=*)(ou=keys))"))
        .containsExactlyInAnyOrder(LOWER, "ou=keys," + LOWER);
  }

  @Test
  void valuesNameEachOfTwoSuchEntries() throws Exception {
    save(
        east,
        badge(UPPER),
        badge(LOWER),
        modify(NURSES, "add: member|member: " + UPPER + "|member: " + LOWER),
        modify(ANN, "add: seeAlso|seeAlso: " + UPPER + "|seeAlso: " + LOWER),
        modify(BOB, "add: seeAlso|seeAlso: " + LOWER));
    assertThat(east.values(ANN, "seeAlso")).containsExactlyInAnyOrder(UPPER, LOWER);
    assertThat(search("(seeAlso=" + UPPER + ")")).containsExactly(ANN);

    save(
        east,
        modify(NURSES, "delete: member|member: " + LOWER),
        modify(ANN, "delete: seeAlso|seeAlso: " + LOWER));
    assertThat(east.values(ANN, "seeAlso")).containsExactly(UPPER);
    assertThat(search("(&(badge=*)(memberOf=" + NURSES + "))")).containsExactly(UPPER);
    assertThat(search("(&(member=" + UPPER + ")(member=" + LOWER + "))")).isEmpty();
  }

  @Test
  void aWaitingValueIsNotTakenByTheOtherName() throws Exception {
    save(
        east,
        modify(ANN, "add: manager|manager: " + LOWER),
        modify(NURSES, "add: member|member: " + LOWER),
        badge(UPPER));
    assertThat(east.values(UPPER, "memberOf")).isEmpty();
    assertThat(search("(member=" + UPPER + ")")).isEmpty();
    save(east, rename(UPPER, "badge=Cd", null));
    assertThat(east.values(ANN, "manager")).containsExactly(LOWER);
    save(east, badge(LOWER), rename(LOWER, "badge=ef", null));
    assertThat(east.values(ANN, "manager")).containsExactly("badge=ef,o=h");
    assertThat(search("(&(badge=*)(memberOf=" + NURSES + "))")).containsExactly("badge=ef,o=h");
  }

  @Test
  void twoServersThatAddOneEachHaveNoConflictUntilTheRuleIgnoresCase() throws Exception {
    save(east, badge(UPPER));
    save(west, badge(LOWER));
    exchange();
    assertThat(search("(badge=*)")).containsExactlyInAnyOrder(UPPER, LOWER);
    assertThat(west.entry(UPPER).dn()).hasToString(UPPER);

    save(east, define("caseIgnoreMatch"));
    assertThat(search("(badge=*)")).hasSize(2).filteredOn(dn -> dn.contains("CNF:")).hasSize(1);
  }

  @Test
  void theBinTellsThemApart() {
    save(east, badge(UPPER), badge(LOWER));
    long id = east.entry(UPPER).id();
    save(east, delete(UPPER), delete(LOWER));
    RecycleBin bin = new RecycleBin(east.directory);
    assertThat(bin.lastHolder(Dn.of(UPPER)).id()).isEqualTo(id);
    assertThat(bin.withUuid(bin.get(id).uuid().toString()).dn()).hasToString(UPPER);
  }

  @Test
  void anInvisibleCharacterMakesNoSecondNameInEitherOrder() throws Exception {
    assertThat(east.code(person("uid=ann\u200b,ou=icu,o=h"))).isEqualTo(68);
    save(east, person(PASTED));
    assertThat(search("(uid=dora)")).containsExactly(PASTED);
    assertThat(search("(uid=*o\u200era)")).containsExactly(PASTED);
    assertThat(east.code(person(TYPED))).isEqualTo(68);
    assertThat(east.code(person("uid=\ufeffdora,ou=icu,o=h"))).isEqualTo(68);
    assertThat(east.code(rename(BOB, "uid=dora", null))).isEqualTo(68);

    save(east, rename(PASTED, "uid=dora", null));
    assertThat(east.values(TYPED, "uid")).containsExactly("dora");
  }

  @Test
  void lookAlikesFromTwoServersAreAConflictWhicheverComesLast() throws Exception {
    save(east, person(PASTED), modify(WritableStore.NURSES, "add: member|member: " + PASTED));
    save(west, person(TYPED), person("uid=eve,ou=icu,o=h"));
    save(east, rename(BOB, "uid=e\u00adve", null));
    UUID pasted = east.entry(PASTED).uuid();
    UUID eve = west.entry("uid=eve,ou=icu,o=h").uuid();
    markLosers();
    exchange();
    assertThat(west.values(WritableStore.NURSES, "member")).contains(PASTED);
    markLosers();
    exchange();

    for (WritableStore server : List.of(east, west)) {
      assertThat(server.entry(PASTED)).isNull();
      assertThat(server.entry(TYPED).conflicted()).isFalse();
      assertThat(server.values(WritableStore.NURSES, "member"))
          .containsExactlyInAnyOrder(ANN, PASTED.replaceFirst(",", " CNF:" + pasted + ","));
      assertThat(server.directory.get(eve).conflicted()).isTrue();
    }
    assertThat(search("(uid=dora)")).containsExactly(TYPED);
    assertThat(search("(uid=eve)")).containsExactly("uid=e\u00adve,ou=icu,o=h");
  }

  @Test
  void aRenameBeatsTheMarkOfALookAlike() throws Exception {
    save(east, person(PASTED));
    save(west, person(TYPED));
    west.core.pull(east.core);
    save(east, rename(PASTED, "uid=dorothy", null));
    markLosers();
    exchange();
    assertThat(west.entry("uid=dorothy,ou=icu,o=h").conflicted()).isFalse();
  }

  @Test
  void anUndeleteMakesNoLookAlike() {
    save(east, person(PASTED));
    long id = east.entry(PASTED).id();
    save(east, delete(PASTED), person(TYPED));
    assertThat(east.undelete(PASTED, id).join().code().intValue()).isEqualTo(68);
  }

  @Test
  void anUndeleteMakesNoLookAlikeOfANameFromBeforeTheUpgrade() throws Exception {
    long id = addBeforeTheUpgrade(PASTED);
    save(east, delete(PASTED));
    exchange();
    save(west, person(TYPED));
    assertThat(west.undelete(PASTED, id).join().code().intValue()).isEqualTo(68);

    assertThat(east.undelete(PASTED, id).join().saved()).isTrue();
    exchange();
    markLosers();
    assertThat(search("(uid=dora)")).hasSize(1);
  }

  @Test
  void anUndeleteUnderAnotherNameMakesNoLookAlike() throws Exception {
    long id = east.entry(BOB).id();
    save(east, delete(BOB));
    assertThat(undeleteAs("uid=a\u00adnn,ou=icu,o=h", id)).isEqualTo(68);

    save(west, person(TYPED));
    assertThat(undeleteAs(PASTED, id)).isZero();
    exchange();
    markLosers();
    assertThat(search("(uid=dora)")).hasSize(1);
  }

  @Test
  void lookAlikesFromBeforeTheUpgradeComeBackTogether() throws Exception {
    save(west, person(TYPED));
    long pasted = addBeforeTheUpgrade(PASTED);
    exchange();
    long typed = east.entry(TYPED).id();
    save(east, delete(PASTED), delete(TYPED));
    assertThat(east.undelete(TYPED, typed).join().saved()).isTrue();
    assertThat(east.undelete(PASTED, pasted).join().saved()).isTrue();
    markLosers();
    assertThat(search("(uid=dora)")).containsExactlyInAnyOrder(PASTED, TYPED);
  }

  @Test
  void orphansOfDifferentParentsThatLookAlikeAreAConflict() throws Exception {
    String lost = ",cn=LostAndFound,o=h";
    save(east, unit("ou=a,o=h"), unit("ou=b,o=h"));
    exchange();
    long unit = east.entry("ou=a,o=h").id();
    save(east, person("uid=do\u00adra,ou=a,o=h"), person("uid=dora,ou=b,o=h"));
    save(east, person("uid=eve,ou=a,o=h"));
    UUID loser = east.entry("uid=do\u00adra,ou=a,o=h").uuid();
    save(west, delete("ou=a,o=h"), delete("ou=b,o=h"));
    exchange();

    for (WritableStore server : List.of(east, west)) {
      assertThat(server.entry("uid=do\u00adra" + lost)).isNull();
      assertThat(server.entry("uid=do\u00adra CNF:" + loser + lost).uuid()).isEqualTo(loser);
      assertThat(server.entry("uid=dora" + lost).conflicted()).isFalse();
    }
    assertThat(search("(uid=dora)")).containsExactly("uid=dora" + lost);
    assertThat(east.code(rename("uid=eve" + lost, "uid=d\u200bora", null))).isEqualTo(68);

    assertThat(east.undelete("ou=a,o=h", unit).join().saved()).isTrue();
    assertThat(east.directory.get(loser).conflicted()).isFalse();
    save(west, delete("uid=dora" + lost));
    assertThat(west.directory.get(loser).conflicted()).isTrue();
  }

  private long addBeforeTheUpgrade(String dn) {
    east.core.format = Format.THIRD;
    save(east, person(dn));
    east.core.format = Format.NEWEST;
    return east.entry(dn).id();
  }

  private int undeleteAs(String dn, long id) {
    var undelete = new ParsedWrite.Undelete(Dn.of(dn), id, Map.of(), true);
    return east.writer.write(undelete, WriteOptions.NONE, WriteGuard.NONE).join().code().intValue();
  }

  private void markLosers() throws Exception {
    east.writer.chores().lookAlikes.markLosers();
    west.writer.chores().lookAlikes.markLosers();
  }

  @Test
  void lookAlikesFromBeforeTheUpgradeKeepTheirEntries() throws Exception {
    east.core.format = Format.THIRD;
    save(east, person(PASTED));
    east.core.format = Format.FOURTH;
    save(west, person(TYPED));
    exchange();
    markLosers();
    assertThat(east.entry(PASTED).id()).isNotEqualTo(east.entry(TYPED).id());
    save(east, delete(PASTED));
    assertThat(search("(uid=dora)")).containsExactly(TYPED);
  }

  @Test
  void aValueIsEditedInAnySpellingUnlessTheEntryHoldsBoth() {
    save(east, modify(ANN, "replace: l|l: a\u200bb|l: cd|l: c\u200bd"));
    assertThat(east.code(modify(ANN, "add: l|l: ab"))).isEqualTo(20);
    save(east, modify(ANN, "delete: l|l: ab|l: c\u200bd"));
    assertThat(east.values(ANN, "l")).containsExactly("cd");
  }
}
