package dev.ratchet.directory.write;

import static dev.ratchet.directory.write.fixture.WritableStore.ANN;
import static dev.ratchet.directory.write.fixture.WritableStore.BOB;
import static dev.ratchet.directory.write.fixture.WritableStore.NURSES;
import static dev.ratchet.directory.write.fixture.WritableStore.delete;
import static dev.ratchet.directory.write.fixture.WritableStore.modify;
import static dev.ratchet.directory.write.fixture.WritableStore.person;
import static org.assertj.core.api.Assertions.assertThat;

import com.unboundid.ldap.sdk.ResultCode;
import dev.ratchet.directory.request.Requester;
import dev.ratchet.directory.request.WriteOptions;
import dev.ratchet.directory.request.WriteResult;
import dev.ratchet.directory.write.fixture.WritableStore;
import java.nio.file.Path;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Writes that were sent before a stall, and reach their stamp after it. */
class LateWritesTest {
  private static final long STALL_MILLIS = 3_600_000;

  @TempDir Path folder;
  @AutoClose WritableStore here;
  @AutoClose WritableStore there;
  private final long sentNanos = System.nanoTime();

  @BeforeEach
  void start() throws Exception {
    here = new WritableStore(folder);
    there = new WritableStore(folder, 2, here);
    here.core.nextSite = there.core;
    here.core.now = System.currentTimeMillis();
    there.core.now = here.core.now;
  }

  @Test
  void oneThatAnotherServersWriteHasOvertakenIsRefused() {
    there.core.pass(STALL_MILLIS / 2);
    there.save(
        modify(ANN, "replace: title|title: newer"),
        modify(NURSES, "add: member|member: " + BOB),
        modify(NURSES, "delete: member|member: " + BOB));
    stall();
    assertThat(late(modify(ANN, "replace: title|title: older"))).isEqualTo(ResultCode.UNAVAILABLE);
    assertThat(late(modify(NURSES, "add: member|member: " + BOB)))
        .isEqualTo(ResultCode.UNAVAILABLE);
    assertThat(here.values(ANN, "title")).containsExactly("newer");
    here.save(modify(ANN, "replace: title|title: sent again"));
  }

  @Test
  void theOthersAreSavedAndBeatWhatCameBefore() {
    there.core.pass(-STALL_MILLIS);
    there.save(modify(ANN, "replace: title|title: before"));
    there.core.pass(STALL_MILLIS * 3 / 2);
    there.save(modify(ANN, "replace: sn|sn: meanwhile"));
    stall();
    assertThat(late(modify(ANN, "replace: title|title: first"))).isEqualTo(ResultCode.SUCCESS);
    assertThat(late(modify(ANN, "replace: title|title: second"))).isEqualTo(ResultCode.SUCCESS);
    there.core.pull(here.core);
    assertThat(there.values(ANN, "title")).containsExactly("second");
  }

  @Test
  void anEarlierLateWriteHidesNoNewerValue() {
    there.core.pass(STALL_MILLIS / 2);
    there.save(modify(ANN, "replace: sn|sn: newer"));
    stall();
    assertThat(late(modify(ANN, "replace: title|title: first"))).isEqualTo(ResultCode.SUCCESS);
    assertThat(late(modify(ANN, "replace: title|title: second|-|replace: sn|sn: older")))
        .isEqualTo(ResultCode.UNAVAILABLE);
  }

  @Test
  void anAddDoesNotUndoANewerDelete() {
    String temp = "uid=temp,ou=icu,o=h";
    there.core.pass(STALL_MILLIS / 2);
    there.save(person(temp), delete(temp));
    stall();
    assertThat(late(person(temp))).isEqualTo(ResultCode.UNAVAILABLE);
  }

  @Test
  void oneThatIsHeldBackDoesNotUndoARetryOnThisServer() {
    stall();
    here.core.refreshed = new CompletableFuture<>();
    var older = startLate(modify(ANN, "replace: title|title: older"));
    here.save(modify(ANN, "replace: title|title: newer"));
    here.core.refreshed.complete(true);
    assertThat(older.join().code()).isEqualTo(ResultCode.UNAVAILABLE);
  }

  @Test
  void oneThatIsHeldBackLosesToWhatAnotherSiteWritesMeanwhile() throws InterruptedException {
    stall();
    there.core.now = here.core.now;
    here.core.refreshed = new CompletableFuture<>();
    var older = startLate(modify(ANN, "replace: title|title: older"));
    there.core.pass(50);
    there.save(modify(ANN, "replace: title|title: newer"));
    // At least as much real time passes as the server's clock shows.
    Thread.sleep(100);
    here.core.pass(100);
    here.core.refreshed.complete(true);
    assertThat(older.join().saved()).isTrue();
    here.core.pull(there.core);
    assertThat(here.values(ANN, "title")).containsExactly("newer");
  }

  private void stall() {
    here.core.pass(STALL_MILLIS);
    here.writer.pauses().changeMadeAt(here.core.now);
  }

  private ResultCode late(String ldif) {
    return startLate(ldif).join().code();
  }

  private CompletableFuture<WriteResult> startLate(String ldif) {
    Requester patient =
        new Requester() {
          @Override
          public void requireWaiting() {}

          @Override
          public OptionalLong earliestNanos() {
            return OptionalLong.of(sentNanos);
          }
        };
    return here.start(ldif, WriteOptions.NONE.forRequester(patient));
  }
}
