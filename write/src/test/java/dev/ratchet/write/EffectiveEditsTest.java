package dev.ratchet.write;

import static dev.ratchet.write.fixture.WritableStore.ANN;
import static dev.ratchet.write.fixture.WritableStore.BOB;
import static dev.ratchet.write.fixture.WritableStore.CAT;
import static dev.ratchet.write.fixture.WritableStore.NURSES;
import static dev.ratchet.write.fixture.WritableStore.modify;
import static dev.ratchet.write.fixture.WritableStore.rename;
import static dev.ratchet.write.fixture.WritableStore.unit;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.unboundid.ldap.sdk.Filter;
import com.unboundid.ldap.sdk.ResultCode;
import dev.ratchet.directory.entry.Entry;
import dev.ratchet.model.RunId;
import dev.ratchet.model.Stamp;
import dev.ratchet.state.Row;
import dev.ratchet.state.change.Edit;
import dev.ratchet.state.change.MemberKind;
import dev.ratchet.state.change.Op;
import dev.ratchet.write.fixture.TwoStores;
import dev.ratchet.write.request.WriteOptions;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A write is judged on the whole of its entry, and takes effect once it is acknowledged. */
class EffectiveEditsTest extends TwoStores {
  private static final WriteOptions PERMISSIVE = new WriteOptions(null, false, false, true, false);

  @Test
  void ofTwoWritesThatAssertOneUsnOneFails() throws Exception {
    var asRead = Filter.equals("uSNChanged", east.values(BOB, "uSNChanged").getFirst());
    WriteOptions asserting = new WriteOptions(asRead, false, false, false, false);
    east.core.hold();
    var first = east.start(modify(BOB, "replace: title|title: first"), asserting);
    var second = east.start(modify(BOB, "replace: title|title: second"), asserting);
    east.core.release();

    assertThat(List.of(first.join().code(), second.join().code()))
        .containsExactlyInAnyOrder(ResultCode.SUCCESS, ResultCode.ASSERTION_FAILED);
  }

  @Test
  void anEntryWithUnappliedEditsHasItsPresentMemberships() {
    Edit title = new Edit.Replace("title", List.of("nurse".getBytes(UTF_8)));
    PendingEntry pending = new PendingEntry();
    pending.add(
        9,
        new Stamp(9, 9, new RunId(1, 1), 9),
        new Op.Modify(east.entry(ANN).id(), List.of(title)));
    assertThat(east.values(pending.over(east.entry(ANN), 0), "memberOf")).containsExactly(NURSES);
    east.save(modify(NURSES, "replace: member|member: " + BOB));

    Entry now = pending.over(east.entry(ANN), 0);
    assertThat(east.values(now, "memberOf")).isEmpty();
    assertThat(east.values(now, "title")).containsExactly("nurse");
  }

  @Test
  void anEntryWithUnappliedEditsHasItsOwnersPresentNames() {
    east.save(modify(NURSES, "add: owner|owner: " + BOB));
    Edit note = new Edit.Replace("description", List.of("busy".getBytes(UTF_8)));
    PendingEntry pending = new PendingEntry();
    pending.add(
        9,
        new Stamp(9, 9, new RunId(1, 1), 9),
        new Op.Modify(east.entry(NURSES).id(), List.of(note)));
    assertThat(east.values(pending.over(east.entry(NURSES), 0), "owner")).containsExactly(BOB);

    east.save(rename(BOB, "uid=rob", null));

    assertThat(east.values(pending.over(east.entry(NURSES), 0), "owner"))
        .containsExactly("uid=rob,ou=icu,o=h");
  }

  @Test
  void aGroupThatMayNotHaveMembersButHasSomeTakesMore() {
    String icu = "ou=icu,o=h";
    assertThat(east.code(modify(icu, "add: member|member: " + BOB))).isEqualTo(65);
    Edit asImported = new Edit.Member(MemberKind.MEMBER, east.entry(ANN).id(), true);
    east.core.originate(new Op.Modify(east.entry(icu).id(), List.of(asImported)));

    east.save(modify(icu, "add: member|member: " + BOB));
    assertThat(east.values(icu, "member")).containsExactly(ANN, BOB);
  }

  @Test
  void aRenameDatesTheValuesBelowItsEntryThatNameNothing() {
    String phone = "cn=phone," + BOB;
    east.save(
        modify(NURSES, "add: member|member: " + phone),
        modify(CAT, "add: seeAlso|seeAlso: " + phone));
    east.directory.tidy();
    east.save(rename(BOB, "uid=rob", null));

    assertThat(east.values(CAT, "seeAlso")).containsExactly("cn=phone,uid=rob,ou=icu,o=h");
    assertThat(List.of(east.entry(NURSES).usnChanged(), east.entry(CAT).usnChanged()))
        .containsOnly(east.directory.appliedUsn());
  }

  @Test
  void aPermissiveEditThatChangesNothingHereBeatsAnEarlierOne() {
    east.save(modify(NURSES, "add: member|member: " + BOB + "|-|delete: member|member: " + ANN));
    east.save(modify(BOB, "add: objectClass|objectClass: extensibleObject"));
    west.core.pass(2000);
    for (String ldif :
        List.of(
            modify(NURSES, "add: member|member: " + ANN + "|-|delete: member|member: " + BOB),
            modify(BOB, "delete: objectClass|objectClass: extensibleObject"))) {
      assertThat(west.start(ldif, PERMISSIVE).join().saved()).isTrue();
    }
    east.core.pull(west.core);

    assertThat(east.values(NURSES, "member")).containsExactly(ANN);
    assertThat(east.values(BOB, "objectClass")).doesNotContain("extensibleObject");
  }

  @Test
  void valuesFollowTheirAttributeToANewFirstName() {
    String type =
        "attributeTypes: ( 1.3.6.1.4.1.32473.1 NAME %s EQUALITY caseIgnoreMatch SYNTAX 1.3.6.1.4.1.1466.115.121.1.15 )";
    east.save(
        modify("cn=schema", "add: attributeTypes|" + type.formatted("'badge'")),
        modify(
            BOB, "add: objectClass|objectClass: extensibleObject|-|add: badge|badge: 1|badge: 2"),
        modify("cn=schema", "replace: attributeTypes|" + type.formatted("( 'tag' 'badge' )")),
        modify(BOB, "delete: badge|badge: 1"));
    assertThat(east.values(BOB, "tag")).containsExactly("2");

    east.save(modify(BOB, "replace: tag"));
    assertThat(east.values(BOB, "badge")).isEmpty();
  }

  @Test
  void anOldRecordPutsNoLiveUnitInLostAndFound() {
    String trust = "ou=trust,ou=surgery,ou=icu,o=h";
    east.save(unit("ou=surgery,ou=icu,o=h"), unit(trust), unit("ou=desk,ou=surgery,ou=icu,o=h"));
    long desk = east.entry("ou=desk,ou=surgery,ou=icu,o=h").id();
    Row old = east.entry(trust).row();
    east.save(rename(trust, "ou=trust", "o=h"));
    east.core.pass(1000);
    east.save(rename("ou=icu,o=h", "ou=icu", "ou=trust,o=h"));

    var _ = east.directory.published().tree().place(old);
    assertThat(east.directory.get(desk)).hasToString("ou=desk,ou=surgery,ou=icu,ou=trust,o=h");
  }
}
