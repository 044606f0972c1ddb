package dev.ratchet.ldap.connection;

import com.unboundid.ldap.sdk.LDAPException;
import com.unboundid.ldap.sdk.ResultCode;
import dev.ratchet.ldap.message.LdapReply;
import dev.ratchet.ldap.message.LdapRequest;
import dev.ratchet.ldap.message.RequestControl;
import dev.ratchet.ldap.operation.ExtendedOperations;
import dev.ratchet.ldap.serving.ServingRun;
import dev.ratchet.model.MalformedException;
import dev.ratchet.model.RequestStage;
import dev.ratchet.model.SessionToken;
import dev.ratchet.model.SessionWaiter;
import org.jspecify.annotations.Nullable;

/**
 * Holds up a connection until this server shows what its next request must see. Confined to the
 * network thread.
 */
final class CatchUpWait {
  private final RequestScheduler session;
  private final ServingRun run;
  private long currentNanos = System.nanoTime() - 1;
  private @Nullable LdapRequest awaiting;

  CatchUpWait(RequestScheduler session) {
    this.session = session;
    this.run = session.run;
  }

  /** If not, the request is started again or refused later. StartTLS reads no entry. */
  boolean letsStart(LdapRequest request) throws LDAPException {
    return ExtendedOperations.isStartTls(request) || (isCovered(request) && isCurrent(request));
  }

  /** Whether this server shows all that a session control's value stands for. */
  boolean shows(byte[] token) {
    try {
      return token.length == 0 || run.replica.covers(sessionToken(token));
    } catch (LDAPException malformed) {
      return false;
    }
  }

  boolean isWaiting() {
    return awaiting != null;
  }

  boolean mayHoldWrite() {
    return awaiting != null
        && switch (awaiting.operation) {
          case BIND, SEARCH, COMPARE -> false;
          case ADD, MODIFY, DELETE, RENAME, EXTENDED -> true;
        };
  }

  void abandon(int id) {
    if (awaiting != null && awaiting.id == id) {
      awaiting.abandoned = true;
    }
  }

  long heldBytes() {
    return awaiting == null ? 0 : awaiting.size();
  }

  void close() {
    awaiting = null;
  }

  /** If the request's session token is not shown here yet, this waits for it and starts again. */
  private boolean isCovered(LdapRequest request) throws LDAPException {
    LdapRequest.Given control = request.control(RequestControl.SESSION);
    if (control != null && !request.covered && control.value().length > 0) {
      SessionToken token = sessionToken(control.value());
      if (!run.replica.covers(token)) {
        run.replica.await(
            token,
            suspend(
                request,
                RequestStage.SESSION,
                "this server has not caught up with the session",
                () -> request.covered = true));
        return false;
      }
    }
    request.covered = true;
    return true;
  }

  /**
   * Likewise if this server may lack a write that its site acknowledged before the request came.
   */
  private boolean isCurrent(LdapRequest request) {
    if (request.receivedNanos - currentNanos <= 0) {
      return true;
    }
    long asked = System.nanoTime();
    run.replica.awaitCurrent(
        suspend(
            request,
            RequestStage.LEASE,
            "this server is catching up with its site",
            () -> currentAsOf(asked)));
    return false;
  }

  /** The requests received up to that time may be answered. */
  void currentAsOf(long nanos) {
    currentNanos = nanos - currentNanos > 0 ? nanos : currentNanos;
  }

  /** The waiter starts the request again, or refuses it. */
  private SessionWaiter suspend(
      LdapRequest request, RequestStage stage, String refusal, Runnable onSuccess) {
    request.timeline.enter(stage);
    awaiting = request;
    return caughtUp ->
        session.resume(
            request,
            () -> {
              awaiting = null;
              if (caughtUp) {
                onSuccess.run();
                session.start(request);
              } else {
                session.answer(request, new LdapReply(ResultCode.BUSY, refusal));
              }
            });
  }

  private static SessionToken sessionToken(byte[] value) throws LDAPException {
    try {
      return SessionToken.decode(value);
    } catch (MalformedException e) {
      throw new LDAPException(ResultCode.PROTOCOL_ERROR, "bad session token: " + e.getMessage());
    }
  }
}
