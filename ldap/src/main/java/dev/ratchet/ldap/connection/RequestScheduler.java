package dev.ratchet.ldap.connection;

import static java.util.concurrent.CompletableFuture.supplyAsync;

import com.unboundid.ldap.sdk.LDAPException;
import com.unboundid.ldap.sdk.ResultCode;
import dev.ratchet.directory.published.Dependence;
import dev.ratchet.ldap.capacity.Overload;
import dev.ratchet.ldap.message.LdapReply;
import dev.ratchet.ldap.message.LdapRequest;
import dev.ratchet.ldap.message.RequestControl;
import dev.ratchet.ldap.message.RequestKind;
import dev.ratchet.ldap.operation.Bind;
import dev.ratchet.ldap.operation.ClientSession;
import dev.ratchet.ldap.operation.Compare;
import dev.ratchet.ldap.operation.EarlyRefusals;
import dev.ratchet.ldap.operation.ExtendedOperations;
import dev.ratchet.ldap.operation.KerberosBinds;
import dev.ratchet.ldap.operation.Search;
import dev.ratchet.ldap.operation.Update;
import dev.ratchet.ldap.results.PagedSearches;
import dev.ratchet.ldap.results.RangeMarks;
import dev.ratchet.ldap.serving.ServingRun;
import dev.ratchet.ldap.serving.SlowRequests;
import dev.ratchet.ldap.tls.Protection;
import dev.ratchet.ldap.tls.SaslLayer;
import dev.ratchet.ldap.wire.BerException;
import dev.ratchet.ldap.wire.BerReader;
import dev.ratchet.ldap.wire.BerWriter;
import dev.ratchet.ldap.wire.Tag;
import dev.ratchet.model.RequestStage;
import dev.ratchet.security.policy.Caller;
import dev.ratchet.security.signin.BindName;
import dev.ratchet.write.request.Requester;
import io.netty.handler.ssl.SslContext;
import java.util.ArrayDeque;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The order of one connection's requests. They start in the order of their arrival, and:
 *
 * <ul>
 *   <li>updates go through the {@link Pipeline}, and a read waits for the updates before it;
 *   <li>only one read touches the directory at a time, so entries reach the client in the order in
 *       which they were read and never go backward. Long searches take turns with what follows;
 *   <li>a bind or StartTLS runs alone, and nothing behind it is even parsed until it is answered.
 * </ul>
 */
final class RequestScheduler implements ClientSession {
  private static final int MAX_WAITING = 256;
  private static final int MAX_WAITING_BYTES = 1 << 20;
  private static final int WAITING_OVERHEAD_BYTES = 128;

  final ClientConnection connection;
  final ServingRun run;
  final PagedSearches pagedSearches = new PagedSearches();
  private final RangeMarks rangeMarks = new RangeMarks();
  final CatchUpWait catchUp;
  final HeldReplies replies;

  private final ArrayDeque<LdapRequest> waiting = new ArrayDeque<>(4);
  private final LongSearches longSearches;
  private final Pipeline updates;
  private final KerberosBinds kerberos = new KerberosBinds();
  private Caller caller = Caller.ANONYMOUS;

  /** Who last signed in, and so whose share the connection is in, also during the next bind. */
  volatile Caller holder = Caller.ANONYMOUS;

  private long waitingBytes;

  private long answeredNanos;

  /** The bind or StartTLS that has been received and not yet answered. */
  private @Nullable LdapRequest barrier;

  /** Whether a bind or a compare is being worked on by another thread. */
  private boolean answeringAlone;

  /** Whether the client has unbound or closed its side. */
  private boolean ending;

  RequestScheduler(ClientConnection connection) {
    this.connection = connection;
    this.run = connection.run;
    this.updates = new Pipeline(this);
    this.catchUp = new CatchUpWait(this);
    this.replies = new HeldReplies(this);
    this.longSearches = new LongSearches(this, connection);
  }

  @Override
  public Caller caller() {
    return caller;
  }

  @Override
  public void become(Caller next) {
    caller = next;
    if (!next.isAnonymous()) {
      holder = next;
    }
    pagedSearches.clear();
  }

  @Override
  public ServingRun run() {
    return run;
  }

  @Override
  public PagedSearches pagedSearches() {
    return pagedSearches;
  }

  @Override
  public RangeMarks rangeMarks() {
    return rangeMarks;
  }

  @Override
  public String clientAddress() {
    return connection.clientAddress();
  }

  @Override
  public boolean encrypted() {
    return connection.encrypted();
  }

  @Override
  public Protection protection() {
    return connection.protection();
  }

  @Override
  public KerberosBinds kerberos() {
    return kerberos;
  }

  @Override
  public boolean confidential() {
    return connection.confidential();
  }

  @Override
  public boolean hasUnreadInput() {
    return connection.hasUnreadInput();
  }

  @Override
  public void startTls(SslContext tls) {
    connection.startTls(tls);
  }

  boolean takesRequests() {
    return barrier == null
        && !ending
        && (waiting.isEmpty()
            || (waiting.size() < MAX_WAITING
                && waitingBytes < MAX_WAITING_BYTES
                && !run.memory.isShort()));
  }

  /** Whether there is nothing for {@link #startNext} to do. */
  boolean isDrained() {
    return waiting.isEmpty() && !ending;
  }

  /** Whether the client is waiting for the server, rather than the other way round. */
  boolean isWorking() {
    return isHeldUp() || !updates.isEmpty() || !replies.isEmpty();
  }

  /** Whether a request that has yet to be answered may write. */
  boolean mayBeWriting() {
    return updates.anyUnanswered();
  }

  private boolean isHeldUp() {
    return answeringAlone || catchUp.isWaiting() || longSearches.isSlicing() || replies.isFull();
  }

  /** When the last answer was written, which saves the caller a look at the clock. */
  long answeredNanos() {
    return answeredNanos;
  }

  void receive(byte[] message, long nanos, long arrivedNanos) {
    BerReader in = new BerReader(message);
    int id = in.integer(Tag.INTEGER);
    if (in.peek() == Tag.UNBIND) {
      receiveEnd();
    } else if (in.peek() == Tag.ABANDON) {
      abandon(in.integer(Tag.ABANDON));
    } else if (id <= 0) {
      throw new BerException("a request's message ID must be above 0");
    } else {
      long earliest = connection.inputAge.earliestNanos();
      LdapRequest request =
          new LdapRequest(id, in, nanos, earliest, run.memory.mostForOneRequest());
      request.arrivedNanos = arrivedNanos;
      enqueue(request);
    }
  }

  /** Takes the start of a message for which there is no memory, so as to refuse it in its turn. */
  void receiveDropped(byte[] start, long nanos) {
    BerReader in = new BerReader(start);
    enqueue(LdapRequest.dropped(in.integer(Tag.INTEGER), in.peek(), nanos));
  }

  private void enqueue(LdapRequest request) {
    if (request.operation == RequestKind.BIND || ExtendedOperations.isStartTls(request)) {
      barrier = request;
    }
    request.timeline.waitedInSocket(connection.socketNanos);
    if (isWorking()) {
      request.timeline.enter(RequestStage.EARLIER_REQUESTS, request.receivedNanos);
    }
    waiting.add(request);
    waitingBytes += request.size();
  }

  /** What was sent before the end is still answered, except for searches that run long. */
  void receiveEnd() {
    ending = true;
    clientLeft();
  }

  /** The client may by now have made other plans elsewhere, so no more updates are stamped. */
  void clientLeft() {
    updates.clientLeft();
  }

  /** Starts the oldest waiting request, unless it has to wait for one that is under way. */
  boolean startNext(long turnStart) {
    if (ending) {
      longSearches.dropWaiting();
    }
    LdapRequest request = waiting.peek();
    if (request == null && ending && !isWorking()) {
      connection.finish();
    }
    if (request != null && request == barrier && !isHeldUp()) {
      longSearches.cancelFeeds();
    }
    if (request == null || !mayStart(request)) {
      return false;
    }
    if (request != barrier && run.security.onlyLacksNewSignIn(caller)) {
      // Many pools never bind again, so anyone who guesses could stop an application for good.
      EarlyRefusals.audit(this, request, ResultCode.UNAVAILABLE);
      connection.disconnect(
          ResultCode.UNAVAILABLE, "the sign-in has ended; connect and bind again");
      return false;
    }
    waiting.remove();
    longSearches.passTurn();
    waitingBytes -= request.size();
    if (isShed(request, request.receivedNanos, turnStart)) {
      answer(request, new LdapReply(ResultCode.BUSY, Overload.REFUSAL));
    } else {
      start(request);
    }
    return true;
  }

  /**
   * Whether a request that leaves a queue is refused for overload. A search begins a client's work,
   * so refusing it wastes least. Refusing a bind or a page would waste the requests before it, and
   * writes have their own limit. Safe for any thread.
   */
  boolean isShed(LdapRequest request, long queuedAt, long now) {
    return request.operation == RequestKind.SEARCH
        && run.overload.refuses(queuedAt, now)
        && !request.has(RequestControl.PAGING);
  }

  private boolean mayStart(LdapRequest request) {
    if (isHeldUp()) {
      return false;
    }
    if (request == barrier) {
      return updates.isEmpty() && longSearches.isEmpty() && replies.isEmpty();
    }
    return switch (request.operation) {
      case BIND, SEARCH, COMPARE -> updates.isEmpty() && !longSearches.isFull();
      case ADD, MODIFY, DELETE, RENAME, EXTENDED ->
          !connection.inputAge.holdsUpdates() && updates.takes(request);
    };
  }

  void start(LdapRequest request) {
    request.timeline.enter(RequestStage.WORK, connection.loop.clockNanos);
    request.readStart = run.replica.startRead();
    if (request.operation == RequestKind.BIND) {
      become(Caller.ANONYMOUS);
    }
    try {
      request.check();
      if (!catchUp.letsStart(request)) {
        return;
      }
      if (!request.isSmall()) {
        connection.reserve(request.weight());
      }
      switch (request.operation) {
        case SEARCH -> search(new Search(this, request));
        case BIND -> Bind.start(this, request);
        case COMPARE -> compare(request);
        case EXTENDED -> ExtendedOperations.start(this, request);
        case ADD, MODIFY, DELETE, RENAME -> Update.start(this, request);
      }
    } catch (LDAPException refusal) {
      if (refusal.getResultCode().equals(ResultCode.AUTHORIZATION_DENIED)) {
        // Unlike the other early refusals, this one rests on entries.
        replies.answer(request, LdapReply.of(refusal), run.dependence(request));
      } else {
        answer(request, LdapReply.of(refusal));
      }
    }
  }

  private void compare(LdapRequest request) {
    Dependence dependence = run.dependence(request);
    Supplier<LdapReply> comparison = () -> dependence.watch(() -> Compare.reply(this, request));
    workAlone(
        request,
        request.isSmall()
            ? run.disk.read(request.timeline, comparison)
            : supplyAsync(comparison, run.pool),
        reply -> replies.answer(request, reply, dependence));
  }

  /** Passes what the request takes from the connection to work that may outlive it. */
  private void charge(LdapRequest request, CompletableFuture<?> work) {
    connection.account();
    run.memory.holdUntil(work, request.weight());
  }

  @Override
  public <T> void answerBind(
      LdapRequest request,
      @Nullable BindName name,
      CompletableFuture<T> work,
      Function<T, LdapReply> reply) {
    workAlone(request, work, result -> replies.answerBind(request, reply.apply(result), name));
  }

  private <T> void workAlone(LdapRequest request, CompletableFuture<T> work, Consumer<T> answer) {
    if (work.isDone()) {
      answer.accept(work.join());
      return;
    }
    answeringAlone = true;
    charge(request, work);
    var _ =
        work.whenComplete((_, _) ->
            resume(
                request,
                () -> {
                  answeringAlone = false;
                  answer.accept(work.join());
                }));
  }

  @Override
  public <T> void answerUpdate(
      LdapRequest request,
      Function<Requester, CompletableFuture<T>> work,
      Function<T, LdapReply> reply) {
    if (!request.isSmall()) {
      connection.account();
    }
    updates.add(
        request, requester -> work.apply(requester).thenApply(done -> () -> reply.apply(done)));
  }

  /** Hands a request back to the network thread. Safe for any thread. */
  void resume(LdapRequest request, Runnable completion) {
    request.timeline.enter(RequestStage.NETWORK_QUEUE);
    connection.post(completion);
  }

  @Override
  public void answer(LdapRequest request, LdapReply reply) {
    updates.answered(request);
    EarlyRefusals.audit(this, request, reply.code);
    LdapRequest.Given session = request.control(RequestControl.SESSION);
    if (session != null) {
      // This server's token would take back a session that is ahead of it.
      reply.withControl(
          RequestControl.SESSION.oid,
          request.covered || catchUp.shows(session.value())
              ? run.replica.sessionToken(run.directory.seenUsn()).encode()
              : session.value());
    }
    if (request.audited
        || (request.operation != RequestKind.SEARCH && request.operation != RequestKind.COMPARE)) {
      connection.outbox().awaitAudit();
    }
    reply.write(request.id, request.operation.resultTag, connection.outbox().writer());
    if (request.operation == RequestKind.BIND
        && kerberos.answered(reply.code) instanceof SaslLayer layer) {
      connection.protect(layer);
    }
    if (request == barrier) {
      barrier = null;
    }
    answeredNanos = System.nanoTime();
    connection.loop.recorder.answered(
        request.operation, reply.code.intValue(), answeredNanos - request.receivedNanos);
    connection.loop.clockNanos = answeredNanos;
    if (request.timeline.totalNanos(answeredNanos) >= SlowRequests.SLOW_NANOS) {
      run.metrics.slow.note(request, reply.code, clientAddress(), answeredNanos);
    }
  }

  private void search(Search search) {
    BerWriter out = connection.outbox().writer();
    int mark = out.nextMark();
    LdapReply reply = search.runQuickly(out);
    if (reply == null) {
      longSearches.add(search, mark);
    } else {
      answer(search, reply, mark);
    }
  }

  /** The search's last entries are in the output, from {@code mark} on. */
  void answer(Search search, LdapReply reply, int mark) {
    replies.answer(search.request, search.conclude(reply), search.dependence(), mark);
  }

  /** Gives a long search its next slice, unless it is a waiting request's turn. */
  void continueSearch() {
    if (!longSearches.isEmpty()
        && !isHeldUp()
        && !(longSearches.hadLastTurn() && !waiting.isEmpty() && mayStart(waiting.element()))) {
      longSearches.continueNext();
    }
  }

  @Override
  public ResultCode cancel(int messageId) {
    if (longSearches.cancel(messageId)) {
      return ResultCode.SUCCESS;
    }
    return updates.has(messageId) ? ResultCode.CANNOT_CANCEL : ResultCode.NO_SUCH_OPERATION;
  }

  private void abandon(int id) {
    updates.abandon(id);
    catchUp.abandon(id);
    longSearches.abandon(id);
    waiting.removeIf(request -> request.id == id);
    waitingBytes = waiting.stream().mapToLong(LdapRequest::size).sum();
  }

  /** The memory of waiting requests and of searches. Other work under way is charged by itself. */
  long heldBytes() {
    long bytes =
        waitingBytes + (long) WAITING_OVERHEAD_BYTES * waiting.size() + replies.heldBytes();
    return bytes + catchUp.heldBytes() + pagedSearches.heldBytes() + longSearches.heldBytes();
  }

  void close() {
    longSearches.close();
    updates.close();
    catchUp.close();
    waitingBytes = 0;
    waiting.clear();
    pagedSearches.clear();
  }
}
