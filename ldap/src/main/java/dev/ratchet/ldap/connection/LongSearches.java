package dev.ratchet.ldap.connection;

import static java.util.concurrent.CompletableFuture.runAsync;

import com.unboundid.ldap.sdk.ResultCode;
import dev.ratchet.directory.published.Dependence;
import dev.ratchet.ldap.capacity.Overload;
import dev.ratchet.ldap.message.LdapReply;
import dev.ratchet.ldap.operation.Search;
import dev.ratchet.ldap.serving.ServingRun;
import dev.ratchet.ldap.wire.BerWriter;
import dev.ratchet.model.RequestStage;
import dev.ratchet.model.SessionWaiter;
import java.util.ArrayDeque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * One connection's searches that did not end on the network thread. They take turns on a pool, one
 * slice at a time. Confined to the network thread.
 */
final class LongSearches {
  private static final int MAX_SEARCHES = 16;

  /** A feed that persists keeps its place for good, so one place is left for all other reads. */
  private static final int MAX_FEEDS = MAX_SEARCHES - 1;

  private final RequestScheduler session;
  private final ClientConnection connection;
  private final ServingRun run;
  private final ArrayDeque<Search> waiting = new ArrayDeque<>(0);

  /** The search that is on the pool now. */
  private @Nullable Search slicing;

  /** Completes when that slice has left the pool. */
  private CompletableFuture<?> slice = CompletableFuture.completedFuture(true);

  private int lastSliceBytes;
  private boolean sliceWasLast;

  LongSearches(RequestScheduler session, ClientConnection connection) {
    this.session = session;
    this.connection = connection;
    this.run = connection.run;
  }

  /** Apart from the one that {@link #isSlicing}. */
  boolean isEmpty() {
    return waiting.isEmpty();
  }

  boolean isFull() {
    return waiting.size() >= MAX_SEARCHES;
  }

  boolean isSlicing() {
    return slicing != null;
  }

  /** If so, a waiting request goes before the next slice. */
  boolean hadLastTurn() {
    return sliceWasLast;
  }

  void passTurn() {
    sliceWasLast = false;
  }

  /** Takes a search that has just left the network thread. Any entries follow {@code mark}. */
  void add(Search search, int mark) {
    BerWriter out = connection.outbox().writer();
    auditSoFar(search);
    if (search.neverEnds() && waiting.stream().filter(Search::neverEnds).count() == MAX_FEEDS) {
      end(search, ResultCode.ADMIN_LIMIT_EXCEEDED, "a connection can keep " + MAX_FEEDS + " feeds");
    } else if (search.waitsForDisk()) {
      startSlice(search);
    } else if (mark != out.nextMark() && !run.mayShow(everything(search))) {
      byte[] first = out.take(mark);
      BerWriter entries = new BerWriter(first.length);
      int start = entries.nextMark();
      entries.raw(first, 0, first.length);
      slicing = search;
      awaitSite(search, entries, start, null, everything(search));
    } else {
      session.replies.sendInTurn(mark);
      waiting.addFirst(search);
      continueNext();
    }
  }

  /** Gives the next search a slice on the pool, if the client keeps up. */
  void continueNext() {
    if (waiting.isEmpty() || slicing != null || !connection.outbox().hasRoomForSlice()) {
      return;
    }
    Search search = nextSearch();
    if (search == null) {
      connection.wakeSoon();
    } else {
      startSlice(search);
    }
  }

  private void startSlice(Search search) {
    slicing = search;
    int likelyBytes = (1 << 10) + Math.min(lastSliceBytes, BerWriter.CHUNK_BYTES) * 9 / 8;
    long queuedAt = System.nanoTime();
    search.request.timeline.enter(
        search.waitsForDisk() ? RequestStage.DISK_QUEUE : RequestStage.SEARCH_QUEUE, queuedAt);
    slice =
        runAsync(
            () -> runSlice(search, likelyBytes, queuedAt),
            search.waitsForDisk() ? run.disk : work -> run.pool.submit(search.spentNanos(), work));
  }

  private @Nullable Search nextSearch() {
    for (Search search : waiting) {
      if (!search.waits()) {
        waiting.remove(search);
        return search;
      }
    }
    return null;
  }

  /** On the pool. */
  private void runSlice(Search search, int likelyBytes, long queuedAt) {
    try {
      BerWriter entries = new BerWriter(likelyBytes);
      int mark = entries.nextMark();
      long now = System.nanoTime();
      search.request.timeline.enter(
          search.waitsForDisk() ? RequestStage.DISK : RequestStage.WORK, now);
      search.request.readStart = run.replica.startRead();
      Dependence dependence = run.dependence(search.request);
      boolean watchesItself = search.waitsForDisk() || search.metLargeRecord();
      LdapReply reply =
          search.waitsForDisk() && session.isShed(search.request, queuedAt, now)
              ? new LdapReply(ResultCode.BUSY, Overload.REFUSAL)
              : dependence.watch(() -> search.runSlice(entries));
      if (dependence.showsDoubt() && !search.neverEnds()) {
        entries.remove(mark);
        session.resume(
            search.request, () -> sliceDone(search, entries, mark, LdapReply.notShown()));
        return;
      }
      if (watchesItself || dependence.mayGrowByGroups()) {
        // Long lists of members take other ways to their names.
        dependence.onEverything();
      }
      // A result takes its last entries along as it waits.
      if (entries.size() == 0
          || (reply != null && HeldReplies.waitsForSite(reply))
          || run.mayShow(dependence)) {
        session.resume(search.request, () -> sliceDone(search, entries, mark, reply));
      } else {
        awaitSite(search, entries, mark, reply, dependence);
      }
    } catch (RuntimeException | Error e) {
      connection.post(() -> connection.fail(e));
    }
  }

  /** No entry leaves before the whole site shows what it rests on. */
  private void awaitSite(
      Search search,
      BerWriter entries,
      int mark,
      @Nullable LdapReply reply,
      Dependence dependence) {
    search.request.timeline.enter(RequestStage.SITE_ROUND);
    run.replica.awaitCommon(
        dependence.usn(),
        SessionWaiter.restingOn(
            dependence.changes(),
            common ->
                session.resume(
                    search.request,
                    () -> {
                      boolean counts = common && !dependence.restsOnPassedWrite();
                      if (!counts) {
                        entries.remove(mark);
                      }
                      sliceDone(search, entries, mark, counts ? reply : LdapReply.notShown());
                    })));
  }

  private Dependence everything(Search search) {
    Dependence all = run.dependence(search.request);
    all.onEverything();
    return all;
  }

  private void sliceDone(Search search, BerWriter entries, int mark, @Nullable LdapReply reply) {
    slicing = null;
    search.releaseSlice();
    sliceWasLast = true;
    lastSliceBytes = entries.size();
    if (search.isAbandoned()) {
      return;
    }
    connection.outbox().append(entries);
    if (reply != null) {
      session.answer(search, reply, mark);
      return;
    }
    auditSoFar(search);
    session.replies.sendInTurn(mark);
    if (search.metLargeRecord()) {
      startSlice(search);
    } else {
      search.request.timeline.enter(RequestStage.CLIENT);
      waiting.add(search);
    }
  }

  private void auditSoFar(Search search) {
    if (search.auditSoFar()) {
      connection.outbox().awaitAudit();
    }
  }

  void abandon(int id) {
    if (slicing != null && slicing.request.id == id) {
      slicing.abandon();
    }
    waiting.stream().filter(search -> search.request.id == id).forEach(Search::abandon);
    waiting.removeIf(Search::isAbandoned);
  }

  /** Returns whether there was such a search. None may be on the pool. */
  boolean cancel(int id) {
    return cancel(search -> search.request.id == id, "");
  }

  /** Before a request that waits for all others to end. None may be on the pool. */
  void cancelFeeds() {
    if (!waiting.isEmpty()) {
      cancel(Search::neverEnds, "a bind or StartTLS ends the connection's feeds");
    }
  }

  private boolean cancel(Predicate<Search> chosen, String reason) {
    List<Search> canceled = waiting.stream().filter(chosen).toList();
    canceled.forEach(search -> end(search, ResultCode.CANCELED, reason));
    return waiting.removeAll(canceled);
  }

  private void end(Search search, ResultCode code, String reason) {
    session.replies.answerInTurn(search.request, search.conclude(new LdapReply(code, reason)));
  }

  /** A slice that is on the pool still ends. */
  void dropWaiting() {
    waiting.forEach(Search::abandon);
    waiting.clear();
  }

  long heldBytes() {
    long bytes = slicing == null ? 0 : slicing.heldBytes();
    if (!waiting.isEmpty()) {
      for (Search search : waiting) {
        bytes += search.heldBytes();
      }
    }
    return bytes;
  }

  void close() {
    if (slicing instanceof Search search) {
      search.abandon();
      run.memory.holdUntil(slice, search.heldBytes());
      var _ = slice.whenComplete((_, _) -> search.releaseSlice());
      slicing = null;
    }
    dropWaiting();
  }
}
