package dev.ratchet.directory.entry;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.ratchet.directory.published.TimedGroups;
import dev.ratchet.schema.Attr;
import dev.ratchet.schema.Dn;
import dev.ratchet.schema.Times;
import dev.ratchet.schema.Types;
import dev.ratchet.state.EntryState;
import dev.ratchet.state.GroupEnds;
import dev.ratchet.state.MemberEnd;
import dev.ratchet.state.MemberLink;
import dev.ratchet.state.Row;
import dev.ratchet.state.StateCodec;
import dev.ratchet.state.StoredEnd;
import dev.ratchet.state.change.EntryId;
import dev.ratchet.state.change.MemberKind;
import dev.ratchet.store.CachedStore;
import dev.ratchet.store.Family;
import dev.ratchet.store.Keys;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** What a group's stored ends amount to: which members they leave out, and which ends are shown. */
public record ShownEnds(EntryFinder lookup) {
  static final Attr ATTR = Types.MEMBER_END.attr();

  /** Those in this very record of the group. */
  public GroupEnds stored(Entry group) {
    return GroupEnds.of(group.row(), this::imported);
  }

  /** See {@link StoredEnd#memberOf}. */
  public @Nullable UUID whose(byte[] stored) {
    return StoredEnd.memberOf(stored, this::imported);
  }

  public boolean canRead(byte[] imported) {
    return MemberEnd.parse(imported, this::imported) != null;
  }

  /** Like any imported name, it follows the first entry that had it. */
  private Optional<UUID> imported(Dn dn) {
    long id = new NameResolver(lookup).idOf(dn.toString().getBytes(UTF_8));
    return id == EntryId.NONE ? Optional.empty() : Optional.ofNullable(liveOrDeleted(id).uuid());
  }

  private EntryState liveOrDeleted(long id) {
    CachedStore store = lookup.published().store();
    return store.row(id) instanceof Row row
        ? row.state()
        : StateCodec.decode(store.database().get(Family.ENTRIES, Keys.number(id)));
  }

  /** Whether the entry's time in the group is up. */
  boolean hasEnded(long group, Entry member) {
    GroupEnds ends = groups().endsOf(group);
    return !ends.isEmpty() && hasEnded(group, ends, member, groups().nowMillis());
  }

  public boolean hasEnded(long group, GroupEnds ends, Entry member, long now) {
    Predicate<StoredEnd> counts = end -> counts(group, end, member);
    if (Timeless.isAskedOf(group)
        && ends.hasEnded(member.row(), Times.NEVER, counts)
            != ends.hasEnded(member.row(), Long.MIN_VALUE, counts)) {
      throw new BusyEntryException(BusyEntryException.NO_TIME);
    }
    return ends.hasEnded(member.row(), now, counts);
  }

  /**
   * {@link StoredEnd#countsFor}, for a member that the group may also hold as text. A text can come
   * to name her long after it was added.
   */
  public boolean counts(long group, StoredEnd end, Entry member) {
    if (!end.countsFor(group, member.state())) {
      return false;
    } else if (!lookup.published().anyDanglingName()
        || !groups().endsOf(group).hasCome(end, groups().nowMillis())) {
      return true;
    }
    Members members = new Members(lookup);
    return MemberKind.OF_ENTRIES.stream()
        .flatMap(
            kind -> members.shownAs(group, kind, MemberTexts.key(member.dn()), member).stream())
        .noneMatch(text -> text.began() > end.moment());
  }

  /** Those of the groups that store an entry in which its time is not up. */
  long[] lasting(long[] groups, Entry member) {
    return groups.length == 0 || groups().ids().isEmpty()
        ? groups
        : Arrays.stream(groups).filter(group -> !hasEnded(group, member)).toArray();
  }

  /** The IDs of the entries whose time in the group is up, in order. */
  long[] ended(long group) {
    GroupEnds ends = groups().endsOf(group);
    if (ends.isEmpty()) {
      return new long[0];
    }
    long now = groups().nowMillis();
    return lookup.namesFor(
        group,
        () ->
            ends.come(Timeless.isAskedOf(group) ? Times.NEVER : now)
                .flatMap(end -> Stream.ofNullable(memberOf(end)))
                .filter(member -> hasEnded(group, ends, member, now))
                .mapToLong(Entry::id)
                .sorted()
                .distinct()
                .toArray());
  }

  private TimedGroups groups() {
    return EndedMembers.of(lookup.published());
  }

  /** Null if it is deleted. */
  public @Nullable Entry memberOf(StoredEnd end) {
    return end.memberId() != EntryId.NONE && lookup.entry(end.memberId()) instanceof Entry member
        ? member
        : lookup.find(tree -> tree.find(end.end().member()));
  }

  /**
   * Whether the group stores the membership that the end is for. An undelete may bring one back.
   */
  public boolean hasMembership(Entry group, StoredEnd end) {
    if (memberOf(end) instanceof Entry member) {
      return counts(group.id(), end, member) && storedAs(group, member) != null;
    }
    return recordsOf(end)
        .allMatch(deleted -> end.countsFor(group.id(), deleted) && !hadLeft(deleted, group));
  }

  /** For the end of a deleted member. */
  public boolean hasTombstone(StoredEnd end) {
    return recordsOf(end).anyMatch(EntryState::whole);
  }

  private Stream<EntryState> recordsOf(StoredEnd end) {
    long[] ids =
        end.memberId() == EntryId.NONE
            ? lookup.published().store().termHead(Keys.uuidTerm(end.end().member()))
            : new long[] {end.memberId()};
    return Arrays.stream(ids).mapToObj(this::liveOrDeleted);
  }

  /** The attribute in which the group stores the entry, be it past its end. Null for none. */
  public static @Nullable MemberKind storedAs(Entry group, Entry member) {
    return MemberKind.OF_ENTRIES.stream()
        .filter(kind ->
            group.hasMember(kind, member)
                || !group.memberTexts(kind, MemberTexts.key(member.dn()), member).isEmpty())
        .findFirst()
        .orElse(null);
  }

  private static boolean hadLeft(EntryState member, Entry group) {
    List<MemberLink> links =
        MemberKind.OF_ENTRIES.stream()
            .flatMap(kind -> Stream.ofNullable(member.link(group.id(), kind)))
            .toList();
    return !links.isEmpty() && links.stream().noneMatch(MemberLink::present);
  }

  /** A member's ends are shown until its leaving is saved. */
  public boolean shows(Entry group, GroupEnds ends, StoredEnd end) {
    return hasMembership(group, end)
        && ends.of(end.end().member()).stream()
            .noneMatch(each -> ends.hasReceipt(each) && hasMembership(group, each));
  }

  /** Null if it shows none. */
  @Nullable Attribute attribute(Entry group) {
    List<byte[]> values = lookup.namesFor(group.id(), () -> values(group));
    return values.isEmpty() ? null : Attribute.of(ATTR, values);
  }

  private List<byte[]> values(Entry group) {
    GroupEnds ends = stored(group);
    Stream<byte[]> shown =
        ends.all().stream()
            .filter(end -> shows(group, ends, end))
            .map(StoredEnd::end)
            .distinct()
            .map(MemberEnd::value);
    return Stream.concat(shown, ends.unread().stream()).toList();
  }
}
