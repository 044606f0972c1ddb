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

import com.unboundid.ldap.sdk.Filter;
import com.unboundid.ldap.sdk.ResultCode;
import dev.ratchet.directory.entry.Entry;
import dev.ratchet.state.change.Edit;
import dev.ratchet.state.change.MemberKind;
import dev.ratchet.state.change.Op;
import dev.ratchet.store.RowWatch;
import dev.ratchet.write.fixture.WritableStore;
import dev.ratchet.write.request.WriteOptions;
import dev.ratchet.write.request.WriteResult;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Single writes, each checked against shown entries alone. */
class WritesTest {
  private static final String ACCOUNT =
      "|objectClass: account|objectClass: posixAccount|cn: x|gidNumber: 50|homeDirectory: /x";

  @TempDir Path folder;
  @AutoClose WritableStore server;

  @BeforeEach
  void start() throws Exception {
    server = new WritableStore(folder);
  }

  @Test
  void refusesWithOpenLdapsCodes() {
    Map<String, Integer> expected = new LinkedHashMap<>();
    expected.put(person(ANN), 68);
    expected.put(person("UID=Ann, ou=ICU,o=h"), 68);
    expected.put("dn: o=h|objectClass: organization", 68);
    expected.put(person("uid=x,o=elsewhere"), 53);
    expected.put(person("not a dn"), 34);
    expected.put("dn: uid=x,o=h|objectClass: inetOrgPerson|cn: x", 65);
    expected.put(person("uid=x,o=h") + "|nonsense: 1", 17);
    expected.put(person("uid=x,o=h") + "|objectSid: S-1-5-21-1-2-3-4", 19);
    expected.put(person("userPassword=x,o=h"), 64);
    expected.put("dn: cn=LostAndFound,o=h|objectClass: device", 53);
    expected.put(modify(ANN, "add: sn|sn: ONE"), 20);
    expected.put(modify(ANN, "delete: sn|sn: Two"), 16);
    expected.put(modify(ANN, "delete: mail"), 16);
    expected.put(modify(ANN, "delete: gidNumber|gidNumber: seven"), 21);
    expected.put(modify(ANN, "delete: sn"), 65);
    expected.put(modify(ANN, "delete: uidNumber"), 65);
    expected.put(modify(ANN, "add: gidNumber|gidNumber: 7"), 19);
    expected.put(modify(ANN, "replace: gidNumber|gidNumber: seven"), 21);
    expected.put(modify(BOB, "replace: uid|uid: rob"), 64);
    expected.put(
        modify(BOB, "replace: objectClass|objectClass: person|objectClass: extensibleObject"), 69);
    expected.put(modify(BOB, "add: member|member: " + ANN), 65);
    expected.put(modify(BOB, "increment: sn|sn: 1"), 19);
    expected.put(modify(BOB, "increment: gidNumber|gidNumber: 1"), 16);
    expected.put(modify(BOB, "replace: memberOf|memberOf: " + NURSES), 19);
    expected.put(modify(NURSES, "add: member|member: UID=ann,ou=icu,o=h"), 20);
    expected.put(modify(NURSES, "delete: member|member: " + BOB), 16);
    expected.put(modify(NURSES, "delete: member|member: " + ANN), 65);
    expected.put(modify(NURSES, "replace: member"), 65);
    expected.put(delete("ou=icu,o=h"), 66);
    expected.put(rename(ANN, "uid=bob", null), 68);
    expected.put(rename(ANN, "uid=ann", "ou=none,o=h"), 32);
    expected.put(rename("ou=icu,o=h", "ou=icu", ANN), 53);
    expected.put(rename(ANN, "cn=Ann", null), 65);
    expected.forEach((ldif, code) -> assertThat(server.code(ldif)).as(ldif).isEqualTo(code));
    assertThat(server.core.journal()).isEmpty();
  }

  @Test
  void deletesAnImportedValueThatIsNotValid() {
    server.save(modify(CAT, "delete: mail|mail: çat@h"));
    assertThat(server.values(CAT, "mail")).isEmpty();
    assertThat(server.values(CAT, "modifiersName")).isEmpty();
  }

  @Test
  void namesTheNearestAncestor() {
    WriteResult result = server.start(person("uid=x,ou=a,OU=ICU,o=h")).join();
    assertThat(result.code()).isEqualTo(ResultCode.NO_SUCH_OBJECT);
    assertThat(result.matchedDn()).isEqualToIgnoringCase("ou=icu,o=h");
  }

  @Test
  void givesNumbersThatNobodyHas() {
    server.save("dn: uid=x,o=h" + ACCOUNT, "dn: cn=g,o=h|objectClass: posixGroup");
    assertThat(server.values("uid=x,o=h", "uid")).containsExactly("x");
    assertThat(server.values("uid=x,o=h", "uidNumber")).containsExactly("100000001");
    assertThat(server.values("uid=x,o=h", "objectSid"))
        .containsExactly(server.directory.domainSid() + "-100000001");
    assertThat(server.values("cn=g,o=h", "gidNumber")).containsExactly("100000002");
    assertThat(server.entry("cn=g,o=h").uuid()).isNotEqualTo(server.entry("uid=x,o=h").uuid());

    server.save(
        modify(
            BOB,
            "add: objectClass|objectClass: posixAccount|-|add: gidNumber|gidNumber: 50|-|add: homeDirectory|homeDirectory: /b"));
    assertThat(server.values(BOB, "uidNumber")).containsExactly("100000003");
  }

  @Test
  void refusesAHandSetNumberOnlyIfItsOwnKindHasIt() {
    assertThat(server.code("dn: uid=x,o=h" + ACCOUNT + "|uidNumber: 100000000")).isEqualTo(19);
    server.save(
        "dn: uid=x,o=h" + ACCOUNT + "|uidNumber: 50",
        "dn: cn=g,o=h|objectClass: posixGroup|gidNumber: 50",
        modify(ANN, "replace: uidNumber|uidNumber: 100000000"));
    assertThat(server.code("dn: cn=h,o=h|objectClass: posixGroup|gidNumber: 50")).isEqualTo(19);
    assertThat(server.code(modify(ANN, "replace: uidNumber|uidNumber: 50"))).isEqualTo(19);
  }

  @Test
  void aReplaceStampsOnlyTheDifference() {
    server.save(modify(NURSES, "add: member|member: " + BOB + "|member: cn=nobody"));
    server.save(
        modify(NURSES, "replace: member|member: " + ANN + "|member: CN=Nobody|member: " + CAT));
    assertThat(((Op.Modify) server.lastChange().getFirst()).edits())
        .containsExactlyInAnyOrder(
            new Edit.Member(MemberKind.MEMBER, server.entry(CAT).id(), true),
            new Edit.Member(MemberKind.MEMBER, server.entry(BOB).id(), false));
    assertThat(server.values(NURSES, "member")).containsExactlyInAnyOrder(ANN, CAT, "cn=nobody");
  }

  @Test
  void membersFollowRenamesAndSuccessorsInheritNothing() {
    server.save(
        modify(NURSES, "add: member|member: " + BOB),
        rename(ANN, "uid=anna", "ou=lab,o=h"),
        delete(BOB),
        person(BOB));
    assertThat(server.values(NURSES, "member")).containsExactly("uid=anna,ou=lab,o=h");
    assertThat(server.values("uid=anna,ou=lab,o=h", "uid")).containsExactly("anna");
  }

  @Test
  void aMemberAddedBeforeItsEntryCanBeRemoved() {
    server.save(modify(NURSES, "add: member|member: uid=x,o=h"), person("uid=x,o=h"));
    assertThat(server.code(modify(NURSES, "add: member|member: uid=x,o=h"))).isEqualTo(20);
    server.save(modify(NURSES, "delete: member|member: uid=x,o=h"));
    assertThat(server.values(NURSES, "member")).containsExactly(ANN);
  }

  @Test
  void honoursAssertionAndPermissiveModify() throws Exception {
    String change = modify(NURSES, "add: member|member: " + ANN + "|-|delete: description");
    assertThat(
            server
                .start(
                    change,
                    new WriteOptions(Filter.create("(cn=other)"), false, false, true, false))
                .join()
                .code())
        .isEqualTo(ResultCode.ASSERTION_FAILED);
    assertThat(
            server
                .start(
                    change,
                    new WriteOptions(Filter.create("(cn=nurses)"), false, false, true, false))
                .join()
                .saved())
        .isTrue();
  }

  @Test
  void deletesATreeThatTakesSeveralChanges() {
    server.core.hold();
    var adds =
        IntStream.range(0, 5000)
            .mapToObj(i -> server.start("dn: cn=d" + i + "," + ANN + "|objectClass: device"))
            .toList();
    server.core.release();
    assertThat(adds).allMatch(add -> add.join().saved());
    WriteOptions tree = new WriteOptions(null, false, false, false, true);
    assertThat(server.start(delete("ou=icu,o=h"), tree).join().saved()).isTrue();
    // One change hides the tree, and two delete it.
    assertThat(server.core.journal()).hasSize(5003);
    assertThat(server.entry("ou=icu,o=h")).isNull();
    assertThat(server.entry("cn=LostAndFound,o=h")).isNull();
  }

  @Test
  void extendsTheSchema() {
    String badge =
        "add: attributeTypes|attributeTypes: ( 1.2.3.1 NAME 'badge' EQUALITY caseIgnoreMatch SYNTAX 1.3.6.1.4.1.1466.115.121.1.15 )";
    String badged =
        "add: objectClasses|objectClasses: ( 1.2.3.2 NAME 'badged' AUXILIARY MAY badge )";
    assertThat(server.code(modify("cn=schema", badged))).isNotZero();
    server.save(
        modify("cn=schema", badge + "|-|" + badged),
        modify(BOB, "add: objectClass|objectClass: badged|-|add: badge|badge: 7"));
    assertThat(server.values(BOB, "badge")).containsExactly("7");
    assertThat(server.code(modify("cn=schema", "delete: attributeTypes"))).isEqualTo(53);
    server.save(
        modify(
            "cn=schema",
            badge.replace("add:", "replace:").replace("'badge'", "'badge' DESC 'On the lanyard'")),
        modify("cn=schema", "delete: objectClasses|-|delete: attributeTypes"));
    assertThat(server.directory.schema().type("badge").known()).isFalse();
  }

  @Test
  void aPreReadHasTheMembersFromBeforeTheWrite() {
    WriteOptions read = new WriteOptions(null, true, true, false, false);
    WriteResult added = server.start(modify(NURSES, "add: member|member: " + BOB), read).join();
    assertThat(server.values(added.preRead(), "member")).containsExactly(ANN);
    assertThat(server.values(added.postRead(), "member")).containsExactlyInAnyOrder(ANN, BOB);
    WriteResult deleted = server.start(delete(NURSES), read).join();
    server.directory.tidy();
    assertThat(server.values(deleted.preRead(), "member")).containsExactlyInAnyOrder(ANN, BOB);
  }

  @Test
  void aPostReadHasTheWritesOwnUsnAndTime() {
    WriteOptions read = new WriteOptions(null, false, true, false, false);
    for (String ldif :
        List.of(person("uid=dan,o=h"), modify(NURSES, "add: member|member: " + BOB))) {
      Entry after = server.start(ldif, read).join().postRead();
      for (String attribute : List.of("uSNChanged", "modifyTimestamp")) {
        assertThat(server.values(after, attribute))
            .isEqualTo(server.values(after.toString(), attribute));
      }
    }
  }

  @Test
  void aPostReadHasTheMembersOfItsWriteAndOfNoLaterOne() {
    String unix = "cn=unix,o=h";
    server.save("dn: " + unix + "|objectClass: posixGroup|memberUid: ann|memberUid: bob");
    assertThat(server.values(unix, "memberUid")).hasSize(2);
    WriteOptions read = new WriteOptions(null, false, true, false, false);
    String swap = "delete: memberUid|memberUid: bob|-|add: memberUid|memberUid: cyd";
    Entry uids = server.start(modify(unix, swap), read).join().postRead();
    assertThat(server.values(uids, "memberUid")).containsExactly("ann", "cyd");

    String join = "add: member|member: " + BOB + "|member: uid=new,o=h";
    Entry members = server.start(modify(NURSES, join), read).join().postRead();
    server.save(modify(NURSES, "replace: member|member: " + CAT));
    assertThat(server.values(members, "member")).containsExactly(ANN, BOB, "uid=new,o=h");
  }

  @Test
  void aPreReadListsMembersOnlyIfItIsToShowThem() {
    String group = "cn=large,o=h";
    List<String> members = IntStream.range(0, 200).mapToObj(i -> "uid=m" + i + ",o=h").toList();
    members.forEach(member -> server.save(person(member)));
    server.save(
        "dn: " + group + "|objectClass: groupOfNames|member: " + String.join("|member: ", members));
    WriteOptions read = new WriteOptions(null, true, false, false, false);
    Set<Long> rows = ConcurrentHashMap.newKeySet();

    WriteResult quick =
        ScopedValue.where(RowWatch.CURRENT, rows::add)
            .call(() ->
                server
                    .start(
                        modify(group, "add: member|member: " + ANN),
                        read.readingBack(attr -> attr.name().equals("cn")))
                    .join());
    Entry whole = server.start(modify(group, "add: member|member: " + BOB), read).join().preRead();

    assertThat(server.values(quick.preRead(), "cn")).containsExactly("large");
    assertThat(rows).hasSizeBetween(1, 20);
    assertThat(server.values(whole, "member")).hasSize(201).contains(ANN).doesNotContain(BOB);
  }

  @Test
  void aPostReadShowsNoMemberThatIsNotSaved() {
    WriteOptions read = new WriteOptions(null, false, true, false, false);
    WriteResult saved = server.start(modify(NURSES, "add: member|member: " + BOB), read).join();
    server.core.hold();
    var unsaved = server.start(modify(NURSES, "add: member|member: " + CAT));
    assertThat(server.core.journal()).hasSize(2);
    assertThat(server.values(saved.postRead(), "member")).containsExactlyInAnyOrder(ANN, BOB);
    server.core.release();
    assertThat(unsaved.join().saved()).isTrue();
  }

  @Test
  void aRenameDropsTheImportedModifiersName() {
    assertThat(server.values(CAT, "modifiersName")).containsExactly("cn=former");
    server.save(rename(CAT, "uid=kit", "ou=lab,o=h"));
    assertThat(server.values("uid=kit,ou=lab,o=h", "modifiersName")).isEmpty();
  }

  @Test
  void aStopFinishesTheWritesUnderWayAndSaysWhyItRefusesOthers() {
    server.core.hold();
    var underWay = server.start(delete(CAT));
    server.writer.refuseWrites();
    WriteResult late = server.start(delete(BOB)).join();
    assertThat(late.code()).isEqualTo(ResultCode.UNAVAILABLE);
    assertThat(late.message()).isEqualTo("the server is stopping; nothing was written");
    server.core.release();
    assertThat(underWay.join().saved()).isTrue();
    assertThat(server.core.journal()).hasSize(1);
  }

  @Test
  void writesNothingWithoutAWitness() {
    server.core.witnessed = false;
    assertThat(server.code(delete(BOB))).isEqualTo(52);
    assertThat(server.entry(BOB)).isNotNull();
  }
}
