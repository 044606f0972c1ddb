package dev.ratchet.readonly;

import static dev.ratchet.readonly.Hospital.PATIENCE;
import static dev.ratchet.readonly.Hospital.dn;
import static dev.ratchet.readonly.Hospital.eventually;
import static dev.ratchet.readonly.Hospital.hash;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.unboundid.ldap.sdk.LDAPConnection;
import com.unboundid.ldap.sdk.Modification;
import com.unboundid.ldap.sdk.ModificationType;
import com.unboundid.ldap.sdk.ResultCode;
import dev.ratchet.directory.Directory;
import dev.ratchet.model.ByteReader;
import dev.ratchet.model.RunId;
import dev.ratchet.readonly.Hospital.Machine;
import dev.ratchet.readonly.follower.FollowerState;
import dev.ratchet.readonly.link.Call;
import dev.ratchet.readonly.link.Credential;
import dev.ratchet.readonly.link.Dialer;
import dev.ratchet.readonly.link.Link;
import dev.ratchet.readonly.link.Messages;
import dev.ratchet.readonly.source.Redacted;
import dev.ratchet.replication.record.Position;
import dev.ratchet.store.Family;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What lies on a read-only server's disk. */
final class SecretsTest {
  @TempDir static Path folder;
  @AutoClose static Hospital hospital;

  @BeforeAll
  static void found() throws IOException {
    hospital = new Hospital(folder, "hub", "hub");
  }

  @Test
  void neitherTheSeedNorTheChangesBringAnySecretButItsOwnPeoplesPasswords() throws Exception {
    hospital.modify("cn=indexes,cn=config", "add", "ratchetIndex", "userPassword eq");
    hospital.addPeople("nurse", "chief", "stranger", "gone", "printer", "desk");
    hospital.addGroup("north", "nurse", "chief", "printer", "desk", "admin");
    hospital.grant("administrator", "chief");
    hospital.grant("help-desk", "desk");
    hospital.grant("reader", "printer");
    hospital.modify(dn("nurse"), "replace", "userPKCS12", hash("a key in the seed"));
    hospital.hub().write("dn: " + dn("gone"), "changetype: delete");
    try (Machine clinic = hospital.addClinic("north", List.of("north"))) {
      hospital.addPeople("newcomer");
      hospital.modify(dn("nurse"), "replace", "userPKCS12", hash("a later key"));
      hospital.modify(dn("stranger"), "add", "userPassword", "{SHA256}" + hash("second"));
      hospital.hub().write(hospital.newEnrolment("other").entry(List.of()).toLDIF());
      clinic.catchUp();

      String administrators =
          hospital.hub().read("admin", "admin").getAttributeValue("userPassword");
      assertHolds(clinic, true, hash("nurse"), hash("printer"), "newcomer");
      assertHolds(clinic, false, administrators, "PRIVATE KEY");
      for (String other :
          List.of(
              "chief",
              "desk",
              "stranger",
              "gone",
              "newcomer",
              "second",
              "a key in the seed",
              "a later key")) {
        assertHolds(clinic, false, hash(other));
      }
      assertThat(clinic.read("admin", "nurse").hasAttribute("userPassword")).isFalse();
    }
  }

  @Test
  void aPasswordComesAndGoesWithTheRightToHoldIt() throws Exception {
    hospital.addPeople("ann", "bob", "cat", "dan", "eve", "fay");
    hospital.addGroup("night", "cat", "dan", "eve", "fay");
    hospital.addGroup("south");
    hospital.addGroup("deputies", "cat");
    hospital.addGroup("chiefs");
    hospital.grant("administrator", "chiefs");
    try (Machine clinic = hospital.addClinic("south", List.of("south"))) {
      for (String joiner : List.of("ann", "bob", "night")) {
        hospital.modify(dn("south"), "add", "member", dn(joiner));
        clinic.catchUp();
      }
      assertThat(clinic.status().passwords()).isEqualTo(6);

      assertErased(
          clinic, "ann", () -> hospital.modify(dn("south"), "delete", "member", dn("ann")));
      assertErased(clinic, "bob", () -> hospital.modify(dn("chiefs"), "add", "member", dn("bob")));
      assertErased(
          clinic, "cat", () -> hospital.modify(dn("chiefs"), "add", "member", dn("deputies")));
      assertErased(clinic, "dan", () -> hospital.modify(dn("dan"), "add", "nsAccountLock", "TRUE"));
      assertErased(
          clinic, "eve", () -> hospital.hub().write("dn: " + dn("eve"), "changetype: delete"));
      assertErased(
          clinic,
          "fay",
          () -> hospital.modify(dn("fay"), "replace", "userPassword", "{SHA256}" + hash("new")));
      assertErased(
          clinic, "new", () -> hospital.hub().write("dn: " + dn("night"), "changetype: delete"));
      assertThat(clinic.status().passwords()).isZero();
    }
  }

  @Test
  void onlyAnAdministratorDecidesWhosePasswordsItHolds() throws Exception {
    hospital.addPeople("clerk");
    hospital.addGroup("held");
    hospital.addGroup("plain");
    hospital.grant("subtree-administrator", "clerk");
    hospital.hub().write(hospital.newEnrolment("held").entry(List.of(dn("held"))).toLDIF());
    Modification join = new Modification(ModificationType.ADD, "member", dn("plain"));
    try (LDAPConnection clerk = hospital.hub().connectAs("clerk")) {
      assertThat(Hospital.onceTaken(() -> clerk.modify(dn("plain"), join)))
          .isEqualTo(ResultCode.SUCCESS);
      assertThat(Hospital.onceTaken(() -> clerk.modify(dn("held"), join)))
          .isEqualTo(ResultCode.INSUFFICIENT_ACCESS_RIGHTS);
    }
  }

  @Test
  void oneWhoLeftDuringACutIsErasedWhenItEnds() throws Exception {
    hospital.addPeople("gil");
    hospital.addGroup("east", "gil");
    try (Machine clinic = hospital.addClinic("east", List.of("east"))) {
      clinic.cutOff();
      hospital.modify(dn("east"), "delete", "member", dn("gil"));
      assertErased(clinic, "gil", () -> clinic.block(List.of()));
    }
  }

  @Test
  void anAttributeThatBecomesASecretLeavesTheDiskAndReturnsWhenItCeasesToBe() throws Exception {
    String plain = Hospital.plainType("1.2.3.4", "doorCode");
    String secret = "( 1.2.3.4 NAME 'doorCode' SUP userPassword )";
    hospital.modify("cn=schema", "add", "attributeTypes", plain);
    hospital.addPeople("hal");
    hospital.modify(dn("hal"), "add", "doorCode", hash("door"));
    try (Machine clinic = hospital.addClinic("west", List.of())) {
      assertHolds(clinic, true, hash("door"));
      hospital.redefine(plain, secret);
      eventually(() -> assertHolds(clinic, false, hash("door")));
      hospital.redefine(secret, plain);
      eventually(() ->
          assertThat(clinic.read("hal", "hal").getAttributeValue("doorCode"))
              .isEqualTo(hash("door")));
    }
  }

  @Test
  void anAttributeWithoutItsDefinitionShowsToNobodyUntilThatIsBack() throws Exception {
    String plain = Hospital.plainType("1.2.3.5", "locker");
    hospital.modify("cn=schema", "add", "attributeTypes", plain);
    hospital.addPeople("lou");
    hospital.modify(dn("lou"), "add", "locker", "17");
    try (Machine clinic = hospital.addClinic("annex", List.of())) {
      hospital.modify("cn=schema", "delete", "attributeTypes", plain);
      clinic.catchUp();
      assertThat(hospital.hub().read("admin", "lou").hasAttribute("locker")).isTrue();
      assertThat(clinic.read("admin", "lou").hasAttribute("locker")).isFalse();

      hospital.modify("cn=schema", "add", "attributeTypes", plain);
      eventually(() ->
          assertThat(clinic.read("admin", "lou").getAttributeValue("locker")).isEqualTo("17"));
    }
  }

  @Test
  void whatWasSentToOneWhileItWasPlainReachesNoOtherOnceItIsASecret() throws Exception {
    String plain = Hospital.plainType("1.2.3.6", "pin");
    hospital.addPeople("pat");
    try (Machine clinic = hospital.addClinic("pins", List.of());
        Dialer dialer = new Dialer(Credential.load(clinic.credentials), (_, _, _) -> new byte[0])) {
      clinic.stop();
      Directory directory = hospital.hub().directory();
      byte[] poll = new Messages.Poll(directory.appliedUsn(), "serving", List.of()).encode();
      hospital.modify("cn=schema", "add", "attributeTypes", plain);
      hospital.modify(dn("pat"), "add", "pin", hash("pin"));
      Link early = hospital.hub().greet(dialer);
      ByteReader sent = early.call(Call.POLL, poll, PATIENCE);
      assertThat(new String(sent.array(), UTF_8)).contains(hash("pin"));
      byte[] wish =
          new Messages.SeedWish(new Position(RunId.IMPORT, 0), directory.appliedUsn()).encode();
      Position seed = Messages.SeedOffer.read(early.call(Call.SEED, wish, PATIENCE)).seed();

      hospital.redefine(plain, "( 1.2.3.6 NAME 'pin' SUP userPassword )");
      Link late = hospital.hub().greet(dialer);
      ByteReader blanked = late.call(Call.POLL, poll, PATIENCE);
      assertThat(new String(blanked.array(), UTF_8)).contains("pin").doesNotContain(hash("pin"));
      byte[] place = new Messages.SeedPlace(seed, Family.ENTRIES, new byte[0]).encode();
      assertThatThrownBy(() -> late.call(Call.SEED_PAGE, place, PATIENCE))
          .hasMessageContaining("dropped");

      // A follower notices if an older source does send them.
      assertThat(Redacted.withheldYetShown(Messages.News.read(sent).changes(), directory.schema()))
          .containsExactly("pin");
      assertThat(
              Redacted.withheldYetShown(Messages.News.read(blanked).changes(), directory.schema()))
          .isEmpty();
    }
  }

  private interface Step {
    void take() throws Exception;
  }

  private static void assertErased(Machine clinic, String name, Step step) throws Exception {
    assertHolds(clinic, true, hash(name));
    step.take();
    clinic.catchUp();
    assertHolds(clinic, false, hash(name));
  }

  private static void assertHolds(Machine clinic, boolean expected, String... texts) {
    String everything = clinic.everything();
    for (String text : texts) {
      assertThat(everything.contains(text)).as("whether it holds %s", text).isEqualTo(expected);
    }
  }

  @Test
  void aPasswordWhoseTimeRunsOutInACutIsErased() throws Exception {
    hospital.addPeople("locum", "steady");
    try (Machine clinic = hospital.addClinic("locums", List.of("locum", "steady"))) {
      Path vault = clinic.data().resolve("passwords");
      byte[] both = Files.readAllBytes(vault);
      hospital.modify("cn=locums,cn=config", "delete", "member", dn("locum"));
      clinic.catchUp();
      clinic.stop();
      // As when the copy's clock ends the membership, and no source says so.
      Files.write(vault, both);
      clinic.block(hospital.full);
      clinic.start();
      clinic.awaitState(FollowerState.CUT_OFF);
      eventually(() -> assertHolds(clinic, false, hash("locum")));
      assertHolds(clinic, true, hash("steady"));
    }
  }
}
