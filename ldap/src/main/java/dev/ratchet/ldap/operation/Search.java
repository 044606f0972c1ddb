package dev.ratchet.ldap.operation;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import com.unboundid.ldap.sdk.LDAPException;
import com.unboundid.ldap.sdk.ResultCode;
import dev.ratchet.directory.entry.BusyEntryException;
import dev.ratchet.directory.entry.Entry;
import dev.ratchet.directory.entry.Timeless;
import dev.ratchet.directory.published.Dependence;
import dev.ratchet.directory.search.Cursor;
import dev.ratchet.directory.search.Scope;
import dev.ratchet.ldap.capacity.ClientMemory;
import dev.ratchet.ldap.changelog.LogSearch;
import dev.ratchet.ldap.feed.Feed;
import dev.ratchet.ldap.message.Filters;
import dev.ratchet.ldap.message.LdapReply;
import dev.ratchet.ldap.message.LdapRequest;
import dev.ratchet.ldap.message.PolicyControl;
import dev.ratchet.ldap.message.Query;
import dev.ratchet.ldap.message.RequestControl;
import dev.ratchet.ldap.results.BuiltInEntry;
import dev.ratchet.ldap.results.Dereference;
import dev.ratchet.ldap.results.EntryWriter;
import dev.ratchet.ldap.results.Matches;
import dev.ratchet.ldap.results.OtherMembers;
import dev.ratchet.ldap.results.Selection;
import dev.ratchet.ldap.results.ServerSideSort;
import dev.ratchet.ldap.serving.SearchDetail;
import dev.ratchet.ldap.serving.ServingRun;
import dev.ratchet.ldap.wire.BerException;
import dev.ratchet.ldap.wire.BerReader;
import dev.ratchet.ldap.wire.BerWriter;
import dev.ratchet.ldap.wire.Tag;
import dev.ratchet.schema.Attr;
import dev.ratchet.schema.Dn;
import dev.ratchet.schema.Filter;
import dev.ratchet.schema.Schema;
import dev.ratchet.security.access.ReadAccess;
import dev.ratchet.security.policy.Caller;
import dev.ratchet.store.ReadLimit;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * One search request, or one page of a paged search. It begins on the network thread and ends there
 * if it is cheap, or begins again on the {@code DiskPool} if it needs the disk. A dear one goes on
 * in slices on the {@code SearchPool}, one thread at a time.
 */
public final class Search {
  /** A shorter filter cannot compile to much, and is not worth weighing. */
  private static final int MAX_UNWEIGHED_FILTER_BYTES = 64;

  /** Long enough for the {@code Reclaimer} to make room. */
  private static final long MEMORY_WAIT_NANOS = SECONDS.toNanos(10);

  private static final long SLICE_NANOS = MILLISECONDS.toNanos(2);
  private static final int STEPS_PER_CLOCK_READ = 4;

  public final LdapRequest request;
  private final ClientSession session;
  private final ServingRun run;
  private final Caller caller;
  private final ReadAccess access;
  private final SearchAudit audit;
  private final Query query;
  private final Continuation continuation;
  private final @Nullable Dereference dereference;
  private final Feed.@Nullable Asked sync;

  private com.unboundid.ldap.sdk.@Nullable Filter givenFilter;
  private long compiledBytes;
  private long sliceBytes;
  private volatile long heldBytes;
  private final boolean laterPage;
  private @Nullable Matches matches;
  private @Nullable Feed feed;
  private @Nullable LogSearch log;
  private @Nullable EntryWriter writer;
  private ResultCode sortResult = ResultCode.SUCCESS;
  private Map<Attr, List<byte[]>> namesToFollow = Map.of();
  private int sentOnPage;
  private boolean pageIsFull;
  private long spentNanos;
  private long lastWorkNanos;
  private boolean nextIsLarge;
  private volatile boolean abandoned;

  /** Set if the search has ended in its cheap beginning, which one thread ran. */
  private @Nullable Dependence watched;

  /** What the next attempt at the search's cheap beginning may read. Null once that is over. */
  private @Nullable ReadLimit beginning;

  public Search(ClientSession session, LdapRequest request) throws LDAPException {
    this.session = session;
    this.request = request;
    this.lastWorkNanos = request.receivedNanos;
    this.run = session.run();
    this.caller = session.callerOf(request);
    // No change dates a computed membership, so a feed has only what is stored.
    this.access =
        request.has(RequestControl.SYNC)
            ? run.security.readAccess(caller)
            : run.security.searchAccess(caller);
    this.query = Query.read(request.body());
    this.audit =
        new SearchAudit(run.security.trail(caller, session.clientAddress()), request, query);
    access.leaving(audit.trail);
    this.continuation =
        request.has(RequestControl.PAGING) && LogSearch.isInLog(run, query.baseDn())
            ? Continuation.NONE
            : Continuation.of(request, query, caller);
    this.dereference =
        request.control(RequestControl.DEREFERENCE) instanceof LdapRequest.Given control
            ? new Dereference(control, run.directory, access, run.memory)
            : null;
    this.sync =
        request.control(RequestControl.SYNC) instanceof LdapRequest.Given control
            ? Feed.Asked.read(control.value())
            : null;
    matches = continuation.resume(session, access);
    this.laterPage = matches != null;
    if (matches != null) {
      audit.continues(matches);
    }
  }

  /** Returns the result, or null if the search has to go on in slices. */
  public @Nullable LdapReply runQuickly(BerWriter out) {
    // A larger request has a wide filter, whose parsing and planning are already too slow.
    // A later page could not be begun again.
    LdapReply reply =
        request.isSmall() && !laterPage && !request.has(RequestControl.SHOW_DELETED)
            ? begin(out, run.diskWatch.forNetworkThreads())
            : null;
    if (reply == null) {
      weigh();
    }
    return reply;
  }

  private @Nullable LdapReply begin(BerWriter out, ReadLimit limit) {
    beginning = null;
    int start = out.nextMark();
    try {
      Dependence dependence = run.dependence(request);
      LdapReply reply =
          run.diskWatch.read(limit, () -> dependence.watch(() -> advance(out, true, 0)));
      if (dependence.showsDoubt() && !neverEnds()) {
        out.remove(start);
        reply = LdapReply.notShown();
      }
      watched = reply == null ? null : dependence;
      return reply;
    } catch (ReadLimit.Exceeded e) {
      out.remove(start);
      matches = null;
      writer = null;
      sentOnPage = 0;
      audit.trail.startOver();
      beginning = limit == ReadLimit.MEMORY_ONLY ? ReadLimit.SMALL_RECORDS : ReadLimit.NONE;
      return null;
    }
  }

  /** Whether it is a feed that goes on until the client ends it. */
  public boolean neverEnds() {
    return sync != null && sync.persists();
  }

  public boolean waitsForDisk() {
    return beginning == ReadLimit.SMALL_RECORDS;
  }

  public boolean metLargeRecord() {
    return beginning == ReadLimit.NONE;
  }

  /** For memory or, if it is a feed, for changes. */
  public boolean waits() {
    return (feed != null && !feed.hasWork())
        || (log != null && log.waits())
        || (lacksMemory() && System.nanoTime() - lastWorkNanos < MEMORY_WAIT_NANOS);
  }

  /** Large entries wait first, which leaves room for searches that take little. */
  private boolean lacksMemory() {
    return nextIsLarge
        ? !run.memory.largeEntries.isNext(client(), hasRoom(), System.nanoTime())
        : !hasBegun() && run.memory.isTight();
  }

  private boolean hasRoom() {
    return !run.memory.isShortWithout(heldBytes);
  }

  private Object client() {
    return List.of(caller.id(), session.clientAddress());
  }

  /** Such a search frees its memory only by going on. A large request has been given its own. */
  private boolean hasBegun() {
    return laterPage || spentNanos > 0 || !request.isSmall();
  }

  /** Works for a short while. Returns the result, or null if more slices are needed. */
  public @Nullable LdapReply runSlice(BerWriter out) {
    if (beginning instanceof ReadLimit limit) {
      LdapReply reply = abandoned ? null : begin(out, limit);
      charge(out);
      return reply;
    }
    long start = System.nanoTime();
    // The limit covers only a feed's refresh (RFC 4533, section 3.5.4).
    if (query.timeLimit() > 0
        && !(feed != null && feed.isPersisting())
        && start - request.receivedNanos > SECONDS.toNanos(query.timeLimit())) {
      return new LdapReply(ResultCode.TIME_LIMIT_EXCEEDED, "");
    }
    if (spentNanos > run.limits.timeLimit().toNanos() && !access.unlimited()) {
      return new LdapReply(
          ResultCode.TIME_LIMIT_EXCEEDED,
          "the search used up the server's time limit; narrow it, page it or add an index");
    }
    boolean lacking = lacksMemory();
    if (abandoned || (lacking && start - lastWorkNanos < MEMORY_WAIT_NANOS)) {
      return null;
    }
    nextIsLarge = false;
    lastWorkNanos = start;
    if (lacking || run.memory.isExhausted()) {
      return LdapReply.of(ClientMemory.busy());
    }
    try {
      return advance(out, false, start + SLICE_NANOS);
    } finally {
      charge(out);
      spentNanos = feed != null && feed.isPersisting() ? 1 : spentNanos + System.nanoTime() - start;
    }
  }

  private void charge(BerWriter out) {
    weigh();
    run.memory.add(out.size());
    sliceBytes += out.size();
  }

  /**
   * A slice is charged for what it makes until this, since the network thread may be far behind.
   */
  public void releaseSlice() {
    run.memory.add(-sliceBytes);
    sliceBytes = 0;
  }

  /** Adds the response controls, and keeps the search for its next page. On the network thread. */
  public LdapReply conclude(LdapReply reply) {
    audit.ends(reply.code);
    if (matches != null) {
      describe(matches.cursor(), matches.sent);
    }
    if (request.has(RequestControl.SORT)) {
      reply.withControl(ServerSideSort.RESPONSE_OID, ServerSideSort.response(sortResult));
    }
    continuation.suspend(session.pagedSearches(), matches, pageIsFull, reply);
    return PolicyControl.addToRefusal(reply, request, caller);
  }

  /** Before entries leave that no result follows yet. Returns whether they must wait for a line. */
  public boolean auditSoFar() {
    if (feed != null && feed.isPersisting()) {
      audit.ends(ResultCode.SUCCESS);
    } else if (sentOnPage > 0 || feed != null || log != null) {
      audit.goesOn();
    }
    return request.audited;
  }

  private void describe(Cursor cursor, long found) {
    if (cursor.quick()) {
      request.detail = () -> new SearchDetail(cursor.shape(), cursor.examined(), found).text();
    } else {
      // Made now, so that the record does not keep a long search's memory.
      SearchDetail detail = new SearchDetail(cursor.shape(), cursor.examined(), found);
      request.detail = detail::text;
      if (detail.needsIndex()) {
        run.metrics.slow.noteUnindexed(detail, session.clientAddress());
      }
    }
  }

  /** What the search depends on, once it has ended. */
  public Dependence dependence() {
    if (watched != null) {
      return watched;
    }
    Dependence all = run.dependence(request);
    all.onEverything();
    return all;
  }

  /** It gets no result. */
  public void abandon() {
    abandoned = true;
    audit.ends(ResultCode.CANCELED);
  }

  public boolean isAbandoned() {
    return abandoned;
  }

  public long spentNanos() {
    return spentNanos;
  }

  /** An estimate, which the network thread may read during a slice. */
  public long heldBytes() {
    return heldBytes;
  }

  private void weigh() {
    heldBytes =
        request.weight()
            + (matches == null ? 0 : matches.heldBytes())
            + (log == null ? 0 : compiledBytes + log.heldBytes())
            + (feed == null ? 0 : compiledBytes + feed.heldBytes());
  }

  private @Nullable LdapReply advance(BerWriter out, boolean quickOnly, long deadline) {
    return Timeless.ifUnknown(run.directory.published(), () -> answer(out, quickOnly, deadline));
  }

  private @Nullable LdapReply answer(BerWriter out, boolean quickOnly, long deadline) {
    try {
      if (sync != null) {
        return quickOnly ? null : synchronize(sync, out, deadline);
      }
      if (matches != null) {
        access.renew();
      }
      if (writer == null) {
        Schema schema = run.directory.schema();
        writer =
            new EntryWriter(
                Selection.of(query.attributes(), schema),
                query.typesOnly(),
                access,
                session.rangeMarks());
        if (matches == null) {
          var filter = readFilter(schema);
          if (compiledBytes > ClientMemory.SMALL_BYTES) {
            if (quickOnly) {
              writer = null;
              return null;
            }

            run.memory.reserve(compiledBytes);
            sliceBytes = compiledBytes;
          }
          matches = open(filter, schema, writer, out);
        }
        if (matches != null && !matches.quick()) {
          matches.expect(writer);
        }
      }
      if (log != null) {
        return quickOnly ? null : log.advance(out, deadline);
      } else if (matches == null || continuation.pageSize() == 0) {
        return LdapReply.success();
      }
      return send(matches, writer, out, quickOnly, deadline);
    } catch (LDAPException refusal) {
      return LdapReply.of(refusal);
    } catch (BusyEntryException e) {
      return new LdapReply(ResultCode.BUSY, e.reason());
    } catch (BerException e) {
      return LdapReply.malformed(e);
    }
  }

  private @Nullable LdapReply synchronize(Feed.Asked asked, BerWriter out, long deadline)
      throws LDAPException {
    if (feed == null) {
      Schema schema = run.directory.schema();
      FeedOpening opening = new FeedOpening(run, request, query, schema);
      var filter = readFilter(schema);
      run.memory.reserve(compiledBytes);
      sliceBytes += compiledBytes;
      feed = opening.open(asked, filter, access, audit);
    }
    LdapReply reply = feed.advance(out, deadline);
    nextIsLarge = out.size() > BerWriter.CHUNK_BYTES + ClientMemory.SMALL_BYTES;
    return reply;
  }

  private com.unboundid.ldap.sdk.Filter readFilter(Schema schema) throws LDAPException {
    if (givenFilter == null) {
      boolean wide = query.filter().remaining() > MAX_UNWEIGHED_FILTER_BYTES;
      givenFilter = Filters.read(query.filter());
      compiledBytes = wide ? Filter.compiledBytes(givenFilter, schema) : 0;
    }
    return givenFilter;
  }

  /** Returns null if the search is over already. */
  private @Nullable Matches open(
      com.unboundid.ldap.sdk.Filter given, Schema schema, EntryWriter writer, BerWriter out)
      throws LDAPException {
    Dn dn = query.baseDn();
    if (LogSearch.takes(run, dn, query.scope(), writer)) {
      log = new LogSearch(run, request, query, given, writer);
      audit.asks(log.filter());
      if (request.control(RequestControl.SORT) instanceof LdapRequest.Given sort
          && !LogSearch.isSortedAsAsked(sort.value())) {
        refuseSort(
            sort,
            new LDAPException(
                ResultCode.UNWILLING_TO_PERFORM, "the change log comes only by rising number"));
      }
      return null;
    }
    Filter filter = Filter.compile(given, schema);
    if (dereference == null
        && !request.has(RequestControl.SORT)
        && !request.has(RequestControl.ASSERTION)
        && !writer.selection().showsOtherMembers()
        && !OtherMembers.showIn(filter)) {
      Dependence.ignoreOtherMembers();
    }
    boolean includesBase = query.scope() == Scope.BASE || query.scope() == Scope.SUBTREE;
    BuiltInEntry own =
        dn.isRoot() && query.scope() != Scope.BASE ? null : run.serverEntries.get(dn);
    if (own != null) {
      if (includesBase && filter.matches(own)) {
        int message = beginMessage(out);
        writer.write(own, out);
        out.end(message);
      }
      return null;
    }
    if (request.has(RequestControl.SHOW_DELETED) && ShowDeleted.applies(run, request, access)) {
      return ShowDeleted.open(run, request, dn, query.scope(), filter, access, audit);
    }
    Entry base = TargetEntry.target(run.directory, dn, request, access);
    if (wantsOnlySubentries()) {
      return null;
    }
    ServerSideSort sorter = sorter(schema);
    audit.asks(filter, base, sorter);
    Matches found =
        new Matches(
            run.directory,
            base,
            query.scope(),
            filter,
            access,
            continuation.isList() ? null : sorter,
            continuation.isPaged() || query.sizeLimit() > 0);
    continuation.begin(found, base, sorter);
    found.filterBytes = request.size() + compiledBytes;
    return found;
  }

  private @Nullable LdapReply send(
      Matches found, EntryWriter writer, BerWriter out, boolean quickOnly, long deadline)
      throws LDAPException {
    int serverLimit = access.unlimited() ? Integer.MAX_VALUE : run.limits.sizeLimit();
    int pageLimit = Math.min(serverLimit, continuation.pageSize());
    for (int step = 1; !found.done(); step++) {
      boolean outOfTime =
          quickOnly
              ? !found.nextIsQuick()
              : step % STEPS_PER_CLOCK_READ == 0 && System.nanoTime() - deadline > 0;
      if (outOfTime || out.size() >= BerWriter.CHUNK_BYTES) {
        return null;
      }
      Entry entry = found.next();
      if (entry == null) {
        continue;
      }
      if (query.sizeLimit() > 0 && found.sent >= query.sizeLimit()) {
        return new LdapReply(ResultCode.SIZE_LIMIT_EXCEEDED, "");
      }
      if (sentOnPage == pageLimit) {
        found.putBack(entry);
        pageIsFull = continuation.isPaged();
        return pageIsFull
            ? LdapReply.success()
            : new LdapReply(
                ResultCode.SIZE_LIMIT_EXCEEDED,
                "over " + serverLimit + " entries match; use paged results");
      }
      if (quickOnly
          && (writer.isSlow(entry) || (dereference != null && dereference.isSlow(entry)))) {
        found.putBack(entry);
        return null;
      }
      int before = out.size();
      int message = out.nextMark();
      try {
        if (!found.read(entry, now -> write(now, writer, out), () -> out.remove(message))) {
          continue;
        }
        if (dereference != null) {
          // Outside the entry's moment, which may keep writes waiting.
          dereference.write(namesToFollow, out);
        }
        out.end(message);
      } catch (BusyEntryException | LDAPException e) {
        out.remove(message);
        throw e;
      }
      if (out.size() - before > ClientMemory.SMALL_BYTES
          && !run.memory.largeEntries.takeTurn(client(), hasRoom(), System.nanoTime())) {
        nextIsLarge = true;
        out.remove(message);
        found.putBack(entry);
        if (found.sent == 0 && found.quick()) {
          // It is cheap to begin again, and the cursor keeps its base, which may be this entry.
          matches = null;
          this.writer = null;
        }
        return null;
      }
      if (found.sent++ == 0) {
        run.directory.noteFound(entry);
      }
      sentOnPage++;
      audit.trail.sends(entry);
    }
    return LdapReply.success();
  }

  /** Leaves the message open for its controls. */
  private void write(Entry entry, EntryWriter writer, BerWriter out) {
    beginMessage(out);
    writer.write(entry, out);
    if (dereference != null) {
      namesToFollow = dereference.namesIn(entry);
    }
  }

  private int beginMessage(BerWriter out) {
    int message = out.begin(Tag.SEQUENCE);
    out.integer(Tag.INTEGER, request.id);
    return message;
  }

  /** Keys that cannot be used fail a critical sort, and leave any other result unsorted. */
  private @Nullable ServerSideSort sorter(Schema schema) throws LDAPException {
    LdapRequest.Given control = request.control(RequestControl.SORT);
    try {
      return control == null ? null : ServerSideSort.of(control.value(), schema, run.memory);
    } catch (LDAPException e) {
      if (e.getResultCode().equals(ResultCode.PROTOCOL_ERROR)) {
        throw e;
      }
      refuseSort(control, e);
      return null;
    }
  }

  private void refuseSort(LdapRequest.@Nullable Given control, LDAPException cause)
      throws LDAPException {
    sortResult = cause.getResultCode();
    if (control != null && control.critical()) {
      throw new LDAPException(ResultCode.UNAVAILABLE_CRITICAL_EXTENSION, cause.getMessage(), cause);
    }
  }

  /** The directory has no subentries (RFC 3672), but browsers and recursive deletes ask. */
  private boolean wantsOnlySubentries() {
    LdapRequest.Given control = request.control(RequestControl.SUBENTRIES);
    return control != null && new BerReader(control.value()).bool(Tag.BOOLEAN);
  }
}
