package dev.ratchet.directory.search;

import dev.ratchet.directory.index.IdSet;
import dev.ratchet.directory.published.PublishedState;
import dev.ratchet.directory.tree.Extents.Extent;
import dev.ratchet.directory.tree.Place;
import dev.ratchet.directory.tree.Tree;
import dev.ratchet.state.change.EntryId;
import dev.ratchet.store.Database;
import dev.ratchet.store.Family;
import dev.ratchet.store.Ids;
import dev.ratchet.store.Keys;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * The base and what is shown below it, by name and parents first. A rename can carry an entry past
 * the walk's position in either direction, so the walk admits each entry once, and ends only when
 * it has met every entry that was renamed meanwhile.
 */
final class Walk extends Candidates.Listed {
  private static final int SAMPLED_NAMES = 256;
  private static final int MAX_PAGE_NAMES = 2048;

  /** Listing one parent costs about as much as asking whether ten entries are parents. */
  private static final int MAX_LISTED_PARENTS = 200;

  private static final int PROBES_BEFORE_LISTING = 1000;

  private final PublishedState published;
  private final Database database;
  private final boolean deep;
  private final long base;
  private final IdSet admitted = new IdSet();
  private final IdSet queued = new IdSet();
  private final Ids parents = new Ids();
  private int nextParent;
  private byte @Nullable [] resume;

  /** Renames up to this USN are accounted for. */
  private long usn;

  private int pageNames = 64;
  private int probes;
  private long @Nullable [] allParents;
  private long[] pageParents = {};

  Walk(PublishedState published, long base, boolean deep) {
    this.published = published;
    this.base = base;
    this.deep = deep;
    database = published.store().database();
    usn = published.appliedUsn();
  }

  /** The base and up to {@code max} names below it, as of one instant. */
  static FirstCandidates head(PublishedState published, long base, int max) {
    if ((base == EntryId.BASE || base == EntryId.LOST_AND_FOUND)
        && published.anomalies().anySuspect()) {
      return FirstCandidates.partial();
    }
    Ids ids = new Ids().add(base);
    return published.tree().names().claims(Keys.number(base), max, ids) == null
        ? FirstCandidates.whole(ids.sorted())
        : max == 0 ? FirstCandidates.partial() : FirstCandidates.partial(ids.toArray());
  }

  @Override
  long @Nullable [] nextIds(int wanted) {
    long[] ids = nextNames();
    return ids == null ? renamed() : ids;
  }

  /** An entry whose parent is yet to come will be offered again after it. */
  @Override
  public boolean admits(long id, long parent) {
    if (id != base && !admitted.contains(parent)) {
      return false;
    } else if (Ids.contains(pageParents, id)) {
      queue(id);
    }
    return admitted.add(id);
  }

  /**
   * Uses the walk up. It reads names alone, and so counts stale ones.
   *
   * @param small the most entries in a small scope, or 0 if that is of no interest
   */
  Extent extent(int small) {
    queue(base);
    if (deep && endsWithin(SAMPLED_NAMES)) {
      return Extent.SMALL;
    }
    long bytes = 0;
    for (long parent : parents.toArray()) {
      bytes += nameBytes(parent, parent + 1);
    }
    if (6 * bytes > nameBytes(0, Long.MAX_VALUE)) {
      return Extent.VAST;
    }
    return small > 0 && endsWithin(small) ? Extent.SMALL : Extent.LARGE;
  }

  private boolean endsWithin(int names) {
    for (int count = 0; count <= names; ) {
      long[] ids = nextNames();
      if (ids == null) {
        return true;
      }
      count += ids.length;
      Arrays.stream(pageParents).forEach(this::queue);
    }
    return false;
  }

  private long nameBytes(long fromParent, long toParent) {
    return database
        .base()
        .bytesBetween(Family.NAMES, Keys.number(fromParent), Keys.number(toParent));
  }

  private void queue(long parent) {
    if (queued.add(parent)) {
      parents.add(parent);
    }
  }

  /** Null once every queued parent is listed. */
  private long @Nullable [] nextNames() {
    if (parents.size() == 0) {
      queue(base);
      return new long[] {base};
    }
    Ids ids = new Ids();
    if (resume == null) {
      if (nextParent == parents.size()) {
        return null;
      }
      long parent = parents.get(nextParent++);
      ids.addAll(published.tree().derivedChildren(parent));
      resume = Keys.number(parent);
    }
    resume = published.tree().names().claims(resume, pageNames, ids);
    pageNames = Math.min(resume == null ? pageNames : 2 * pageNames, MAX_PAGE_NAMES);
    return page(ids.toArray());
  }

  /** The renamed entries that are yet to be met, each after its new ancestors; null for none. */
  private long @Nullable [] renamed() {
    long since = usn;
    usn = published.appliedUsn();
    long[] renamed = published.history().renamedSince(since);
    allParents = null;
    probes = 0;
    if (renamed == null) {
      nextParent = 0;
      return new long[0];
    }
    Ids missed = new Ids();
    // A delete moves the children to LostAndFound without renaming them.
    long[] orphans = base == EntryId.LOST_AND_FOUND ? published.tree().derivedChildren(base) : null;
    for (long id : orphans == null ? renamed : new Ids().addAll(renamed).addAll(orphans).sorted()) {
      if (!admitted.contains(id)
          && admitted.contains(base)
          && published.tree().find(id) instanceof Tree.Found found
          && (deep ? Scope.CHILDREN : Scope.ONE).includes(base, found.place())) {
        addWithAncestors(found.place(), missed);
      }
    }
    return missed.size() == 0 ? null : page(missed.toArray());
  }

  private void addWithAncestors(Place place, Ids ids) {
    if (!admitted.contains(place.id())) {
      addWithAncestors(place.parent(), ids);
      ids.add(place.id());
    }
  }

  /** An entry that gains its first child later gains a new one, or a renamed one. */
  private long[] page(long[] ids) {
    if (deep && ids.length > 0) {
      if (probes < PROBES_BEFORE_LISTING && probes + ids.length >= PROBES_BEFORE_LISTING) {
        allParents = published.tree().names().parents(MAX_LISTED_PARENTS);
      }
      probes += ids.length;
      long[] known = allParents;
      pageParents =
          known == null
              ? database.parentsAmong(ids)
              : Arrays.stream(ids).filter(id -> Ids.contains(known, id)).toArray();
      Arrays.sort(pageParents);
    }
    return ids;
  }
}
