package dev.ratchet.directory.search;

import dev.ratchet.directory.entry.Entry;
import dev.ratchet.directory.entry.EntryFinder;
import dev.ratchet.directory.index.Catalog;
import dev.ratchet.directory.index.IdStream;
import dev.ratchet.directory.published.PublishedState;
import dev.ratchet.directory.tree.Extents;
import dev.ratchet.directory.tree.Extents.Extent;
import dev.ratchet.directory.tree.Place;
import dev.ratchet.directory.tree.Tree;
import dev.ratchet.schema.Attr;
import dev.ratchet.schema.Filter;
import dev.ratchet.state.Row;
import dev.ratchet.state.change.EntryId;
import dev.ratchet.store.Ids;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.BiPredicate;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A search in progress, for one thread at a time. It holds nothing that needs closing. Each entry
 * is current when it is returned, none comes twice, one that matches throughout is not missed, and
 * in a long result parents come before their children.
 */
public final class Cursor {
  private static final int QUICK_CANDIDATES = 64;
  private static final int SELECTIVE = 4096;
  private static final int MAX_SORTED_IDS = 2_000_000;
  private static final int EXAMINED_A_CALL = 256;
  // Estimates: the cursor with its head, and an ID in a set or a batch.
  private static final int OWN_BYTES = 2 << 10;
  private static final int BOXED_ID_BYTES = 64;

  private static final CandidateFilter.Batch NO_BATCH = new CandidateFilter.Batch(List.of(), 0, 0);

  private final EntryFinder lookup;
  private final PublishedState published;
  private final Entry base;
  private final Scope scope;
  private final Filter filter;
  private final Access access;

  /** What the last plan looked up. */
  private Filter planned;

  private FirstCandidates head;
  private @Nullable Supplier<Candidates> choice;
  private BiPredicate<Entry, Attr> wanted = (_, _) -> false;
  private @Nullable Candidates candidates;
  private @Nullable CandidateFilter candidateFilter;
  private CandidateFilter.Batch batch = NO_BATCH;
  private int position;
  private int matchesInBatch;
  private long examined;
  private long planBytes;
  private boolean done;

  /** The USN at which the last match was read. */
  private long matchedUsn;

  /** Whether the last plan might have been better with a higher limit. */
  private boolean limited;

  /** The entries that were tried ahead of their turn: parents, and the head's. */
  private final Set<Long> tried;

  public Cursor(PublishedState published, Entry base, Scope scope, Filter filter, Access access) {
    this.published = published;
    this.base = base;
    this.scope = scope;
    this.filter = filter;
    this.access = access;
    planned = filter;
    lookup = new EntryFinder(published);
    head = scope == Scope.BASE ? FirstCandidates.whole(new long[] {base.id()}) : planQuickly();
    tried = head.isWhole() ? Set.of() : new HashSet<>();
  }

  @SuppressWarnings("ReferenceEquality")
  private FirstCandidates planQuickly() {
    long usn = published.appliedUsn();
    Catalog catalog = published.catalog();
    Planner planner = new Planner(lookup, QUICK_CANDIDATES, true);
    IdStream stream = plan(planner);
    IdStream.Chunk first = stream == null ? null : stream.read(0);
    if (first != null
        && first.last()
        && published.history().unindexedSince(usn, 0, IdStream.END) instanceof long[] unindexed
        && first.ids().length + unindexed.length <= QUICK_CANDIDATES
        && catalog == published.catalog()) {
      return FirstCandidates.whole(
          unindexed.length == 0
              ? first.ids()
              : new Ids().addAll(first.ids()).addAll(unindexed).sorted());
    }
    FirstCandidates byName =
        Walk.head(published, base.id(), scope == Scope.ONE ? QUICK_CANDIDATES : 0);
    return !byName.isWhole() && planner.skipped() instanceof Planner.Span span
        ? FirstCandidates.of(span)
        : byName;
  }

  /** Whether only a few entries have to be read, so that the search can run on a network thread. */
  public boolean quick() {
    return head.isWhole();
  }

  /** Whether at least the next step can: any search may begin with a few candidates. */
  public boolean nextIsQuick() {
    return quick() || (head.hasNext() && examined <= QUICK_CANDIDATES);
  }

  /** Whether the search is of a kind that an index narrows. */
  public boolean indexed() {
    return quick() || Planner.indexed(published, planned, true);
  }

  /** Says which attributes the caller will read, so that other threads can list members ahead. */
  public void expect(BiPredicate<Entry, Attr> attributes) {
    wanted = attributes;
  }

  public boolean done() {
    return done;
  }

  public SearchShape shape() {
    return SearchShape.of(planned, published);
  }

  /** How many entries have been read. */
  public long examined() {
    return examined;
  }

  /**
   * About how much memory the search keeps between calls. A walk keeps some bits for each entry.
   */
  public long heldBytes() {
    long bytes = OWN_BYTES + base.storedBytes() + examined / 2 + batch.rowBytes();
    bytes += (long) BOXED_ID_BYTES * (tried.size() + batch.glances().size());
    return bytes + (quick() ? 0 : planBytes);
  }

  /** The next match. Null means the end if {@link #done}, and otherwise only a pause. */
  public @Nullable Entry next() {
    if (candidates == null && (head.hasNext() || head.extend(published.store()))) {
      return nextOfHead();
    }
    done |= head.isWhole();
    for (int work = 0; work < EXAMINED_A_CALL && !done; work++) {
      if (position == batch.glances().size()) {
        if (!nextBatch()) {
          return null;
        }
        work += EXAMINED_A_CALL / 8;
        continue;
      }
      Entry entry = candidate(batch.glances().get(position));
      if (entry != null
          && !(candidates instanceof Walk)
          && untriedParent(entry, entry.id()) instanceof Entry parent) {
        return parent;
      }
      position++;
      if (entry != null) {
        matchesInBatch++;
        return entry;
      }
    }
    return null;
  }

  private @Nullable Entry nextOfHead() {
    long id = head.peek();
    boolean fresh = head.isWhole() || !tried.contains(id);
    Entry entry = fresh ? again(id) : null;
    if (!head.isWhole()) {
      if (entry != null && untriedParent(entry, EntryId.NONE) instanceof Entry parent) {
        return parent;
      }
      tried.add(id);
    }
    examined += fresh ? 1 : 0;
    head.advance(entry != null);
    return entry;
  }

  /** An entry that {@link #next} gave earlier, as it is now, if it still matches. */
  public @Nullable Entry again(long id) {
    return lookup.atOneMoment(id, () -> matching(lookup.entry(id)));
  }

  /**
   * Gives the last match to {@code reader}, so that all that it reads of it is of one moment at
   * which the entry matched. What it made of another moment is taken back with {@code undo}.
   *
   * @return false if the entry no longer matches
   */
  public boolean read(Entry match, Consumer<Entry> reader, Runnable undo) {
    return lookup.staysAt(matchedUsn, match.id(), () -> reader.accept(match))
        || lookup.atOneMoment(
            match.id(),
            () -> {
              undo.run();
              Entry now = again(match.id());
              if (now != null) {
                reader.accept(now);
              }
              return now != null;
            });
  }

  /** The entry as it is now, if it matches. */
  private @Nullable Entry candidate(CandidateFilter.Glance glance) {
    long id = glance.id();
    boolean fresh = tried.isEmpty() || !tried.contains(id);
    examined += fresh ? 1 : 0;
    long usn = published.appliedUsn();
    Row row = glance.row();
    Entry entry = row == null ? null : lookup.find(tree -> new Tree.Found(row, tree.place(row)));
    // A miss is read again too: an old record may name a parent that has since gone.
    if (id == EntryId.LOST_AND_FOUND || published.history().mayHaveChanged(id, batch.usn())) {
      entry = lookup.entry(id);
    }
    long parent = entry == null ? glance.parent() : entry.parentId();
    boolean admitted = Objects.requireNonNull(candidates).admits(id, parent) && fresh;
    return admitted && entry != null ? matchingSince(usn, entry) : null;
  }

  /** Spares a second read of an entry that was read after {@code usn} was applied. */
  private @Nullable Entry matchingSince(long usn, Entry entry) {
    Entry[] match = {null};
    return lookup.staysAt(usn, entry.id(), () -> match[0] = matching(entry))
        ? match[0]
        : again(entry.id());
  }

  private @Nullable Entry matching(@Nullable Entry entry) {
    if (entry == null || !matches(entry)) {
      return null;
    }
    matchedUsn = lookup.momentUsn();
    return entry;
  }

  private boolean matches(Entry entry) {
    return scope.includes(base.id(), entry.place()) && access.test(entry, filter);
  }

  /** The topmost matching ancestor that is yet to come, when IDs up to {@code passed} have. */
  private @Nullable Entry untriedParent(Entry entry, long passed) {
    while (scope != Scope.ONE) {
      long topmost = EntryId.NONE;
      for (Place at = entry.place().parent(); at.id() != EntryId.NONE; at = at.parent()) {
        topmost = at.id() > passed && !tried.contains(at.id()) ? at.id() : topmost;
      }
      if (topmost == EntryId.NONE) {
        return null;
      }
      tried.add(topmost);
      if (again(topmost) instanceof Entry parent) {
        return parent;
      }
    }
    return null;
  }

  /** False if there is a new head instead. */
  private boolean nextBatch() {
    if (candidates == null || candidateFilter == null) {
      if (choice == null) {
        choice = choose();
        if (head.hasNext()) {
          return false;
        }
      }
      candidates = choice.get();
      candidateFilter =
          new CandidateFilter(published, this::matches, (entry, attr) -> wanted.test(entry, attr));
    }
    candidateFilter.matched(matchesInBatch, position);
    CandidateFilter.Batch next = candidates.next(candidateFilter);
    done = next == null;
    batch = next == null ? NO_BATCH : next;
    position = 0;
    matchesInBatch = 0;
    return true;
  }

  /**
   * Tries the cheap ways to find few candidates, by filter and by scope, before the dear ones. It
   * may find a new head, so what it chooses is made only once that is used up.
   */
  private Supplier<Candidates> choose() {
    boolean indexed = Planner.indexed(published, planned, false);
    Planner planner = new Planner(lookup, SELECTIVE, false);
    IdStream stream = lasting(() -> plan(planner));
    int small = indexed ? SELECTIVE : 0;
    Extents.Question question = new Extents.Question(base.id(), scope != Scope.ONE, small);
    Extents extents = published.tree().extents();
    Extent extent =
        base.id() == EntryId.BASE && scope != Scope.ONE ? Extent.VAST : extents.recall(question);
    if (stream != null && (extent != Extent.VAST || limited)) {
      IdStream.Replay replay = new IdStream.Replay(stream);
      stream = replay;
      if (replay.endsWithin(SELECTIVE)) {
        return () -> new Candidates.Indexed(replay, 0);
      }
    }
    extent = extent != null ? extent : extents.remember(question, walk().extent(small));
    boolean vast = extent == Extent.VAST;
    if (extent == Extent.SMALL || (!vast && !indexed)) {
      return this::walk;
    }
    IdStream cheap = stream;
    if (indexed && base.id() != EntryId.BASE) {
      ImportedScope likely = new ImportedScope(published, base.id());
      if (planner.skipped() instanceof Planner.Span span) {
        head = FirstCandidates.either(likely.firstEntries(), () -> likely.firstOf(span));
      } else if (cheap != null) {
        head = FirstCandidates.partial(likely.firstOf(cheap));
        // A stream only goes forward, and the guess has read far into this one.
        return () -> many(lasting(() -> plan(new Planner(lookup, SELECTIVE, false))), vast);
      }
    }
    return () -> many(cheap, vast);
  }

  /** For a search that neither its cheap terms nor its scope narrow to a few entries. */
  private Candidates many(@Nullable IdStream cheap, boolean vast) {
    if (cheap != null) {
      return limited
          ? new Candidates.Hedged(cheap, () -> lasting(this::planAtLength))
          : new Candidates.Indexed(cheap, 0);
    }
    IdStream stream = lasting(this::planAtLength);
    return stream != null
        ? new Candidates.Indexed(stream, 0)
        : vast ? new Candidates.Scan() : walk();
  }

  private @Nullable IdStream lasting(Supplier<@Nullable IdStream> plan) {
    return LastingPlan.of(published, plan, this::planAtLength);
  }

  private @Nullable IdStream planAtLength() {
    return plan(new Planner(lookup, maxCandidates(published), false));
  }

  /** Where an index lists more entries than these out of order, a search scans instead. */
  public static int maxCandidates(PublishedState published) {
    return Math.clamp(published.entries() / 4, 16 * SELECTIVE, MAX_SORTED_IDS);
  }

  private Walk walk() {
    return new Walk(published, base.id(), scope != Scope.ONE);
  }

  /**
   * LostAndFound is in no index. Learning whether it exists can take a walk over a deleted
   * subtree's names, so it is a candidate only for a search that it would match.
   */
  private @Nullable IdStream plan(Planner planner) {
    IdStream stream =
        lookup.atOneMoment(
            EntryId.NONE,
            () -> {
              planned = access.forIndexes(filter);
              return planner.plan(planned);
            });
    limited = planner.limited();
    planBytes = Math.max(planBytes, planner.heldBytes());
    return stream != null && published.anomalies().anySuspect() && wouldMatchLostAndFound()
        ? new IdStream.Union(
            List.of(stream, new IdStream.Fixed(new long[] {EntryId.LOST_AND_FOUND})))
        : stream;
  }

  private boolean wouldMatchLostAndFound() {
    return (base.id() == EntryId.BASE || base.id() == EntryId.LOST_AND_FOUND)
        && planned.matches(lookup.entry(published.tree().container()));
  }
}
