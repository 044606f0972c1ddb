package dev.ratchet.ldap.feed;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.unboundid.ldap.sdk.LDAPException;
import com.unboundid.ldap.sdk.ResultCode;
import dev.ratchet.directory.published.Dependence;
import dev.ratchet.directory.sync.Baseline;
import dev.ratchet.directory.sync.ChangedEntries;
import dev.ratchet.directory.sync.DisplacedNames;
import dev.ratchet.ldap.message.LdapReply;
import dev.ratchet.ldap.message.RequestControl;
import dev.ratchet.ldap.serving.ServingRun;
import dev.ratchet.ldap.wire.BerException;
import dev.ratchet.ldap.wire.BerReader;
import dev.ratchet.ldap.wire.BerWriter;
import dev.ratchet.ldap.wire.Tag;
import dev.ratchet.model.SessionToken;
import dev.ratchet.security.access.Closings;
import dev.ratchet.store.RowWatch;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * A search with the content synchronization control (RFC 4533). Its first pass brings the client's
 * copy up to date. If it persists, another follows whenever this server has applied changes. One
 * thread at a time.
 */
public final class Feed {
  private static final int REFRESH_ONLY = 1;
  private static final int REFRESH_AND_PERSIST = 3;
  private static final long PAUSE_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

  /** How often a client that is sent nothing else gets a cookie, while there are changes. */
  private static final Duration COOKIE_INTERVAL = Duration.ofSeconds(10);

  /** A server that still lacks what an older cookie has seen is taken to have lost it. */
  private static final Duration CATCH_UP_LIMIT = Duration.ofMinutes(10);

  /** The request's control. */
  public record Asked(boolean persists, String cookie) {
    public static Asked read(byte[] value) throws LDAPException {
      try {
        BerReader in = new BerReader(value).enter(Tag.SEQUENCE);
        int mode = in.integer(Tag.ENUMERATED);
        if (mode != REFRESH_ONLY && mode != REFRESH_AND_PERSIST) {
          throw new BerException("unknown mode " + mode);
        }
        byte[] cookie =
            in.hasMore() && in.peek() == Tag.OCTETS ? in.octets(Tag.OCTETS) : new byte[0];
        return new Asked(mode == REFRESH_AND_PERSIST, new String(cookie, UTF_8));
      } catch (BerException e) {
        throw RequestControl.SYNC.malformed(e);
      }
    }
  }

  /**
   * The moment of the next pass. The positions are older than the USN, and that than every read.
   */
  private record Start(long millis, long usn) {}

  private final ServingRun run;
  private final FeedView view;
  private final FeedWriter writer;
  private final boolean persists;
  private final @Nullable OpenLdapCopy openLdap;
  private final int sizeLimit;
  private final @Nullable FeedCookie given;
  private final CompletableFuture<Boolean> covered = new CompletableFuture<>();
  private CompletableFuture<List<SessionToken>> nextPositions;

  /** The last cookie that the client was given. */
  private @Nullable FeedCookie held;

  private @Nullable FeedPass pass;
  private @Nullable Start start;
  private boolean refreshing = true;
  private boolean mixedRights;
  private long pauseEndsAtNanos;

  // As of the start of the last pass.
  private int viewHash;
  private long usn;
  private long millis;
  private long seconds;
  private DisplacedNames displaced = DisplacedNames.NONE;
  private List<SessionToken> positions = List.of();

  public Feed(ServingRun run, Asked asked, FeedView view, FeedWriter writer, int sizeLimit)
      throws LDAPException {
    this.run = run;
    this.view = view;
    this.writer = writer;
    this.sizeLimit = sizeLimit;
    persists = asked.persists;
    openLdap = FeedCookie.isFromOpenLdap(asked.cookie) ? new OpenLdapCopy(asked.cookie) : null;
    if (openLdap != null) {
      view.access.forServer();
    }
    if (openLdap != null && view.isFiltered()) {
      view.requireFilterThatOpenLdapCanTest();
    }
    given = FeedCookie.decode(asked.cookie);
    held = given;
    nextPositions = run.replica.shownPositions();
    if (given == null || run.replica.covers(given.seen())) {
      covered.complete(true);
    } else {
      run.replica.await(given.seen(), covered::complete);
    }
  }

  static LDAPException refreshRequired(String reason) {
    return new LDAPException(ResultCode.E_SYNC_REFRESH_REQUIRED, reason + "; search again");
  }

  /** Whether the first pass is over. */
  public boolean isPersisting() {
    return !refreshing;
  }

  public boolean hasWork() {
    if (refreshing) {
      return pass != null || (covered.isDone() && nextPositions.isDone());
    }
    return pass != null
        || start != null
        || (System.nanoTime() - pauseEndsAtNanos > 0
            && (run.directory.appliedUsn() > usn
                || (view.access.closings() instanceof Closings closings
                    && closings.mayHaveAny(millis, run.replica.timeMillis()))));
  }

  public long heldBytes() {
    return displaced.heldBytes()
        + (openLdap == null ? 0 : openLdap.heldBytes())
        + (pass == null ? 0 : pass.heldBytes());
  }

  /** Works until the deadline. Returns the result, or null if the search goes on. */
  public @Nullable LdapReply advance(BerWriter out, long deadline) throws LDAPException {
    FeedPass listing = pass != null && pass.whole() ? pass : null;
    try {
      return work(out, deadline);
    } catch (LDAPException e) {
      // An idle OpenLDAP acts on syncRefreshRequired only at its next connection. Errors it
      // retries.
      throw openLdap != null && e.getResultCode().equals(ResultCode.E_SYNC_REFRESH_REQUIRED)
          ? new LDAPException(ResultCode.UNAVAILABLE, e.getMessage())
          : e;
    } finally {
      // Only amid a whole result does it say nothing of the entries that it leaves out.
      if ((listing == null || !listing.equals(pass) || !listing.whole())
          && RowWatch.CURRENT.orElse(RowWatch.NONE) instanceof Dependence dependence) {
        dependence.onEverything();
      }
    }
  }

  private @Nullable LdapReply work(BerWriter out, long deadline) throws LDAPException {
    if (!hasWork()) {
      return null;
    }
    view.access.renew();
    if (pass != null && view.hash() != viewHash) {
      // The rights may change back, but this pass's entries stay as they were sent.
      mixedRights = true;
    }
    while (pass == null) {
      pass = begin();
      if (pass == null && System.nanoTime() - deadline > 0) {
        return null;
      }
    }
    FeedPass current = pass;
    while (current.step(out)) {
      if (out.size() >= BerWriter.CHUNK_BYTES || System.nanoTime() - deadline > 0) {
        return null;
      }
    }
    if (!persists) {
      return writer.done(cookie(), current.whole());
    } else if (refreshing) {
      writer.refreshEnded(cookie(), current.whole(), out);
    } else if (current.sentAny()
        || Math.abs(seconds - Objects.requireNonNull(held).seconds())
            > COOKIE_INTERVAL.toSeconds()) {
      writer.newCookie(cookie(), out);
    }
    pass = null;
    refreshing = false;
    pauseEndsAtNanos = System.nanoTime() + PAUSE_NANOS;
    return null;
  }

  /** Null if it has done a little work, and must be asked again. */
  private @Nullable FeedPass begin() throws LDAPException {
    Start at = start != null ? start : start();
    start = at;
    long[] closed =
        view.access.closings() instanceof Closings closings
            ? closings.between(sentUntil(at), at.millis, at.usn, view.access)
            : new long[0];
    if (closed == null) {
      return null;
    }
    start = null;
    long lastUsn = usn;
    int lastHash = viewHash;
    DisplacedNames lastDisplaced = displaced;
    millis = at.millis;
    seconds = TimeUnit.MILLISECONDS.toSeconds(millis);
    usn = at.usn;
    viewHash = view.hash();
    displaced = DisplacedNames.of(run.directory);
    if (!refreshing && (mixedRights || viewHash != lastHash)) {
      throw refreshRequired("the rights to read have changed");
    }
    ChangedEntries changes =
        refreshing ? sinceCookie() : since(lastUsn, displaced.differingFrom(lastDisplaced));
    if (changes != null) {
      changes.include(closed);
    }
    int limit = refreshing ? sizeLimit : Integer.MAX_VALUE;
    return new FeedPass(run.directory, view, this::delivery, changes, refreshing, limit);
  }

  private Start start() {
    if (nextPositions.isDone()) {
      positions = nextPositions.join();
      nextPositions = persists ? run.replica.shownPositions() : nextPositions;
    }
    return new Start(run.replica.timeMillis(), run.directory.appliedUsn());
  }

  /** The client has been sent every account that had closed by this time. */
  private long sentUntil(Start at) {
    if (!refreshing) {
      return millis;
    }
    return given == null ? at.millis : TimeUnit.SECONDS.toMillis(given.seconds());
  }

  /** Null if the client needs the whole result. */
  private @Nullable ChangedEntries sinceCookie() throws LDAPException {
    if (given == null) {
      return null;
    }
    long age = seconds - given.seconds();
    if (!covered.join() && age < CATCH_UP_LIMIT.toSeconds()) {
      throw new LDAPException(ResultCode.BUSY, "this server has not caught up with the cookie");
    }
    boolean sameConflicts = given.displaced() == displaced.hash();
    if (!covered.join()
        || given.view() != viewHash
        || age > run.directory.tombstoneLifetime().toSeconds() / 2
        || (given.displaced() != 0 && !sameConflicts)) {
      return null;
    }
    Set<UUID> renamed = sameConflicts ? Set.of() : displaced.differingFrom(DisplacedNames.NONE);
    long journalUsn = given.clientUsn() - run.directory.clientUsn(0);
    if (given.invocation() == invocation() && journalUsn > 0 && journalUsn <= usn) {
      return since(journalUsn, renamed);
    }
    // Every server has the import, so at worst the client gets all that has changed since then.
    long own = FeedCookie.hash(run.replica.sessionToken(0).run());
    return since(given.positions().getOrDefault(own, 0L), renamed);
  }

  private ChangedEntries since(long heldUsn, Set<UUID> renamed) {
    return new ChangedEntries(run.directory, view.content, new Baseline(heldUsn + 1, renamed));
  }

  private Delivery delivery(Baseline baseline) {
    boolean whole = baseline.isWhole();
    boolean namesUnknown = whole && holdsUnknownNames();
    PlainDelivery plain =
        new PlainDelivery(
            view,
            writer,
            whole ? unfinished(namesUnknown) : Objects.requireNonNull(held),
            refreshing);
    return openLdap == null
        ? plain
        : new OpenLdapDelivery(view, openLdap, plain, baseline, namesUnknown);
  }

  /** Whether the client may hold names of which this server has no record. */
  private boolean holdsUnknownNames() {
    return given == null
        ? openLdap != null && !openLdap.wasEmpty()
        : !covered.join() || (given.displaced() != 0 && given.displaced() != displaced.hash());
  }

  /** What a client holds while it is being sent the whole result. It brings that again. */
  private FeedCookie unfinished(boolean namesUnknown) {
    int names = namesUnknown ? ~displaced.hash() : displaced.hash();
    SessionToken seen = run.replica.sessionToken(run.directory.seenUsn());
    return new FeedCookie(~viewHash, names, seen, 0, 0, seconds, Map.of());
  }

  private FeedCookie cookie() {
    Map<Long, Long> others = new LinkedHashMap<>();
    positions.forEach(position -> others.put(FeedCookie.hash(position.run()), position.usn()));
    SessionToken seen = run.replica.sessionToken(run.directory.seenUsn());
    held =
        new FeedCookie(
            mixedRights ? ~viewHash : viewHash,
            displaced.hash(),
            seen,
            invocation(),
            run.directory.clientUsn(usn),
            seconds,
            others);
    return held;
  }

  private long invocation() {
    UUID id = run.replica.invocationId();
    return id.getMostSignificantBits() ^ id.getLeastSignificantBits();
  }
}
