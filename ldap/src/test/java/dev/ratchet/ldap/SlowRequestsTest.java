package dev.ratchet.ldap;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import com.unboundid.ldap.sdk.LDAPConnection;
import com.unboundid.ldap.sdk.Modification;
import com.unboundid.ldap.sdk.ModificationType;
import com.unboundid.ldap.sdk.ResultCode;
import dev.ratchet.ldap.message.LdapRequest;
import dev.ratchet.ldap.message.RequestKind;
import dev.ratchet.ldap.serving.SlowRequests;
import dev.ratchet.ldap.wire.Tag;
import dev.ratchet.model.RequestStage;
import dev.ratchet.platform.CollectorPauses;
import java.nio.file.Path;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What a server records of the requests that took long. */
class SlowRequestsTest {
  private final SlowRequests slow = new SlowRequests();

  @Test
  void oneLineTellsWhereTheWorstRequestsTimeWent() {
    AtomicLong pausedMillis = new AtomicLong();
    slow.watch(new CollectorPauses(pausedMillis::get));
    pausedMillis.set(500);
    slow.look(nanos(-40));
    pausedMillis.set(507);
    slow.look(nanos(10));
    delete(30);
    delete(90);

    assertThat(slow.report(_ -> nanos(5)))
        .containsExactly(
            "slow request of 94 ms, the worst of 2: delete from 10.0.0.1, result 0: witness 78 ms,"
                + " journal_sync 10 ms, network_queue 6 ms; paused by the collector for 7 ms");
    assertThat(slow.report(_ -> nanos(5))).isEmpty();
  }

  @Test
  void aUsualWaitIsCountedAndNotLogged() {
    delete(90);
    assertThat(slow.report(_ -> nanos(85))).isEmpty();
    assertThat(slow.totals(RequestKind.DELETE).stageNanos())
        .containsEntry(RequestStage.WITNESS, nanos(78));
  }

  @Test
  void aRealWriteIsFollowedFromThreadToThread(@TempDir Path home) throws Exception {
    try (Clinic clinic = new Clinic(home);
        LDAPConnection admin = clinic.admin()) {
      clinic.replica.journaled =
          (usn, change) -> {
            long until = System.nanoTime() + SlowRequests.SLOW_NANOS;
            while (System.nanoTime() - until < 0) {
              LockSupport.parkNanos(until - System.nanoTime());
            }
            clinic.writer.journaled(usn, change);
          };
      admin.modify(
          Clinic.user(1),
          new Modification(ModificationType.REPLACE, "userPassword", "a new and long secret"));

      var stages = clinic.server.metrics().slow.totals(RequestKind.MODIFY).stageNanos();
      assertThat(stages).containsKeys(RequestStage.WORK, RequestStage.HASHING);
      assertThat(stages.get(RequestStage.WRITE_QUEUE))
          .isGreaterThanOrEqualTo(SlowRequests.SLOW_NANOS);
    }
  }

  private void delete(long millis) {
    LdapRequest request = LdapRequest.dropped(1, Tag.DELETE, 0);
    request.timeline.waitedInSocket(nanos(4));
    request.timeline.enter(RequestStage.JOURNAL_SYNC, nanos(2));
    request.timeline.enter(RequestStage.WITNESS, nanos(12));
    slow.note(request, ResultCode.SUCCESS, "10.0.0.1", nanos(millis));
  }

  private static long nanos(long millis) {
    return MILLISECONDS.toNanos(millis);
  }
}
