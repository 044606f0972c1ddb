package dev.ratchet.security;

import static dev.ratchet.write.fixture.WritableStore.BOB;
import static dev.ratchet.write.fixture.WritableStore.hash;
import static dev.ratchet.write.fixture.WritableStore.modify;
import static dev.ratchet.write.fixture.WritableStore.person;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.unboundid.ldap.sdk.Filter;
import dev.ratchet.schema.Times;
import dev.ratchet.schema.Types;
import dev.ratchet.security.policy.Caller;
import dev.ratchet.state.change.Edit;
import dev.ratchet.state.change.Op;
import dev.ratchet.write.request.Mod;
import dev.ratchet.write.request.ParsedWrite;
import dev.ratchet.write.request.WriteOptions;
import java.util.Base64;
import java.util.List;
import javax.crypto.SecretKeyFactory;
import javax.crypto.spec.PBEKeySpec;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** When a lockout begins and ends. */
class LockoutTest extends TwoServers {
  private static final String LIFT = modify(BOB, "delete: pwdAccountLockedTime");
  private static final String LOCKOUT_AND_TITLE =
      modify(
          BOB,
          "replace: pwdAccountLockedTime|pwdAccountLockedTime: 20270105070001Z|-|replace: title|title: x");
  private static final String FOR_EVER =
      modify("cn=password-policy,cn=config", "replace: pwdLockoutDuration|pwdLockoutDuration: 0");

  /** The queue of the dearer hash holds only four, and turns the other guesses away as busy. */
  @ParameterizedTest
  @CsvSource({"3, 300000", "20, 1600000"})
  void aRememberedPasswordDoesNotOvertakeTheGuessesBeforeIt(int limit, int rounds)
      throws Exception {
    var spec = new PBEKeySpec("pw".toCharArray(), "saltsalt".getBytes(UTF_8), rounds, 256);
    byte[] key =
        SecretKeyFactory.getInstance("PBKDF2WithHmacSHA256").generateSecret(spec).getEncoded();
    String stored =
        "{PBKDF2-SHA256}" + rounds + "$c2FsdHNhbHQ$" + Base64.getEncoder().encodeToString(key);
    server.save(
        policy("pwdMaxFailure: " + limit),
        modify(BOB, "replace: userPassword|userPassword: " + stored));
    assertThat(server.signsIn(BOB, "pw")).isTrue();

    for (int i = 0; i < limit + 5; i++) {
      var _ = server.security.bind(BOB, ("guess " + i).getBytes(UTF_8), "127.0.0.1");
    }
    assertThat(server.signsIn(BOB, "pw")).isFalse();
  }

  @Test
  void anyOfSeveralImportedValuesDisables() {
    Edit asImported =
        new Edit.Replace("nsAccountLock", List.of("FALSE".getBytes(UTF_8), "true".getBytes(UTF_8)));
    server.core.originate(new Op.Modify(server.entry(BOB).id(), List.of(asImported)));
    assertThat(server.signsIn(BOB, "pw")).isFalse();
  }

  @Test
  void aLockoutThatHasEndedDoesNotComeBack() {
    server.save(policy("pwdLockoutDuration: 60"));
    server.guess(BOB, 20);
    pass(60_000);
    server.save(FOR_EVER);
    heal();
    assertThat(other.signsIn(BOB, "pw")).isTrue();
  }

  @Test
  void norDoesOneWithoutAStoredEndOnceTheAccountHasSignedIn() {
    server.save(policy("pwdLockoutDuration: 60"));
    Edit withoutEnd =
        new Edit.Replace("pwdAccountLockedTime", List.of("20270105070000Z".getBytes(UTF_8)));
    server.core.originate(new Op.Modify(server.entry(BOB).id(), List.of(withoutEnd)));
    assertThat(server.signsIn(BOB, "pw")).isFalse();
    pass(60_000);
    assertThat(server.signsIn(BOB, "pw")).isTrue();
    server.save(FOR_EVER);
    assertThat(server.signsIn(BOB, "pw")).isTrue();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void ofALiftAndALockoutTheLaterWins(boolean onceLockedForGood) {
    server.save(policy("pwdLockoutDuration: 0"));
    if (onceLockedForGood) {
      server.save(
          modify(BOB, "add: pwdAccountLockedTime|pwdAccountLockedTime: 000001010000Z"), LIFT);
    }
    heal();
    pass(1000);
    server.guess(BOB, 20);
    pass(1000);
    server.save(LIFT);
    pass(1000);
    other.guess(BOB, 20);
    heal();
    assertThat(server.signsIn(BOB, "pw")).isFalse();
    pass(1000);
    server.save(LIFT);
    heal();
    assertThat(other.signsIn(BOB, "pw")).isTrue();
  }

  @Test
  void aConditionalPermanentLockOutlastsLockoutsThatHadNotSeenIt() throws Exception {
    server.save(policy("pwdLockoutDuration: 60"));
    heal();
    WriteOptions ifAny =
        WriteOptions.NONE.asserting(Filter.create("(uSNChanged=*)")).needingOwner();
    String lock = modify(BOB, "replace: pwdAccountLockedTime|pwdAccountLockedTime: 000001010000Z");
    assertThat(server.start(lock, ifAny).join().saved()).isTrue();
    for (int lockouts = 0; lockouts < 3; lockouts++) {
      other.guess(BOB, 20);
      other.save(LIFT);
    }
    heal();
    pass(120_000);
    assertThat(other.signsIn(BOB, "pw")).isFalse();
  }

  @Test
  void aResetLiftsALockoutInTheSameChange() {
    server.save(modify(BOB, "add: pwdAccountLockedTime|pwdAccountLockedTime: 20270105070000Z"));
    heal();
    pass(1000);
    int before = server.core.journal().size();
    server.save(modify(BOB, "replace: userPassword|userPassword: " + hash("new")));
    assertThat(server.core.journal()).hasSize(before + 1);
    assertThat(server.entry(BOB).state().attribute("ratchetLockoutEnd;binary")).isNull();
    heal();
    assertThat(other.signsIn(BOB, "new")).isTrue();
  }

  @ParameterizedTest
  @CsvSource({"true, false", "true, true", "false, false", "false, true"})
  void ofAResetAndALockoutTheLaterWins(boolean resetIsLater, boolean lockedOutBefore) {
    if (lockedOutBefore) {
      server.guess(BOB, 20);
      pass(1000);
      server.save(LIFT);
      heal();
    }
    pass(resetIsLater ? 1000 : 3000);
    other.guess(BOB, 20);
    server.core.pass(resetIsLater ? 1000 : -1000);
    server.save(modify(BOB, "replace: userPassword|userPassword: " + hash("new")));
    heal();
    assertThat(server.signsIn(BOB, "new")).isEqualTo(resetIsLater);
    assertThat(other.signsIn(BOB, "new")).isEqualTo(resetIsLater);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aLaterResetWinsThoughTheLockoutsEndWasWrittenApart(boolean copied) {
    server.save(policy("pwdLockoutDuration: 0"));
    copy(new Mod(Mod.Kind.REPLACE, Types.LOCKOUT_END.attr(), List.of()));
    heal();
    pass(1000);
    if (copied) {
      copyLockout("20270105070001Z", "never");
    } else {
      server.guess(BOB, 20);
    }
    assertThat(server.entry(BOB).first(Types.LOCKOUT_END.attr())).isNotNull();
    pass(1000);
    other.save(modify(BOB, "replace: userPassword|userPassword: " + hash("new")));
    heal();
    assertThat(server.signsIn(BOB, "new")).isTrue();
    assertThat(other.signsIn(BOB, "new")).isTrue();
  }

  @ParameterizedTest
  @CsvSource({"true, false", "false, false", "true, true", "false, true"})
  void ofAResetAndALockoutAmongOtherEditsTheLaterWins(boolean resetIsLater, boolean copied) {
    pass(resetIsLater ? 1000 : 3000);
    if (copied) {
      copy(
          Mod.replace(Types.PWD_ACCOUNT_LOCKED_TIME, "20270105070001Z"),
          Mod.replace(Types.LOCKOUT_END, "20270105070001Z#never"),
          Mod.replace(server.directory.schema().type("title"), "x"));
    } else {
      server.save(LOCKOUT_AND_TITLE);
    }
    assertThat(server.signsIn(BOB, "pw")).isFalse();
    other.core.pass(resetIsLater ? 1000 : -1000);
    other.save(modify(BOB, "replace: userPassword|userPassword: " + hash("new")));
    heal();
    assertThat(server.signsIn(BOB, "new")).isEqualTo(resetIsLater);
    assertThat(other.signsIn(BOB, "new")).isEqualTo(resetIsLater);
    assertThat(other.values(BOB, "title")).containsExactly("x");
  }

  @Test
  void suchALockoutLosesToAnEarlierPermanentLockThatItHadNotSeen() {
    other.save(modify(BOB, "add: pwdAccountLockedTime|pwdAccountLockedTime: 000001010000Z"));
    pass(60_000);
    server.save(LOCKOUT_AND_TITLE);
    heal();
    assertThat(server.values(BOB, "pwdAccountLockedTime")).containsExactly("000001010000Z");

    server.save(LOCKOUT_AND_TITLE);
    heal();
    assertThat(other.values(BOB, "pwdAccountLockedTime")).containsExactly("20270105070001Z");
  }

  @ParameterizedTest
  @CsvSource({"20240301090500Z, true", "never, false"})
  void aCopiedLockoutEndsSignInsUnlessItIsOver(String end, boolean goesOn) {
    server.save(policy("pwdLockoutDuration: " + (goesOn ? 0 : 60)));
    Caller bob = server.signIn(BOB);
    copyLockout("20240301090000Z", end);
    server.save(LIFT);
    assertThat(reads(bob, BOB, "cn")).isEqualTo(goesOn);
  }

  private void copyLockout(String start, String end) {
    copy(
        Mod.replace(Types.PWD_ACCOUNT_LOCKED_TIME, start),
        Mod.replace(Types.LOCKOUT_END, start + "#" + end));
  }

  /** As follow writes. */
  private void copy(Mod... mods) {
    ParsedWrite update = new ParsedWrite.Modify(server.entry(BOB).dn(), List.of(mods));
    var result =
        server.security.writes().reproduce(server.admin, update, WriteOptions.NONE, "follow");
    assertThat(result.join().saved()).isTrue();
  }

  @Test
  void theOwnersChangeLiftsNoLockoutThatItHadNotSeen() {
    other.guess(BOB, 20);
    pass(1000);
    String change = modify(BOB, "replace: userPassword|userPassword: new");
    assertThat(server.code(server.signIn(BOB), change)).isZero();
    heal();
    assertThat(server.signsIn(BOB, "new")).isFalse();
  }

  @ParameterizedTest
  @ValueSource(strings = {"0000010100Z", "0000010100.0Z", "000001010100+0100"})
  void thePermanentLockHoldsInEverySpelling(String time) {
    other.save(set(BOB, "pwdAccountLockedTime", time));
    assertThat(other.signsIn(BOB, "pw")).isFalse();
    pass(60_000);
    server.save(LOCKOUT_AND_TITLE);
    heal();
    pass(3_600_000);
    assertThat(server.signsIn(BOB, "pw")).isFalse();
  }

  @Test
  void aResetLiftsNoPermanentLockThatItHadNotSeen() {
    other.save(modify(BOB, "add: pwdAccountLockedTime|pwdAccountLockedTime: 000001010000Z"));
    pass(60_000);
    server.save(modify(BOB, "replace: userPassword|userPassword: " + hash("new")));
    heal();
    assertThat(server.signsIn(BOB, "new")).isFalse();
  }

  @Test
  void suchALiftLosesToAnEarlierPermanentLockThatItHadNotSeen() {
    server.save(modify(BOB, "add: pwdAccountLockedTime|pwdAccountLockedTime: 20270105070000Z"));
    heal();
    other.save(modify(BOB, "replace: pwdAccountLockedTime|pwdAccountLockedTime: 000001010000Z"));
    pass(60_000);
    server.save(modify(BOB, "replace: userPassword|userPassword: " + hash("new")));
    heal();
    assertThat(server.signsIn(BOB, "new")).isFalse();
  }

  @Test
  void aCopyThatLiftsALockoutBesideOtherEditsDoesLiftIt() throws Exception {
    server.guess(BOB, 20);
    assertThat(reproduce(modify(BOB, "replace: pwdAccountLockedTime|-|replace: title|title: x")))
        .isZero();
    assertThat(server.signsIn(BOB, "pw")).isTrue();
  }

  @Test
  void aCopiedPasswordAloneLiftsNothing() throws Exception {
    server.guess(BOB, 20);
    assertThat(reproduce(modify(BOB, "replace: userPassword|userPassword: " + hash("new"))))
        .isZero();
    assertThat(server.signsIn(BOB, "new")).isFalse();
  }

  @Test
  void aLockoutThatIsWrittenByHandGetsItsEnd() {
    String lockout = "pwdAccountLockedTime: 20270105070000Z";
    server.save(
        policy("pwdLockoutDuration: 3600"),
        modify(BOB, "add: pwdAccountLockedTime|" + lockout),
        person("uid=new,o=h") + "|" + lockout);
    for (String dn : List.of(BOB, "uid=new,o=h")) {
      assertThat(server.values(dn, "ratchetLockoutEnd"))
          .containsExactly("20270105070000Z#20270105080000Z");
    }
  }

  @Test
  void theRemovalOfAPermanentLockEndsNoLaterLockout() {
    server.save(modify(BOB, "add: pwdAccountLockedTime|pwdAccountLockedTime: 000001010000Z"));
    pass(2000);
    server.save(LIFT);
    pass(2000);
    other.guess(BOB, 20);
    heal();
    for (Fixture each : List.of(server, other)) {
      assertThat(each.entry(BOB).row().flawed()).as("as a server of format 3 stores it").isFalse();
      assertThat(each.values(BOB, "pwdAccountLockedTime")).containsExactly("20270105070004Z");
      assertThat(each.entry(BOB).has(Types.PWD_ACCOUNT_LOCKED_TIME.attr())).isTrue();
      assertThat(each.signsIn(BOB, "pw")).isFalse();
    }
    pass(1000);
    other.save(LIFT);
    heal();
    assertThat(server.values(BOB, "pwdAccountLockedTime")).isEmpty();
    assertThat(server.signsIn(BOB, "pw")).isTrue();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 60_000})
  void norOneThatAServerOfFormatThreeMade(int clockLeadMillis) {
    server.save(modify(BOB, "add: pwdAccountLockedTime|pwdAccountLockedTime: 000001010000Z"));
    pass(2000);
    server.save(LIFT);
    pass(2000);
    other.core.pass(clockLeadMillis);
    String start = Times.text(other.core.now);
    other.core.originate(
        new Op.Modify(
            other.entry(BOB).id(),
            List.of(
                new Edit.Restate("pwdAccountLockedTime", 1, List.of(start.getBytes(UTF_8))),
                new Edit.Restate("ratchetBarMark", other.core.now, List.of()),
                new Edit.Restate(
                    "ratchetLockoutEnd", 1, List.of((start + "#never").getBytes(UTF_8))))));
    heal();
    for (Fixture each : List.of(server, other)) {
      assertThat(each.values(BOB, "pwdAccountLockedTime")).containsExactly(start);
      assertThat(each.entry(BOB).has(Types.PWD_ACCOUNT_LOCKED_TIME.attr())).isTrue();
      assertThat(each.signsIn(BOB, "pw")).isFalse();
    }
    pass(1000);
    server.save(LIFT);
    heal();
    assertThat(List.of(server, other)).allMatch(each -> each.signsIn(BOB, "pw"));
  }

  @Test
  void aLaterLiftEndsALockoutThatFollowedSuchARemoval() {
    server.save(modify(BOB, "add: pwdAccountLockedTime|pwdAccountLockedTime: 000001010000Z"));
    pass(2000);
    server.save(LIFT);
    pass(1000);
    server.guess(BOB, 20);
    pass(1000);
    other.save(modify(BOB, "replace: pwdAccountLockedTime"));
    heal();
    assertThat(List.of(server, other)).allMatch(each -> each.signsIn(BOB, "pw"));
  }
}
