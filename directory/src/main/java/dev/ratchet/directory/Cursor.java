package dev.ratchet.directory;

import dev.ratchet.directory.apply.Shown;
import dev.ratchet.directory.change.EntryId;
import dev.ratchet.directory.index.IdStream;
import dev.ratchet.directory.state.Row;
import dev.ratchet.directory.state.StateCodec;
import dev.ratchet.directory.tree.Place;
import dev.ratchet.schema.Filter;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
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
  private static final Candidates.Page NO_PAGE = new Candidates.Page(new long[0]);

  private final Lookup lookup;
  private final Shown shown;
  private final Entry base;
  private final Scope scope;
  private final Filter filter;
  private final Access access;
  private final boolean quick;
  private @Nullable Candidates candidates;
  private Candidates.Page page = NO_PAGE;
  private int position;
  private long examined;
  private boolean done;

  /** Parents that were tried ahead of their turn. */
  private @Nullable Set<Long> early;

  Cursor(Shown shown, Entry base, Scope scope, Filter filter, Access access) {
    this.shown = shown;
    this.base = base;
    this.scope = scope;
    this.filter = filter;
    this.access = access;
    lookup = new Lookup(shown);
    IdStream stream =
        scope == Scope.BASE
            ? new IdStream.Fixed(new long[] {base.id()})
            : plan(QUICK_CANDIDATES, true);
    IdStream.Chunk first = stream == null ? null : stream.read(0);
    quick = first != null && first.last() && first.ids().length <= QUICK_CANDIDATES;
    if (first != null && quick) {
      page = new Candidates.Page(first.ids());
    }
  }

  /** Whether only a few entries have to be read, so that the search can run on a network thread. */
  public boolean quick() {
    return quick;
  }

  /** Whether the search is of a kind that an index narrows. */
  public boolean indexed() {
    return quick || Planner.indexed(shown, filter, true);
  }

  public boolean done() {
    return done;
  }

  /** How many entries have been read. */
  public long examined() {
    return examined;
  }

  /** The next match. Null means the end if {@link #done}, and otherwise only a pause. */
  public @Nullable Entry next() {
    for (int work = 0; work < EXAMINED_A_CALL && !done; work++) {
      if (position == page.ids().length) {
        turnPage();
        work += EXAMINED_A_CALL / 8;
        continue;
      }
      Entry entry = candidate();
      Entry parent = entry == null || early == null ? null : untriedParent(entry, early);
      if (parent != null) {
        return parent;
      }
      position++;
      if (entry != null) {
        return entry;
      }
    }
    return null;
  }

  /** An entry that {@link #next} gave earlier, as it is now, if it still matches. */
  public @Nullable Entry again(long id) {
    return matching(lookup.entry(id));
  }

  /** The entry at the current position, if it matches. */
  private @Nullable Entry candidate() {
    long id = page.ids()[position];
    examined++;
    if (early != null && !early.isEmpty() && early.contains(id)) {
      return null;
    } else if (page.records().isEmpty()) {
      Entry entry = lookup.entry(id);
      return entry != null && candidates instanceof Walk walk && !walk.admits(entry)
          ? null
          : matching(entry);
    }
    Row row = Row.live(id, StateCodec.fold(page.records().get(position)));
    Entry entry = row == null ? null : matching(lookup.entry(row));
    // A miss is read again too: an old record may name a parent that has since gone.
    return shown.mayHaveChanged(id, page.usn()) ? matching(lookup.entry(id)) : entry;
  }

  private @Nullable Entry matching(@Nullable Entry entry) {
    return entry != null && scope.includes(base.id(), entry.place()) && access.test(entry, filter)
        ? entry
        : null;
  }

  /** The topmost matching ancestor that ID order would give only after this entry. */
  private @Nullable Entry untriedParent(Entry entry, Set<Long> tried) {
    while (true) {
      long topmost = EntryId.NONE;
      for (Place at = entry.place().parent(); at.id() != EntryId.NONE; at = at.parent()) {
        topmost = at.id() > entry.id() && !tried.contains(at.id()) ? at.id() : topmost;
      }
      if (topmost == EntryId.NONE) {
        return null;
      }
      tried.add(topmost);
      if (matching(lookup.entry(topmost)) instanceof Entry parent) {
        return parent;
      }
    }
  }

  private void turnPage() {
    if (candidates == null && !quick) {
      candidates = choose();
      early = candidates instanceof Walk || scope == Scope.ONE ? null : new HashSet<>();
    }
    Candidates.Page next = candidates == null ? null : candidates.next();
    done = next == null;
    page = next == null ? NO_PAGE : next;
    position = 0;
  }

  /** Tries the cheap ways to find few candidates, by filter and by scope, before the dear ones. */
  private Candidates choose() {
    IdStream stream = plan(SELECTIVE, false);
    long[] few = stream == null ? null : stream.all(SELECTIVE);
    if (few != null) {
      return new Candidates.Indexed(new IdStream.Fixed(few));
    }
    boolean vast = base.id() == EntryId.BASE && scope != Scope.ONE;
    if (!vast) {
      Walk.Extent extent = walk().extent();
      if (extent == Walk.Extent.SMALL) {
        return walk();
      }
      vast = extent == Walk.Extent.VAST;
    }
    if (!vast && !Planner.indexed(shown, filter, false)) {
      return walk();
    }
    stream = plan(Math.clamp(shown.entries() / 4, 16 * SELECTIVE, MAX_SORTED_IDS), false);
    return stream != null
        ? new Candidates.Indexed(stream)
        : vast ? new Candidates.Scan(shown) : walk();
  }

  private Walk walk() {
    return new Walk(shown, base.id(), scope != Scope.ONE);
  }

  /**
   * LostAndFound is in no index. Learning whether it exists can take a walk over a deleted
   * subtree's names, so it is a candidate only for a search that it would match.
   */
  private @Nullable IdStream plan(int limit, boolean quickly) {
    IdStream stream = new Planner(lookup, limit, quickly).plan(filter);
    return stream != null && shown.anomalies().anySuspect() && wouldMatchLostAndFound()
        ? new IdStream.Union(
            List.of(stream, new IdStream.Fixed(new long[] {EntryId.LOST_AND_FOUND})))
        : stream;
  }

  private boolean wouldMatchLostAndFound() {
    return (base.id() == EntryId.BASE || base.id() == EntryId.LOST_AND_FOUND)
        && filter.matches(lookup.entry(shown.tree().container()));
  }
}
