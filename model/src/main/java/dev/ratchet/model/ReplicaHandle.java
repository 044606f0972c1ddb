package dev.ratchet.model;

import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/** What the LDAP front end needs from one serving run. Safe to call from any thread. */
public interface ReplicaHandle {
  /**
   * Reads the generation token. It must be called between receiving a request and answering it; one
   * call may serve a batch of requests. On false the run is over: answer nothing, and close.
   */
  boolean tokenUnchanged();

  void submit(Write write);

  OwnerHandle owner();

  /** The token for a client that may have seen this server's entries up to {@code usn}. */
  SessionToken sessionToken(long usn);

  /** Whether a request with this token may be answered now. */
  boolean covers(SessionToken token);

  /** Waits briefly for {@link #covers}, fetching from other servers if need be. */
  void await(SessionToken token, SessionWaiter waiter);

  /** Completes with whether this server shows that point, after a short wait if need be. */
  default CompletableFuture<Boolean> shows(SessionToken token) {
    CompletableFuture<Boolean> shown = new CompletableFuture<>();
    if (covers(token)) {
      shown.complete(true);
    } else {
      await(token, shown::complete);
    }
    return shown;
  }

  /**
   * Whether this server shows every write that its site has acknowledged. Like the token, it is
   * asked between receiving a request and answering it, and one call may serve a batch.
   */
  boolean isCurrent();

  /** How often the front end calls {@link #cannotServe}. */
  long LOOK_MILLIS = 100;

  /** Whether this server's clients are better off elsewhere. For one thread, and it never waits. */
  default boolean cannotServe() {
    return false;
  }

  /** Whether the site's writes did not wait for this server, when it last asked for a lease. */
  default boolean isLeftOut() {
    return false;
  }

  /**
   * Whether an operator has accepted old answers from this server. It then calls itself current and
   * every change common, which is good for its own clients' reads and for nothing else.
   */
  default boolean isOpenedForReads() {
    return false;
  }

  /** Waits briefly until the requests received so far may be answered, though not later ones. */
  void awaitCurrent(SessionWaiter waiter);

  /** Every server of this site that may answer shows this server's journal up to here. */
  long commonUsn();

  /** A write is among the passed ones before {@link #commonUsn} goes beyond it. */
  ReadStart startRead();

  /** Waits until {@link #commonUsn} has reached a USN, which can take as long as a write may. */
  void awaitCommon(long usn, SessionWaiter waiter);

  /**
   * Calls back once this server shows what the next site holds now, or at once if there is no other
   * site or this one is alone. False means that this took too long. Calls share their rounds, so
   * any number of them is cheap.
   */
  void refresh(SessionWaiter waiter);

  /**
   * Calls back once this server shows all that every other site has acknowledged by now. False,
   * within a few seconds, means that it could not hear from them all. Its own site is left to
   * {@link #awaitCurrent}.
   */
  void catchUp(SessionWaiter waiter);

  /**
   * The same, once every site shows this server's writes. No write that had not seen those can then
   * still arrive. It also gives false if a site is heard, but slow to show them.
   */
  default void exchange(SessionWaiter waiter) {
    catchUp(waiter);
  }

  /**
   * Calls back once every server shows all that this one holds now, and this one shows all that
   * they wrote before that. It waits for a server that is away, and gives false if the run ends.
   *
   * @param withDeparted whether it also waits for every expired clone and removed server, which may
   *     take for ever
   */
  void callRoll(boolean withDeparted, SessionWaiter waiter);

  /**
   * For a few servers nearby, a point in each one's journal up to which this server shows all that
   * it held. The answer is empty if the run is over.
   */
  CompletableFuture<List<SessionToken>> shownPositions();

  /**
   * Sends a few bytes to every other server, and to those that start within some minutes. They are
   * not journaled, and may arrive twice, out of order or not at all.
   */
  void broadcast(byte[] body);

  /**
   * Sets who gets the others' broadcasts. It is called on the replica's thread, and must be quick.
   */
  void listen(Consumer<byte[]> listener);

  UUID invocationId();

  /** The cluster's time, whatever this machine's clock says, if it {@link #knowsTime}. */
  long timeMillis();

  /** If not, {@link #timeMillis} is only the latest of the clocks in reach. */
  default boolean knowsTime() {
    return true;
  }

  /** The cluster's {@link Format}, which only rises. */
  int format();

  /**
   * Raises a number that the whole cluster keeps under that name, unless it is that high already,
   * and completes with it. It starts at 0.
   */
  default CompletableFuture<Long> raiseMark(String name, long least) {
    return CompletableFuture.completedFuture(least);
  }
}
