package dev.ratchet.changelog;

import dev.ratchet.directory.Directory;
import dev.ratchet.directory.entry.Entry;
import dev.ratchet.directory.sync.DisplacedNames;
import dev.ratchet.history.History;
import dev.ratchet.history.HistoryStore;
import dev.ratchet.history.MissingEvents;
import dev.ratchet.platform.ServerLog;
import dev.ratchet.security.policy.Configuration;
import java.lang.System.Logger.Level;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Gives numbers to the changes that have none, one {@link Cut} at a time. Any keeper of the history
 * may, since only one cut can follow another. For one thread at a time.
 */
public final class Publisher {
  /** What an attempt has come to. */
  public enum Result {
    /** Nothing was waiting, and nothing was written. */
    IDLE,
    DONE,
    /** A cut was written, and more changes wait. */
    MORE,
    /** Another keeper was first, or the owner was not reached. */
    UNSAVED
  }

  /** What the publisher may do beyond the usual. */
  public enum Leave {
    NONE,
    /** Write a cut even if it is empty, which proves that no other server has a later one. */
    TO_CONFIRM,
    /** Begin the log again if the history lacks events, since no keeper has them. */
    TO_GIVE_UP
  }

  private static final System.Logger LOG = System.getLogger(ServerLog.EVENTS);

  /** A cut is a value of cn=config, which has the room of any entry. */
  private static final int MAX_CUT_BYTES = (16 << 20) - (64 << 10);

  /** Records that no cut can hold are spread over several of this size. */
  private static final int PART_BYTES = 8 << 20;

  private static final int CUTS_BETWEEN_WHOLE = 256;
  private static final long WHOLE_MILLIS = Duration.ofHours(1).toMillis();

  /** A new log takes in a history of up to this size, and otherwise begins with the present. */
  private static final long SMALL_HISTORY_BYTES = 16 << 20;

  /** Connectors keep a number in a signed 32-bit integer, and add their block's size to it. */
  private static final long HIGHEST_START = 2_100_000_000;

  /**
   * A restored log passes over one to four times as many numbers, which may have been given out.
   */
  private static final long RESTORE_GAP = 100_000_000;

  private record Reached(Cut.Link link, Frontier frontier) {}

  private final Directory directory;
  private final Configuration configuration;
  private final History history;
  private final HistoryStore store;
  private final Cuts cuts;
  private final LongSupplier timelines;
  private final boolean wasRestored;
  private final Settling settling;
  private volatile long timeline;
  private @Nullable Reached reached;

  /**
   * @param timelines gives a number that differs between clusters, and each time one goes back
   * @param rollCalls each is true once every server shows all that this one holds, and this one
   *     shows all that they wrote before that
   */
  public Publisher(
      Directory directory,
      History history,
      Cuts cuts,
      LongSupplier timelines,
      boolean wasRestored,
      Supplier<CompletableFuture<Boolean>> rollCalls) {
    this.directory = directory;
    this.history = history;
    store = history.store();
    this.cuts = cuts;
    this.timelines = timelines;
    timeline = timelines.getAsLong();
    this.wasRestored = wasRestored;
    settling = new Settling(rollCalls);
    configuration = new Configuration(directory);
  }

  /** The latest cut, unless it is from before a whole restore. */
  public Cuts.@Nullable Latest current() {
    return cuts.latest() instanceof Cuts.Latest latest
            && Cut.decode(latest.stored()).timeline() == timeline
        ? latest
        : null;
  }

  /**
   * Numbers about that many events. Throws {@link MissingEvents} if the history lacks some that it
   * may yet get.
   */
  public Result publish(int count, Leave leave, long nowMillis) {
    Cuts.Latest latest = cuts.latest();
    // Asked after the cut is read, since a server learns of a reopening before the cuts behind it.
    timeline = timelines.getAsLong();
    settling.beforeCut();
    history.catchUp();
    Cut last = latest == null ? null : Cut.decode(latest.stored());
    if (last == null ? wasRestored : last.timeline() != timeline) {
      long gap = ThreadLocalRandom.current().nextLong(RESTORE_GAP, 4 * RESTORE_GAP);
      long start = ((last == null ? 0 : last.last()) + gap) % HIGHEST_START + 2;
      return begin(latest, start, "the directory was restored", nowMillis);
    } else if (latest == null || last == null) {
      return beginFirst(count, nowMillis);
    } else if (last.last() >= HIGHEST_START) {
      return begin(latest, 2, "its numbers are near 2^31", nowMillis);
    }
    try {
      return extend(latest, last, count, leave, nowMillis);
    } catch (Unlistable e) {
      // The number that is passed over stops even a consumer that had read everything.
      return begin(latest, last.last() + 2, String.valueOf(e.getMessage()), nowMillis);
    } catch (MissingEvents e) {
      if (leave != Leave.TO_GIVE_UP) {
        throw e;
      }
      return begin(latest, last.last() + 2, "the history lacks some changes", nowMillis);
    }
  }

  private Result beginFirst(int count, long nowMillis) {
    if (store.completeFromMillis() == 0 && store.bytes() <= SMALL_HISTORY_BYTES) {
      try {
        Backlog backlog = Backlog.after(Frontier.EMPTY, store, count);
        Cut.Body body = cut(Frontier.EMPTY, backlog, nowMillis);
        Cut cut = new Cut(timeline, 0, 1, 1, body.items().size(), nowMillis, true, List.of());
        return append(null, cut, body, backlog.isAll());
      } catch (Unlistable | MissingEvents e) {
        // It begins with the present too.
      }
    }
    // The root DSE has said that the last number is 0, and whoever noted that has missed changes.
    return begin(null, 2, "", nowMillis);
  }

  /** A log that has no records, and takes the directory as it is. */
  private Result begin(Cuts.@Nullable Latest latest, long start, String cause, long nowMillis) {
    Map<Long, Standing> displaced = new HashMap<>();
    for (long id : DisplacedNames.idsIn(directory)) {
      if (directory.get(id) instanceof Entry entry) {
        displaced.put(id, Standing.shown(entry));
      }
    }
    Result result =
        append(
            latest,
            new Cut(timeline, 0, start, start, start - 1, nowMillis, true, List.of()),
            new Cut.Body(new Frontier(store.heads(), displaced, Set.of()), List.of()),
            true);
    if (result == Result.DONE && latest != null) {
      LOG.log(
          Level.WARNING,
          "the change log begins again at %d, since %s; its consumers must read everything again"
              .formatted(start, cause));
    }
    return result;
  }

  private Result extend(Cuts.Latest latest, Cut last, int count, Leave leave, long nowMillis) {
    Frontier before = frontierOf(latest, last);
    Backlog backlog = Backlog.after(before, store, count);
    if (backlog.events().isEmpty() && !isDue(last, nowMillis) && leave != Leave.TO_CONFIRM) {
      settling.afterAll(before);
      return Result.IDLE;
    }
    try {
      Cut.Body step = cut(before, backlog, nowMillis);
      byte[] whole = next(latest, before, step, nowMillis);
      if (!(whole.length <= MAX_CUT_BYTES
          ? cuts.append(latest, whole)
          : appendInParts(latest, before, step, nowMillis))) {
        return Result.UNSAVED;
      } else if (!backlog.isAll()) {
        return Result.MORE;
      }
      settling.afterAll(before.plus(step.frontier()));
      return Result.DONE;
    } catch (Unlistable e) {
      if (count == 1 || !e.isOfSize) {
        throw e;
      }
      return extend(latest, last, Math.max(1, count / 8), leave, nowMillis);
    }
  }

  /** Only the last part moves the frontier. If it never comes, the others are told again. */
  private boolean appendInParts(
      Cuts.Latest latest, Frontier before, Cut.Body step, long nowMillis) {
    Cuts.Latest at = latest;
    for (Iterator<List<Item>> parts = Item.inParts(step.items(), PART_BYTES).iterator();
        parts.hasNext(); ) {
      List<Item> items = parts.next();
      Cut.Body part = new Cut.Body(parts.hasNext() ? Frontier.EMPTY : step.frontier(), items);
      byte[] stored = next(at, before, part, nowMillis);
      if (!(cuts.append(at, fitting(stored))
          && cuts.latest() instanceof Cuts.Latest own
          && Arrays.equals(own.stored(), stored))) {
        return false;
      }
      at = own;
    }
    return true;
  }

  /** The log needs its last whole cut, which must not expire while it is being read. */
  private static boolean isDue(Cut last, long nowMillis) {
    return nowMillis - last.wholeMillis() > WHOLE_MILLIS;
  }

  private byte[] next(Cuts.Latest latest, Frontier before, Cut.Body step, long nowMillis) {
    Cut last = Cut.decode(latest.stored());
    boolean isWhole = isDue(last, nowMillis) || (last.index() + 1) % CUTS_BETWEEN_WHOLE == 0;
    return new Cut(
            timeline,
            last.index() + 1,
            last.start(),
            last.last() + 1,
            last.last() + step.items().size(),
            isWhole ? nowMillis : last.wholeMillis(),
            isWhole,
            last.linksAfter(latest.link(last)))
        .encode(isWhole ? new Cut.Body(before.plus(step.frontier()), step.items()) : step);
  }

  private Cut.Body cut(Frontier before, Backlog backlog, long nowMillis) {
    return new Cutter(configuration, history, before, backlog, settling, nowMillis).make();
  }

  private Result append(Cuts.@Nullable Latest latest, Cut cut, Cut.Body body, boolean isAll) {
    return !cuts.append(latest, fitting(cut.encode(body)))
        ? Result.UNSAVED
        : isAll ? Result.DONE : Result.MORE;
  }

  private static byte[] fitting(byte[] stored) {
    if (stored.length > MAX_CUT_BYTES) {
      throw new Unlistable("one value is too large for it");
    }
    return stored;
  }

  private Frontier frontierOf(Cuts.Latest latest, Cut last) {
    ArrayDeque<Frontier> steps = new ArrayDeque<>();
    Frontier whole = Frontier.EMPTY;
    for (Cut.Link link = latest.link(last); ; ) {
      if (reached != null && reached.link.equals(link)) {
        whole = reached.frontier;
        break;
      }
      byte[] stored = steps.isEmpty() ? latest.stored() : cuts.get(link);
      steps.push(Cut.bodyOf(stored).frontier());
      Cut cut = Cut.decode(stored);
      if (cut.isWhole()) {
        break;
      }
      link = cut.earlier().getLast();
    }
    for (Frontier step : steps) {
      whole = whole.plus(step);
    }
    reached = new Reached(latest.link(last), whole);
    return whole;
  }
}
