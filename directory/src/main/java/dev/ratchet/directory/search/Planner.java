package dev.ratchet.directory.search;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import dev.ratchet.directory.entry.BoundUrls;
import dev.ratchet.directory.entry.ConflictMarks;
import dev.ratchet.directory.entry.DerivedAttributes;
import dev.ratchet.directory.entry.Entry;
import dev.ratchet.directory.entry.EntryFinder;
import dev.ratchet.directory.entry.Members;
import dev.ratchet.directory.entry.NameSpans;
import dev.ratchet.directory.entry.UidValue;
import dev.ratchet.directory.index.Catalog;
import dev.ratchet.directory.index.GramStream;
import dev.ratchet.directory.index.Grams;
import dev.ratchet.directory.index.IdStream;
import dev.ratchet.directory.index.Index;
import dev.ratchet.directory.index.Intersection;
import dev.ratchet.directory.index.Postings;
import dev.ratchet.directory.index.StrayReferences;
import dev.ratchet.directory.published.PublishedState;
import dev.ratchet.directory.published.SyncFloor;
import dev.ratchet.schema.AttributeType;
import dev.ratchet.schema.Dn;
import dev.ratchet.schema.Filter;
import dev.ratchet.schema.MatchingRule;
import dev.ratchet.schema.Truth;
import dev.ratchet.schema.Types;
import dev.ratchet.state.change.EntryId;
import dev.ratchet.state.change.MemberKind;
import dev.ratchet.store.CachedStore;
import dev.ratchet.store.Database;
import dev.ratchet.store.Family;
import dev.ratchet.store.Ids;
import dev.ratchet.store.Keys;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Turns a filter into candidates that include every match. It keeps no statistics: it reads each
 * term up to a limit, cheapest first, and stops at the first that proves to be selective.
 */
final class Planner {
  /** Checking this many entries costs about as much as reading one more term. */
  private static final int FEW = 8;

  private static final int MAX_QUICK_TERMS = 32;

  // These three bound one plan's memory at about 100 MB, whatever the filter. Past them it scans.
  private static final int MAX_GRAM_STREAMS = 64;
  private static final int MAX_UNITED_STREAMS = 2048;
  private static final int MAX_IDS_HELD = 4_000_000;

  private static final int STREAM_BYTES = 16 << 10;
  private static final int SAMPLED_KEYS = 768;
  private static final int USUAL_KEY_BYTES = 6;

  /** Sizes on disk come in whole blocks, so a sample can seem to take none. */
  private static final int MIN_SAMPLE_BYTES = USUAL_KEY_BYTES * SAMPLED_KEYS;

  /** Up to this limit a range is judged by its size on disk alone. */
  private static final int MAX_UNSAMPLED_LIMIT = 4096;

  private static final int MAX_USN_DIGITS = 18;
  private static final IdStream NOTHING = new IdStream.Fixed(new long[0]);

  private final EntryFinder lookup;
  private final PublishedState published;
  private final CachedStore store;
  private final int limit;
  private final boolean quick;
  private int termsRead;
  private int streams = 1;
  private int gramStreams;
  private int unitedStreams;
  private long idsHeld;
  private boolean limited;
  private @Nullable Span skipped;

  /** The index keys in [from, to), and the IDs in those of them that were read. */
  record Span(byte[] from, byte[] to, long[] firstIds) {}

  /**
   * @param limit the most IDs to read for a term that does not come in ID order
   * @param quick whether to read only a few terms, and none whose cost the limit does not bound
   */
  Planner(EntryFinder lookup, int limit, boolean quick) {
    this.lookup = lookup;
    this.limit = limit;
    this.quick = quick;
    published = lookup.published();
    store = published.store();
  }

  /** Whether indexes can narrow the filter, leaving objectClass aside unless {@code byClass}. */
  static boolean indexed(PublishedState published, Filter filter, boolean byClass) {
    if (filter instanceof Filter.Leaf term && term.attr().view() != null) {
      ViewCandidates where = ViewCandidates.of(term, published);
      return indexed(published, where.derived(), byClass)
          && (!where.stored() || indexedAsStored(published, term, byClass));
    }
    return indexedAsStored(published, filter, byClass);
  }

  private static boolean indexedAsStored(PublishedState published, Filter filter, boolean byClass) {
    return switch (filter) {
      case Filter.Constant constant -> constant.truth() != Truth.TRUE;
      case Filter.And and ->
          and.terms().stream().anyMatch(term -> indexed(published, term, byClass));
      case Filter.Or or -> or.terms().stream().allMatch(term -> indexed(published, term, byClass));
      case Filter.Not _, Filter.Extensible _ -> false;
      case Filter.Leaf leaf when leaf.attr().type().equals(Types.OBJECT_CLASS) ->
          byClass
              && leaf instanceof Filter.Equal equal
              && Postings.covers(Types.OBJECT_CLASS, equal.normalized());
      case Filter.InChain chain ->
          DerivedAttributes.memberKind(chain.attr()) != null
              || chain.attr().equals(Types.MEMBER_OF.attr());
      case Filter.Equal equal
          when DerivedAttributes.memberKind(equal.attr()) != null
              || isAny(
                  equal, Types.MEMBER_OF, Types.ENTRY_UUID, Types.ENTRY_DN, Types.USN_CHANGED) ->
          true;
      case Filter.Range range
          when isAny(range, Types.USN_CHANGED, Types.MODIFY_TIMESTAMP, Types.CREATE_TIMESTAMP) ->
          range.greater();
      case Filter.Substring part when part.initial() == null ->
          Grams.usable(part) && published.catalog().ready(part.attr().type(), true) != null;
      case Filter.Leaf leaf -> published.catalog().ready(leaf.attr().type(), false) != null;
    };
  }

  /** Whether a term was given up for being over the limit. */
  boolean limited() {
    return limited;
  }

  /** About how much memory its plan will keep. A stream keeps a chunk or two of IDs. */
  long heldBytes() {
    return Long.BYTES * idsHeld + (long) STREAM_BYTES * (streams + unitedStreams + 4 * gramStreams);
  }

  /** The first range of values among such terms. */
  @Nullable Span skipped() {
    return skipped;
  }

  private static boolean isAny(Filter.Leaf leaf, AttributeType... types) {
    return List.of(types).contains(leaf.attr().type());
  }

  /** Null if the indexes cannot narrow the filter within this planner's limits. */
  @Nullable IdStream plan(Filter filter) {
    return plan(filter, List.of());
  }

  /** Every term is planned here. {@code siblings} are the terms that a match meets too. */
  private @Nullable IdStream plan(Filter filter, List<Filter> siblings) {
    if (!(filter instanceof Filter.Leaf term) || term.attr().view() == null) {
      return asStored(filter, siblings);
    }
    ViewCandidates where = ViewCandidates.of(term, published);
    IdStream derived = plan(where.derived());
    if (derived == null || !where.stored()) {
      return derived;
    }
    return asStored(term, siblings) instanceof IdStream stored
        ? new IdStream.Union(List.of(derived, stored))
        : null;
  }

  private @Nullable IdStream asStored(Filter filter, List<Filter> siblings) {
    if (idsHeld > MAX_IDS_HELD
        || (quick && filter instanceof Filter.Leaf && ++termsRead > MAX_QUICK_TERMS)) {
      return null;
    }
    return switch (filter) {
      case Filter.Constant constant -> constant.truth() == Truth.TRUE ? null : NOTHING;
      case Filter.And and -> and(and.terms());
      case Filter.Or or -> or(or.terms());
      case Filter.Not _, Filter.Extensible _ -> null;
      // Their index has the stored forms, which are not the shown ones.
      case Filter.Leaf term when isAny(term, Types.MEMBER_END, BoundUrls.ATTR.type()) ->
          between(term.attr().type(), null, null);
      case Filter.Equal equal -> withDerived(equal(equal), equal);
      case Filter.Present present ->
          present.attr().type().equals(Types.OBJECT_CLASS)
              ? null
              : between(present.attr().type(), null, null);
      case Filter.Range range -> range(range, siblings);
      case Filter.Substring part -> withDerived(substring(part), part);
      case Filter.InChain chain -> withStrays(inChain(chain), chain);
    };
  }

  private @Nullable IdStream and(List<Filter> terms) {
    List<IdStream> parts = new ArrayList<>();
    for (int cost = 0; cost <= 2; cost++) {
      for (Filter term : terms) {
        IdStream part = cost(term) == cost ? plan(term, terms) : null;
        if (part != null
            && part.read(0) instanceof IdStream.Chunk first
            && first.last()
            && first.ids().length <= FEW) {
          return part;
        } else if (part != null) {
          streams++;
          parts.add(part);
        }
      }
    }
    return parts.isEmpty() ? null : parts.size() == 1 ? parts.getFirst() : new Intersection(parts);
  }

  /** Equality on a value is one cached read and usually selective; on a class it seldom is. */
  private static int cost(Filter term) {
    return switch (term) {
      case Filter.Equal equal -> equal.attr().type().equals(Types.OBJECT_CLASS) ? 2 : 0;
      case Filter.Or or when !or.terms().isEmpty() -> cost(or.terms().getFirst());
      case Filter.Constant _ -> 0;
      default -> 1;
    };
  }

  private @Nullable IdStream or(List<Filter> terms) {
    List<IdStream> parts = new ArrayList<>();
    Ids known = new Ids();
    for (Filter term : terms) {
      IdStream part = plan(term);
      if (part == null) {
        return null;
      }
      IdStream.Chunk first = part.read(0);
      if (first.last()) {
        known.addAll(first.ids());
        idsHeld += first.ids().length;
      } else if (++unitedStreams > MAX_UNITED_STREAMS) {
        return null;
      } else {
        parts.add(part);
      }
    }
    parts.add(new IdStream.Fixed(known.sorted()));
    return parts.size() == 1 ? parts.getFirst() : new IdStream.Union(parts);
  }

  private @Nullable IdStream equal(Filter.Equal term) {
    AttributeType type = term.attr().type();
    Dn dn = term.dn();
    if (DerivedAttributes.memberKind(term.attr()) instanceof MemberKind kind) {
      Entry target = dn == null ? null : lookup.named(dn);
      IdStream linked =
          target == null
              ? NOTHING
              : new IdStream.Fixed(new Members(lookup).links(target.row(), kind));
      if (!kind.namesEntries()) {
        return new IdStream.Term(store, Keys.memberNameTerm(kind, term.normalized()));
      }
      Entry named = target != null ? target : UidValue.holder(kind, term.normalized(), lookup);
      return published.anyDanglingName()
          ? withTexts(linked, ids -> spans(term, named).collect(kind, ids, limit))
          : linked;
    } else if (type.equals(Types.MEMBER_OF)) {
      return dn != null && lookup.named(dn) instanceof Entry group
          ? new Members(lookup).candidates(group.id())
          : NOTHING;
    } else if (type.equals(Types.ENTRY_DN)) {
      return only(dn == null ? null : lookup.entry(dn));
    } else if (type.equals(Types.ENTRY_UUID)) {
      return only(
          lookup.find(
              tree -> tree.find(UUID.fromString(new String(term.normalized(), ISO_8859_1)))));
    } else if (type.equals(Types.USN_CHANGED)) {
      return sinceUsn(term.normalized());
    }
    Index index = published.catalog().ready(type, false);
    if (index == null || !Postings.covers(type, term.normalized())) {
      return null;
    } else if (!Catalog.followsNames(type)) {
      return new IdStream.Term(store, Keys.term(index.number(), term.normalized()));
    }
    Entry target = dn == null ? null : lookup.named(dn);
    return withTexts(
        target == null
            ? NOTHING
            : new IdStream.Term(store, NameSpans.boundTerm(index, target.id())),
        ids -> spans(term, target).collect(index, ids, limit));
  }

  private NameSpans spans(Filter.Equal term, @Nullable Entry target) {
    return NameSpans.of(store, term.normalized(), target);
  }

  /** {@code collect} adds those that hold a name as text, and says if they are within the limit. */
  private @Nullable IdStream withTexts(IdStream bound, Predicate<Ids> collect) {
    Ids ids = new Ids();
    IdStream texts = held(collect.test(ids) ? ids.sorted() : null);
    return texts == null ? null : new IdStream.Union(List.of(bound, texts));
  }

  /** {@code ids} is null if they are over the limit. */
  private @Nullable IdStream held(long @Nullable [] ids) {
    if (ids == null) {
      limited = true;
      return null;
    }
    idsHeld += ids.length;
    return new IdStream.Fixed(ids);
  }

  private static IdStream only(@Nullable Entry entry) {
    return entry == null ? NOTHING : new IdStream.Fixed(new long[] {entry.id()});
  }

  /**
   * Reads only between the bounds if another term closes the range of a single value. An entry that
   * has several all the same may meet each bound with another.
   */
  private @Nullable IdStream range(Filter.Range range, List<Filter> siblings) {
    AttributeType type = range.attr().type();
    byte[] several = published.catalog().termOfSeveral(type);
    for (Filter sibling : siblings) {
      if (several != null
          && sibling instanceof Filter.Range other
          && other.attr().equals(range.attr())
          && other.greater() != range.greater()) {
        IdStream within =
            range.greater()
                ? withDerived(between(type, range.normalized(), other.normalized()), range)
                : null;
        return within == null
            ? null
            : new IdStream.Union(List.of(within, new IdStream.Term(store, several)));
      }
    }
    return range(range);
  }

  private @Nullable IdStream range(Filter.Range range) {
    if (isAny(range, Types.USN_CHANGED)) {
      return range.greater() ? sinceUsn(range.normalized()) : null;
    } else if (isAny(range, Types.MODIFY_TIMESTAMP, Types.CREATE_TIMESTAMP)) {
      return range.greater() ? sinceTime(range) : null;
    }
    return range.greater()
        ? withDerived(between(range.attr().type(), range.normalized(), null), range)
        : withStrays(between(range.attr().type(), null, range.normalized()), range);
  }

  /** An integer's normal form is a byte above 0x80 if it is not negative, then its digits. */
  private @Nullable IdStream sinceUsn(byte[] integer) {
    int digits = (integer[0] & 0xFF) - 0x80;
    long usn =
        digits <= 0 || digits > MAX_USN_DIGITS
            ? 0
            : Long.parseLong(new String(integer, 1, digits, ISO_8859_1));
    SyncFloor floor = published.syncFloor();
    long first = floor.journalUsn(usn);
    // No index lists all groups.
    return usn == 0 || first <= floor.groupsUsn()
        ? null
        : withOrphans(since(Keys.USN_INDEX, first), first <= floor.orphansUsn());
  }

  private @Nullable IdStream withOrphans(@Nullable IdStream changed, boolean areDated) {
    return changed == null || !areDated
        ? changed
        : new IdStream.Union(
            List.of(
                changed,
                new IdStream.Fixed(published.tree().derivedChildren(EntryId.LOST_AND_FOUND))));
  }

  private @Nullable IdStream sinceTime(Filter.Range range) {
    long seconds = DerivedAttributes.seconds(range.normalized());
    SyncFloor floor = published.syncFloor();
    boolean modified = isAny(range, Types.MODIFY_TIMESTAMP);
    boolean seeded = modified && seconds <= floor.seededSeconds();
    if (modified && floor.groupsUsn() > 0 && (seeded || seconds <= floor.groupsSeconds())) {
      return null;
    }
    IdStream arrived =
        withOrphans(
            since(Keys.ARRIVAL_INDEX, seconds), seeded || seconds <= floor.orphansSeconds());
    if (arrived == null || !seeded) {
      return arrived;
    }
    IdStream copied = since(Keys.USN_INDEX, 1);
    return copied == null ? null : new IdStream.Union(List.of(arrived, copied));
  }

  private @Nullable IdStream since(int index, long bound) {
    Ids ids = new Ids();
    byte[] from = Keys.prefix(index, Keys.number(bound));
    byte[] to = Keys.index(index + 1);
    boolean fits =
        !quick
            && (limit <= MAX_UNSAMPLED_LIMIT || mayFit(from, to))
            && (index == Keys.USN_INDEX
                ? published.changedSince(bound, ids, limit)
                : published.arrivedSince(bound, ids, limit));
    return held(fits ? ids.sorted() : null);
  }

  private @Nullable IdStream between(
      AttributeType type, byte @Nullable [] low, byte @Nullable [] high) {
    Index index = published.catalog().ready(type, false);
    if (index == null) {
      return null;
    }
    // Octet strings may hold the zero that ends a term, which upsets their order near a bound.
    boolean bounded = high != null && type.rule() != MatchingRule.OCTET_STRING;
    return collect(
        low == null ? Keys.index(index.number()) : Keys.prefix(index.number(), low),
        high != null && bounded
            ? Keys.after(Keys.term(index.number(), high))
            : Keys.index(index.number() + 1));
  }

  private @Nullable IdStream substring(Filter.Substring term) {
    Index values = published.catalog().ready(term.attr().type(), false);
    byte[] initial = term.initial();
    IdStream byPrefix = null;
    if (values != null && initial != null) {
      byte[] prefix = Keys.prefix(values.number(), initial);
      byPrefix = collect(prefix, Keys.after(prefix));
    }
    Index grams = published.catalog().ready(term.attr().type(), true);
    if (byPrefix != null
        || (quick && gramStreams > 0)
        || grams == null
        || !Grams.usable(term)
        || (term.any().isEmpty() && term.last() == null)) {
      return byPrefix;
    }
    if (++gramStreams > MAX_GRAM_STREAMS) {
      return null;
    }
    // These come first, because values pass from there to the lists.
    Ids recent =
        store
            .database()
            .above(levels -> levels.waitingForPieces(grams.number(), term::testPrepared));
    GramStream listed = new GramStream(store, published.catalog(), grams, term, quick);
    if (quick && !listed.mayEndAtOnce(published.entries())) {
      return null;
    }
    return new IdStream.Union(List.of(new IdStream.Fixed(recent.sorted()), listed));
  }

  private @Nullable IdStream inChain(Filter.InChain term) {
    Entry other = quick ? null : lookup.named(term.dn());
    if (other == null) {
      return quick ? null : equal(Filter.Equal.of(term.attr(), term.dn()));
    } else if (DerivedAttributes.memberKind(term.attr()) != null) {
      return new IdStream.Fixed(other.nestedGroups());
    }
    long[] ids =
        term.attr().equals(Types.MEMBER_OF.attr())
            ? new Members(lookup).nestedCandidates(other.id(), limit)
            : null;
    return held(ids);
  }

  private @Nullable IdStream collect(byte[] from, byte[] to) {
    Ids ids = new Ids();
    boolean fits = (quick || mayFit(from, to)) && store.collect(from, to, ids, limit);
    skipped = fits || skipped != null ? skipped : new Span(from, to, ids.toArray());
    return held(fits ? ids.sorted() : null);
  }

  private boolean mayFit(byte[] from, byte[] to) {
    long bytes = store.database().base().bytesBetween(Family.INDEX, from, to);
    return bytes <= (long) USUAL_KEY_BYTES * limit
        || (limit > MAX_UNSAMPLED_LIMIT && estimateKeys(from, to, bytes) < 2L * limit);
  }

  /** By the share of the range's bytes that its first keys take. */
  private long estimateKeys(byte[] from, byte[] to, long bytes) {
    Database database = store.database();
    int[] left = {SAMPLED_KEYS};
    byte[][] reached = {to};
    database.scan(
        Family.INDEX,
        from,
        to,
        at -> {
          if (--left[0] == 0) {
            reached[0] = at.key();
          }
          return left[0] > 0;
        });
    long sample =
        Math.max(MIN_SAMPLE_BYTES, database.base().bytesBetween(Family.INDEX, from, reached[0]));
    return SAMPLED_KEYS * bytes / sample;
  }

  private @Nullable IdStream withDerived(@Nullable IdStream found, Filter.Leaf term) {
    return withStrays(withMarked(found, term), term);
  }

  /** Adds the entries with stray references, or with members that have options. */
  private @Nullable IdStream withStrays(@Nullable IdStream found, Filter.Leaf term) {
    if (found != null
        && DerivedAttributes.memberKind(term.attr()) != null
        && published.catalog().termOfSeveral(term.attr().type()) instanceof byte[] withOptions
        && store.termHead(withOptions).length > 0) {
      return new IdStream.Union(List.of(found, new IdStream.Term(store, withOptions)));
    } else if (found != null) {
      for (byte[] strays : StrayReferences.terms(store, term.attr().type())) {
        found = new IdStream.Union(List.of(found, new IdStream.Term(store, strays)));
      }
    }
    return found;
  }

  /** Marked values are derived and so in no index; a term that may seek one gets them all. */
  private @Nullable IdStream withMarked(@Nullable IdStream found, Filter.Leaf term) {
    long[] losers =
        found != null && ConflictMarks.mayMatch(term) ? published.tree().conflicted() : null;
    return found == null || losers == null || losers.length == 0
        ? found
        : new IdStream.Union(List.of(found, new IdStream.Fixed(losers)));
  }
}
