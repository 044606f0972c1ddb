package dev.ratchet.write;

import static dev.ratchet.write.fixture.WritableStore.ANN;
import static dev.ratchet.write.fixture.WritableStore.BOB;
import static dev.ratchet.write.fixture.WritableStore.CAT;
import static dev.ratchet.write.fixture.WritableStore.NURSES;
import static dev.ratchet.write.fixture.WritableStore.modify;
import static dev.ratchet.write.fixture.WritableStore.person;
import static dev.ratchet.write.fixture.WritableStore.rename;
import static dev.ratchet.write.fixture.WritableStore.waited;
import static org.assertj.core.api.Assertions.assertThat;

import com.unboundid.ldap.sdk.Filter;
import com.unboundid.ldap.sdk.LDAPException;
import com.unboundid.ldap.sdk.ResultCode;
import dev.ratchet.directory.entry.PasswordDate;
import dev.ratchet.model.Change;
import dev.ratchet.model.Lift;
import dev.ratchet.write.fixture.WritableStore;
import dev.ratchet.write.request.WriteOptions;
import java.nio.file.Path;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Where a conditional write lies among the plain writes that the owner had not seen, in every kind
 * of attribute: before them, unless every site has shown its notice.
 */
class ConditionalEditsTest {
  @TempDir Path folder;
  @AutoClose WritableStore here;
  @AutoClose WritableStore there;

  @BeforeEach
  void start() throws Exception {
    here = new WritableStore(folder);
    there = new WritableStore(folder, 2, here);
    here.save(modify(NURSES, "add: objectClass|objectClass: extensibleObject"));
    merge();
  }

  @ParameterizedTest
  @ValueSource(strings = {"manager", "userPassword"})
  void aReplace(String attribute) throws Exception {
    plain(here, "replace", attribute, BOB);
    merge();
    plain(there, "replace", attribute, CAT);
    conditional("replace", attribute, ANN);
    assertThat(here.values(NURSES, attribute)).containsExactly(ANN);

    merge();
    assertThat(here.values(NURSES, attribute)).containsExactly(CAT);
    conditional("replace", attribute, BOB);
    merge();
    assertThat(there.values(NURSES, attribute)).containsExactly(BOB);
  }

  @ParameterizedTest
  @ValueSource(strings = {"member", "memberUid", "sshPublicKey", "seeAlso"})
  void anEditOfOneValue(String attribute) throws Exception {
    plain(here, "add", attribute, BOB);
    merge();
    plain(there, "add", attribute, CAT);
    plain(there, "delete", attribute, CAT);
    conditional("add", attribute, CAT);
    assertThat(here.values(NURSES, attribute)).contains(CAT);

    merge();
    assertThat(here.values(NURSES, attribute)).doesNotContain(CAT);
    conditional("add", attribute, CAT);
    conditional("delete", attribute, BOB);
    merge();
    assertThat(there.values(NURSES, attribute)).contains(CAT).doesNotContain(BOB);
  }

  @Test
  void aPasswordStillGetsANewVersionAndItsTrueDate() throws Exception {
    plain(here, "replace", "userPassword", "old");
    long version = here.entry(NURSES).version("userPassword");
    conditional("replace", "userPassword", "new");

    assertThat(here.entry(NURSES).version("userPassword")).isGreaterThan(version);
    assertThat(PasswordDate.millisOf(here.entry(NURSES))).isEqualTo(here.core.now);
  }

  @ParameterizedTest
  @ValueSource(strings = {"manager", "userPassword"})
  void aBackdatedWriteStillLoses(String attribute) throws Exception {
    plain(here, "replace", attribute, BOB);
    merge();
    conditional("replace", attribute, ANN);
    there.core.pass(1000);
    var undo =
        there.start(edit("replace", attribute, CAT), WriteOptions.NONE.backdated(Long.MAX_VALUE));
    assertThat(undo.join().saved()).isTrue();

    merge();
    assertThat(there.values(NURSES, attribute)).containsExactly(ANN);
  }

  @Test
  void aBackdatedRemovalOfAMemberLosesToItsRenewal() {
    plain(here, "add", "member", CAT);
    merge();
    var ending =
        there.start(edit("delete", "member", CAT), WriteOptions.NONE.backdated(Long.MAX_VALUE));
    assertThat(ending.join().saved()).isTrue();
    String renewal = edit("delete", "member", CAT) + "|-|add: member|member: " + CAT;
    assertThat(here.start(renewal, reading("member")).join().saved()).isTrue();

    merge();
    assertThat(there.values(NURSES, "member")).contains(CAT);
  }

  @Test
  void aTokensSecretKeepsTheClocksVersion() throws Exception {
    plain(here, "replace", "oathSecret", "old");
    conditional("replace", "oathSecret", "new");

    assertThat(here.entry(NURSES).version("oathSecret")).isEqualTo(here.core.now);
  }

  @Test
  void aWriteThatWaitedAndRoseOnlyByOneComesAfterwardsToo() {
    here.save(edit("replace", "manager", ANN));
    merge();
    there.core.pass(150);
    WriteOptions late = WriteOptions.NONE.forRequester(waited(180));
    assertThat(there.start(edit("replace", "manager", BOB), late).join().saved()).isTrue();
    here.core.pass(500);
    conditional("replace", "manager", CAT);

    merge();
    assertThat(here.values(NURSES, "manager")).containsExactly(BOB);
  }

  @Test
  void soDoesOneOfTheSameVersion() {
    here.save(edit("replace", "manager", ANN));
    there.save(edit("replace", "manager", BOB));
    boolean hereWins =
        here.core.journal().getLast().stamp().beats(there.core.journal().getLast().stamp());
    WritableStore owner = hereWins ? there : here;
    owner.core.pass(500);
    assertThat(owner.start(edit("replace", "manager", CAT), reading("manager")).join().saved())
        .isTrue();

    merge();
    assertThat(here.values(NURSES, "manager")).containsExactly(hereWins ? ANN : BOB);
  }

  @Test
  void aUrl() {
    List<String> urls =
        Stream.of("a", "b", "c").map(uid -> "ldap:///o=h??sub?(uid=" + uid + ")").toList();
    plain(here, "replace", "memberURL", urls.getFirst());
    merge();
    plain(there, "replace", "memberURL", urls.get(1));
    conditional("replace", "memberURL", urls.getLast());

    merge();
    assertThat(here.values(NURSES, "memberURL")).containsExactly(urls.get(1));
  }

  @Test
  void aMemberOfAGroupWithTimedMembers() throws Exception {
    plain(here, "add", "ratchetMemberEnd", "20900101000000Z " + ANN);
    anEditOfOneValue("member");
  }

  @Test
  void aNameUnderTheConfiguration() throws Exception {
    String rule = "cn=desk,cn=config";
    here.save(
        "dn: "
            + rule
            + "|objectClass: ratchetAccessRule|objectClass: extensibleObject|cn: desk|ratchetRole: reader|manager: "
            + ANN);
    merge();
    there.core.pass(1000);
    there.save(modify(rule, "replace: manager|manager: " + BOB));
    here.core.pass(2000);
    assertThat(
            here.start(modify(rule, "replace: manager|manager: " + CAT), reading("manager"))
                .join()
                .saved())
        .isTrue();

    merge();
    assertThat(here.values(rule, "manager")).containsExactly(BOB);
  }

  @ParameterizedTest
  @CsvSource({
    "replace, manager, replace",
    "replace, userPassword, replace",
    "add, seeAlso, replace",
    "delete, member, add",
    "delete, sshPublicKey, add"
  })
  void underItsNoticeItPassesAnOlderOneAndSaysSo(String unseen, String attribute, String verb)
      throws LDAPException {
    plain(here, "add", attribute, BOB);
    merge();
    if (unseen.equals("delete")) {
      plain(there, "add", attribute, CAT);
    }
    plain(there, unseen, attribute, unseen.equals("delete") ? CAT : ANN);
    here.announce(edit(verb, attribute, CAT), reading(attribute));
    conditional(verb, attribute, CAT);
    assertThat(isPassed(there.core.journal().getLast())).isTrue();

    merge();
    assertThat(there.values(NURSES, attribute)).contains(CAT);
    assertThat(there.values(NURSES, attribute).contains(ANN)).isEqualTo(attribute.equals("member"));
  }

  @ParameterizedTest
  @CsvSource({
    "title, title, name",
    "userCertificate;binary, userCertificate, userCertificate",
    "userCertificate, userCertificate;binary, userCertificate"
  })
  void itsNoticeCoversWhatItPlacesUnderAnyName(String name, String asked, String read)
      throws LDAPException {

    plain(here, "replace", name, "first");
    merge();
    plain(there, "replace", name, "unanswered");
    here.announce(edit("replace", asked, "last"), reading(read));
    assertThat(here.start(edit("replace", asked, "last"), reading(read)).join().saved()).isTrue();

    assertThat(isPassed(there.core.journal().getLast())).isTrue();
    merge();
    assertThat(there.values(NURSES, name)).containsExactly("last");
  }

  @Test
  void aRenameIsRefusedUnlessEverySiteHasShownItsNotice() throws LDAPException {
    String rename = rename(BOB, "uid=rob", null);
    here.announce(rename, reading("uid"));
    here.core.unshownNotices = here.core.notices;
    here.core.notices = List.of();

    assertThat(here.start(rename, reading("uid")).join().code()).isEqualTo(ResultCode.UNAVAILABLE);
  }

  @Test
  void itThenPassesAnUnseenMoveAndSaysSo() throws LDAPException {
    there.save(rename(BOB, "uid=bob", "o=h"));
    here.core.pass(1000);
    String rename = rename(BOB, "uid=rob", null);
    here.announce(rename, reading("uid"));

    assertThat(here.start(rename, reading("uid")).join().saved()).isTrue();
    assertThat(isPassed(there.core.journal().getLast())).isTrue();
  }

  @Test
  void aServerThatLacksTheEntryFetchesItForTheNotice() throws LDAPException {
    there.save(person("uid=new,o=h"));
    here.core.otherSites = there.core;
    here.announce(modify("uid=new,o=h", "replace: sn|sn: last"), reading("sn"));

    assertThat(here.core.notices).hasSize(1);
  }

  @ParameterizedTest
  @CsvSource({"replace, manager, replace", "add, seeAlso, replace", "add, member, delete"})
  void butNoneThatItHasSeen(String seen, String attribute, String verb) throws LDAPException {
    plain(here, "add", attribute, BOB);
    merge();
    plain(there, seen, attribute, CAT);
    Change plain = there.core.journal().getLast();
    merge();
    here.announce(edit(verb, attribute, CAT), reading(attribute));
    conditional(verb, attribute, CAT);

    assertThat(here.core.lifts).isNotEmpty();
    assertThat(isPassed(plain)).isFalse();
  }

  @Test
  void aReplaceUnderItsNoticeAlsoEndsAValueThatIsNewerThanItsDate() throws LDAPException {
    plain(here, "replace", "description", "first");
    merge();
    plain(there, "add", "description", "newer");
    Change passedBySeenOne = there.core.journal().getLast();
    merge();
    here.save(edit("delete", "description", "newer"), edit("add", "description", "newer"));
    WriteOptions older = reading("description").forRequester(waited(50));
    here.announce(edit("replace", "description", "last"), older);
    assertThat(here.start(edit("replace", "description", "last"), older).join().saved()).isTrue();

    assertThat(here.values(NURSES, "description")).containsExactly("last");
    assertThat(isPassed(passedBySeenOne)).isFalse();
  }

  @Test
  void aPlainWriteGoesAboveTheNoticesForItsAttribute() throws LDAPException {
    here.core.pass(1000);
    here.announce(edit("replace", "manager", CAT), reading("manager"));
    there.core.notices = here.core.notices;
    there.save(edit("replace", "title", "unread"));
    there.save(edit("replace", "manager", BOB));

    assertThat(there.entry(NURSES).version("manager")).isGreaterThan(here.core.now);
    assertThat(there.entry(NURSES).version("title")).isLessThan(here.core.now);
  }

  /** Steps lie low among the stamps, where removals in any form could end them. */
  @ParameterizedTest
  @ValueSource(
      strings = {"description", "seeAlso", "member", "memberUid", "sshPublicKey", "memberURL"})
  void onOneServerItLeavesWhatAPlainWriteWould(String attribute) throws LDAPException {
    Random random = new Random(attribute.hashCode() + Long.getLong("seed", 0));
    List<String> values =
        Stream.of(
                ANN,
                BOB,
                CAT,
                "UID=cat,ou=lab,o=h",
                "uid=nobody,o=h",
                "uid=" + "long".repeat(60) + ",o=h")
            .map(dn -> attribute.equals("memberURL") ? "ldap:///" + dn + "??base?(sn=*)" : dn)
            .toList();
    for (int turn = 0; turn < 400; turn++) {
      String verb = List.of("add", "add", "delete", "delete", "replace").get(random.nextInt(5));
      String ldif = edit(verb, attribute, values.get(random.nextInt(values.size())));
      if (verb.equals("delete") && random.nextBoolean()) {
        ldif +=
            "|-|add: %s|%1$s: %s".formatted(attribute, values.get(random.nextInt(values.size())));
      }
      WriteOptions options =
          random.nextInt(4) == 0
              ? WriteOptions.NONE
              : reading(attribute).forRequester(waited(random.nextInt(8)));
      here.core.notices = List.of();
      if (random.nextInt(3) == 0) {
        here.announce(ldif, options);
      }
      ResultCode code = here.start(ldif, options).join().code();
      assertThat(code).as("turn %d: %s", turn, ldif).isEqualTo(there.start(ldif).join().code());
      assertThat(here.values(NURSES, attribute))
          .as("turn %d: %s", turn, ldif)
          .containsExactlyInAnyOrderElementsOf(there.values(NURSES, attribute));
      if (turn % 10 == 0) {
        // So many bytes of removed values have all of the entry's condensed.
        here.save(
            edit("add", "ou", turn + "x".repeat(5000)),
            edit("delete", "ou", turn + "x".repeat(5000)));
      }
      here.core.pass(random.nextInt(3));
      there.core.pass(1);
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"description", "member", "sshPublicKey", "seeAlso"})
  void aRemovalOfOneValue(String attribute) throws Exception {
    plain(here, "add", attribute, BOB);
    plain(here, "add", attribute, CAT);
    merge();
    plain(there, "delete", attribute, CAT);
    plain(there, "add", attribute, CAT);
    conditional("delete", attribute, CAT);
    assertThat(here.values(NURSES, attribute)).doesNotContain(CAT);

    merge();
    assertThat(here.values(NURSES, attribute)).contains(CAT);
  }

  private boolean isPassed(Change plain) {
    return Cells.of(plain, _ -> true).stream()
        .anyMatch(cell -> Lift.anyPasses(here.core.lifts, cell, plain.stamp()));
  }

  /** A condition that always holds. */
  private static WriteOptions reading(String attribute) {
    Filter present = Filter.createPresenceFilter(attribute);
    return WriteOptions.NONE
        .asserting(Filter.createORFilter(present, Filter.createNOTFilter(present)))
        .needingOwner();
  }

  private void plain(WritableStore server, String verb, String attribute, String value) {
    server.save(edit(verb, attribute, value));
    here.core.pass(1000);
    there.core.pass(1000);
  }

  private void conditional(String verb, String attribute, String value) {
    WriteOptions options =
        WriteOptions.NONE.asserting(Filter.createPresenceFilter(attribute)).needingOwner();
    assertThat(here.start(edit(verb, attribute, value), options).join().saved()).isTrue();
  }

  private static String edit(String verb, String attribute, String value) {
    return modify(NURSES, "%s: %s|%s: %s".formatted(verb, attribute, attribute, value));
  }

  private void merge() {
    here.core.pull(there.core);
    there.core.pull(here.core);
  }
}
