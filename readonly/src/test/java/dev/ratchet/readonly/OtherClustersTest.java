package dev.ratchet.readonly;

import static dev.ratchet.readonly.Hospital.eventually;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.unboundid.ldap.sdk.LDAPConnection;
import dev.ratchet.peer.trust.ServerCertificate;
import dev.ratchet.readonly.Hospital.Machine;
import dev.ratchet.readonly.follower.FollowerState;
import dev.ratchet.readonly.link.Credential;
import dev.ratchet.readonly.link.Dialer;
import dev.ratchet.readonly.source.Enrolment;
import dev.ratchet.readonly.source.NewEnrolment;
import dev.ratchet.schema.Types;
import dev.ratchet.server.setup.Fork;
import dev.ratchet.server.setup.FoundingTicket;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A cluster that has another's enrolments serves none of them. */
final class OtherClustersTest {
  @TempDir Path folder;

  private static Credential enrol(Hospital hospital, String name) throws Exception {
    NewEnrolment made = hospital.newEnrolment(name);
    hospital.hub().write(made.entry(List.of()).toLDIF());
    return made.credential(hospital.hub().directory());
  }

  /** As release 0.6.0 made them, with no word of the cluster. */
  private static Credential enrolAsOfOld(Hospital hospital, String name) throws Exception {
    Credential made = enrol(hospital, name);
    ServerCertificate key = ServerCertificate.selfSigned("Ratchet source");
    hospital
        .hub()
        .write(
            "dn: " + Enrolment.dnOf(name),
            "changetype: modify",
            "replace: " + Enrolment.SOURCE_KEY,
            Enrolment.SOURCE_KEY
                + ":: "
                + Base64.getEncoder().encodeToString(key.pem().getBytes(UTF_8)));
    return new Credential(made.label(), made.own(), ServerCertificate.pem(key.certificate()));
  }

  private static void greet(Machine source, Credential credential) throws IOException {
    try (Dialer dialer = new Dialer(credential, (_, _, _) -> new byte[0])) {
      source.greet(dialer);
    }
  }

  private static void assertServesOnlyItsOwn(Hospital copy, List<Credential> others)
      throws Exception {
    Credential own = enrol(copy, "own");
    eventually(() -> greet(copy.hub(), own));
    for (Credential other : others) {
      assertThat(copy.hub().directory().get(Enrolment.dnOf(other.label().name()))).isNotNull();
      assertThatThrownBy(() -> greet(copy.hub(), other)).hasMessageContaining("knows no");
    }
  }

  @Test
  void aFork() throws Exception {
    try (Hospital hospital = new Hospital(folder, "hub", "hub")) {
      List<Credential> real = List.of(enrol(hospital, "new"), enrolAsOfOld(hospital, "old"));
      real.forEach(each -> eventually(() -> greet(hospital.hub(), each)));
      Machine clinic = hospital.addClinic("clinic", List.of());
      clinic.stop();
      Machine first = hospital.hub();
      hospital.full.forEach(Machine::stop);
      hospital.full.clear();
      Path credentials = folder.resolve("test-credentials");
      for (String name : List.of("t0", "t1")) {
        hospital.full.add(hospital.new Machine(name, credentials, List.of("--site=hub")));
      }
      hospital.full.getFirst().restore(first.data());
      new Fork(hospital.full.getFirst().data(), credentials, List.of("localhost"))
          .run(FoundingTicket.issue(null, _ -> {}));
      for (Machine machine : hospital.full) {
        machine.start();
      }
      eventually(() -> assertThat(hospital.full).allMatch(it -> it.server().serving()));
      assertServesOnlyItsOwn(hospital, real);

      clinic.start();
      clinic.awaitTrouble("it cannot follow");
      clinic.awaitState(FollowerState.CUT_OFF);
    }
  }

  @Test
  void oneMadeFromAnExport() throws Exception {
    List<Credential> real;
    List<String> lines =
        new ArrayList<>(List.of("dn: o=ward", "objectClass: organization", "o: ward", ""));
    try (Hospital hospital = new Hospital(folder, "hub", "hub");
        LDAPConnection admin = hospital.hub().connectAs("admin")) {
      real = List.of(enrol(hospital, "new"), enrolAsOfOld(hospital, "old"));
      for (Credential each : real) {
        lines.add(admin.getEntry(Enrolment.dnOf(each.label().name()).toString()).toLDIFString());
        assertThat(lines.getLast()).contains(Enrolment.SOURCE_KEY);
      }
    }
    Path export = Files.write(folder.resolve("export.ldif"), lines);
    try (Hospital copy = new Hospital(folder.resolve("copy"), Optional.of(export), "hub", "hub")) {
      assertServesOnlyItsOwn(copy, real);
      // Nothing else turns them away, so a cluster that 0.6.0 imported keeps its servers.
      assertThat(copy.hub().directory().get(Enrolment.dnOf("old")).values(Types.SOURCE_KEY.attr()))
          .containsExactly("none".getBytes(UTF_8));
    }
  }
}
