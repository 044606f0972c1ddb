package dev.ratchet.ldap;

import static dev.ratchet.ldap.Clinic.BASE;
import static dev.ratchet.ldap.Clinic.user;
import static dev.ratchet.ldap.Expect.eventually;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.unboundid.ldap.protocol.BindRequestProtocolOp;
import com.unboundid.ldap.protocol.DeleteRequestProtocolOp;
import com.unboundid.ldap.protocol.LDAPMessage;
import com.unboundid.ldap.sdk.LDAPConnection;
import com.unboundid.ldap.sdk.ResultCode;
import dev.ratchet.ldap.message.RequestKind;
import dev.ratchet.ldap.settings.LdapSettings;
import dev.ratchet.ldap.settings.Limits;
import java.io.IOException;
import java.net.ConnectException;
import java.net.InetAddress;
import java.net.Socket;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LifecycleTest {
  @TempDir Path home;

  @Test
  void afterATokenChangeNothingIsAnsweredAndThePortCloses() throws Exception {
    try (Clinic clinic = new Clinic(home);
        RawClient client = clinic.rawAdmin()) {
      clinic.replica.tokenUnchanged = false;
      client.send(new LDAPMessage(2, RawClient.search(BASE, "(uid=u1)")));
      assertThat(client.read()).isNull();
      eventually(() -> isClosed(clinic.port()));
    }
  }

  @Test
  void aServerThatCannotServeClosesItsPortAndConnectionsUntilItCan() throws Exception {
    try (Clinic clinic = new Clinic(home);
        RawClient idle = clinic.rawAdmin();
        RawClient reader = clinic.rawAdmin();
        RawClient writer = clinic.rawAdmin()) {
      clinic.replica.current = false;
      reader.send(new LDAPMessage(2, RawClient.search(BASE, "(uid=u1)")));
      writer.send(new LDAPMessage(2, RawClient.replace(Clinic.user(1), "title", "held")));
      eventually(() -> clinic.replica.waiters.size() == 2);
      clinic.replica.cannotServe = true;

      assertThat(idle.read()).isNull();
      assertThat(reader.read()).isNull();
      writer.expectNotice(ResultCode.UNAVAILABLE, "try another");
      eventually(() -> isClosed(clinic.port()));

      clinic.replica.current = true;
      clinic.replica.waiters.forEach(waiter -> waiter.finish(true));
      clinic.replica.cannotServe = false;
      eventually(() -> !isClosed(clinic.port()));
      try (LDAPConnection next = clinic.admin()) {
        assertThat(next.getEntry(Clinic.user(1)).getAttributeValue("title")).isNotEqualTo("held");
      }
    }
  }

  @Test
  void aPortThatWasClosedStaysSoIfTheTokenHasChangedMeanwhile() throws Exception {
    try (Clinic clinic = new Clinic(home)) {
      clinic.replica.cannotServe = true;
      eventually(() -> isClosed(clinic.port()));
      clinic.replica.tokenUnchanged = false;
      clinic.replica.cannotServe = false;
      eventually(() -> clinic.server.run().orElseThrow().isStopped());
      assertThat(isClosed(clinic.port())).isTrue();
    }
  }

  @Test
  void everyRequestHasItsTokenReadAndAPipelineSharesOne() throws Exception {
    try (Clinic clinic = new Clinic(home);
        RawClient client = clinic.raw()) {
      LDAPMessage bind = new LDAPMessage(2, new BindRequestProtocolOp("", ""));
      for (int i = 0; i < 100; i++) {
        int before = clinic.replica.tokenReads.get();
        client.send(bind);
        client.read();
        assertThat(clinic.replica.tokenReads.get()).isGreaterThan(before);
      }
      LDAPMessage[] pipeline = new LDAPMessage[1_000];
      Arrays.fill(pipeline, bind);
      int before = clinic.replica.tokenReads.get();
      client.send(pipeline);
      for (int i = 0; i < pipeline.length; i++) {
        client.read();
      }
      assertThat(clinic.replica.tokenReads.get() - before).isLessThan(pipeline.length / 2);
    }
  }

  @Test
  void connectionsThatCameDuringALongTurnAreAcceptedTogether() throws Exception {
    LdapSettings oneThread = new LdapSettings(Clinic.ANY_PORT, null, null, 1, Limits.DEFAULTS);
    List<RawClient> clients = new ArrayList<>();
    try (Clinic clinic = new Clinic(home, oneThread)) {
      clinic.replica.tokenGate.acquire();
      try {
        while (clients.size() < 50) {
          clients.add(clinic.raw());
          clients.getLast().send(new LDAPMessage(1, new BindRequestProtocolOp("", "")));
          eventually(clinic.replica.tokenGate::hasQueuedThreads);
        }
      } finally {
        clinic.replica.tokenGate.release();
      }
      for (RawClient client : clients) {
        assertThat(client.resultCodes(1)).containsExactly(0);
      }
      assertThat(clinic.replica.tokenReads).as("turns").hasValueLessThan(clients.size() / 2);
    } finally {
      for (RawClient client : clients) {
        client.close();
      }
    }
  }

  @Test
  void droppingClientsWaitsForNoWriteAndTheSamePortOpensAgain() throws Exception {
    try (Clinic clinic = new Clinic(home);
        RawClient client = clinic.rawAdmin()) {
      int port = clinic.port();
      clinic.replica.writeGate.acquire();
      client.send(new LDAPMessage(2, new DeleteRequestProtocolOp(user(1))));
      eventually(clinic.replica.writeGate::hasQueuedThreads);
      clinic.server.dropClients();
      clinic.replica.writeGate.release();
      assertThat(client.read()).isNull();
      assertThat(isClosed(port)).isTrue();
      clinic.open();
      assertThat(clinic.port()).isEqualTo(port);
      try (LDAPConnection again = clinic.admin()) {
        assertThat(again.getEntry(user(2))).isNotNull();
      }
      assertThat(clinic.server.metrics().results(RequestKind.BIND)).containsEntry(0, 2L);
    }
  }

  @Test
  void aWriteIsUnderWayUntilItIsAnswered() throws Exception {
    try (Clinic clinic = new Clinic(home);
        RawClient client = clinic.rawAdmin()) {
      clinic.replica.writeGate.acquire();
      try {
        client.send(new LDAPMessage(2, new DeleteRequestProtocolOp(user(1))));
        eventually(clinic.replica.writeGate::hasQueuedThreads);
        assertThat(clinic.server.mayBeWriting()).isTrue();
      } finally {
        clinic.replica.writeGate.release();
      }
      assertThat(client.resultCodes(1)).hasSize(1);
      assertThat(clinic.server.mayBeWriting()).isFalse();
    }
  }

  @Test
  void aPortInUseIsNamed() throws Exception {
    try (Clinic clinic = new Clinic(home);
        LdapServer second =
            new LdapServer(
                new LdapSettings(clinic.server.address(), null, null, 1, Limits.DEFAULTS))) {
      assertThatThrownBy(() -> second.open(clinic.directory, clinic.security, clinic.replica))
          .hasMessageContainingAll(":" + clinic.port(), "in use");
    }
  }

  private static boolean isClosed(int port) throws IOException {
    try (Socket _ = new Socket(InetAddress.getLoopbackAddress(), port)) {
      return false;
    } catch (ConnectException e) {
      return true;
    }
  }
}
