package dev.ratchet.ldap.changelog;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.unboundid.ldap.sdk.LDAPException;
import com.unboundid.ldap.sdk.ResultCode;
import dev.ratchet.changelog.LogRecord;
import dev.ratchet.changelog.LogSource;
import dev.ratchet.changelog.Slice;
import dev.ratchet.directory.entry.Entry;
import dev.ratchet.directory.published.Dependence;
import dev.ratchet.directory.search.Scope;
import dev.ratchet.ldap.message.LdapReply;
import dev.ratchet.ldap.message.LdapRequest;
import dev.ratchet.ldap.message.Query;
import dev.ratchet.ldap.message.RequestControl;
import dev.ratchet.ldap.results.BuiltInEntries;
import dev.ratchet.ldap.results.BuiltInEntry;
import dev.ratchet.ldap.results.EntryWriter;
import dev.ratchet.ldap.results.PagedSearches.Page;
import dev.ratchet.ldap.results.Selection;
import dev.ratchet.ldap.serving.ServingRun;
import dev.ratchet.ldap.wire.BerReader;
import dev.ratchet.ldap.wire.BerWriter;
import dev.ratchet.ldap.wire.Tag;
import dev.ratchet.platform.ServerLog;
import dev.ratchet.schema.Attr;
import dev.ratchet.schema.Dn;
import dev.ratchet.schema.Filter;
import dev.ratchet.schema.Schema;
import dev.ratchet.security.access.ReadAccess;
import dev.ratchet.security.access.ReadTrail;
import dev.ratchet.store.RowWatch;
import dev.ratchet.store.StoreClosedException;
import java.lang.System.Logger.Level;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * One search of {@code cn=changelog}, or of the root DSE's numbers. It keeps nothing between pages,
 * since a cookie is the next number. One thread at a time.
 */
public final class LogSearch {
  private static final int RECORDS_A_READ = 2000;

  /** A keeper nearby answers much sooner than a waiting search gets its next turn. */
  private static final long WAIT_MILLIS = 10;

  private static final int ORDERING_RULE = 0x80;
  private static final int REVERSE_ORDER = 0x81;

  private final ServingRun run;
  private final LogSource log;
  private final LdapRequest request;
  private final Query query;
  private final ReadAccess access;
  private final Filter filter;
  private final EntryWriter writer;
  private final Sight sight;
  private final LogEntries entries;
  private final boolean isOfRoot;
  private final boolean isOfOne;
  private final boolean testsChanges;
  private final boolean goesOnFromNumber;
  private final @Nullable Page page;
  private boolean owesContainer;
  private long next;
  private long last;
  private @Nullable CompletableFuture<Slice> asked;
  private Iterator<LogRecord> unsent = Collections.emptyIterator();
  private long heldBytes;
  private int sent;

  /**
   * Whether the search is one of these. Libraries name the numbers beside "+" for any client that
   * looks at the root DSE, which must not wait for them.
   */
  public static boolean takes(ServingRun run, Dn base, Scope scope, EntryWriter writer) {
    Selection selection = writer.selection();
    return base.isRoot()
        ? run.serverEntries.changeLog != null
            && scope == Scope.BASE
            && (selection.singlesOut("firstChangeNumber")
                || selection.singlesOut("lastChangeNumber"))
            && writer.access().followsChanges()
        : isInLog(run, base);
  }

  public static boolean isInLog(ServingRun run, Dn name) {
    return name.size() <= 2
        && name.isWithin(BuiltInEntries.CHANGE_LOG)
        && run.serverEntries.changeLog != null
        && !name.isWithin(run.directory.base());
  }

  public LogSearch(
      ServingRun run,
      LdapRequest request,
      Query query,
      com.unboundid.ldap.sdk.Filter given,
      EntryWriter writer)
      throws LDAPException {
    this.run = run;
    this.request = request;
    this.query = query;
    this.writer = writer;
    log = Objects.requireNonNull(run.serverEntries.changeLog);
    access = writer.access();
    Schema schema = run.directory.schema();
    filter = Filter.compile(given, schema);
    Attr changes = schema.attr("changes");
    testsChanges = filter.leaves().anyMatch(leaf -> leaf.attr().type().equals(changes.type()));
    sight = new Sight(run.directory, access);
    entries =
        new LogEntries(
            run.directory, access, sight, testsChanges || writer.selection().selects(changes));
    Dn base = query.baseDn();
    page =
        !base.isRoot()
                && request.control(RequestControl.PAGING) instanceof LdapRequest.Given control
            ? Page.read(control.value())
            : null;
    isOfRoot = base.isRoot();
    isOfOne = base.size() > 1;
    if (!isOfRoot) {
      requireAllowed();
    }
    boolean includesBase = query.scope() == Scope.BASE || query.scope() == Scope.SUBTREE;
    NumberRange range =
        isOfRoot
            ? NumberRange.ALL
            : isOfOne ? rangeOf(base) : NumberRange.of(given, filter, schema);
    goesOnFromNumber = range.from() != LogSource.OLDEST;
    next = range.from();
    last = range.to();
    if (!isOfRoot && (isOfOne ? !includesBase : query.scope() == Scope.BASE)) {
      last = Long.MIN_VALUE;
    }
    if (page != null && page.cookie().length > 0) {
      next = Math.max(next, numberIn(page.cookie()));
    } else {
      owesContainer = !isOfRoot && !isOfOne && includesBase;
    }
  }

  private void requireAllowed() throws LDAPException {
    access.renew();
    if (!access.followsChanges()) {
      throw new LDAPException(
          ResultCode.INSUFFICIENT_ACCESS_RIGHTS, "the change log needs the role reader");
    }
    for (RequestControl control :
        List.of(
            RequestControl.VIRTUAL_LIST, RequestControl.DEREFERENCE, RequestControl.ASSERTION)) {
      if (request.control(control) instanceof LdapRequest.Given it && it.critical()) {
        throw new LDAPException(
            ResultCode.UNAVAILABLE_CRITICAL_EXTENSION,
            "the change log does not take " + control.oid);
      }
    }
  }

  private static NumberRange rangeOf(Dn name) throws LDAPException {
    String[] parts = name.rdn().toString().split("=", 2);
    if (parts[0].equalsIgnoreCase(LogEntries.NUMBER)
        && NumberRange.only(parts[1]) instanceof NumberRange one
        && one.from() > 0) {
      return one;
    }
    throw noSuchEntry();
  }

  private static LDAPException noSuchEntry() {
    return new LDAPException(
        ResultCode.NO_SUCH_OBJECT, "", BuiltInEntries.CHANGE_LOG.toString(), null);
  }

  private static long numberIn(byte[] cookie) throws LDAPException {
    if (NumberRange.only(new String(cookie, UTF_8)) instanceof NumberRange one) {
      return one.from();
    }
    throw new LDAPException(ResultCode.UNWILLING_TO_PERFORM, "that is no cookie of the change log");
  }

  /** Whether the entries come as the sort control asks. They always come by rising number. */
  public static boolean isSortedAsAsked(byte[] control) {
    BerReader key = new BerReader(control).enter(Tag.SEQUENCE).enter(Tag.SEQUENCE);
    boolean isByNumber = key.text(Tag.OCTETS).equalsIgnoreCase(LogEntries.NUMBER);
    var _ = key.optionalOctets(ORDERING_RULE);
    return isByNumber && !key.flag(REVERSE_ORDER);
  }

  public Filter filter() {
    return filter;
  }

  public boolean waits() {
    return asked != null && !asked.isDone();
  }

  public long heldBytes() {
    return heldBytes;
  }

  /** Works until the deadline. Returns the result, or null if the search goes on. */
  public @Nullable LdapReply advance(BerWriter out, long deadline) throws LDAPException {
    if (RowWatch.CURRENT.orElse(RowWatch.NONE) instanceof Dependence dependence) {
      dependence.onEverything();
    }
    if (isOfRoot) {
      return answer(0) instanceof Slice slice ? sendRoot(slice, out) : null;
    }
    requireAllowed();
    if (owesContainer && filter.matches(entries.container())) {
      send(entries.container(), out);
    }
    owesContainer = false;
    while (next <= last) {
      if (page != null && sent >= page.size()) {
        return result(page.size() == 0 ? "" : Long.toString(next));
      } else if (out.size() >= BerWriter.CHUNK_BYTES || System.nanoTime() - deadline > 0) {
        return null;
      } else if (unsent.hasNext()) {
        LogRecord record = unsent.next();
        if (goesOnFromNumber && sight.changesAt(record)) {
          throw cannotGoOn("what you may read has changed near " + next);
        } else if (!offer(entries.show(next++, record), record, out)) {
          return new LdapReply(ResultCode.SIZE_LIMIT_EXCEEDED, "");
        }
      } else if (answer(RECORDS_A_READ) instanceof Slice slice) {
        take(slice);
      } else {
        return null;
      }
    }
    return result("");
  }

  private LdapReply result(String cookie) {
    LdapReply reply = LdapReply.success();
    return page == null
        ? reply
        : reply.withControl(
            RequestControl.PAGING.oid, new Page(0, cookie.getBytes(UTF_8)).encode());
  }

  /** Null if it has not come yet. */
  private @Nullable Slice answer(int count) {
    if (asked == null) {
      int wanted = page == null ? count : Math.min(count, page.size());
      asked = log.read(next, last, wanted).exceptionally(LogSearch::failure);
    }
    CompletableFuture<@Nullable Slice> soon = new CompletableFuture<>();
    var _ = asked.thenAccept(soon::complete);
    Slice slice = soon.completeOnTimeout(null, WAIT_MILLIS, TimeUnit.MILLISECONDS).join();
    asked = slice == null ? asked : null;
    return slice;
  }

  private static Slice failure(Throwable cause) {
    if (!(cause.getCause() instanceof StoreClosedException)) {
      System.getLogger(ServerLog.EVENTS).log(Level.WARNING, "cannot read the change log", cause);
    }
    return Slice.failed(Slice.Status.UNSURE);
  }

  private static LDAPException cannotGoOn(String cause) {
    return new LDAPException(
        ResultCode.E_SYNC_REFRESH_REQUIRED,
        cause + "; note lastChangeNumber, and read all entries again");
  }

  private void take(Slice slice) throws LDAPException {
    // A stuck log has changes that it cannot give, so its end is not theirs.
    boolean isStuck = slice.status() == Slice.Status.STUCK && slice.records().isEmpty();
    switch (isStuck ? Slice.Status.LACKING : slice.status()) {
      case OUT_OF_RANGE -> throw cannotGoOn("the change log cannot go on from " + slice.from());
      case LACKING, UNSURE ->
          throw new LDAPException(
              ResultCode.BUSY, "no server in reach can tell what follows that number; try again");
      case FRESH, BEHIND, STUCK -> last = Math.min(last, slice.last());
      case PARTIAL -> {}
    }
    if (isOfOne && slice.from() > last) {
      throw noSuchEntry();
    }
    next = slice.from();
    unsent = slice.records().iterator();
    heldBytes = slice.heldBytes();
  }

  /** False if the client's size limit leaves no room for it. */
  private boolean offer(LogEntries.Shown shown, LogRecord record, BerWriter out) {
    ReadTrail trail = access.trail();
    List<Entry> places = sight.auditedPlaces(record, shown.target());
    if (testsChanges) {
      trail.showsPast(places, shown.types());
    }
    if (!filter.matches(shown.entry())) {
      return true;
    } else if (query.sizeLimit() > 0 && sent >= query.sizeLimit()) {
      return false;
    }
    trail.sendsPast(places, shown.types());
    send(shown.entry(), out);
    return true;
  }

  /** If no keeper answers, the numbers are those that this server shows. */
  private LdapReply sendRoot(Slice slice, BerWriter out) {
    BuiltInEntry root =
        slice.first() > 0
            ? run.serverEntries.rootDse(slice.first(), slice.last())
            : Objects.requireNonNull(run.serverEntries.get(Dn.ROOT));
    if (filter.matches(root)) {
      send(root, out);
    }
    return result("");
  }

  private void send(BuiltInEntry entry, BerWriter out) {
    int message = out.begin(Tag.SEQUENCE);
    out.integer(Tag.INTEGER, request.id);
    writer.write(entry, out);
    out.end(message);
    sent++;
  }
}
