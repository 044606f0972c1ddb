package dev.ratchet.server;

import dev.ratchet.model.ReadStart;
import dev.ratchet.model.ReplicaHandle;
import dev.ratchet.model.SessionToken;
import dev.ratchet.model.SessionWaiter;
import dev.ratchet.model.Write;
import dev.ratchet.replication.Replica;
import dev.ratchet.replication.ReplicaEvent;
import dev.ratchet.replication.port.Timing;
import dev.ratchet.server.token.GenerationToken;
import java.time.Duration;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.BiFunction;
import java.util.function.Consumer;

/** One run's replica, for the threads that serve clients. */
final class Handle implements ReplicaHandle {
  /** Longer than the replica's own limits, which hold as long as its thread runs. */
  private static final Duration PATIENCE = Duration.ofSeconds(5);

  private record Submit(Write write) implements ReplicaEvent {
    @Override
    public void deliver(Replica replica) {
      replica.submit(write);
    }

    @Override
    public void drop() {
      write.finish(Write.Outcome.NO_WITNESS);
    }
  }

  private record Await(BiConsumer<Replica, SessionWaiter> call, SessionWaiter waiter)
      implements ReplicaEvent {
    @Override
    public void deliver(Replica replica) {
      call.accept(replica, waiter);
    }

    @Override
    public void drop() {
      waiter.finish(false);
    }
  }

  private final Replica replica;
  private final EventQueue events;
  private final OwnerEvents owner;
  private final GenerationToken token;
  private final byte[] startToken;
  private final Runnable onChange;
  private final HangWatch hang;
  private final BiFunction<SessionWaiter, Duration, SessionWaiter> limit;
  private volatile boolean changed;

  Handle(Replica replica, EventQueue events, GenerationToken token, Runnable onChange) {
    this(replica, events, token, onChange, TimeLimit::on);
  }

  /** {@code limit} is as {@link TimeLimit#on}. */
  Handle(
      Replica replica,
      EventQueue events,
      GenerationToken token,
      Runnable onChange,
      BiFunction<SessionWaiter, Duration, SessionWaiter> limit) {
    this.limit = limit;
    this.replica = replica;
    this.events = events;
    this.owner = new OwnerEvents(replica.owner(), events);
    this.token = token;
    this.startToken = replica.token();
    this.onChange = onChange;
    this.hang = events.watchConsumer(Timing.DEFAULT.request() / LOOK_MILLIS);
  }

  /** Once it has differed the run is over, even if the old token comes back. */
  @Override
  public boolean tokenUnchanged() {
    if (!changed && !token.is(startToken)) {
      changed = true;
      onChange.run();
    }
    return !changed;
  }

  @Override
  public void submit(Write write) {
    events.post(new Submit(write));
  }

  @Override
  public OwnerEvents owner() {
    return owner;
  }

  @Override
  public SessionToken sessionToken(long usn) {
    return replica.sessionToken(usn);
  }

  @Override
  public boolean covers(SessionToken session) {
    return replica.covers(session);
  }

  @Override
  public void await(SessionToken session, SessionWaiter waiter) {
    events.post(new Await((to, then) -> to.await(session, then), limit.apply(waiter, PATIENCE)));
  }

  @Override
  public boolean isCurrent() {
    return replica.isCurrent();
  }

  /** A server that needs no lease can answer reads without the replica's thread. */
  @Override
  public boolean cannotServe() {
    return (hang.look() && !replica.isCurrent()) || replica.cannotServe();
  }

  @Override
  public boolean isLeftOut() {
    return replica.isLeftOut();
  }

  @Override
  public void awaitCurrent(SessionWaiter waiter) {
    events.post(new Await(Replica::awaitCurrent, limit.apply(waiter, PATIENCE)));
  }

  @Override
  public boolean isOpenedForReads() {
    return replica.isOpenedForReads();
  }

  @Override
  public long commonUsn() {
    return replica.commonUsn();
  }

  @Override
  public ReadStart startRead() {
    return replica.startRead();
  }

  @Override
  public void awaitCommon(long usn, SessionWaiter waiter) {
    SessionWaiter limited = limit.apply(waiter, PATIENCE.plusMillis(Timing.DEFAULT.answer()));
    events.post(
        new Await(
            (to, then) -> to.awaitCommon(usn, SessionWaiter.restingOn(waiter::restsOn, then)),
            limited));
  }

  @Override
  public void refresh(SessionWaiter waiter) {
    events.post(new Await(Replica::refresh, limit.apply(waiter, PATIENCE)));
  }

  @Override
  public void catchUp(SessionWaiter waiter) {
    events.post(new Await(Replica::catchUp, limit.apply(waiter, PATIENCE)));
  }

  @Override
  public void exchange(SessionWaiter waiter) {
    events.post(new Await(Replica::exchange, limit.apply(waiter, PATIENCE)));
  }

  @Override
  public void callRoll(boolean withDeparted, SessionWaiter waiter) {
    events.post(new Await((replica, then) -> replica.callRoll(withDeparted, then), waiter));
  }

  @Override
  public CompletableFuture<List<SessionToken>> shownPositions() {
    CompletableFuture<List<SessionToken>> answer = new CompletableFuture<>();
    events.post(
        new Await(
            (to, _) -> answer.complete(to.shownPositions()), _ -> answer.complete(List.of())));
    return answer;
  }

  @Override
  public CompletableFuture<Long> raiseMark(String name, long least) {
    CompletableFuture<Long> answer = new CompletableFuture<>();
    events.post(
        new Await(
            (to, _) -> {
              to.operator().mark(name, least);
              answer.complete(to.ledger().roster().marks().get(name));
            },
            _ -> answer.complete(0L)));
    return answer;
  }

  @Override
  public boolean knowsTime() {
    return replica.knowsTime();
  }

  @Override
  public long timeMillis() {
    return replica.timeMillis();
  }

  @Override
  public int format() {
    return replica.format();
  }

  @Override
  public UUID invocationId() {
    return replica.invocationId();
  }

  @Override
  public void broadcast(byte[] body) {
    events.post(to -> to.broadcast(body));
  }

  @Override
  public void listen(Consumer<byte[]> listener) {
    events.post(to -> to.listen(listener));
  }
}
