package dev.ratchet.ldap;

import static dev.ratchet.ldap.Clinic.user;
import static org.assertj.core.api.Assertions.assertThat;

import com.unboundid.ldap.sdk.AsyncRequestID;
import com.unboundid.ldap.sdk.LDAPConnection;
import com.unboundid.ldap.sdk.Modification;
import com.unboundid.ldap.sdk.ModificationType;
import com.unboundid.ldap.sdk.ModifyRequest;
import com.unboundid.ldap.sdk.ResultCode;
import com.unboundid.ldap.sdk.controls.AssertionRequestControl;
import dev.ratchet.ldap.capacity.ClientMemory;
import dev.ratchet.security.route.RemoteRequester;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Small writes that other servers pass on, once those that wait have taken all of their room. */
class PassedOnMemoryTest {
  private final ClientMemory memory = new ClientMemory(256 << 20);
  @AutoClose Clinic clinic;

  @BeforeEach
  void start(@TempDir Path home) throws Exception {
    clinic = new Clinic(home, Clinic.plainSettings(), memory);
  }

  @Test
  void theOwnerCountsThoseThatWaitForItsWaveAndRefusesTheRest() throws Exception {
    ScriptedOwner owner = clinic.replica.owner();
    CompletableFuture<Boolean> wave = new CompletableFuture<>();
    CompletableFuture<Boolean> admitted = new CompletableFuture<>();
    owner.wave = wave;
    owner.route =
        request -> {
          owner.forward(request);
          admitted.complete(true);
        };
    var _ = leaveRoomForOne();
    try (LDAPConnection client = clinic.admin();
        LDAPConnection other = clinic.admin()) {
      AsyncRequestID first = client.asyncModify(write(1), null);
      admitted.join();
      owner.wave = admitted;
      assertThat(other.asyncModify(write(2), null).get().getResultCode())
          .isEqualTo(ResultCode.BUSY);

      wave.complete(true);
      assertThat(first.get().getResultCode()).isEqualTo(ResultCode.SUCCESS);
      assertThat(other.modify(write(2)).getResultCode()).isEqualTo(ResultCode.SUCCESS);
    }
  }

  @Test
  void soDoesTheSourceOfReadOnlyServers() throws Exception {
    CompletableFuture<Boolean> others = leaveRoomForOne();
    memory.admitPassedOn(100_000, others);
    assertThat(relay()).isEqualTo(ResultCode.BUSY);

    others.complete(true);
    assertThat(relay()).isEqualTo(ResultCode.SUCCESS);
  }

  private CompletableFuture<Boolean> leaveRoomForOne() throws Exception {
    CompletableFuture<Boolean> over = new CompletableFuture<>();
    for (int i = 0; i < 165; i++) {
      memory.admitPassedOn(100_000, over);
    }
    return over;
  }

  private ResultCode relay() {
    byte[] message =
        RawClient.replace(user(1), "title", "x".repeat(100_000)).encodeProtocolOp().encode();
    long now = clinic.writer.pauses().nanos();
    var sender = new RemoteRequester(clinic.writer.pauses(), now, now, () -> false);
    return clinic.server.carryOut(clinic.security.operator(), message, null, sender).join().code;
  }

  private static ModifyRequest write(int user) throws Exception {
    ModifyRequest write =
        new ModifyRequest(
            user(user), new Modification(ModificationType.REPLACE, "title", "x".repeat(100_000)));
    write.addControl(new AssertionRequestControl("(sn=*)"));
    return write;
  }
}
