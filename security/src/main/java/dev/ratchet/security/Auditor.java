package dev.ratchet.security;

import com.unboundid.ldap.sdk.ResultCode;
import dev.ratchet.schema.Dn;
import dev.ratchet.security.access.ReadTrail;
import dev.ratchet.security.audit.AuditLog;
import dev.ratchet.security.policy.Caller;
import dev.ratchet.security.signin.BindResult;
import dev.ratchet.write.request.WriteResult;
import java.nio.file.Path;
import java.time.InstantSource;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Turns what clients do into the audit log's events, if there is a log. Safe for any thread. */
public final class Auditor {
  private static final long FILE_BYTES = 64L << 20;

  private final InstantSource clock;
  private final @Nullable AuditLog log;

  public Auditor(@Nullable Path file, InstantSource clock) {
    this.clock = clock;
    log = file == null ? null : new AuditLog(file, FILE_BYTES);
  }

  /** A sign-in or a write that was answered before the access checks. */
  public void recordRefusal(Caller caller, String operation, String name, ResultCode code) {
    record(operation, caller.client(), caller, dnOr(name, ""), code, "");
  }

  /** A sign-in that this server did not check itself. */
  public void recordVerdict(String name, String client, BindResult result) {
    recordBind(client, dnOr(name, result.caller().dn()), result, "passed on");
  }

  /** What one of Ratchet's commands has asked for. */
  public void recordCommand(
      String operation, String client, String actor, ResultCode code, String detail) {
    if (log != null) {
      log.add(new AuditLog.Event(clock.millis(), operation, client, actor, "", code, detail));
    }
  }

  /** Null if nothing is audited. */
  ReadTrail.@Nullable Log ofReads(Caller actor, String client) {
    return log == null
        ? null
        : (operation, base, code, detail, entries) ->
            log.add(
                new AuditLog.Event(
                    clock.millis(),
                    operation,
                    client,
                    actor.dn(),
                    base,
                    code,
                    detail,
                    proxyOf(actor),
                    entries));
  }

  private static String proxyOf(Caller actor) {
    return actor.proxy() instanceof Caller signedIn ? signedIn.dn() : "";
  }

  /** To be called before an audited request's answer leaves, so that no crash loses its line. */
  public void awaitLines() {
    linesWritten().join();
  }

  /** The same, for a thread that has other clients to serve meanwhile. */
  public CompletableFuture<Void> linesWritten() {
    return log == null ? CompletableFuture.completedFuture(null) : log.written();
  }

  /** The same, but sooner, for a thread that may hang with the log's disk. */
  public CompletableFuture<Void> writeLinesHere() {
    return log == null ? CompletableFuture.completedFuture(null) : log.writeHere();
  }

  void recordBind(String client, String target, BindResult result, String detail) {
    record("bind", client, result.caller(), target, result.code(), detail);
  }

  WriteResult recordWrite(
      String operation, Caller caller, String target, WriteResult result, String detail) {
    String noted = result.savedAlone() ? ("saved alone; " + detail).strip() : detail;
    record(operation, caller.client(), caller, target, result.code(), noted);
    return result;
  }

  void record(
      String operation,
      String client,
      Caller actor,
      String target,
      ResultCode code,
      String detail) {
    if (log != null) {
      log.add(
          new AuditLog.Event(
              clock.millis(),
              operation,
              client,
              actor.dn(),
              target,
              code,
              detail,
              proxyOf(actor),
              AuditLog.NO_READ));
    }
  }

  /** People type passwords into the name field, so only a DN is logged as it was given. */
  private static String dnOr(String name, String otherwise) {
    return Dn.parseOrNull(name) == null ? otherwise : name;
  }

  public void close() {
    if (log != null) {
      log.close();
    }
  }
}
