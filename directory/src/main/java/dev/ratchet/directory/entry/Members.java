package dev.ratchet.directory.entry;

import dev.ratchet.directory.index.IdStream;
import dev.ratchet.directory.published.MemberList;
import dev.ratchet.directory.published.MemberLists;
import dev.ratchet.directory.published.PublishedState;
import dev.ratchet.model.Stamp;
import dev.ratchet.schema.Attr;
import dev.ratchet.schema.Dn;
import dev.ratchet.state.EntryState;
import dev.ratchet.state.MemberLink;
import dev.ratchet.state.Row;
import dev.ratchet.state.change.Edit;
import dev.ratchet.state.change.EntryId;
import dev.ratchet.state.change.MemberKind;
import dev.ratchet.store.CachedStore;
import dev.ratchet.store.Database;
import dev.ratchet.store.Family;
import dev.ratchet.store.Ids;
import dev.ratchet.store.Keys;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.LongFunction;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Group membership in both directions. A value is a link in the member's record or, if it named no
 * entry when it was written, a name that stands for the first entry to hold it: see {@link
 * NameResolver}.
 */
public final class Members {
  private static final int FEW_GROUPS = 8;
  private static final int QUICK_COPY_BYTES = 256 << 10;

  private final EntryFinder lookup;
  private final CachedStore store;
  private final StoredTexts texts;
  private final OverruledMembers overruled;
  private final ShownEnds ends;

  public Members(EntryFinder lookup) {
    this.lookup = lookup;
    store = lookup.published().store();
    texts = new StoredTexts(lookup);
    ends = new ShownEnds(lookup);
    overruled = new OverruledMembers(lookup, new NameResolver(lookup));
  }

  /** The entries that a group holds by reference, with their names. */
  public static MemberList linked(PublishedState published, Entry group, MemberKind kind) {
    return new Members(new EntryFinder(published)).linked(group.id(), kind);
  }

  private MemberList linked(long group, MemberKind kind) {
    long usn = lookup.published().appliedUsn();
    MemberList all = lookup.published().memberLists().linked(group, kind);
    long[] unlinked = lookup.namesFor(group, () -> overruled.links(group, kind, all.ids(), usn));
    return all.without(unlinked, kind.attribute()).without(ends.ended(group), kind.attribute());
  }

  /** Visits the group's live values that are kept as names. */
  public static void named(
      PublishedState published, Entry group, MemberKind kind, Predicate<MemberText> visitor) {
    Members members = new Members(new EntryFinder(published));
    long[] ended = members.ends.ended(group.id());
    members.texts.shown(
        group.id(), kind, text -> Ids.contains(ended, text.holder()) || visitor.test(text));
  }

  /** The entries that the group keeps as names, including those that an undelete would show. */
  public static List<Long> namedEvenIfDeleted(
      PublishedState published, Entry group, MemberKind kind) {
    NameResolver resolver = new NameResolver(new EntryFinder(published));
    return textsEvenIfDeleted(published, group.id(), kind).stream()
        .map(text -> resolver.idOf(UidValue.nameIn(kind, text)))
        .toList();
  }

  /** The stored forms of those names. */
  public static List<byte[]> textsEvenIfDeleted(
      PublishedState published, long group, MemberKind kind) {
    return new StoredTexts(new EntryFinder(published)).values(group, kind);
  }

  /** The stored forms of the live values that the group keeps as names within those spans. */
  public static List<byte[]> textsWithin(
      PublishedState published, long group, MemberKind kind, NameSpans spans) {
    return new Members(new EntryFinder(published))
        .textsIn(group, kind, spans, _ -> true).stream().map(Edit.MemberName::value).toList();
  }

  /** Up to {@code max} live values, as the edits that would add them. */
  List<Edit> list(long group, MemberKind kind, int max) {
    return lookup.atOneMoment(group, () -> listOnce(group, kind, max));
  }

  private List<Edit> listOnce(long group, MemberKind kind, int max) {
    lookup.readBeyondRecord();
    List<Edit> values = new ArrayList<>();
    linked(
        group,
        kind,
        row -> values.add(new Edit.Member(kind, row.id(), true)) && values.size() < max);
    if (values.size() < max) {
      texts.shown(group, kind, text -> values.add(text.value()) && values.size() < max);
    }
    return values;
  }

  /** Counts stale keys and removed values too, since a listing has to pass them. */
  boolean atMost(Row group, int max) {
    int[] left = {max};
    for (MemberKind kind : MemberKind.values()) {
      if (group.hasMembers(kind) && (kind.namesEntries() || !uidsAtHand(group))) {
        int linked =
            kind.namesEntries() ? store.termHead(Keys.membersTerm(group.id(), kind)).length : 0;
        left[0] -=
            linked < CachedStore.TERM_HEAD_IDS || linked > max
                ? linked
                : store.postings(Keys.membersTerm(group.id(), kind), 0, max + 1).length;
        StoredTexts.scan(lookup, group.id(), kind, Database.NONE, null, (_, _) -> --left[0] >= 0);
      }
    }
    return left[0] >= 0;
  }

  private boolean uidsAtHand(Row group) {
    return lookup.published().memberLists().keptUids(group.id()) instanceof MemberList kept
        && kept.ber().length <= QUICK_COPY_BYTES;
  }

  /** Null if the group has no such values. */
  @Nullable Attribute attribute(Row group, MemberKind kind) {
    return group.hasMembers(kind)
        ? lookup.atOneMoment(group.id(), () -> attributeOnce(group, kind))
        : null;
  }

  private @Nullable Attribute attributeOnce(Row group, MemberKind kind) {
    lookup.readBeyondRecord();
    Attr attr = DerivedAttributes.attr(kind);
    MemberLists lists = lookup.published().memberLists();
    if (!kind.namesEntries()) {
      return attribute(attr, lists.uids(group.id(), () -> namedValues(group.id(), kind)));
    }
    MemberList linked = linked(group.id(), kind);
    List<byte[]> named = namedValues(group.id(), kind);
    return attribute(attr, named.isEmpty() ? linked : linked.and(named, attr.name()));
  }

  private static @Nullable Attribute attribute(Attr attr, MemberList list) {
    return list.size() == 0 ? null : new Attribute(attr, list.ber(), 0, list.ber().length);
  }

  /** Leaves out a name whose holder is a member by reference too, or by another text. */
  List<byte[]> namedValues(long group, MemberKind kind) {
    TextListing listing = lookup.listing(group, kind);
    return lookup.namesFor(
        group,
        () -> kind.namesEntries() ? withoutEnded(listing.values(), group) : listing.values());
  }

  private List<byte[]> withoutEnded(List<byte[]> names, long group) {
    Set<Dn> ended = new HashSet<>();
    for (long id : names.isEmpty() ? new long[0] : ends.ended(group)) {
      if (lookup.entry(id) instanceof Entry member) {
        ended.add(member.dn());
      }
    }
    return ended.isEmpty()
        ? names
        : names.stream().filter(name -> !ended.contains(Dn.parseOrNull(name))).toList();
  }

  /** Visits the live entries that the group holds by reference. */
  void linked(long group, MemberKind kind, Predicate<Row> visitor) {
    IdStream targets =
        kind.namesEntries()
            ? new IdStream.Term(store, Keys.membersTerm(group, kind))
            : new IdStream.Fixed(new long[0]);
    for (long from = 0; from != IdStream.END; ) {
      IdStream.Chunk chunk = targets.read(from);
      for (long id : chunk.ids()) {
        if (overruled.isLinked(id, group, kind)
            && store.row(id) instanceof Row row
            && !visitor.test(row)) {
          return;
        }
      }
      from = chunk.end();
    }
  }

  /** The highest stamp that an edit of a member's link must beat. */
  Stamp lastWord(long group, MemberKind kind, Entry member) {
    return higher(
        member.state().link(group, kind) instanceof MemberLink link
            ? link.stamp()
            : EntryState.IMPORTED,
        overruled.lastRemoval(group, kind, MemberTexts.key(member.dn()), member));
  }

  /** The same for the text with that key. */
  Stamp lastWord(long group, MemberKind kind, byte[] key) {
    // A value with a UID may have been removed under any RDN that its entry has had.
    Entry holder =
        UidValue.of(kind, key) instanceof UidValue parts
            ? lookup.entry(new NameResolver(lookup).idOf(parts.name()))
            : null;
    return higher(
        texts.get(group, kind, key) instanceof MemberText own ? own.stamp() : EntryState.IMPORTED,
        overruled.lastRemoval(group, kind, key, holder));
  }

  private static Stamp higher(Stamp one, Stamp other) {
    return one.beats(other) ? one : other;
  }

  boolean hasName(long group, MemberKind kind, byte[] key) {
    return texts.get(group, kind, key) instanceof MemberText text && text.present();
  }

  /** The texts that are shown as a value, which is the name of {@code holder} if it has one. */
  List<Edit.MemberName> shownAs(
      long group, MemberKind kind, byte[] normalized, @Nullable Entry holder) {
    if (!kind.namesEntries()) {
      return texts.get(group, kind, normalized) instanceof MemberText text && text.present()
          ? List.of(text.value())
          : List.of();
    }
    if (!lookup.published().anyDanglingName()) {
      return List.of();
    }
    return textsIn(
        group,
        kind,
        NameSpans.of(
            store, normalized, holder != null ? holder : UidValue.holder(kind, normalized, lookup)),
        text ->
            holder == null
                ? Arrays.equals(text.shownKey(), normalized)
                : text.holder() == holder.id());
  }

  private List<Edit.MemberName> textsIn(
      long group, MemberKind kind, NameSpans spans, Predicate<MemberText> wanted) {
    Map<byte[], Edit.MemberName> found = new TreeMap<>(Arrays::compareUnsigned);
    spans.visit(
        UnaryOperator.identity(),
        (from, to) -> {
          texts.shown(
              group,
              kind,
              from,
              to,
              text -> {
                if (wanted.test(text)) {
                  found.put(text.value().key(), text.value());
                }
                return true;
              });
          return true;
        });
    return List.copyOf(found.values());
  }

  /** Candidates for the group's direct members. */
  public IdStream candidates(long group) {
    List<IdStream> parts = new ArrayList<>();
    Ids holders = new Ids();
    Row row = store.row(group);
    for (MemberKind kind : List.of(MemberKind.MEMBER, MemberKind.UNIQUE_MEMBER)) {
      if (row != null && row.hasMembers(kind)) {
        parts.add(new IdStream.Term(store, Keys.membersTerm(group, kind)));
        texts.shown(
            group,
            kind,
            text -> {
              if (text.member() != EntryId.NONE) {
                holders.add(text.member());
              }
              return true;
            });
      }
    }
    parts.add(new IdStream.Fixed(holders.sorted()));
    return new IdStream.Union(parts);
  }

  /**
   * Candidates for the members at any depth, or null if they are more than {@code max}. Whoever
   * joins one of the groups while they are read is a candidate too, with its own members.
   */
  public long @Nullable [] nestedCandidates(long group, int max) {
    PublishedState published = lookup.published();
    Ids found = new Ids().add(group);
    Deque<Long> unread = new ArrayDeque<>(List.of(group));
    Set<Long> met = new HashSet<>(unread);
    long since = published.appliedUsn();
    while (!unread.isEmpty()) {
      if (!addMembers(candidates(unread.remove()), found, max, met, unread)) {
        return null;
      } else if (unread.isEmpty()) {
        long[] late = published.history().regroupedSince(since, met);
        if (late == null) {
          return null;
        }
        found.addAll(late);
        Arrays.stream(late).filter(id -> isGroup(id) && met.add(id)).forEach(unread::add);
      }
    }
    return found.sorted();
  }

  /** Candidates for the groups with stored members that a group holds at any depth, and itself. */
  public Set<Long> nestedGroups(long group) {
    Deque<Long> unread = new ArrayDeque<>(List.of(group));
    Set<Long> met = new HashSet<>(unread);
    while (unread.poll() instanceof Long next) {
      var _ = addMembers(candidates(next), new Ids(), Integer.MAX_VALUE, met, unread);
    }
    return met;
  }

  private boolean isGroup(long id) {
    return store.row(id) instanceof Row row && row.isGroup();
  }

  /** Says whether {@code found} has stayed within {@code max}. */
  private boolean addMembers(
      IdStream members, Ids found, int max, Set<Long> met, Deque<Long> unread) {
    long nextGroup = EntryId.NONE;
    for (long from = 0; from != IdStream.END; ) {
      IdStream.Chunk chunk = members.read(from);
      if (found.addAll(chunk.ids()).size() > max) {
        return false;
      }
      for (long id : chunk.ids()) {
        nextGroup = nextGroup < id ? firstGroupFrom(id) : nextGroup;
        if (nextGroup == id && met.add(id)) {
          unread.add(id);
        }
      }
      from = chunk.end();
    }
    return true;
  }

  /** The least ID from this one on that may have members. One seek passes any number of people. */
  private long firstGroupFrom(long id) {
    long[] first = {IdStream.END, IdStream.END};
    Database database = store.database();
    database.scan(
        Family.INDEX,
        Keys.prefix(Keys.MEMBERS_INDEX, Keys.number(id)),
        Keys.index(Keys.MEMBERS_INDEX + 1),
        at -> {
          first[0] = Keys.numberAt(at.key(), Keys.INDEX_NUMBER_BYTES);
          return false;
        });
    if (lookup.published().anyDanglingName()) {
      database.scan(
          Family.NAMES,
          Keys.namedMembers(id),
          Keys.namedMembers(IdStream.END),
          at -> {
            first[1] = Keys.numberAt(at.key(), 0) & Long.MAX_VALUE;
            return false;
          });
    }
    return Math.min(first[0], first[1]);
  }

  /**
   * The groups that hold an entry by reference. Deleting a group leaves its members' records alone,
   * so a long list is sampled, and one with a deleted group in it is handed to upkeep.
   */
  public long[] links(Row member, @Nullable MemberKind kind) {
    long[] groups = member.groups(kind);
    if (groups.length > FEW_GROUPS
        && store.row(groups[ThreadLocalRandom.current().nextInt(groups.length)]) == null) {
      store.longRecords().add(member.id());
    }
    return groups;
  }

  /** The groups that hold an entry directly, in order. Some may have been deleted. */
  long[] groupsOf(Entry member) {
    return ends.lasting(storedGroupsOf(member), member);
  }

  private long[] storedGroupsOf(Entry member) {
    long[] linked = links(member.row(), null);
    if (!lookup.published().anyDanglingName()) {
      return linked;
    }
    lookup.readBeyondRecord();
    Ids groups = new Ids();
    byte[] key = MemberTexts.key(member.dn());
    NameSpans spans = NameSpans.of(store, key, member);
    for (MemberKind kind : List.of(MemberKind.MEMBER, MemberKind.UNIQUE_MEMBER)) {
      groups.addAll(overruled.groupsOf(member, kind));
      Ids candidates = new Ids();
      var _ = spans.collect(kind, candidates, Integer.MAX_VALUE);
      for (long group : candidates.sorted()) {
        if (!textsIn(group, kind, spans, text -> text.member() == member.id()).isEmpty()) {
          groups.add(group);
        }
      }
    }
    return groups.sorted();
  }

  /** The live groups that can be reached from {@code direct}, in order. */
  long[] closure(long[] direct) {
    return closure(direct, id -> lookup.entry(id) instanceof Entry group ? groupsOf(group) : null);
  }

  /** {@code next} gives null for an entry that is not live. */
  static long[] closure(long[] start, LongFunction<long @Nullable []> next) {
    Ids pending = new Ids().addAll(start);
    Set<Long> seen = new HashSet<>();
    Ids live = new Ids();
    for (int i = 0; i < pending.size(); i++) {
      long[] further = seen.add(pending.get(i)) ? next.apply(pending.get(i)) : null;
      if (further != null) {
        live.add(pending.get(i));
        pending.addAll(further);
      }
    }
    return live.sorted();
  }
}
