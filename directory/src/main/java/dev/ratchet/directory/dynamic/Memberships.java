package dev.ratchet.directory.dynamic;

import dev.ratchet.directory.Directory;
import dev.ratchet.directory.entry.Attribute;
import dev.ratchet.directory.entry.BusyEntryException;
import dev.ratchet.directory.entry.DerivedAttributes;
import dev.ratchet.directory.entry.Entry;
import dev.ratchet.directory.entry.LatestChange;
import dev.ratchet.directory.search.Cursor;
import dev.ratchet.schema.Attr;
import dev.ratchet.schema.AttributeType;
import dev.ratchet.schema.Dn;
import dev.ratchet.schema.Filter;
import dev.ratchet.schema.FilterTarget;
import dev.ratchet.schema.Types;
import dev.ratchet.store.ReadLimit;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Adds the members of dynamic groups to what one reader sees. Whatever reads entries without it, as
 * roles, writes and copies do, sees only stored members.
 */
public record Memberships(DynamicGroups groups, Reader reader, LatestChange latest) {
  /** Anyone who may add a group can make one of everybody, and a listing is held in memory. */
  private static final int MAX_LISTED_BYTES = 32 << 20;

  static final Attr MEMBER_OF = Types.MEMBER_OF.attr();

  /** For one request, so that no group is dated later than the members that it shows. */
  public Memberships(DynamicGroups groups, Reader reader) {
    this(groups, reader, LatestChange.of(groups.directory().published()));
  }

  /** The entry for a filter or a compare. */
  public FilterTarget target(Entry entry) {
    return groups.isEmpty()
        ? reader.asStored(entry)
        : new GroupedEntry(entry, reader.asStored(entry), this);
  }

  /**
   * A filter whose candidates in the indexes include every {@link #target} that this one matches.
   */
  public Filter forIndexes(Filter filter) {
    return groups.isEmpty()
        ? filter
        : new CandidateTerms(new Memberships(groups, Reader.UNLIMITED)).widen(filter);
  }

  /** The entry's computed attributes, with that for its members if it is a dynamic group. */
  public List<Attr> derived(Entry entry) {
    List<Attr> derived = entry.derived();
    return asGroup(entry) instanceof DynamicGroup group && !derived.contains(group.members())
        ? Stream.concat(Stream.of(group.members()), derived.stream()).toList()
        : derived;
  }

  /** An attribute's stored values and then its computed ones, or null for none. */
  public @Nullable Attribute complete(Entry entry, Attr attr, @Nullable Attribute stored) {
    if (isDateOfGroup(entry, attr)) {
      return Attribute.of(attr, List.of(latest.value(entry, attr)));
    }
    List<byte[]> values;
    if (listing(entry, attr) instanceof DynamicGroup group) {
      values = inLastingOrder(list(group, Integer.MAX_VALUE), stored);
    } else {
      values = computed(entry, attr, Integer.MAX_VALUE);
      if (stored != null && !values.isEmpty()) {
        values = distinct(Stream.concat(stored.values().stream(), values.stream()));
      }
    }
    return values.isEmpty() ? stored : Attribute.of(attr, values);
  }

  /**
   * That of the members' IDs, which no edit changes, so that a later range misses nobody. Names
   * without an entry come first, so that none ever moves forward.
   */
  private List<byte[]> inLastingOrder(SortedMap<Long, byte[]> members, @Nullable Attribute stored) {
    List<byte[]> others = new ArrayList<>(0);
    for (byte[] value : stored == null ? List.<byte[]>of() : stored.values()) {
      if (Dn.parseOrNull(value) instanceof Dn dn && directory().get(dn) instanceof Entry member) {
        members.put(member.id(), value);
      } else {
        others.add(value);
      }
    }
    return Stream.concat(others.stream(), members.values().stream()).toList();
  }

  @SuppressWarnings("ByteBufferBackingArray") // Each wraps a whole array.
  private static List<byte[]> distinct(Stream<byte[]> values) {
    return values.map(ByteBuffer::wrap).distinct().map(ByteBuffer::array).toList();
  }

  boolean isDateOfGroup(Entry entry, Attr attr) {
    return LatestChange.dates(attr) && asGroup(entry) != null;
  }

  /** The values that URLs give the attribute. A listing of members ends at {@code enough}. */
  List<byte[]> computed(Entry entry, Attr attr, int enough) {
    if (attr.equals(MEMBER_OF) && !groups.isEmpty()) {
      return dynamicGroupsOf(entry).stream()
          .filter(group -> reader.membership(entry, group))
          .map(Entry::dnBytes)
          .toList();
    }
    return listing(entry, attr) instanceof DynamicGroup group
        ? List.copyOf(list(group, enough).values())
        : List.of();
  }

  /** The entry as a dynamic group, if it shows its members in that attribute. */
  private @Nullable DynamicGroup listing(Entry entry, Attr attr) {
    return DerivedAttributes.memberKind(attr) != null
            && asGroup(entry) instanceof DynamicGroup group
            && group.members().equals(attr)
        ? group
        : null;
  }

  /** The dynamic groups, whichever of them the reader sees. */
  public Stream<Entry> allGroups() {
    return groups.all().stream().flatMap(group -> Stream.ofNullable(directory().get(group.id())));
  }

  /** The filters of one group's URLs, or with null those of every group. */
  public Stream<Filter> filtersOf(@Nullable Entry group) {
    return (group == null ? groups.all().stream() : Stream.ofNullable(asGroup(group)))
        .flatMap(each -> each.urls().stream())
        .map(MemberUrl::filter);
  }

  /** Read from the entry itself, so that a read of another entry does not depend on any group. */
  @Nullable DynamicGroup asGroup(Entry entry) {
    return groups.isEmpty() || !entry.hasUrls()
        ? null
        : groups.all().stream().filter(group -> group.id() == entry.id()).findAny().orElse(null);
  }

  List<Entry> dynamicGroupsOf(Entry member) {
    List<Entry> found = new ArrayList<>(0);
    for (DynamicGroup group : groups.all()) {
      if (group.includes(member, reader)
          && directory().get(group.id()) instanceof Entry entry
          && reader.entry(entry)) {
        found.add(entry);
      }
    }
    return found;
  }

  /** The groups of both kinds that hold it at any depth, by steps that the reader sees. */
  Map<Long, Entry> nestedGroupsOf(Entry member, AttributeType through) {
    Map<Long, Entry> found = new HashMap<>();
    ArrayDeque<Entry> open = new ArrayDeque<>(List.of(member));
    for (Entry at = open.poll(); at != null; at = open.poll()) {
      List<Entry> holding = dynamicGroupsOf(at);
      LongStream.of(at.groups())
          .mapToObj(directory()::get)
          .flatMap(Stream::ofNullable)
          .forEach(holding::add);
      for (Entry group : holding) {
        if (reader.entry(group)
            && (!through.equals(Types.MEMBER_OF) || reader.membership(at, group))
            && found.put(group.id(), group) == null
            && reader.attribute(group, through)) {
          open.add(group);
        }
      }
    }
    return found;
  }

  private SortedMap<Long, byte[]> list(DynamicGroup group, int enough) {
    ReadLimit.requireWaiting();
    SortedMap<Long, byte[]> members = new TreeMap<>();
    long bytes = 0;
    for (MemberUrl url : group.urls()) {
      if (directory().get(url.base()) instanceof Entry base) {
        Cursor cursor =
            directory()
                .search(base, url.scope(), url.filter(), (entry, _) -> url.finds(entry, reader));
        while (!cursor.done() && members.size() < enough) {
          if (cursor.next() instanceof Entry member
              && members.put(member.id(), member.dnBytes()) == null) {
            bytes += member.dnBytes().length;
          }
          if (bytes > MAX_LISTED_BYTES) {
            throw new BusyEntryException(
                "the dynamic group has too many members to list; search by memberOf");
          }
        }
      }
    }
    return members;
  }

  Directory directory() {
    return groups.directory();
  }
}
