package dev.ratchet.ldap.connection;

import com.unboundid.ldap.sdk.ResultCode;
import dev.ratchet.directory.entry.Entry;
import dev.ratchet.directory.published.Dependence;
import dev.ratchet.ldap.message.LdapReply;
import dev.ratchet.ldap.message.LdapRequest;
import dev.ratchet.ldap.message.RequestControl;
import dev.ratchet.ldap.message.RequestKind;
import dev.ratchet.ldap.serving.ServingRun;
import dev.ratchet.ldap.wire.BerWriter;
import dev.ratchet.model.RequestStage;
import dev.ratchet.security.policy.Caller;
import dev.ratchet.security.signin.BindName;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Holds back a result that depends on a change which another server of the site may not show yet. A
 * client that has its result can then go to any of them, and never sees the change undone. The
 * connection's other requests go on meanwhile. Confined to the network thread.
 */
final class HeldReplies {
  private static final int MOST_HELD = 256;

  /** These say nothing of any entry. */
  private static final Set<ResultCode> BLIND =
      Set.of(
          ResultCode.BUSY,
          ResultCode.UNAVAILABLE,
          ResultCode.TIME_LIMIT_EXCEEDED,
          ResultCode.PROTOCOL_ERROR,
          ResultCode.CANCELED);

  private final RequestScheduler session;
  private final ServingRun run;
  private int held;
  private long heldBytes;

  HeldReplies(RequestScheduler session) {
    this.session = session;
    run = session.run;
  }

  boolean isEmpty() {
    return held == 0;
  }

  boolean isFull() {
    return held >= MOST_HELD || heldBytes >= BerWriter.CHUNK_BYTES;
  }

  long heldBytes() {
    return heldBytes;
  }

  /** For a read whose entries were watched. */
  void answer(LdapRequest request, LdapReply reply, Dependence dependence) {
    answer(request, reply, dependence, output().nextMark());
  }

  /**
   * For a search whose last entries are in the output from {@code mark} on. They wait too, since
   * many clients act on an entry before the result has come.
   */
  void answer(LdapRequest request, LdapReply reply, Dependence dependence, int mark) {
    addCaller(dependence);
    if (request.has(RequestControl.PROXIED)) {
      // The account that it acts for, and that one's groups, were read unwatched.
      dependence.onEverything();
    }
    long usn = dependence.usn();
    if (usn <= run.replica.commonUsn() || BLIND.contains(reply.code)) {
      session.answer(request, reply);
      return;
    }
    byte[] entries = output().take(mark);
    request.timeline.enter(RequestStage.SITE_ROUND);
    held++;
    heldBytes += entries.length;
    run.replica.awaitCommon(
        usn,
        common ->
            session.resume(
                request,
                () -> {
                  held--;
                  heldBytes -= entries.length;
                  if (common) {
                    output().raw(entries, 0, entries.length);
                  }
                  session.answer(request, common ? reply : refuse(request));
                }));
  }

  private BerWriter output() {
    return session.connection.outbox().writer();
  }

  /** For a bind, whose work has passed through several threads. It depends on its account. */
  void answerBind(LdapRequest request, LdapReply reply, @Nullable BindName name) {
    Dependence dependence = run.dependence();
    if (name == null && reply.code.equals(ResultCode.INVALID_CREDENTIALS)) {
      // A certificate or a ticket may stand for any account.
      dependence.onEverything();
    } else if (name != null && dependence.mayGrow()) {
      Entry account = dependence.watch(() -> name.find(dependence::onEverything));
      if (dependence.mayGrowByGroups()) {
        dependence.watch(() -> groupsOf(account));
      }
    }
    answer(request, reply, dependence);
  }

  /** A saved write has waited for its site already. A refusal may rest on any entry. */
  void answerUpdate(LdapRequest request, LdapReply reply) {
    if (reply.code.equals(ResultCode.SUCCESS)) {
      session.answer(request, reply);
    } else {
      Dependence dependence = run.dependence();
      dependence.onEverything();
      answer(request, reply, dependence);
    }
  }

  /** Rights are cached, so the read itself may not have asked for the caller or its groups. */
  private void addCaller(Dependence dependence) {
    Caller caller = session.caller();
    if (!caller.isAnonymous() && !caller.root()) {
      dependence.read(caller.id());
      if (dependence.mayGrowByGroups()) {
        dependence.watch(() -> groupsOf(run.directory.get(caller.id())));
      }
    }
  }

  private static long[] groupsOf(@Nullable Entry account) {
    return account == null ? new long[0] : account.nestedGroups();
  }

  private LdapReply refuse(LdapRequest request) {
    if (request.operation == RequestKind.BIND) {
      session.become(Caller.ANONYMOUS);
    }
    return new LdapReply(ResultCode.BUSY, "the rest of this site does not show the result yet");
  }
}
