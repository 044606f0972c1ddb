package dev.ratchet.readonly;

import static dev.ratchet.readonly.Hospital.eventually;
import static org.assertj.core.api.Assertions.assertThat;

import com.unboundid.ldap.sdk.DeleteRequest;
import com.unboundid.ldap.sdk.LDAPConnection;
import com.unboundid.ldap.sdk.ResultCode;
import com.unboundid.ldap.sdk.controls.AssertionRequestControl;
import dev.ratchet.model.Format;
import dev.ratchet.readonly.Hospital.Machine;
import dev.ratchet.readonly.follower.FollowerState;
import dev.ratchet.readonly.link.Credential;
import dev.ratchet.readonly.source.Enrolment;
import dev.ratchet.readonly.source.KnownFollowers;
import dev.ratchet.readonly.source.NewEnrolment;
import dev.ratchet.readonly.source.Removal;
import dev.ratchet.schema.Types;
import dev.ratchet.server.Permit;
import dev.ratchet.write.request.Mod;
import dev.ratchet.write.request.ParsedWrite;
import dev.ratchet.write.request.WriteGuard;
import dev.ratchet.write.request.WriteOptions;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The full servers know of every read-only one that may answer. */
final class PermitsTest {
  @TempDir static Path folder;
  @AutoClose static Hospital hospital;

  @BeforeAll
  static void found() throws Exception {
    hospital = new Hospital(folder, "hub", "hub");
  }

  private static List<String> knownTo(Machine full) {
    return KnownFollowers.of(full.server(), full.server().directory().orElseThrow()).stream()
        .map(status -> status.hello().address())
        .toList();
  }

  private static List<Permit> permitsOf(String enrolment) {
    return Permit.allIn(
        hospital.hub().server().directory().orElseThrow().get(Enrolment.dnOf(enrolment)));
  }

  @Test
  void aCloneThatIsCutOffIsStillKnownOnceItsSourceHasRestarted() throws Exception {
    try (Machine clinic = hospital.addClinic("north", List.of());
        Machine clone = hospital.new Machine("twin", clinic.credentials, List.of())) {
      clone.start();
      clone.awaitState(FollowerState.SERVING);
      clone.cutOff();
      hospital.full.forEach(Machine::stop);
      for (Machine full : hospital.full) {
        full.start();
      }

      for (Machine full : hospital.full) {
        eventually(() -> assertThat(knownTo(full)).contains(clinic.address(), clone.address()));
      }
      assertThat(clone.status().state()).isEqualTo(FollowerState.CUT_OFF);
    }
  }

  @Test
  void aPermitOfAnOlderReleaseHoldsTheFormatUntilItsHolderRunsThisOne() throws Exception {
    try (Machine clinic = hospital.addClinic("west", List.of())) {
      clinic.stop();
      Machine hub = hospital.hub();
      long now = System.currentTimeMillis();
      Permit held = permitsOf("west").getFirst();
      Permit old = new Permit(clinic.address(), held.site(), "name=west", held.endMillis() + 1);
      var store =
          new ParsedWrite.Modify(
              Enrolment.dnOf("west"),
              List.of(new Mod(Mod.Kind.REPLACE, Types.PERMIT.attr(), List.of(old.encode()))));
      var writer = hub.server().writer().orElseThrow();
      eventually(() ->
          assertThat(writer.write(store, WriteOptions.NONE, WriteGuard.NONE).join().saved())
              .isTrue());
      assertThat(Permit.holdersBefore(Format.NEWEST, hub.directory(), now))
          .containsExactly(clinic.address());
      long over = old.endMillis() + Permit.CLOCK_SLACK.toMillis() + 1;
      assertThat(Permit.holdersBefore(Format.NEWEST, hub.directory(), over)).isEmpty();

      clinic.start();
      eventually(
          () -> assertThat(Permit.holdersBefore(Format.NEWEST, hub.directory(), now)).isEmpty());
      assertThat(permitsOf("west"))
          .singleElement()
          .matches(permit -> permit.endMillis() > old.endMillis());
    }
  }

  @Test
  void aDeletedEnrolmentIsAwaitedUntilItsServerIsBackWithANewCredential() throws Exception {
    try (Machine clinic = hospital.addClinic("east", List.of());
        Machine clone = hospital.new Machine("east-twin", clinic.credentials, List.of())) {
      clone.start();
      eventually(() ->
          assertThat(permitsOf("east"))
              .map(Permit::address)
              .contains(clinic.address(), clone.address()));
      clone.stop();
      clinic.stop();
      Machine hub = hospital.hub();
      try (LDAPConnection admin = hub.connectAs("admin")) {
        DeleteRequest refused = new DeleteRequest(Enrolment.dnOf("east").toString());
        refused.addControl(new AssertionRequestControl("(cn=west)"));
        assertThat(Hospital.onceTaken(() -> admin.delete(refused)))
            .isEqualTo(ResultCode.ASSERTION_FAILED);
      }
      assertThat(removalsOf("east")).isEmpty();
      hub.write("dn: " + Enrolment.dnOf("east"), "changetype: delete");
      assertThat(removalsOf("east")).containsExactly(Set.of(clinic.address(), clone.address()));

      NewEnrolment anew = hospital.newEnrolment("east");
      hub.write(anew.entry(List.of()).toLDIF());
      Files.writeString(
          clinic.credentials.resolve(Credential.FILE_NAME),
          anew.credential(hub.directory()).text());
      clinic.start();
      eventually(() -> assertThat(removalsOf("east")).containsExactly(Set.of(clone.address())));
    }
  }

  /** The addresses that each waits for. */
  private static List<Set<String>> removalsOf(String name) {
    return Permit.enrolments(hospital.hub().directory()).stream()
        .filter(entry -> Removal.nameRemovedBy(Enrolment.nameOf(entry)).equals(Optional.of(name)))
        .map(entry -> Permit.latestIn(entry).keySet())
        .toList();
  }

  @Test
  void aLongerOfflineLimitReplacesThePermit() throws Exception {
    try (Machine clinic = hospital.addClinic("south", List.of())) {
      clinic.stop();
      long inTenDays = System.currentTimeMillis() + Duration.ofDays(10).toMillis();
      assertThat(permitsOf("south")).isNotEmpty().noneMatch(it -> it.mayBeInUseAt(inTenDays));

      clinic.start("--offline-limit=10d");
      eventually(() ->
          assertThat(permitsOf("south")).isNotEmpty().allMatch(it -> it.endMillis() > inTenDays));
    }
  }
}
