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
import dev.ratchet.model.SessionWaiter;
import dev.ratchet.security.policy.Caller;
import dev.ratchet.security.signin.BindName;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Holds back a result that depends on a change which another server of the site may not show yet. A
 * client that has its result can then go to any of them, and never sees the change undone. The
 * connection's other requests go on meanwhile, but their results leave after it, since they may
 * show newer entries. Confined to the network thread.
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

  /** Entries, and the result that follows them. */
  private static final class Held {
    final byte[] entries;

    /** Is told whether the site shows what they depend on. */
    final Consumer<Boolean> result;

    @Nullable Boolean common;

    Held(byte[] entries, Consumer<Boolean> result) {
      this.entries = entries;
      this.result = result;
    }
  }

  private final RequestScheduler session;
  private final ServingRun run;
  private final Queue<Held> held = new ArrayDeque<>(0);
  private long heldBytes;

  HeldReplies(RequestScheduler session) {
    this.session = session;
    run = session.run;
  }

  boolean isEmpty() {
    return held.isEmpty();
  }

  boolean isFull() {
    return held.size() >= MOST_HELD || heldBytes >= BerWriter.CHUNK_BYTES;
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
    if (!waitsForSite(reply) || run.mayShow(dependence)) {
      answerInTurn(request, reply, mark);
      return;
    }
    request.timeline.enter(RequestStage.SITE_ROUND);
    Held waiting = hold(mark, common -> session.answer(request, common ? reply : refuse(request)));
    run.replica.awaitCommon(
        dependence.usn(),
        SessionWaiter.restingOn(
            dependence.changes(),
            common ->
                session.resume(
                    request,
                    () -> {
                      waiting.common = common && !dependence.restsOnPassedWrite();
                      release();
                    })));
  }

  /** For a result that waits for nothing but the earlier ones. */
  void answerInTurn(LdapRequest request, LdapReply reply) {
    answerInTurn(request, reply, output().nextMark());
  }

  private void answerInTurn(LdapRequest request, LdapReply reply, int mark) {
    if (held.isEmpty()) {
      session.answer(request, reply);
    } else {
      request.timeline.enter(RequestStage.EARLIER_REQUESTS);
      hold(mark, _ -> session.answer(request, reply)).common = true;
    }
  }

  /** The same for a long search's entries, which are in the output from {@code mark} on. */
  void sendInTurn(int mark) {
    if (!held.isEmpty() && mark != output().nextMark()) {
      hold(mark, _ -> {}).common = true;
    }
  }

  private Held hold(int mark, Consumer<Boolean> result) {
    Held next = new Held(output().take(mark), result);
    held.add(next);
    heldBytes += next.entries.length;
    return next;
  }

  private void release() {
    while (held.peek() instanceof Held first && first.common instanceof Boolean common) {
      held.remove();
      heldBytes -= first.entries.length;
      if (common) {
        output().raw(first.entries, 0, first.entries.length);
      }
      first.result.accept(common);
    }
  }

  private BerWriter output() {
    return session.connection.outbox().writer();
  }

  /** For a bind, whose work has passed through several threads. It depends on its account. */
  void answerBind(LdapRequest request, LdapReply reply, @Nullable BindName name) {
    Dependence dependence = run.dependence(request);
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
      answerInTurn(request, reply);
    } else {
      Dependence dependence = run.dependence(request);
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
    return LdapReply.notShown();
  }

  static boolean waitsForSite(LdapReply reply) {
    return !BLIND.contains(reply.code);
  }
}
