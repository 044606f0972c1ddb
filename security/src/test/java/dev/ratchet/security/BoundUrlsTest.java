package dev.ratchet.security;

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

import dev.ratchet.directory.entry.Attribute;
import dev.ratchet.directory.entry.BoundUrls;
import dev.ratchet.model.Format;
import dev.ratchet.schema.Types;
import dev.ratchet.state.StampedValues;
import dev.ratchet.state.change.Edit;
import dev.ratchet.state.change.Op;
import java.util.List;
import java.util.Objects;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A dynamic group of all in the ICU, while the entries that its URL names are renamed. */
class BoundUrlsTest extends TwoServers {
  private static final String GROUP = "cn=denied,o=h";
  private static final String WARD = "ou=ward,o=h";

  private static String url(String base) {
    return "ldap:///" + base + "??one?(objectClass=person)";
  }

  private static String group(String url) {
    return "dn: " + GROUP + "|objectClass: groupOfURLs|memberURL: " + url;
  }

  private static String edit(String kind, String... urls) {
    return modify(GROUP, kind + ": memberURL|memberURL: " + String.join("|memberURL: ", urls));
  }

  private static int members(Fixture at) {
    Attribute members =
        at.security.searchAccess(at.admin).asSeen(at.entry(GROUP), Types.MEMBER.attr());
    return members == null ? 0 : members.values().size();
  }

  private void write(Fixture at, String... ldifs) {
    for (String ldif : ldifs) {
      pass(1000);
      at.save(ldif);
    }
  }

  private void assertAfterHeal(String url, int members) {
    heal();
    for (Fixture at : List.of(server, other)) {
      assertThat(at.values(GROUP, "memberURL")).containsExactly(url);
      assertThat(members(at)).isEqualTo(members);
    }
  }

  @Test
  void theBaseFollowsARenameBeyondACutAndBack() {
    write(other, rename(ICU, "ou=ward", null), unit(ICU));
    write(server, group(url(ICU)));
    assertThat(members(server)).isEqualTo(2);
    assertAfterHeal(url(WARD), 2);
    write(server, delete(ICU), rename(WARD, "ou=icu", null));
    assertAfterHeal(url(ICU), 2);
  }

  @Test
  void soDoTheNamesInTheFilter() {
    String url = "ldap:///o=h??sub?(&(manager=%s)(memberOf=%s))";
    write(server, set(ANN, "manager", CAT), group(url.formatted(CAT, NURSES)));
    assertThat(members(server)).isOne();
    write(other, rename(CAT, "uid=kit", null), rename(NURSES, "cn=carers", null));
    assertAfterHeal(url.formatted("uid=kit,ou=lab,o=h", "cn=carers,o=h"), 1);
  }

  @Test
  void aNewNameIsEscaped() {
    write(server, group(url(ICU)), rename(ICU, "ou=who? 5% é", null));
    assertThat(members(server)).isEqualTo(2);
  }

  @Test
  void soIsALetterOfTwoChars() {
    String ward = "ou=" + Character.toString(0x20BB7);
    write(server, set(ANN, "manager", BOB));
    write(server, group("ldap:///" + ICU + "??one?(manager=" + BOB + ")"), rename(ICU, ward, null));
    assertThat(members(server)).isOne();
    write(server, rename(ward + ",o=h", "ou=ward", null));
    assertThat(members(server)).isOne();
  }

  @Test
  void aUrlIsRemovedAsItShows() {
    write(server, group(url(ICU)) + "|memberURL: " + url(LAB), rename(ICU, "ou=ward", null));
    write(server, modify(GROUP, "delete: memberURL|memberURL: " + url(WARD)));
    assertAfterHeal(url(LAB), 1);
  }

  @Test
  void soIsAPlainOneThatAnotherServerHasWrittenBack() {
    server.core.format = Format.FOURTH;
    write(server, group(url(ICU)) + "|memberURL: " + url(LAB));
    server.core.format = Format.FIFTH;
    heal();
    String both = "replace: memberURL|memberURL: " + url(ICU) + "|memberURL: " + url(LAB);
    write(other, modify(GROUP, both));
    write(server, rename(ICU, "ou=ward", null));
    write(server, modify(GROUP, "delete: memberURL|memberURL: " + url(WARD)));
    assertAfterHeal(url(LAB), 1);
  }

  @ParameterizedTest
  @CsvSource({"4,replace", "5,replace", "4,add", "5,add"})
  void aLaterDeleteEndsAUrlThatWasWrittenUnderAnUnseenName(int format, String how) {
    server.core.format = format;
    write(server, group(url("OU=icu,%20o=h")) + "|memberURL: " + url(LAB));
    server.core.format = Format.FIFTH;
    heal();
    write(other, rename(ICU, "ou=ward", null));
    if (how.equals("add")) {
      write(other, edit("delete", url(WARD)), edit("add", url(WARD)));
    } else {
      write(other, edit("replace", url(WARD), url(LAB)));
    }
    write(server, edit("delete", url("OU=icu,%20o=h")));
    assertAfterHeal(url(LAB), 1);
  }

  @Test
  void alsoTheLastOneWhoseNameIsInItsFilterUntilItIsAddedAgain() {
    String url = "ldap:///o=h??sub?(&(manager=%s)(sn=*))";
    write(server, set(ANN, "manager", CAT), group(url.formatted(CAT)));
    heal();
    write(other, rename(CAT, "uid=kit", null));
    String renamed = other.values(GROUP, "memberURL").getFirst();
    write(other, edit("replace", renamed));
    write(server, rename(CAT, "uid=puss", null), rename("uid=puss," + LAB, "uid=cat", null));
    write(server, edit("delete", url.formatted(CAT)));
    heal();
    for (Fixture at : List.of(server, other)) {
      assertThat(at.entry(GROUP).has(BoundUrls.ATTR)).isFalse();
      assertThat(members(at)).isZero();
    }
    write(other, edit("add", renamed.replace("uid=kit", "uid=cat")));
    assertAfterHeal(renamed.replace("uid=kit", "uid=cat"), 1);
  }

  @Test
  void anEarlierDeleteDoesNot() {
    write(server, group(url(ICU)));
    heal();
    write(server, edit("delete", url(ICU)));
    write(other, rename(ICU, "ou=ward", null), edit("replace", url(WARD)));
    assertAfterHeal(url(WARD), 2);
  }

  @Test
  void norOneOfAnotherUnitThatHadTheName() {
    write(server, group(url(ICU)), rename(ICU, "ou=ward", null), rename(LAB, "ou=icu", null));
    heal();
    write(other, edit("add", url(ICU)));
    write(server, edit("delete", url(WARD)));
    assertAfterHeal(url(ICU), 1);
  }

  @ParameterizedTest
  @ValueSource(ints = {Format.FOURTH, Format.FIFTH})
  void aUrlOutlivesTheDeleteOfOneWithItsOldText(int format) {
    server.core.format = format;
    write(server, group(url(ICU)));
    server.core.format = Format.FIFTH;
    write(server, rename(ICU, "ou=ward", null), unit(ICU));
    write(server, edit("add", url(ICU)), edit("delete", url(ICU)));
    assertAfterHeal(url(WARD), 2);
  }

  @ParameterizedTest
  @CsvSource({"true,false", "false,true", "true,true"})
  void aLaterDeleteEndsAUrlThatWasWrittenBackAsItsBaseCameOrWent(boolean went, boolean came) {
    if (went) {
      write(server, unit(WARD));
    }
    write(server, group(url(WARD)) + "|memberURL: " + url(LAB));
    heal();
    if (went) {
      write(other, delete(WARD));
    }
    if (came) {
      write(other, unit(WARD));
    }
    write(other, edit("replace", url(WARD), url(LAB)));
    write(server, edit("delete", url(WARD)));
    assertAfterHeal(url(LAB), 1);
  }

  @Test
  void theDeleteHoldsOnceItIsCondensed() {
    write(server, group(url(ICU)) + "|memberURL: " + url(LAB));
    heal();
    write(other, rename(ICU, "ou=ward", null), edit("replace", url(WARD), url(LAB)));
    String large = url("ou=" + "x".repeat(5000) + ",o=h");
    write(server, edit("delete", url(ICU)), edit("add", large), edit("delete", large));
    write(server, set(GROUP, "description", "tidied"));
    assertThat(storedUrls().elements()).hasSize(1);
    assertAfterHeal(url(LAB), 1);
    write(server, set(GROUP, "description", "tidied again"));
    assertThat(storedUrls().values()).hasSize(1);
  }

  private StampedValues storedUrls() {
    return (StampedValues)
        Objects.requireNonNull(server.entry(GROUP).state().attribute("memberURL"));
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aUrlOutlivesTheDeleteOfItsOtherSpelling(boolean atOnce) {
    String respelled = url("OU=icu,o=h");
    write(server, group(url(ICU)));
    if (atOnce) {
      write(server, edit("delete", url(ICU)) + "|-|add: memberURL|memberURL: " + respelled);
    } else {
      write(server, edit("add", respelled), edit("delete", url(ICU)));
    }
    assertAfterHeal(respelled, 2);
    write(other, rename(ICU, "ou=ward", null));
    assertAfterHeal(url(WARD), 2);
  }

  @Test
  void aPlainUrlReturnsToADeletedBaseFromTheUnitThatTookItsName() {
    write(server, "dn: " + GROUP + "|objectClass: groupOfURLs");
    server.core.originate(
        new Op.Modify(
            server.entry(GROUP).id(),
            List.of(new Edit.Replace("memberURL", List.of(url(LAB).getBytes(UTF_8))))));
    long lab = server.entry(LAB).id();
    write(server, delete(CAT), delete(LAB), rename(ICU, "ou=lab", null));
    assertAfterHeal(url(LAB), 2);
    write(server, rename(LAB, "ou=icu", null));
    pass(1000);
    assertThat(server.undelete(LAB, lab).join().saved()).isTrue();
    assertAfterHeal(url(LAB), 0);
  }

  @Test
  void aDeletedBaseIsSucceededByItsNamesake() {
    write(server, group(url(LAB)), delete(CAT), delete(LAB));
    assertAfterHeal(url(LAB), 0);
    write(server, unit(LAB), person(CAT), rename(LAB, "ou=ward", null));
    assertAfterHeal(url(WARD), 1);
  }

  @Test
  void aUrlOfFormat4FollowsOnlyLaterRenames() {
    server.core.format = Format.FOURTH;
    write(server, group(url(ICU)), rename(ICU, "ou=old", null), rename(LAB, "ou=icu", null));
    assertAfterHeal(url(ICU), 1);
    write(other, rename(ICU, "ou=ward", null));
    assertAfterHeal(url(WARD), 1);
  }
}
