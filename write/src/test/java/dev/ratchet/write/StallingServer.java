package dev.ratchet.write;

import com.unboundid.ldap.sdk.ResultCode;
import dev.ratchet.write.fixture.WritableStore;
import dev.ratchet.write.request.Requester;
import dev.ratchet.write.request.WriteOptions;
import dev.ratchet.write.request.WriteResult;
import java.nio.file.Path;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.io.TempDir;

/** A server whose stalls a test scripts, another that goes on, and a client of the first. */
abstract class StallingServer {
  static final long STALL_MILLIS = 3_600_000;
  static final WriteOptions TREE_DELETE = new WriteOptions(null, false, false, false, true);

  @TempDir Path folder;
  @AutoClose WritableStore here;
  @AutoClose WritableStore there;
  long sentNanos;
  Object connection = new Object();

  @BeforeEach
  void start() throws Exception {
    here = WritableStore.withScriptedStalls(folder);
    there = new WritableStore(folder, 2, here);
    here.core.otherSites = there.core;
  }

  void stall() {
    here.core.pass(STALL_MILLIS);
    here.writer.pauses().changeMadeAt(here.core.now);
  }

  ResultCode late(String ldif) {
    return startLate(ldif).join().code();
  }

  CompletableFuture<WriteResult> startLate(String ldif) {
    return here.start(ldif, WriteOptions.NONE.forRequester(patient()));
  }

  Requester patient() {
    Object sender = connection;
    return new Requester() {
      @Override
      public void requireWaiting() {}

      @Override
      public OptionalLong earliestNanos() {
        return OptionalLong.of(sentNanos);
      }

      @Override
      public Object connection() {
        return sender;
      }
    };
  }
}
