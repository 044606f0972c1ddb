package dev.ratchet.admin;

import static dev.ratchet.write.fixture.WritableStore.ANN;
import static dev.ratchet.write.fixture.WritableStore.BOB;
import static dev.ratchet.write.fixture.WritableStore.NURSES;
import static dev.ratchet.write.fixture.WritableStore.delete;
import static dev.ratchet.write.fixture.WritableStore.person;
import static dev.ratchet.write.fixture.WritableStore.rename;
import static dev.ratchet.write.fixture.WritableStore.unit;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import dev.ratchet.admin.desk.DeskView;
import dev.ratchet.history.Event;
import dev.ratchet.history.EventText;
import dev.ratchet.history.ShownChange;
import dev.ratchet.history.ValueChange;
import dev.ratchet.model.RunId;
import dev.ratchet.model.Stamp;
import dev.ratchet.security.Security;
import dev.ratchet.security.access.ReadAccess;
import dev.ratchet.security.access.ReadTrail;
import dev.ratchet.security.hashing.SiteHelp;
import dev.ratchet.security.policy.Caller;
import dev.ratchet.security.policy.Configuration;
import dev.ratchet.state.change.Author;
import dev.ratchet.write.fixture.TwoStores;
import dev.ratchet.write.fixture.WritableStore;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What read rules leave of Ann's history for Bob, once the entries that it names are deleted. */
class DeskHistoryTest extends TwoStores {
  private static final String UNIT = "ou=confidential,o=h";
  private static final String GROUP = "cn=patients," + UNIT;

  @AutoClose private Security security;

  @BeforeEach
  void open() {
    security = new Security(east.directory, east.writer, east.core, SiteHelp.NONE, null);
    east.save(unit(UNIT), "dn: " + GROUP + "|objectClass: groupOfNames|member: " + ANN);
  }

  @Test
  void itHidesTheNamesOfADeletedScope() {
    east.save(person("uid=vip," + UNIT), rule("hide", UNIT, ""));
    east.save(delete("uid=vip," + UNIT), delete(GROUP), delete(UNIT));

    assertThat(seen("manager", "uid=vip," + UNIT, BOB)).containsExactly(BOB);
  }

  @ParameterizedTest
  @ValueSource(strings = {GROUP, UNIT})
  void andAHiddenMembershipWhateverBecomesOfItsGroup(String scope) {
    east.save(hidingMembers(scope, ""));
    for (String write :
        List.of(
            delete(GROUP),
            "dn: " + GROUP + "|objectClass: groupOfUniqueNames|uniqueMember: " + BOB,
            delete(GROUP),
            delete(UNIT))) {
      east.save(write);
      assertThat(seen("memberOf", GROUP, NURSES)).as(write).containsExactly(NURSES);
    }
  }

  @Test
  void alsoByALaterRuleAndUnderTheNameOfAnOrphanOrALoser() {
    east.save(delete(GROUP), delete(NURSES), hidingMembers(GROUP, ""));

    assertThat(
            seen(
                "memberOf",
                GROUP,
                "cn=patients,cn=LostAndFound,o=h",
                "cn=patients CNF:1," + UNIT,
                NURSES))
        .containsExactly(NURSES);
  }

  @Test
  void butNotFromSomeoneWhomTheRuleAdmits() {
    east.save(hidingMembers(GROUP, "|member: " + BOB), delete(GROUP));

    assertThat(seen("memberOf", GROUP)).containsExactly(GROUP);
  }

  @Test
  void norIfARuleOnMemberOfShowsIt() {
    east.save(hidingMembers(GROUP, ""), delete(GROUP));
    east.save(rule("show", ANN, "|ratchetAttribute: memberOf|ratchetAudience: signed-in"));

    assertThat(seen("memberOf", GROUP)).containsExactly(GROUP);
  }

  @ParameterizedTest
  @CsvSource({"uid=ivy, 'ou=ward,'", "ou=ward, ''"})
  void aValueIsJudgedByWhereItsEntryLayThen(String mover, String above) {
    east.save(
        unit("ou=ward," + UNIT),
        person("uid=ivy,ou=ward," + UNIT),
        rule("hide", UNIT, ""),
        "dn: cn=calls,cn=config|objectClass: ratchetAuditRule|ratchetAttribute: sn|ratchetScope: "
            + UNIT);
    long ivy = east.entry("uid=ivy,ou=ward," + UNIT).id();
    Event hidden = change(ivy, Event.Kind.MODIFY, "sn", "hush");
    east.save(rename(mover + "," + above + UNIT, mover, "o=h"), rename(UNIT, "ou=renamed", "o=h"));
    passOnBoth(1000);
    Event open = change(ivy, Event.Kind.MODIFY, "sn", "open");

    EventText text = new EventText(east.directory);
    assertThat(history(BOB).of(hidden, text, true)).isEmpty();
    assertThat(history(BOB).of(hidden, text, false).toString())
        .contains("(hidden)")
        .doesNotContain("hush", "ivy");
    assertThat(history(BOB).of(open, text, true).toString()).contains("open");

    SeenHistory all = history(WritableStore.ADMIN);
    assertThat(all.of(open, text, true)).isPresent();
    assertThat(all.trail().owesLine()).isFalse();
    assertThat(all.of(hidden, text, true).toString()).contains("hush");
    assertThat(all.trail().owesLine()).isTrue();
  }

  @Test
  void soIsTheEntryThatItNamesEvenOnceThatIsDeletedAndHasANamesake() {
    east.save(person("uid=lee," + UNIT), rule("hide", UNIT, ""));
    Event hidden = change(east.entry(ANN).id(), Event.Kind.MODIFY, "manager", "uid=lee," + UNIT);
    east.save(rename("uid=lee," + UNIT, "uid=lee", "o=h"));
    passOnBoth(1000);
    Event open = change(east.entry(ANN).id(), Event.Kind.MODIFY, "manager", "uid=lee,o=h");
    for (String write : List.of(delete("uid=lee,o=h"), person("uid=lee,o=h"))) {
      east.save(write);
      EventText text = new EventText(east.directory);
      assertThat(history(BOB).of(hidden, text, true).orElseThrow().attributes()).isEmpty();
      assertThat(history(BOB).of(open, text, true).toString()).contains("uid=lee");
    }
  }

  @Test
  void aHiddenMembershipIsNoChangeAtAll() {
    east.save(hidingMembers(UNIT, ""));
    Event joined = change(east.entry(ANN).id(), Event.Kind.MEMBERSHIP, "memberOf", GROUP);
    assertThat(history(BOB).of(joined, new EventText(east.directory), true)).isEmpty();
    east.save(rename(GROUP, "cn=patients", "o=h"));
    joined = joined.with(change(0, joined.kind(), "memberOf", "cn=patients,o=h").values());
    assertThat(history(BOB).of(joined, new EventText(east.directory), true)).isEmpty();
  }

  @Test
  void aHiddenEntryIsLookedUpLikeAMissingOne() {
    east.save(rule("hide", UNIT, ""));
    for (String name : List.of(GROUP, east.entry(GROUP).uuid().toString(), "cn=none," + UNIT)) {
      assertThatIllegalArgumentException()
          .isThrownBy(() -> history(BOB).find(name, new EventText(east.directory)::entry, id -> id))
          .withMessage(EventText.noEntry(name).getMessage());
    }
    east.save(delete(GROUP), delete(UNIT));
    String scope = east.values("cn=hide,cn=config", "ratchetScope").getFirst();
    assertThat(history(BOB).access().seenName(scope)).isEqualTo(ReadAccess.HIDDEN);
  }

  @Test
  void thePageLeavesALineForGroupsAndForASearchThatFindsNobody() {
    east.save(
        "dn: cn=a,cn=config|objectClass: ratchetAuditRule|ratchetAttribute: member|ratchetAttribute: givenName");
    for (Consumer<DeskView> look :
        List.<Consumer<DeskView>>of(
            view -> view.person(Long.toString(east.entry(ANN).id())),
            view -> view.findDeleted("nobody"))) {
      SeenHistory seen = history(WritableStore.ADMIN);
      look.accept(new DeskView(east.directory, security, seen.access().leavingAllIn(seen.trail())));
      assertThat(seen.trail().owesLine()).isTrue();
    }
  }

  private Event change(long entry, Event.Kind kind, String attribute, String value) {
    long now = security.timeMillis();
    return new Event(
        entry,
        new Stamp(now, now, RunId.IMPORT, 1),
        new Author(east.entry(BOB).id(), Author.Command.NONE),
        "s0",
        kind,
        null,
        null,
        List.of(
            new ValueChange(
                attribute, ValueChange.Form.EDITED, List.of(), List.of(value.getBytes(UTF_8)))));
  }

  private SeenHistory history(String reader) {
    Caller caller = security.bind(reader, "pw".getBytes(UTF_8), "").join().caller();
    ReadTrail trail =
        new ReadTrail((_, _, _, _, _) -> {}, new Configuration(east.directory)::auditRules);
    return new SeenHistory(east.directory, security.readAccess(caller), trail);
  }

  private static String hidingMembers(String scope, String more) {
    return rule("hide", scope, "|ratchetAttribute: member" + more);
  }

  private static String rule(String name, String scope, String more) {
    return "dn: cn=%s,cn=config|objectClass: ratchetReadRule|ratchetScope: %s%s"
        .formatted(name, scope, more);
  }

  private List<String> seen(String attribute, String... added) {
    var values = new ShownChange.Values(attribute, List.of(), List.of(added), "");
    var change = new ShownChange("", ANN, "", "", "", "", "", "", "", List.of(values));
    return history(BOB).seen(change, List.of(east.entry(ANN))).attributes().stream()
        .flatMap(shown -> shown.newValues().stream())
        .toList();
  }
}
