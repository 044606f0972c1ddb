package dev.ratchet.directory.entry;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.ratchet.directory.index.Catalog;
import dev.ratchet.directory.published.Dependence;
import dev.ratchet.directory.published.StoreHistory;
import dev.ratchet.directory.published.SyncFloor;
import dev.ratchet.directory.tree.FormerNames;
import dev.ratchet.directory.tree.Place;
import dev.ratchet.directory.tree.Tree;
import dev.ratchet.model.Stamp;
import dev.ratchet.schema.Attr;
import dev.ratchet.schema.BinaryIds;
import dev.ratchet.schema.Dn;
import dev.ratchet.schema.Filter;
import dev.ratchet.schema.FilterTarget;
import dev.ratchet.schema.Schema;
import dev.ratchet.schema.Types;
import dev.ratchet.schema.ValueTest;
import dev.ratchet.state.AttributeState;
import dev.ratchet.state.EntryState;
import dev.ratchet.state.Row;
import dev.ratchet.state.StateCodec;
import dev.ratchet.state.change.Edit;
import dev.ratchet.state.change.EntryId;
import dev.ratchet.state.change.MemberKind;
import dev.ratchet.state.change.Name;
import dev.ratchet.state.change.Op;
import dev.ratchet.store.Ids;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.UUID;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * A live entry as it was when it was read, for one thread at a time. What involves other entries,
 * such as members and children, is read when it is asked for.
 */
public final class Entry implements FilterTarget {
  private static final List<MemberKind> MEMBER_KINDS = List.of(MemberKind.values());

  private final EntryFinder lookup;
  private final Row row;
  private final Place place;
  private final SyncFloor floor;
  private @Nullable StoredAttributes stored;
  private @Nullable Map<Attr, List<byte[]>> pinned;
  private long @Nullable [] groups;
  private long @Nullable [] nestedGroups;
  private long @Nullable [] links;
  private @Nullable MemberKind linksKind;

  public Entry(EntryFinder lookup, Row row, Place place) {
    this.lookup = lookup;
    this.row = row;
    this.place = place;
    floor = lookup.published().syncFloor();
  }

  public long id() {
    return row.id();
  }

  public UUID uuid() {
    return row.uuid();
  }

  @Override
  public Dn dn() {
    return place.dn();
  }

  /** The shown DN in UTF-8. */
  public byte[] dnBytes() {
    return place.dnBytes();
  }

  /** The parent that it is shown under. */
  public long parentId() {
    return place.parent().id();
  }

  /** Whether this is the entry {@code ancestorId} or is shown below it. */
  public boolean isWithin(long ancestorId) {
    return place.isWithin(ancestorId);
  }

  /** The name that was written, which a conflict or a lost parent may keep it from having. */
  public Name name() {
    return row.name();
  }

  public Stamp nameStamp() {
    return row.state().nameStamp();
  }

  /** Whether it lost a name conflict, and so is shown under a marked name. */
  public boolean conflicted() {
    return place.conflicted();
  }

  /** Whether its loss is stored, so that it stays even if the winner goes. */
  public boolean marked() {
    return row.marked();
  }

  public boolean orphaned() {
    return parentId() == EntryId.LOST_AND_FOUND;
  }

  public long usnChanged() {
    return dates().usnChanged();
  }

  /** When the last change was made, as a generalized time that is the same on every server. */
  public byte[] lastWriteTime() {
    return DerivedAttributes.time(row.modifiedSeconds());
  }

  /** The entry that one of its values names now, or {@link EntryId#NONE}. */
  public long idNamedBy(byte[] value) {
    return Dn.parseOrNull(value) instanceof Dn dn && lookup.entry(dn) instanceof Entry named
        ? named.id()
        : EntryId.NONE;
  }

  /** The USN that its directory has applied by now. */
  public long appliedUsn() {
    return lookup.published().appliedUsn();
  }

  /**
   * The names of the members that may have turned from text into links, or null if any may have.
   */
  public @Nullable List<byte[]> linkedSince(long usn, MemberKind kind) {
    StoreHistory history = lookup.published().history();
    if (!kind.namesEntries()
        || !lookup.published().anyDanglingName()
        || List.of().equals(history.texts().editedSince(usn, id(), kind))) {
      return List.of();
    }
    return history.regroupedSince(usn, Set.of(id())) instanceof long[] ids
        ? LongStream.of(ids)
            .mapToObj(lookup::entry)
            .filter(Objects::nonNull)
            .map(Entry::dnBytes)
            .toList()
        : null;
  }

  public Schema schema() {
    return lookup.catalog().schema();
  }

  /** A copy whose stored attributes are as they would show if the directory had that schema. */
  public Entry under(Schema schema) {
    return new Entry(new EntryFinder(lookup.published(), Catalog.empty(schema)), row, place);
  }

  EntryDates dates() {
    return new EntryDates(this, lookup.published(), floor);
  }

  StoredAttributes stored() {
    if (stored == null) {
      stored = new StoredAttributes(this, lookup);
    }
    return stored;
  }

  public boolean hasChildren() {
    return lookup.published().tree().children(id(), 1).length > 0;
  }

  /** The stored attributes, operational ones too, without {@link #derived} ones. */
  public List<Attribute> attributes() {
    return stored().shown();
  }

  /** One of the {@link #attributes}. */
  public @Nullable Attribute storedAttribute(Attr attr) {
    return stored().get(attr);
  }

  /** Empty unless some of the attribute's values can name entries. The answer never changes. */
  public NamedValues named(Attr attr) {
    return stored().named(attr);
  }

  /** The entry that one of its values names, as it is now. */
  public @Nullable Entry entryOf(Referent value) {
    return value.namesEntry() ? lookup.entry(value.id()) : null;
  }

  /** All that writes have given it: the {@link #attributes}, and its members. */
  public List<Attribute> writtenAttributes() {
    List<Attribute> written = new ArrayList<>(attributes());
    for (MemberKind kind : MEMBER_KINDS) {
      if (attribute(DerivedAttributes.attr(kind)) instanceof Attribute members) {
        written.add(members);
      }
    }
    return written;
  }

  /** Tests the {@link #attributes} in turn until one passes, without listing them. */
  public boolean anyAttribute(Attribute.Test test) {
    return anyAttribute(_ -> true, test);
  }

  /** The same for those that are wanted. The others' names of entries are not looked up. */
  public boolean anyAttribute(Predicate<Attr> wanted, Attribute.Test test) {
    return stored().any(wanted, test);
  }

  /** The computed attributes that it may have. */
  public List<Attr> derived() {
    if (!row.isGroup()) {
      return DerivedAttributes.ALWAYS;
    }
    List<Attr> derived = new ArrayList<>(DerivedAttributes.ALWAYS);
    for (MemberKind kind : MEMBER_KINDS) {
      if (row.hasMembers(kind)) {

        derived.addFirst(DerivedAttributes.attr(kind));
      }
    }
    return derived;
  }

  /**
   * Computes the derived attributes now, so that {@link #attribute} gives them as they are now. Of
   * those that list members, it computes only the wanted ones.
   */
  public void pinDerived(Predicate<Attr> wanted) {
    Map<Attr, List<byte[]>> now = new HashMap<>();
    for (Attr attr : derived()) {
      if (DerivedAttributes.memberKind(attr) == null || wanted.test(attr)) {
        now.put(attr, values(attr));
      }
    }
    pinned = now;
    var _ = attributes();
  }

  /**
   * This entry, which was made by {@link #after} or for an add, as it is once its change is
   * applied.
   *
   * @param members what {@link #attribute} is to give for those attributes
   */
  public Entry applied(long usn, long arrivedSeconds, Map<Attr, List<byte[]>> members) {
    EntryState state = StateCodec.decode(row.bytes());
    state.arrived(usn, arrivedSeconds);
    Row dated = Objects.requireNonNull(Row.live(id(), StateCodec.encode(state)));
    Entry entry = new Entry(lookup, dated, place);
    entry.pinned = members;
    return entry;
  }

  /** Whether its member values of all kinds are so few that listing them is quick. */
  public boolean fewMembers(int max) {
    return !row.isGroup() || new Members(lookup).atMost(row, max);
  }

  /** Whether a wanted attribute has more than {@code max} names of entries to look up. */
  public boolean hasManyNames(Predicate<Attr> wanted, int max) {
    return stored().hasManyNames(wanted, max);
  }

  /** The stored or computed attribute with exactly this description, if it has values. */
  public @Nullable Attribute attribute(Attr attr) {
    if (pinned == null && DerivedAttributes.memberKind(attr) instanceof MemberKind kind) {
      return new Members(lookup).attribute(row, kind);
    }
    List<byte[]> derived =
        pinned != null && pinned.containsKey(attr)
            ? pinned.get(attr)
            : DerivedAttributes.values(this, attr, lookup);
    if (derived != null) {
      return derived.isEmpty() ? null : Attribute.of(attr, derived);
    }
    return storedAttribute(attr);
  }

  public List<byte[]> values(Attr attr) {
    Attribute attribute = attribute(attr);
    return attribute == null ? List.of() : attribute.values();
  }

  public byte @Nullable [] first(Attr attr) {
    List<byte[]> values = values(attr);
    return values.isEmpty() ? null : values.getFirst();
  }

  /** Whether it is an account by all that is no secret. */
  public boolean showsAsAccount() {
    return new ViewValues(this, lookup).isAccount();
  }

  /** Whether it has a memberURL. */
  public boolean hasUrls() {
    return stored().hasUrls();
  }

  /** Whether it lists that very class. */
  public boolean hasClass(String name) {
    return values(Types.OBJECT_CLASS.attr()).stream()
        .anyMatch(value -> name.equalsIgnoreCase(new String(value, UTF_8)));
  }

  @Override
  public boolean anyValue(Attr attr, ValueTest test) {
    return new EntryMatcher(this, lookup).anyValue(attr, test);
  }

  @Override
  public boolean has(Attr attr) {
    MemberKind kind = DerivedAttributes.memberKind(attr);
    return kind == null
        ? FilterTarget.super.has(attr)
        : new EntryMatcher(this, lookup).hasMembers(attr, kind);
  }

  @Override
  public boolean hasValue(Filter.Equal term) {
    return new EntryMatcher(this, lookup).hasValue(term);
  }

  @Override
  public boolean inChain(Attr attr, Dn dn) {
    return new EntryMatcher(this, lookup).inChain(attr, dn);
  }

  /** The live groups that hold it by member or uniqueMember, in order. */
  public long[] groups() {
    return Arrays.stream(groupsOnce()).filter(id -> lookup.published().tree().shows(id)).toArray();
  }

  /** Its groups, their groups and so on, in order. */
  public long[] nestedGroups() {
    if (nestedGroups == null) {
      nestedGroups = Dependence.ofGroups(() -> new Members(lookup).closure(groupsOnce()));
    }
    return nestedGroups;
  }

  /** As tokenGroups has them. The rules and policies among the groups are left out. */
  public List<byte[]> sidsOf(long[] groupIds) {
    return Dependence.ofGroups(() ->
        LongStream.of(groupIds)
            .mapToObj(lookup::entry)
            .filter(Objects::nonNull)
            .filter(group -> group.isWithin(EntryId.BASE))
            .flatMap(group -> group.values(Types.OBJECT_SID.attr()).stream())
            .map(BinaryIds::sidBytes)
            .toList());
  }

  /** Like {@link #groups}, with deleted ones left in. */
  public long[] groupsOnce() {
    if (groups == null) {
      groups = new Members(lookup).groupsOf(this);
    }
    return groups;
  }

  /**
   * Whether it stores a reference to {@code target}, be it past its end, as of the time when the
   * target was read.
   */
  public boolean hasMember(MemberKind kind, Entry target) {
    return target.linkedTo(id(), kind);
  }

  /** The groups that hold this entry by reference. Some of them may be deleted. */
  public long[] linkedGroups(MemberKind kind) {
    return new ShownEnds(lookup).lasting(storedLinks(kind), this);
  }

  private long[] storedLinks(MemberKind kind) {
    return new OverruledMembers(lookup, new NameResolver(lookup)).groupsOf(this, kind);
  }

  /** This group's values, apart from the entries that have it among their {@link #linkedGroups}. */
  public List<byte[]> namedMembers(MemberKind kind) {
    return row.hasMembers(kind) ? new Members(lookup).namedValues(id(), kind) : List.of();
  }

  /**
   * The values kept as text that are shown as this one.
   *
   * @param holder the entry that has the value as its name
   */
  public List<Edit.MemberName> memberTexts(
      MemberKind kind, byte[] normalized, @Nullable Entry holder) {
    return row.hasMembers(kind)
        ? new Members(lookup).shownAs(id(), kind, normalized, holder)
        : List.of();
  }

  /** Whether the text with this stored key is a live value. */
  public boolean hasMemberName(MemberKind kind, byte[] key) {
    return row.hasMembers(kind)
        && (!kind.namesEntries() || lookup.published().anyDanglingName())
        && new Members(lookup).hasName(id(), kind, key);
  }

  /** Up to {@code max} live values, as {@link Edit.Member} and {@link Edit.MemberName}. */
  public List<Edit> members(MemberKind kind, int max) {
    return row.hasMembers(kind) && max > 0 ? new Members(lookup).list(id(), kind, max) : List.of();
  }

  boolean linkedTo(long group, MemberKind kind) {
    // A search for someone's groups asks the same entry about each of them.
    if (links == null || linksKind != kind) {
      links = storedLinks(kind);
      linksKind = kind;
    }
    return Ids.contains(links, group);
  }

  /** The highest version on an attribute or any of its values, removed ones too; 0 for none. */
  public long version(String attribute) {
    return row.attribute(attribute) instanceof AttributeState state ? state.version() : 0;
  }

  public long version(MemberKind kind, Entry target) {
    return lastWord(kind, target).version();
  }

  public long version(MemberKind kind, byte[] key) {
    return lastWord(kind, key).version();
  }

  /** The highest stamp that an edit of that member must beat. */
  public Stamp lastWord(MemberKind kind, Entry target) {
    return new Members(lookup).lastWord(id(), kind, target);
  }

  public Stamp lastWord(MemberKind kind, byte[] key) {
    return row.hasMembers(kind)
        ? new Members(lookup).lastWord(id(), kind, key)
        : EntryState.IMPORTED;
  }

  /**
   * The entry as it will be after an operation on it, or null after a delete. Member edits are left
   * out, and a new parent that is not applied yet does not show in its DN.
   */
  public @Nullable Entry after(Op op, Stamp stamp) {
    EntryState state = StateCodec.decode(row.bytes());
    state.apply(op, stamp);
    Row next = Row.live(id(), StateCodec.encode(state));
    if (next == null) {
      return null;
    } else if (op instanceof Op.Rename) {
      return new Entry(
          lookup,
          next,
          Tree.assumed(
              lookup.entry(next.parent()) instanceof Entry parent ? parent.place : place.parent(),
              next));
    }
    return new Entry(lookup, next, place);
  }

  /** The versions at which it was undeleted, in order. */
  public long[] returns() {
    return new FormerNames(lookup.published().store()).returns(id());
  }

  /** This entry with another record of the same name, and nothing worked out from it yet. */
  public Entry with(Row other) {
    return new Entry(lookup, other, place);
  }

  /** A copy that lacks some attributes, and keeps none of their memory. */
  public Entry without(Predicate<AttributeState> dropped) {
    EntryState rest = StateCodec.decode(row.bytes());
    rest.attributes().removeIf(dropped);
    Row smaller = Row.first(id(), StateCodec.encode(rest));
    return new Entry(lookup, smaller, place.with(smaller));
  }

  /**
   * Reads the entry again, and does work that may be repeated, so that all that it reads is of one
   * moment. Null if the entry has lost its name meanwhile.
   */
  public <T> @Nullable T atOneMoment(Function<Entry, T> work) {
    return lookup.<@Nullable T>atOneMoment(
        id(),
        () ->
            lookup.entry(id()) instanceof Entry now && now.dn().equals(dn())
                ? work.apply(now)
                : null);
  }

  /** Whether this record passes a test, which may be repeated, with other entries of one moment. */
  public boolean passesAtOneMoment(Predicate<Entry> test) {
    return lookup.atOneMoment(EntryId.NONE, () -> test.test(with(row)));
  }

  /** A copy for another thread. The entries of one search share state, and so one thread. */
  public Entry detached() {
    return new Entry(new EntryFinder(lookup.published()), row, place);
  }

  /** Visits every stamp that the entry holds, and those of its members, who may be very many. */
  public void stamps(Consumer<Stamped> visitor) {
    EntryStamps.visit(this, lookup, visitor);
  }

  /** What is stored, with its stamps. It is shared, so the caller must not change it. */
  public EntryState state() {
    return row.state();
  }

  /** How many levels lie below it. */
  public int height() {
    return lookup.published().tree().height(id());
  }

  /** The size of its record, which leaves out a group's members. */
  public int storedBytes() {
    return row.bytes().length;
  }

  public Row row() {
    return row;
  }

  public Place place() {
    return place;
  }

  @Override
  public String toString() {
    return new String(dnBytes(), UTF_8);
  }
}
