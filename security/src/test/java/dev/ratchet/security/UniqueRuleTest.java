package dev.ratchet.security;

import static dev.ratchet.write.fixture.WritableStore.ANN;
import static dev.ratchet.write.fixture.WritableStore.BOB;
import static dev.ratchet.write.fixture.WritableStore.CAT;
import static dev.ratchet.write.fixture.WritableStore.delete;
import static dev.ratchet.write.fixture.WritableStore.modify;
import static dev.ratchet.write.fixture.WritableStore.person;
import static dev.ratchet.write.fixture.WritableStore.rename;
import static org.assertj.core.api.Assertions.assertThat;

import dev.ratchet.directory.verify.ConflictReport;
import dev.ratchet.schema.Dn;
import dev.ratchet.security.policy.Configuration;
import dev.ratchet.security.route.OwnerNeed;
import dev.ratchet.security.signin.AccountName;
import dev.ratchet.write.request.ParsedWrite;
import dev.ratchet.write.request.WriteOptions;
import dev.ratchet.write.request.WriteResult;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A ratchetUniqueRule, on one server and across a cut. */
class UniqueRuleTest extends TwoServers {
  private static final String RULE = "|objectClass: ratchetUniqueRule|ratchetAttribute: ";
  private static final String UNIX_USER =
      "|objectClass: account|objectClass: posixAccount|cn: x|gidNumber: 1|homeDirectory: /h";

  @BeforeEach
  void addRule() {
    server.save(
        "dn: cn=names,cn=config" + RULE + "uid|ratchetAttribute: mail|ratchetAttribute: title",
        set(ANN, "mail", "a@h"));
    heal();
  }

  @Test
  void noKindOfWriteTakesAValueThatAnotherEntryHas() throws Exception {
    assertThat(
            Stream.of(
                    set(BOB, "mail", "A@H"),
                    modify(BOB, "add: mail;lang-en|mail;lang-en: a@h"),
                    person("uid=ann,o=h"),
                    rename(BOB, "uid=ann", "o=h"))
                .map(server::code))
        .containsOnly(19);
    assertThat(reproduce(set(BOB, "mail", "a@h"))).isEqualTo(19);
    long ann = server.entry(ANN).id();
    server.save(set(ANN, "mail", "A@h"), delete(ANN), set(BOB, "mail", "a@h"));
    assertThat(
            server
                .security
                .write(server.admin, new ParsedWrite.Undelete(Dn.of(ANN), ann), WriteOptions.NONE)
                .join()
                .message())
        .isEqualTo("mail A@h is taken");
  }

  @Test
  void ofWritesThatRaceOneSucceeds() {
    var writes =
        IntStream.range(0, 50)
            .mapToObj(i ->
                server.start(
                    "dn: uid=u" + i + ",o=h|objectClass: inetOrgPerson|cn: x|sn: x|mail: same@h",
                    WriteOptions.NONE))
            .toList();
    assertThat(writes).filteredOn(write -> write.join().saved()).hasSize(1);
  }

  @Test
  void aClashFromACutIsListedAndBlocksNoOtherChange() {
    server.save(set(BOB, "mail", "x@h"), set(BOB, "title", "chief"));
    other.save(set(CAT, "mail", "X@h"), set(CAT, "title", "Chief"));
    heal();
    assertThat(
            ConflictReport.uniqueClashes(
                server.directory, new Configuration(server.directory).uniqueTypes()))
        .extracting(ConflictReport.Clash::attribute)
        .containsExactlyInAnyOrder("mail", "title");
    server.save(modify(BOB, "replace: mail|mail: x@h|mail: y@h"));
  }

  @Test
  void aWriteThatLeavesAUniqueNumberToTheServerIsForTheOwner() throws Exception {
    var add = server.parse("dn: uid=new,o=h" + UNIX_USER);
    var gain = server.parse(modify(BOB, "add: objectClass|objectClass: posixGroup"));
    server.save(delete("cn=names,cn=config"));
    Predicate<ParsedWrite> claims =
        write ->
            OwnerNeed.of(write, WriteOptions.NONE, new Configuration(server.directory))
                == OwnerNeed.IF_IN_REACH;
    assertThat(Stream.of(add, gain)).noneMatch(claims);
    server.save("dn: cn=numbers,cn=config" + RULE + "uidNumber");
    assertThat(Stream.of(add, gain).filter(claims)).containsExactly(add);
    server.save(set("cn=numbers,cn=config", "ratchetAttribute", "gidNumber"));
    assertThat(claims.test(gain)).isTrue();
  }

  @ParameterizedTest
  @CsvSource({"uidNumber, posixAccount", "gidNumber, posixGroup"})
  void theOwnerPassesOverANumberThatItIsAboutToSave(String number, String objectClass)
      throws Exception {
    server.save("dn: cn=numbers,cn=config" + RULE + number);
    String byPool =
        "|objectClass: device|objectClass: extensibleObject|objectClass: "
            + objectClass
            + (number.equals("uidNumber")
                ? "|gidNumber: 1|homeDirectory: /h|uid: "
                : "|description: ");
    server.save("dn: cn=last,o=h" + byPool + "last");
    // The add by hand takes the number between these, for its SID.
    long next = Long.parseLong(server.values("cn=last,o=h", number).getFirst()) + 2;
    server.core.votersAnswer = false;
    List<CompletableFuture<WriteResult>> adds = new ArrayList<>();
    for (String add :
        List.of(
            "dn: cn=hand,o=h|objectClass: device|objectClass: extensibleObject|%s: %d"
                .formatted(number, next),
            "dn: cn=pool,o=h" + byPool + "pool")) {
      long checks = server.core.checks();
      adds.add(server.start(add, WriteOptions.NONE.needingOwner()));
      server.core.awaitCheck(checks + 1);
    }
    server.core.votersAnswer = true;
    server.core.commit();

    assertThat(adds).allMatch(add -> add.join().saved());
    assertThat(server.values("cn=pool,o=h", number)).containsExactly(Long.toString(next + 1));
  }

  @Test
  void accountsThatShareASignInNameAreListedWithNoRule() {
    server.save(delete("cn=names,cn=config"));
    server.save("dn: cn=ann,o=h|objectClass: posixGroup|objectClass: extensibleObject|uid: ann");
    assertThat(AccountName.shared(server.directory)).isEmpty();
    server.save(
        person("uid=ANN,o=h"),
        modify(
            CAT, "add: objectClass|objectClass: user|-|add: sAMAccountName|sAMAccountName: Bob"));
    assertThat(AccountName.shared(server.directory))
        .map(
            clash -> clash.entries().stream().map(entry -> entry.dn().toString()).sorted().toList())
        .containsExactlyInAnyOrder(List.of("uid=ANN,o=h", ANN), List.of(BOB, CAT));
  }

  @Test
  void aRuleThatWouldDoNothingIsRefused() {
    assertThat(
            Stream.of(
                    "dn: cn=r,o=h" + RULE + "mail",
                    "dn: cn=r,cn=config" + RULE + "member",
                    "dn: cn=r,cn=config" + RULE + "male")
                .map(server::code))
        .containsOnly(19);
  }
}
