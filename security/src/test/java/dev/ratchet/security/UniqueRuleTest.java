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
import dev.ratchet.write.request.ParsedWrite;
import dev.ratchet.write.request.WriteOptions;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A ratchetUniqueRule, on one server and across a cut. */
class UniqueRuleTest extends TwoServers {
  private static final String RULE = "|objectClass: ratchetUniqueRule|ratchetAttribute: ";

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
