package dev.ratchet.ldap;

import static dev.ratchet.ldap.Clinic.user;
import static org.assertj.core.api.Assertions.assertThat;

import com.unboundid.ldap.protocol.ModifyRequestProtocolOp;
import com.unboundid.ldap.protocol.ProtocolOp;
import com.unboundid.ldap.sdk.LDAPConnection;
import com.unboundid.ldap.sdk.Modification;
import com.unboundid.ldap.sdk.ModificationType;
import com.unboundid.ldap.sdk.ModifyRequest;
import com.unboundid.ldap.sdk.ResultCode;
import dev.ratchet.model.OwnerRequest;
import dev.ratchet.write.Pauses;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A delete and add that waits to go to the owner while its server stalls for under a second. */
class StalledSwapTest {
  /** Far ahead, since a change from the future is the sign of a pause. */
  private final AtomicLong aheadMillis = new AtomicLong(System.currentTimeMillis());

  /** Its clocks run, because a write's date comes from both them and the replica's clock. */
  private final Pauses pauses =
      new Pauses(() -> Instant.now().plusMillis(aheadMillis.get()), System::nanoTime).watch();

  private final CompletableFuture<OwnerRequest> first = new CompletableFuture<>();
  @AutoClose Clinic clinic;

  @BeforeEach
  void theFirstRequestWaits(@TempDir Path home) throws Exception {
    clinic = new Clinic(home, pauses);
    ScriptedOwner owner = clinic.replica.owner();
    owner.route =
        request -> {
          if (!first.complete(request)) {
            owner.forward(request);
          }
        };
  }

  @Test
  void itIsMadeAndSoAreThoseBehindIt() throws Exception {
    try (RawClient job = clinic.rawAdmin()) {
      job.pipeline(List.of(swap("Name1", "a"), swap("a", "b"), swap("b", "c")));
      OwnerRequest held = first.join();
      stall();
      clinic.replica.owner().forward(held);

      assertThat(job.resultCodes(3)).containsOnly(0);
    }
  }

  @Test
  void unlessAnotherClientHasSetTheOldValueAgain() throws Exception {
    try (RawClient job = clinic.rawAdmin();
        LDAPConnection other = clinic.admin()) {
      job.pipeline(List.of(swap("Name1", "older")));
      OwnerRequest held = first.join();
      stall();
      other.modify(user(1), new Modification(ModificationType.REPLACE, "sn", "Name1"));
      clinic.replica.owner().forward(held);

      assertThat(job.resultCodes(1)).containsExactly(ResultCode.UNAVAILABLE_INT_VALUE);
      assertThat(other.getEntry(user(1)).getAttributeValues("sn")).containsExactly("Name1");
    }
  }

  @Test
  void evenIfThatWriteTakesLongerThanTheCatchUpAfterTheStall() throws Exception {
    try (RawClient job = clinic.rawAdmin();
        LDAPConnection other = clinic.admin()) {
      job.pipeline(List.of(swap("Name1", "older")));
      OwnerRequest held = first.join();
      stall();
      other.modify(user(2), new Modification(ModificationType.REPLACE, "sn", "first to notice"));
      int submitted = clinic.replica.submitted.get();
      clinic.replica.writeGate.acquire();
      var reset =
          other.asyncModify(
              new ModifyRequest(user(1), new Modification(ModificationType.REPLACE, "sn", "Name1")),
              null);
      Expect.eventually(() -> clinic.replica.submitted.get() > submitted);
      Thread.sleep(300);
      clinic.replica.writeGate.release();
      assertThat(reset.get().getResultCode()).isEqualTo(ResultCode.SUCCESS);
      clinic.replica.owner().forward(held);

      assertThat(job.resultCodes(1)).containsExactly(ResultCode.UNAVAILABLE_INT_VALUE);
    }
  }

  private void stall() {
    long before = pauses.nanos();
    aheadMillis.addAndGet(300);
    assertThat(pauses.stalledLongSince(before)).isTrue();
  }

  private static ProtocolOp swap(String old, String next) {
    return new ModifyRequestProtocolOp(
        user(1),
        List.of(
            new Modification(ModificationType.DELETE, "sn", old),
            new Modification(ModificationType.ADD, "sn", next)));
  }
}
