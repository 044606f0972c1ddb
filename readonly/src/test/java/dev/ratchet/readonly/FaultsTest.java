package dev.ratchet.readonly;

import static dev.ratchet.readonly.Hospital.codeOf;
import static dev.ratchet.readonly.Hospital.dn;
import static dev.ratchet.readonly.Hospital.eventually;
import static dev.ratchet.readonly.Hospital.onceTaken;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.unboundid.ldap.sdk.AddRequest;
import com.unboundid.ldap.sdk.AsyncRequestID;
import com.unboundid.ldap.sdk.Control;
import com.unboundid.ldap.sdk.LDAPConnection;
import com.unboundid.ldap.sdk.LDAPException;
import com.unboundid.ldap.sdk.ResultCode;
import com.unboundid.ldap.sdk.SearchRequest;
import com.unboundid.ldap.sdk.SearchResult;
import com.unboundid.ldap.sdk.SearchScope;
import dev.ratchet.directory.Directory;
import dev.ratchet.ldap.message.RequestControl;
import dev.ratchet.readonly.Hospital.Machine;
import dev.ratchet.readonly.follower.FollowerState;
import dev.ratchet.readonly.follower.LostAnswers;
import dev.ratchet.replication.port.Tuning;
import dev.ratchet.store.HeldLayers;
import dev.ratchet.store.Layer;
import dev.ratchet.store.LayerStack;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Reverts, clones, sessions and the loss of a source. */
final class FaultsTest {
  private static final String SESSION = RequestControl.SESSION.oid;

  @TempDir static Path folder;
  @AutoClose static Hospital hospital;

  @BeforeAll
  static void found() throws Exception {
    hospital = new Hospital(folder, "hub", "hub", "hub");
    hospital.addPeople("nurse");
  }

  @ParameterizedTest
  @ValueSource(strings = {"revert", "restore", "clone"})
  void anOldDiskStaysClosedUntilItHasCaughtUp(String fault) throws Exception {
    hospital.addPeople(fault);
    Machine clinic = hospital.addClinic(fault, List.of("nurse"));
    clinic.stop();
    Path snapshot = clinic.snapshot();
    hospital.hub().write("dn: " + dn(fault), "changetype: delete");

    try (Machine old =
        fault.equals("clone")
            ? hospital.new Machine("twin", clinic.credentials, List.of())
            : clinic) {
      if (fault.equals("revert")) {
        old.newToken();
      } else {
        old.restore(snapshot);
      }
      old.block(hospital.full);
      old.start();
      old.awaitTrouble("blocked");
      assertThat(old.status().state()).isEqualTo(FollowerState.AT_GATE);
      assertThatThrownBy(old::connect).isInstanceOf(LDAPException.class);

      old.block(List.of());
      old.awaitState(FollowerState.SERVING);
      assertThat(old.read("nurse", fault)).isNull();
    }
  }

  @Test
  void aNewTokenUnderARunningServerEndsItsConnections() throws Exception {
    try (Machine clinic = hospital.addClinic("memory", List.of("nurse"));
        LDAPConnection client = clinic.connectAs("nurse")) {
      clinic.cutOff();
      clinic.newToken();
      assertThatThrownBy(() -> client.getEntry(dn("nurse"))).isInstanceOf(LDAPException.class);
      clinic.awaitState(FollowerState.AT_GATE);
    }
  }

  /** A read-only server's stop writes nothing, so it is as good as a crash. */
  @Test
  void aCrashDuringACutTakesBackNothingThatWasShown() throws Exception {
    hospital.addPeople("leaver");
    try (Machine clinic = hospital.addClinic("crash", List.of("nurse"))) {
      clinic.write("dn: " + dn("leaver"), "changetype: delete");
      clinic.stop();
      clinic.block(hospital.full);
      clinic.start();
      clinic.awaitState(FollowerState.CUT_OFF);
      assertThat(clinic.read("nurse", "leaver")).isNull();
    }
  }

  @Test
  void aSessionWaitsForWhatItHasSeenElsewhereAndItsTokenHoldsOnFullServers() throws Exception {
    try (Machine clinic = hospital.addClinic("session", List.of("nurse"));
        LDAPConnection here = clinic.connectAs("nurse")) {
      clinic.cutOff();
      hospital.addPeople("seen");
      List<Control> tokens = new ArrayList<>();
      for (Machine full : hospital.full) {
        try (LDAPConnection there = full.connectAs("nurse")) {
          tokens.add(read(there, "seen", read(here, "nurse", new Control(SESSION))));
        }
      }
      assertThat(codeOf(() -> here.search(lookUp("seen", tokens.getFirst()))))
          .isEqualTo(ResultCode.BUSY);
      assertThat(read(here, "nurse", read(here, "nurse", new Control(SESSION)))).isNotNull();

      clinic.block(List.of());
      for (Control token : tokens) {
        assertThat(read(here, "seen", token)).isNotNull();
      }
    }
  }

  private static SearchRequest lookUp(String name, Control session) throws LDAPException {
    SearchRequest request = new SearchRequest(dn(name), SearchScope.BASE, "(objectClass=*)");
    request.addControl(session);
    return request;
  }

  private static Control read(LDAPConnection connection, String name, Control session) {
    AtomicReference<SearchResult> result = new AtomicReference<>();
    ResultCode code =
        onceTaken(() -> {
          result.set(connection.search(lookUp(name, session)));
          return result.get();
        });
    assertThat(code).isEqualTo(ResultCode.SUCCESS);
    return result.get().getResponseControl(SESSION);
  }

  @Test
  void itLeavesASourceThatStopsAndCanFollowItAgainAfterItsRevert() throws Exception {
    try (Machine clinic = hospital.addClinic("mover", List.of("nurse"));
        LDAPConnection client = clinic.connectAs("nurse")) {
      Machine first = clinic.source();
      first.stop();
      try {
        clinic.write("dn: " + dn("meanwhile"), "changetype: add", "objectClass: device");
      } finally {
        first.newToken();
        first.start();
        first.server().firstServing().get(Hospital.PATIENCE.toSeconds(), TimeUnit.SECONDS);
      }
      clinic.block(hospital.full.stream().filter(other -> !other.equals(first)).toList());
      eventually(() -> assertThat(clinic.source()).isEqualTo(first));
      clinic.write("dn: " + dn("afterwards"), "changetype: add", "objectClass: device");
      assertThat(
              client.search(Hospital.BASE, SearchScope.SUB, "(objectClass=device)").getEntryCount())
          .isEqualTo(2);
    }
  }

  @Test
  void withAFullDiskItServesAsIfCutOff() throws Exception {
    try (Machine clinic = hospital.addClinic("cramped", List.of("nurse"))) {
      clinic.stop();
      clinic.start("--min-free-space=1000000G");
      clinic.awaitTrouble("too full");
      clinic.awaitState(FollowerState.CUT_OFF);
      assertThat(clinic.read("nurse", "nurse")).isNotNull();
    }
  }

  @Test
  void aDamagedCopyIsFetchedAgain() throws Exception {
    try (Machine clinic = hospital.addClinic("damaged", List.of("nurse"))) {
      clinic.stop();
      try (Stream<Path> files = Files.walk(clinic.data())) {
        for (Path table : files.filter(file -> file.toString().endsWith(".sst")).toList()) {
          Files.delete(table);
        }
      }
      clinic.start();
      clinic.awaitState(FollowerState.SERVING);
      assertThat(clinic.read("nurse", "nurse")).isNotNull();
    }
  }

  @Test
  void whatItsSourcesJournalLacksComesAsLayersOrElseAsANewCopy() throws Exception {
    try (Machine clinic = hospital.addClinic("layered", List.of("nurse"));
        Machine later = hospital.addClinic("later", List.of("nurse"))) {
      later.cutOff();
      Machine source = hospital.full.getLast();
      hospital.modify("cn=indexes,cn=config", "add", "ratchetIndex", "userPassword eq");
      clinic.cutOff();
      source.stop();
      try (LDAPConnection admin = hospital.hub().connectAs("admin")) {
        hospital.addPeople("early", "doomed");
        hospital.modify("cn=layered,cn=config", "add", "member", dn("early"));
        flood(admin);
        hospital.hub().write("dn: " + dn("doomed"), "changetype: delete");
      } finally {
        source.start();
        source.server().firstServing().get(Hospital.PATIENCE.toSeconds(), TimeUnit.SECONDS);
      }

      try (LDAPConnection client = clinic.connectAs("nurse")) {
        clinic.block(hospital.full.subList(0, 2));
        clinic.catchUp();
        assertThat(client.searchForEntry(Hospital.BASE, SearchScope.SUB, "(sn=*arl*)"))
            .as("no new copy has ended the connection")
            .isNotNull();
        assertThat(client.getEntry(dn("doomed"))).isNull();
      }
      eventually(() -> assertThat(clinic.status().passwords()).isEqualTo(2));
      assertThat(clinic.everything().contains(Hospital.hash("doomed"))).isFalse();
      assertThat(source.data())
          .as("it has a redacted layer")
          .isDirectoryRecursivelyContaining("regex:.*/[0-9a-f]{32}");

      clinic.stop();
      clinic.block(hospital.full);
      clinic.start();
      clinic.awaitState(FollowerState.CUT_OFF);
      assertThat(clinic.read("early", "early")).isNotNull();

      dropLayers(source.server().directory().orElseThrow());
      later.block(hospital.full.subList(0, 2));
      eventually(() -> assertThat(later.read("nurse", "early")).isNotNull());
    }
  }

  private static void dropLayers(Directory directory) {
    eventually(() -> {
      directory.tidy();
      LayerStack stack = directory.published().layers();
      try (HeldLayers all = stack.hold(layers -> layers)) {
        assertThat(all.layers()).allMatch(Layer::isFolded);
        stack.dropThrough(all.layers().getLast());
      }
    });
  }

  /** More changes than a server pulls one by one at its gate. */
  private static void flood(LDAPConnection admin) throws Exception {
    for (int saved = 0, sent = 0; saved <= Tuning.DEFAULT.bulkBacklog(); ) {
      List<AsyncRequestID> requests = new ArrayList<>();
      while (requests.size() < 500) {
        requests.add(
            admin.asyncAdd(
                new AddRequest("dn: " + dn("flood" + sent++), "objectClass: organizationalRole"),
                null));
      }
      for (AsyncRequestID request : requests) {
        saved += request.get().getResultCode().equals(ResultCode.SUCCESS) ? 1 : 0;
      }
    }
  }

  @Test
  void aPollByTimeFindsWhatCameWithANewCopy() throws Exception {
    hospital.addPeople("polled");
    Instant visit = Instant.now().plusSeconds(2);
    eventually(() -> assertThat(Instant.now()).isAfter(visit.plusSeconds(1)));
    String since =
        DateTimeFormatter.ofPattern("yyyyMMddHHmmssX").format(visit.atOffset(ZoneOffset.UTC));
    try (Machine clinic = hospital.addClinic("polled", List.of());
        LDAPConnection client = clinic.connectAs("nurse")) {
      assertThat(
              client.searchForEntry(
                  Hospital.BASE, SearchScope.SUB, "(&(cn=polled)(modifyTimestamp>=" + since + "))"))
          .isNotNull();
    }
  }

  @Test
  void aFullServerHearsOfEachGoodSignIn() throws Exception {
    try (Machine clinic = hospital.addClinic("telltale", List.of("nurse"))) {
      for (int round = 0; round < 2; round++) {
        long before = auditLinesOn("telltale");
        assertThat(clinic.bind("nurse", Hospital.password("nurse"))).isEqualTo(ResultCode.SUCCESS);
        eventually(() -> assertThat(auditLinesOn("telltale")).isGreaterThan(before));
      }
    }
  }

  private static long auditLinesOn(String clinic) throws IOException {
    long lines = 0;
    for (Machine full : hospital.full) {
      lines +=
          full.auditLog().lines().filter(it -> it.contains(clinic) && it.contains("nurse")).count();
    }
    return lines;
  }

  @Test
  void aSignInWhoseAnswerIsLostIsRepeatedOnlyIfItSpendsNothing() throws Exception {
    hospital.addPeople("coded");
    hospital.modify(dn("coded"), "add", "oathSecret", "12345678901234567890");
    hospital
        .hub()
        .write(
            "dn: cn=codes,cn=config",
            "changetype: add",
            "objectClass: ratchetPolicy",
            "ratchetNeedsCode: TRUE",
            "member: " + dn("coded"));
    Directory directory = hospital.hub().directory();
    var security = hospital.hub().server().security().orElseThrow();
    assertThat(LostAnswers.triesOfASignIn(dn("coded"), directory, security, folder)).isOne();
    assertThat(LostAnswers.triesOfASignIn(dn("nurse"), directory, security, folder)).isEqualTo(2);
  }
}
