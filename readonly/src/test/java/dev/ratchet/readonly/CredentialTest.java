package dev.ratchet.readonly;

import static dev.ratchet.readonly.Hospital.PATIENCE;
import static dev.ratchet.readonly.Hospital.dn;
import static dev.ratchet.readonly.Hospital.eventually;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.unboundid.ldap.protocol.DeleteRequestProtocolOp;
import com.unboundid.ldap.sdk.LDAPConnection;
import com.unboundid.ldap.sdk.LDAPException;
import com.unboundid.ldap.sdk.ResultCode;
import dev.ratchet.disk.ReadOnlyDirectory;
import dev.ratchet.model.ByteReader;
import dev.ratchet.model.ByteWriter;
import dev.ratchet.peer.trust.ServerCertificate;
import dev.ratchet.readonly.Hospital.Machine;
import dev.ratchet.readonly.follower.FollowerState;
import dev.ratchet.readonly.link.Call;
import dev.ratchet.readonly.link.Credential;
import dev.ratchet.readonly.link.Dialer;
import dev.ratchet.readonly.link.Link;
import dev.ratchet.readonly.link.Messages;
import dev.ratchet.replication.Replica;
import dev.ratchet.replication.port.ReplicaStatus;
import dev.ratchet.server.setup.Credentials;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What a read-only server's credential opens, and how it ends. */
final class CredentialTest {
  @TempDir static Path folder;
  @AutoClose static Hospital hospital;
  static Machine clinic;
  static Machine neighbour;

  @BeforeAll
  static void found() throws Exception {
    hospital = new Hospital(folder, "hub", "hub");
    hospital.addPeople("nurse", "chief");
    hospital.grant("administrator", "chief");
    clinic = hospital.addClinic("clinic", List.of("nurse"));
    neighbour = hospital.addClinic("neighbour", List.of());
  }

  private static Dialer dialer(Credential credential) throws IOException {
    return new Dialer(credential, (_, _, _) -> new byte[0]);
  }

  private static ResultCode deleteNurse(Link link, byte[] ticket) throws IOException {
    byte[] request = new DeleteRequestProtocolOp(dn("nurse")).encodeProtocolOp().encode();
    byte[] update = new Messages.Update(ticket, request, System.nanoTime(), 1, 0, null).encode();
    return Messages.Updated.read(link.call(Call.UPDATE, update, PATIENCE)).reply().code;
  }

  @Test
  void itIsNoMemberOfTheCluster() {
    ReplicaStatus status = clinic.source().server().ask(Replica::status).join();
    assertThat(status.servers()).hasSameSizeAs(hospital.full);
    assertThat(status.toString()).doesNotContain(clinic.address());
  }

  @Test
  void itsKeyIsNoClusterSecret() throws IOException {
    ServerCertificate own = Credential.load(clinic.credentials).own();
    assertThat(hospital.hub().server().secret().current().accepts(own.certificate())).isFalse();
    assertThat(own.certificate().getBasicConstraints()).as("it can sign nothing").isNegative();
  }

  @Test
  void aWriteNeedsATicketThatThisServerGotForASignInThatStillHolds() throws Exception {
    try (Dialer own = dialer(Credential.load(clinic.credentials));
        Dialer other = dialer(Credential.load(neighbour.credentials))) {
      Link link = hospital.hub().greet(own);
      ByteWriter unsealed = new ByteWriter();
      hospital.hub().server().security().orElseThrow().operator().write(unsealed);
      assertThatThrownBy(() -> deleteNurse(link, unsealed.toArray()))
          .hasMessageContaining("ticket");

      byte[] signIn =
          new Messages.SignIn(dn("chief"), Hospital.password("chief").getBytes(UTF_8), "").encode();
      AtomicReference<byte[]> ticket = new AtomicReference<>();
      eventually(() -> {
        ByteReader answer = link.call(Call.SIGN_IN, signIn, PATIENCE);
        assertThat(new String(answer.array(), UTF_8)).doesNotContain(Hospital.hash("chief"));
        ticket.set(Messages.SignedIn.read(answer).result().caller().proof().bytes());
      });
      assertThatThrownBy(() -> deleteNurse(hospital.hub().greet(other), ticket.get()))
          .hasMessageContaining("ticket");

      hospital.modify(dn("chief"), "replace", "userPassword", "a reset");
      eventually(() ->
          assertThat(deleteNurse(link, ticket.get()))
              .isEqualTo(ResultCode.INSUFFICIENT_ACCESS_RIGHTS));
      assertThatThrownBy(() -> link.call(Call.ORDER, new byte[0], PATIENCE))
          .hasMessageContaining("no orders");
    }
  }

  @Test
  void eachEndNeedsTheKeyOfThatVeryEnrolment() throws IOException {
    Credential right = Credential.load(clinic.credentials);
    Credential wrong = Credential.load(neighbour.credentials);
    for (Credential mixed :
        List.of(
            new Credential(right.label(), wrong.own(), right.source()),
            new Credential(right.label(), right.own(), wrong.source()),
            new Credential(new Credential.Label("nobody", 99), right.own(), right.source()))) {
      try (Dialer dialer = dialer(mixed)) {
        assertThatThrownBy(() -> hospital.hub().greet(dialer)).isInstanceOf(IOException.class);
      }
    }
  }

  @Test
  void aRemovedServerErasesItsDataOnceItHearsAndNoOtherNotices() throws Exception {
    try (Machine removed = hospital.addClinic("removed", List.of("nurse"));
        LDAPConnection elsewhere = clinic.connectAs("nurse")) {
      removed.cutOff();
      hospital.hub().write("dn: cn=removed,cn=config", "changetype: delete");
      hospital.hub().write(hospital.newEnrolment("removed").entry(List.of()).toLDIF());
      removed.block(List.of());

      removed.awaitState(FollowerState.SEEDING);
      removed.awaitTrouble("has been removed");
      assertThat(removed.data()).isDirectoryNotContaining(Files::isDirectory);
      assertThat(removed.data().resolve("passwords")).binaryContent().hasSizeLessThan(8);
      assertThatThrownBy(removed::connect).isInstanceOf(LDAPException.class);
      assertThat(elsewhere.getEntry(dn("nurse"))).isNotNull();
    }
  }

  @Test
  void itRefusesToRunBesideTheClusterSecretOrOnAFullServersDisk() throws IOException {
    Path both = Files.createDirectory(folder.resolve("both"));
    Files.copy(
        clinic.credentials.resolve(Credential.FILE_NAME), both.resolve(Credential.FILE_NAME));
    Files.createFile(both.resolve(Credentials.SECRET));
    assertThatThrownBy(hospital.new Machine("careless", both, List.of())::start)
        .hasMessageContaining(Credentials.SECRET);

    Path used = Files.createDirectories(folder.resolve("used/state")).getParent();
    assertThatThrownBy(() -> new ReadOnlyDirectory(used))
        .hasMessageContaining("may hold every password");
  }

  @Test
  void hundredsFollowOneServerAndNoWriteWaitsForThem() throws Exception {
    try (Dialer dialer = dialer(Credential.load(neighbour.credentials))) {
      Link[] links = new Link[300];
      forEachSideBySide(
          links.length, i -> eventually(() -> links[i] = hospital.hub().greet(dialer)));
      long usn = hospital.hub().server().directory().orElseThrow().appliedUsn();
      hospital.addPeople("written-while-none-polls");

      byte[] poll = new Messages.Poll(usn, "serving", List.of()).encode();
      forEachSideBySide(
          links.length,
          i ->
              eventually(() -> {
                links[i] = links[i].isOpen() ? links[i] : hospital.hub().greet(dialer);
                assertThat(new String(links[i].call(Call.POLL, poll, PATIENCE).array(), UTF_8))
                    .contains("written-while-none-polls");
              }));
    }
  }

  private static void forEachSideBySide(int count, IntConsumer work) throws Exception {
    try (ExecutorService threads = Executors.newFixedThreadPool(16)) {
      for (var done :
          IntStream.range(0, count).mapToObj(i -> threads.submit(() -> work.accept(i))).toList()) {
        done.get();
      }
    }
  }
}
