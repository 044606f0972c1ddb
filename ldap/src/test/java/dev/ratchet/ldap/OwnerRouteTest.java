package dev.ratchet.ldap;

import static dev.ratchet.ldap.Clinic.BASE;
import static dev.ratchet.ldap.Clinic.user;
import static dev.ratchet.ldap.Expect.refused;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import com.unboundid.ldap.sdk.LDAPConnection;
import com.unboundid.ldap.sdk.LDAPException;
import com.unboundid.ldap.sdk.Modification;
import com.unboundid.ldap.sdk.ModificationType;
import com.unboundid.ldap.sdk.ModifyRequest;
import com.unboundid.ldap.sdk.ResultCode;
import com.unboundid.ldap.sdk.controls.AssertionRequestControl;
import com.unboundid.ldap.sdk.controls.PostReadRequestControl;
import com.unboundid.ldap.sdk.controls.PostReadResponseControl;
import dev.ratchet.directory.entry.Entry;
import dev.ratchet.model.OwnerRequest;
import dev.ratchet.schema.Dn;
import dev.ratchet.state.change.Author;
import dev.ratchet.write.request.ParsedWrite;
import dev.ratchet.write.request.ServerWrite;
import dev.ratchet.write.request.WriteOptions;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The writes that go to the owner without an assertion or a counter, and what it checks. */
class OwnerRouteTest extends OneClinic {
  private final ScriptedOwner owner = clinic.replica.owner();

  @BeforeAll
  static void namesAndMailAreUnique() throws Exception {
    admin.add(
        "dn: cn=unique,cn=config",
        "objectClass: ratchetUniqueRule",
        "ratchetAttribute: mail",
        "ratchetAttribute: sAMAccountName",
        "ratchetAttribute: userPrincipalName");
  }

  @BeforeEach
  void ownerIsElsewhere() {
    owner.route = owner::forward;
  }

  @Test
  void aCommandsUniqueValueIsCheckedByTheOwner() throws Exception {
    assertThat(atOwner(mail(1, "one@x"), WriteOptions.NONE)).isEqualTo(ResultCode.SUCCESS);
    assertThat(atOwner(mail(2, "one@x"), copy())).isEqualTo(ResultCode.CONSTRAINT_VIOLATION);
  }

  @Test
  void soIsAnUndelete() throws Exception {
    long id = entry(3).id();
    admin.delete(user(3));

    assertThat(atOwner(new ParsedWrite.Undelete(Dn.of(user(3)), id), WriteOptions.NONE))
        .isEqualTo(ResultCode.SUCCESS);
    assertThat(entry(3).id()).isEqualTo(id);
  }

  @Test
  void aCommandsOwnConditionsReachTheOwner() throws Exception {
    WriteOptions unchanged = WriteOptions.ifUnchanged(List.of(entry(4)));
    assertThat(atOwner(mail(4, "four@x"), unchanged)).isEqualTo(ResultCode.SUCCESS);
    assertThat(atOwner(mail(4, "vier@x"), unchanged)).isEqualTo(ResultCode.ASSERTION_FAILED);

    WriteOptions misnamed = WriteOptions.ifStillNamed(Map.of(entry(5).id(), Dn.of(user(4))));
    assertThat(atOwner(mail(4, "vier@x"), misnamed)).isEqualTo(ResultCode.ASSERTION_FAILED);
  }

  @Test
  void aCopyOfACounterNeedsNoOwner() throws Exception {
    owner.route = request -> request.failed(false);
    ParsedWrite swap =
        ParsedWrite.modify(
            user(6),
            List.of(
                new Modification(ModificationType.DELETE, "gidNumber", "100"),
                new Modification(ModificationType.ADD, "gidNumber", "101")),
            clinic.directory.schema());

    assertThat(route(new ServerWrite.Command(swap, copy()))).isEqualTo(ResultCode.SUCCESS);
  }

  @ParameterizedTest
  @ValueSource(strings = {"gidNumber", "employeeNumber"})
  void aCompareAndSetNeedsTheOwnerThoughItAddsFirst(String attribute) throws Exception {
    owner.route = request -> request.failed(false);
    admin.modify(user(5), new Modification(ModificationType.REPLACE, attribute, "100"));

    refused(
        ResultCode.UNAVAILABLE,
        () ->
            admin.modify(
                user(5),
                new Modification(ModificationType.ADD, attribute, "101"),
                new Modification(ModificationType.DELETE, attribute, "100")));
  }

  @Test
  void anEditorsSwapDoesWithoutTheOwnerOnlyInAPartition() throws Exception {
    Modification[] swap = {
      new Modification(ModificationType.ADD, "title", "doctor"),
      new Modification(ModificationType.DELETE, "title", "nurse")
    };
    admin.modify(user(6), new Modification(ModificationType.REPLACE, "title", "nurse"));
    owner.route = OwnerRequest::turnedAway;
    refused(ResultCode.UNAVAILABLE, () -> admin.modify(user(6), swap));

    cutOffOnce();
    admin.modify(user(6), swap);
    assertThat(admin.getEntry(user(6)).getAttributeValues("title")).containsExactly("doctor");
  }

  @Test
  void aUniqueValueDoesWithoutItOnlyIfEveryRuleOnItSaysSo() throws Exception {
    admin.add(
        "dn: cn=lenient,cn=config",
        "objectClass: ratchetUniqueRule",
        "ratchetAttribute: mail",
        "ratchetAttribute: pager",
        "ratchetCheckAlone: TRUE");
    owner.route = request -> request.failed(false);
    assertThat(route(new ServerWrite.Command(mail(6, "cut@x"), WriteOptions.NONE)))
        .isEqualTo(ResultCode.UNAVAILABLE);
    refused(
        ResultCode.UNAVAILABLE,
        () -> admin.add("dn: mail=cut@x," + BASE, "objectClass: extensibleObject"));

    cutOffOnce();
    admin.modify(user(6), new Modification(ModificationType.REPLACE, "pager", "6"));
  }

  @Test
  void aSignInOfGraceIsBusyWhileTheOwnerCannotCountIt() throws Exception {
    String dn = "uid=late," + BASE;
    admin.add(
        "dn: " + dn,
        "objectClass: inetOrgPerson",
        "cn: Late",
        "sn: Late",
        "userPassword: an old password");
    admin.add(
        "dn: cn=short,cn=config",
        "objectClass: ratchetPolicy",
        "pwdMaxAge: 1",
        "pwdMustChange: FALSE",
        "pwdGraceAuthNLimit: 1",
        "member: " + dn);
    Thread.sleep(2100);
    try (LDAPConnection client = clinic.admin()) {
      owner.route = OwnerRequest::turnedAway;
      refused(ResultCode.BUSY, () -> client.bind(dn, "an old password"));
      owner.route = owner::forward;
      client.bind(dn, "an old password");
      refused(ResultCode.INVALID_CREDENTIALS, () -> client.bind(dn, "an old password"));
    }
  }

  /** The next request finds the owner out of reach, and the one after it finds it back. */
  private void cutOffOnce() {
    owner.route =
        request -> {
          owner.route = owner::forward;
          request.failed(false);
        };
  }

  @Test
  void aFailedConditionThatThisSiteCannotShowYetIsBusy() throws Exception {
    var write =
        new ModifyRequest(user(4), new Modification(ModificationType.REPLACE, "title", "x"));
    write.addControl(new AssertionRequestControl("(title=nobody's)"));
    refused(ResultCode.ASSERTION_FAILED, () -> admin.modify(write));

    owner.route =
        request -> {
          clinic.replica.openedForReads = true;
          owner.forward(request);
        };
    try {
      refused(ResultCode.BUSY, () -> admin.modify(write));
    } finally {
      clinic.replica.openedForReads = false;
    }
  }

  @Test
  void aDeposedOwnersRefusalIsNoLeaveToCheckAlone() throws Exception {
    clinic.replica.deposed = true;
    try {
      assertThat(atOwner(mail(1, "late@x"), WriteOptions.NONE)).isEqualTo(ResultCode.UNAVAILABLE);
    } finally {
      clinic.replica.deposed = false;
    }
  }

  @Test
  void theOwnerRefusesOneSignInOfGraceTooMany() {
    int before = owner.requests.get();

    assertThat(Stream.of("20270101000001Z", "20270101000002Z", "20270101000003Z"))
        .map(time -> route(new ServerWrite.GraceUse(entry(7).id(), Dn.of(user(7)), time, 0, 2)))
        .containsExactly(ResultCode.SUCCESS, ResultCode.SUCCESS, ResultCode.ASSERTION_FAILED);
    assertThat(owner.requests.get()).isEqualTo(before + 3);
  }

  @Test
  void aGroupMayShareItsNameWithAnAccountOrAGroupUnlessOneStoresIt() throws Exception {
    admin.add("dn: uid=bob," + BASE, "objectClass: account");
    String group = addGroup("bob");
    admin.add("dn: ou=ward," + BASE, "objectClass: organizationalUnit");
    admin.add("dn: cn=bob,ou=ward," + BASE, "objectClass: groupOfNames", "member: " + user(0));
    admin.delete("uid=bob," + BASE);

    taken(() ->
        admin.add(
            "dn: uid=robert," + BASE,
            "objectClass: account",
            "objectClass: extensibleObject",
            "sAMAccountName: bob"));
    admin.add("dn: uid=bob,ou=ward," + BASE, "objectClass: account");
    taken(() -> admin.add("dn: uid=bob," + BASE, "objectClass: account"));
    assertThat(admin.getEntry(group, "sAMAccountName").getAttributeValue("sAMAccountName"))
        .isEqualTo("bob");
  }

  @Test
  void onlyOneOfThoseThatShareANameMayStoreIt() throws Exception {
    String account = "uid=cy," + BASE;
    admin.add("dn: " + account, "objectClass: account");
    String group = addGroup("cy");
    Modification[] store = {
      new Modification(ModificationType.ADD, "objectClass", "extensibleObject"),
      new Modification(ModificationType.ADD, "sAMAccountName", "cy")
    };

    admin.modify(account, store);

    taken(() -> admin.modify(group, store));
  }

  @Test
  void aSignInNameIsTakenWhicheverAttributeItComesFrom() throws Exception {
    admin.modify(
        user(8),
        new Modification(ModificationType.ADD, "objectClass", "extensibleObject"),
        new Modification(ModificationType.ADD, "sAMAccountName", "ann"),
        new Modification(ModificationType.ADD, "userPrincipalName", "lee@clinic.example"));
    admin.add("dn: uid=u8," + BASE, "objectClass: account");

    for (String uid : List.of("ann", "lee")) {
      taken(() -> admin.add("dn: uid=" + uid + "," + BASE, "objectClass: account"));
      taken(() -> admin.modify(user(9), new Modification(ModificationType.ADD, "uid", uid)));
      taken(() -> admin.modifyDN(user(9), "uid=" + uid, true));
    }
    taken(() -> addGroup("ann"));
    taken(() -> admin.modify(user(8), new Modification(ModificationType.DELETE, "sAMAccountName")));
    admin.modify(user(9), new Modification(ModificationType.ADD, "cn", "ann"));
  }

  @Test
  void anAssertionOnMemberOfSeesTheOwnersWriteJustBeforeIt() throws Exception {
    List<String> groups = List.of(addGroup("left"), addGroup("right"));
    int submitted = clinic.replica.submitted.get();
    try (LDAPConnection one = clinic.admin();
        LDAPConnection other = clinic.admin()) {
      clinic.replica.writeGate.acquire();
      var first = one.asyncModify(nest(groups), null);
      var second = other.asyncModify(nest(groups.reversed()), null);
      Expect.eventually(() -> clinic.replica.submitted.get() >= submitted + 2);
      clinic.replica.writeGate.release();

      assertThat(List.of(first.get().getResultCode(), second.get().getResultCode()))
          .containsExactlyInAnyOrder(ResultCode.SUCCESS, ResultCode.ASSERTION_FAILED);
    }
  }

  private static ModifyRequest nest(List<String> outerAndInner) throws LDAPException {
    String inner = outerAndInner.getLast();
    var request =
        new ModifyRequest(
            outerAndInner.getFirst(), new Modification(ModificationType.ADD, "member", inner));
    request.addControl(new AssertionRequestControl("(!(memberOf=" + inner + "))"));
    return request;
  }

  private static String addGroup(String name) throws Exception {
    String dn = "cn=" + name + "," + BASE;
    admin.add("dn: " + dn, "objectClass: groupOfNames", "member: " + user(0));
    return dn;
  }

  private static void taken(ThrowingCallable write) {
    refused(ResultCode.CONSTRAINT_VIOLATION, write);
  }

  private ResultCode atOwner(ParsedWrite update, WriteOptions options) {
    int before = owner.requests.get();
    ResultCode code = route(new ServerWrite.Command(update, options));
    assertThat(owner.requests.get()).isEqualTo(before + 1);
    return code;
  }

  private static ResultCode route(ServerWrite write) {
    return clinic.security.route().submit(clinic.security.operator(), write).join().code();
  }

  private static WriteOptions copy() {
    return WriteOptions.NONE.by(new Author.Command("kim", "recover", ""));
  }

  private static ParsedWrite mail(int user, String value) throws LDAPException {
    return ParsedWrite.modify(
        user(user),
        List.of(new Modification(ModificationType.REPLACE, "mail", value)),
        clinic.directory.schema());
  }

  private static Entry entry(int user) {
    return clinic.directory.get(Dn.of(user(user)));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void postReadHasThisServersNumberUnlessAnotherWriteHasFollowed(boolean followed)
      throws Exception {
    AtomicInteger trips = new AtomicInteger();
    owner.route =
        request -> {
          if (trips.incrementAndGet() == 2 && followed) {
            assertThatCode(
                    () -> {
                      try (LDAPConnection other = clinic.as(9)) {
                        other.modify(
                            user(9), new Modification(ModificationType.REPLACE, "mobile", "9"));
                      }
                    })
                .doesNotThrowAnyException();
          }
          owner.forward(request);
        };
    ModifyRequest write =
        new ModifyRequest(
            user(9), new Modification(ModificationType.REPLACE, "title", "t" + followed));
    write.setControls(
        new AssertionRequestControl("(sn=*)"), new PostReadRequestControl("uSNChanged", "title"));

    var after = PostReadResponseControl.get(admin.modify(write)).getEntry();

    assertThat(trips).hasValue(2);
    assertThat(after.getAttributeValue("title")).isEqualTo("t" + followed);
    assertThat(after.getAttributeValueAsLong("uSNChanged"))
        .isEqualTo(followed ? 0 : entry(9).usnChanged());
  }

  @Test
  void postReadOfAGroupHasNoDateThatMayBeALaterWrites() throws Exception {
    String group = "cn=dated," + BASE;
    admin.add("dn: " + group, "objectClass: groupOfNames", "member: " + user(9));
    AtomicInteger trips = new AtomicInteger();
    owner.route =
        request -> {
          if (trips.incrementAndGet() == 2) {
            assertThatCode(
                    () -> {
                      try (LDAPConnection other = clinic.admin()) {
                        other.modify(group, new Modification(ModificationType.REPLACE, "ou", "9"));
                      }
                    })
                .doesNotThrowAnyException();
          }
          owner.forward(request);
        };
    ModifyRequest write =
        new ModifyRequest(group, new Modification(ModificationType.REPLACE, "description", "d"));
    write.setControls(
        new AssertionRequestControl("(cn=*)"), new PostReadRequestControl("modifyTimestamp"));

    var after = PostReadResponseControl.get(admin.modify(write)).getEntry();

    assertThat(after.getAttributeValueAsDate("modifyTimestamp")).hasTime(0);
  }
}
