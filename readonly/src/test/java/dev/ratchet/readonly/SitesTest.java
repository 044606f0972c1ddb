package dev.ratchet.readonly;

import static dev.ratchet.readonly.Hospital.eventually;
import static org.assertj.core.api.Assertions.assertThat;

import dev.ratchet.directory.Directory;
import dev.ratchet.directory.recycle.Tombstones;
import dev.ratchet.model.Sha256;
import dev.ratchet.readonly.Hospital.Machine;
import dev.ratchet.readonly.follower.FollowerState;
import dev.ratchet.readonly.source.Enrolment;
import dev.ratchet.server.Permit;
import dev.ratchet.server.setup.FoundingTicket;
import dev.ratchet.server.setup.Restoration;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What takes more than one site, or the whole cluster. */
final class SitesTest {
  @TempDir Path folder;

  @Test
  void itFollowsAnotherSiteOnlyAtNeedAndAfterARevertHearsFromBoth() throws Exception {
    try (Hospital hospital = new Hospital(folder, "far", "far", "near", "near")) {
      List<Machine> far = hospital.full.subList(0, 2);
      List<Machine> near = hospital.full.subList(2, 4);
      Machine clinic = hospital.addClinic("clinic", List.of(), "--site=near");
      eventually(() -> assertThat(clinic.source()).isIn(near));

      clinic.block(near);
      eventually(() -> assertThat(clinic.source()).isIn(far));
      clinic.block(List.of());
      eventually(() -> assertThat(clinic.source()).isIn(near));

      clinic.block(far);
      clinic.newToken();
      clinic.awaitTrouble("no server of the site far answers");
      assertThat(clinic.status().state()).isEqualTo(FollowerState.AT_GATE);
      clinic.block(List.of());
      clinic.awaitState(FollowerState.SERVING);
    }
  }

  @Test
  void itDoesNotFollowAServerThatIsOpenedForReads() throws Exception {
    try (Hospital hospital = new Hospital(folder, "hub", "hub", "hub")) {
      Machine clinic = hospital.addClinic("clinic", List.of());
      Machine source = clinic.source();
      List<Machine> others = hospital.full.stream().filter(it -> !it.equals(source)).toList();
      clinic.block(others);
      source.block(others);
      for (Machine other : others) {
        other.block(List.of(source));
      }
      eventually(() -> {
        var opened =
            source
                .server()
                .ask(replica -> {
                  replica.operator().openForReads();
                  return replica.isOpenedForReads();
                });
        assertThat(opened.join()).isTrue();
      });

      clinic.awaitTrouble("it has not passed its gate");
      clinic.awaitState(FollowerState.CUT_OFF);
    }
  }

  @Test
  void itServesItsNewCopyWhileItsSitesAreCutOffFromEachOtherEvenWithoutAToken() throws Exception {
    String secret = "( 1.2.3.4 NAME 'doorCode' SUP userPassword )";
    try (Hospital hospital = new Hospital(folder, "near", "near", "far", "far")) {
      List<Machine> near = hospital.full.subList(0, 2);
      List<Machine> far = hospital.full.subList(2, 4);
      hospital.modify("cn=schema", "add", "attributeTypes", secret);
      hospital.addPeople("hal");
      hospital.modify(Hospital.dn("hal"), "add", "doorCode", "1234");
      Machine clinic = hospital.addClinic("clinic", List.of(), "--site=near", "--token=none");
      eventually(() -> assertThat(clinic.source()).isIn(near));
      for (Machine machine : hospital.full) {
        machine.block(near.contains(machine) ? far : near);
      }

      // A write that the cut catches may get no sure answer.
      for (Machine machine : List.of(far.getFirst(), near.getFirst())) {
        eventually(() ->
            machine.write(
                "dn: " + Hospital.dn("hal"),
                "changetype: modify",
                "replace: sn",
                "sn: " + machine.address()));
      }
      hospital.redefine(secret, Hospital.plainType("1.2.3.4", "doorCode"));
      eventually(() ->
          assertThat(clinic.read("admin", "hal").getAttributeValue("doorCode")).isEqualTo("1234"));
    }
  }

  @Test
  void aReopenIsFollowedByThoseItKnowsAndErasesTheOthers() throws Exception {
    try (Hospital hospital = new Hospital(folder, "hub", "hub")) {
      Machine clinic = hospital.addClinic("clinic", List.of());
      Map<Machine, Path> snapshots = new HashMap<>();
      for (Machine machine : hospital.full) {
        machine.stop();
        snapshots.put(machine, machine.snapshot());
      }
      for (Machine machine : hospital.full) {
        machine.start();
      }
      clinic.write("dn: " + Hospital.dn("lost"), "changetype: add", "objectClass: device");
      hospital.addPeople("intruder");
      Machine later = hospital.addClinic("later", List.of("intruder"));

      hospital.full.forEach(Machine::stop);
      for (Machine machine : hospital.full) {
        machine.restore(snapshots.get(machine));
        machine.newToken();
        machine.start();
      }
      eventually(() -> {
        for (Machine machine : hospital.full) {
          var _ =
              machine
                  .server()
                  .ask(replica -> {
                    replica.operator().reopen(false);
                    return true;
                  });
        }
        assertThat(hospital.full).allMatch(machine -> machine.server().serving());
      });

      eventually(() -> assertThat(clinic.read("admin", "lost")).isNull());
      assertThat(hospital.hub().read("admin", "lost")).as("it supplies no full server").isNull();
      later.awaitState(FollowerState.SEEDING);
      assertThat(later.status().passwords()).isZero();
    }
  }

  @Test
  void itPurgesATombstoneOnlyWhenItsSourceMay() throws Exception {
    try (Hospital hospital = new Hospital(folder, "hub", "hub")) {
      hospital.addPeople("gone");
      Machine clinic = hospital.addClinic("clinic", List.of(), "--tombstone-lifetime=2s");
      clinic.write("dn: " + Hospital.dn("gone"), "changetype: delete");
      Directory copy = clinic.directory();
      long deleted = copy.published().nowSeconds();
      eventually(() -> assertThat(copy.published().nowSeconds()).isGreaterThan(deleted + 3));
      copy.tidy();
      assertThat(Tombstones.since(copy.published(), 0)).hasSize(1);

      hospital.full.forEach(Machine::stop);
      for (Machine machine : hospital.full) {
        machine.start("--tombstone-lifetime=2s");
      }
      eventually(() -> {
        copy.tidy();
        assertThat(Tombstones.since(copy.published(), 0)).isEmpty();
      });
    }
  }

  @Test
  void aRestoreDoesNotTakeBackTheRemovalOfAStolenServer() throws Exception {
    try (Hospital hospital = new Hospital(folder, "hub", "hub")) {
      Machine stolen = hospital.addClinic("stolen", List.of());
      Machine first = hospital.hub();
      stolen.stop();
      first.stop();
      Path backup = first.snapshot();
      first.start();
      eventually(() -> assertThat(first.read("admin", "admin")).isNotNull());
      Path note = folder.resolve("credentials/removed-read-only");
      hospital.hub().write("dn: cn=stolen,cn=config", "changetype: delete");
      eventually(() -> assertThat(note).isNotEmptyFile());

      hospital.full.forEach(Machine::stop);
      first.restore(backup);
      Restoration.beginEpoch(first.data(), null, FoundingTicket.issue(null, _ -> {}));
      hospital.full.getLast().restore(Files.createDirectory(folder.resolve("empty")));
      for (Machine machine : hospital.full) {
        machine.start();
      }
      stolen.start();

      stolen.awaitState(FollowerState.SEEDING);
      assertThat(Permit.enrolments(first.directory())).isEmpty();
    }
  }

  @Test
  void aHostThatMissedAnUndeleteForgetsTheRemoval() throws Exception {
    try (Hospital hospital = new Hospital(folder, "hub", "hub")) {
      hospital.addClinic("clinic", List.of());
      byte[] certificate =
          hospital
              .hub()
              .directory()
              .get(Enrolment.dnOf("clinic"))
              .values(hospital.hub().directory().schema().attr(Enrolment.CERTIFICATE))
              .getFirst();
      hospital.full.forEach(Machine::stop);
      Path note = folder.resolve("credentials/removed-read-only");
      Files.writeString(
          note, HexFormat.of().formatHex(Sha256.newDigest().digest(certificate)) + " 0/0/0 1\n");

      for (Machine machine : hospital.full) {
        machine.start();
      }

      eventually(() -> assertThat(note).isEmptyFile());
      assertThat(Permit.enrolments(hospital.hub().directory())).hasSize(1);
    }
  }

  @Test
  void aWholeRestoreIsFollowedByThoseItKnowsAndErasesTheOthers() throws Exception {
    try (Hospital hospital = new Hospital(folder, "hub", "hub")) {
      Machine known = hospital.addClinic("known", List.of());
      Machine first = hospital.hub();
      first.stop();
      Path backup = first.snapshot();
      first.start();
      eventually(() -> assertThat(first.read("admin", "admin")).isNotNull());
      hospital.addPeople("intruder");
      Machine later = hospital.addClinic("later", List.of("intruder"));
      known.catchUp();
      later.stop();

      hospital.full.forEach(Machine::stop);
      first.restore(backup);
      Restoration.beginEpoch(first.data(), null, FoundingTicket.issue(null, _ -> {}));
      hospital.full.getLast().restore(Files.createDirectory(folder.resolve("empty")));
      for (Machine machine : hospital.full) {
        machine.start();
      }
      later.start();

      later.awaitTrouble("without this server");
      later.awaitState(FollowerState.SEEDING);
      assertThat(later.status().passwords()).isZero();
      eventually(() -> assertThat(known.read("admin", "intruder")).isNull());
    }
  }
}
