package dev.ratchet.write;

import com.unboundid.ldap.sdk.ResultCode;
import dev.ratchet.directory.entry.EndedMembers;
import dev.ratchet.directory.entry.Entry;
import dev.ratchet.directory.entry.EntryFinder;
import dev.ratchet.directory.entry.ShownEnds;
import dev.ratchet.directory.published.PublishedState;
import dev.ratchet.schema.Attr;
import dev.ratchet.schema.Types;
import dev.ratchet.state.AttributeState;
import dev.ratchet.state.GroupEnds;
import dev.ratchet.state.MemberEnd;
import dev.ratchet.state.MemberLink;
import dev.ratchet.state.StoredEnd;
import dev.ratchet.state.change.Edit;
import dev.ratchet.state.change.EntryId;
import dev.ratchet.state.change.MemberKind;
import dev.ratchet.write.request.Mod;
import dev.ratchet.write.request.Refusal;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.UUID;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Works out what one write stores about the ends of a group's members: see {@link
 * StoredEnd#countsFor}. An edit of an end writes no member, and an edit of a member no end, unless
 * it begins a new membership. So neither can undo the other's edit on another server.
 */
final class EndEditor {
  static final Attr ATTR = Types.MEMBER_END.attr();

  private final Reads reads;
  private final @Nullable Entry group;
  private final ShownEnds reader;
  private final GroupEnds held;
  private final RequestedEnds requested;
  private final long now;

  private final Map<ByteBuffer, byte[]> removed = new LinkedHashMap<>();
  private final List<byte[]> added = new ArrayList<>(0);

  /** The stored values whose edits change nothing that a client sees. */
  private final Set<ByteBuffer> idle = new HashSet<>();

  private final List<Edit> breaks = new ArrayList<>(0);
  private long seenVersion;
  private List<MemberEditor> editors = List.of();

  /** The group is null for an add. */
  EndEditor(Reads reads, @Nullable Entry group) {
    this.reads = reads;
    this.group = group;
    PublishedState published = reads.directory().published();
    reader = new ShownEnds(new EntryFinder(published));
    GroupEnds ends = group == null ? GroupEnds.NONE : reader.stored(group);
    held = ends;
    requested =
        new RequestedEnds(reads, ends, end -> group != null && reader.shows(group, ends, end));
    now = EndedMembers.of(published).nowMillis();
  }

  boolean hasEnded(long id) {
    return !held.isEmpty() && reads.directory().get(id) instanceof Entry member && hasEnded(member);
  }

  private boolean hasEnded(Entry member) {
    return group != null && reader.hasEnded(group.id(), held, member, now);
  }

  /** The time by which it judges, and at which the write's memberships begin. */
  long now() {
    return now;
  }

  void modify(Mod mod, boolean permissive) throws Refusal {
    requested.play(mod, permissive);
  }

  /** Saves that these ends have come. */
  void announce(List<StoredEnd> ends) throws Refusal {
    for (StoredEnd end : ends) {
      if (group == null
          || held.hasReceipt(end)
          || !(reads.directory().get(end.end().member()) instanceof Entry member)
          || !(ShownEnds.storedAs(group, member) instanceof MemberKind kind)) {
        throw Refusal.of(ResultCode.ASSERTION_FAILED, "a member has left meanwhile");
      }
      remove(StoredEnd.noticeOfEnd(end.end(), member.id(), kind), true);
    }
    added.add(GroupEnds.receiptFor(ends));
    idle.add(ByteBuffer.wrap(added.getLast()));
  }

  /** The membership was over at its end, so an add from after that beats this. */
  void removeWithLinks(StoredEnd end) {
    remove(end.value(), false);
    for (MemberKind kind : MemberKind.OF_ENTRIES) {
      if (group != null && group.row().hasMembers(kind)) {
        breaks.add(new Edit.Member(kind, end.memberId(), false, end.moment()));
      }
    }
  }

  boolean hasCome(StoredEnd end) {
    return held.hasCome(end, now);
  }

  boolean holds(StoredEnd end) {
    return held.of(end.end().member()).stream()
        .anyMatch(
            each -> Arrays.equals(each.value(), end.value()) && each.stamp().equals(end.stamp()));
  }

  boolean concernsAny() {
    return !held.isEmpty() || !requested.members().isEmpty();
  }

  /**
   * Comes after the last modification. {@code used} are the editors of all attributes that may hold
   * an entry.
   */
  void settle(List<MemberEditor> used) throws Refusal {
    editors = used;
    Set<UUID> settled = new HashSet<>(requested.members());
    for (UUID uuid : requested.members()) {
      if (reads.directory().get(uuid) instanceof Entry member) {
        settle(member);
      } else {
        settleDeleted(uuid);
      }
    }
    for (MemberEditor editor : used) {
      for (long id :
          (held.isEmpty() ? editor.returningEntries() : editor.editedEntries()).toArray()) {
        if (reads.directory().get(id) instanceof Entry member && settled.add(member.uuid())) {
          settle(member);
        }
      }
    }
    if (requested.replacesAll()) {
      held.unread().forEach(value -> remove(value, true));
    }
    if (!removed.isEmpty()) {
      held.needlessReceipts(end -> !removed.containsKey(ByteBuffer.wrap(end.value())))
          .forEach(receipt -> remove(receipt, false));
    }
  }

  private void settle(Entry member) throws Refusal {
    MemberChange change = MemberChange.NONE;
    for (MemberEditor editor : editors) {
      change = change.and(editor.changeOf(member));
    }
    List<StoredEnd> counting =
        held.of(member.uuid()).stream().filter(end -> counts(end, member)).toList();
    if (change.beginsMembership()) {
      begin(member, change, counting);
    } else if (change.isStored() && !hasEnded(member)) {
      goOn(member, change, counting);
    } else {
      stayOut(member, change, counting);
    }
  }

  private boolean counts(StoredEnd end, Entry member) {
    return group != null && reader.counts(group.id(), end, member);
  }

  /** False once its member has joined anew. */
  boolean counts(StoredEnd end) {
    return !(reader.memberOf(end) instanceof Entry member) || counts(end, member);
  }

  private void begin(Entry member, MemberChange change, List<StoredEnd> counting) throws Refusal {
    for (MemberEditor editor : change.renewed() ? editors : List.<MemberEditor>of()) {
      editor.dropUnlessRenewed(member);
    }
    long over = change.version();
    if (change.wasStored()) {
      over =
          Math.max(over + 1, counting.stream().mapToLong(StoredEnd::moment).reduce(now, Math::min));
    }
    // An operator's command puts back the membership that was.
    if (over > 0 && !reads.copiesValues()) {
      breaks.add(new Edit.Member(MemberLink.BREAK, member.id(), false, over));
    }
    seenVersion = Math.max(seenVersion, over - 1);
    removeAll(member, change);
    Set<MemberEnd> wanted = Objects.requireNonNullElse(requested.of(member.uuid()), Set.of());
    add(wanted, member.id(), Math.max(now, Math.max(over, lastBreak(member))));
  }

  private void goOn(Entry member, MemberChange change, List<StoredEnd> counting) throws Refusal {
    Set<MemberEnd> before = endsIn(counting);
    Set<MemberEnd> after = Objects.requireNonNullElse(requested.of(member.uuid()), before);
    if (!after.equals(before) || requested.adds(member.uuid())) {
      seenVersion = Math.max(seenVersion, change.version());
      removeAll(member, change);
      long basis = Math.max(change.version(), lastBreak(member));
      add(after, member.id(), change.named() ? Math.max(basis, now) : basis);
    }
  }

  /** The ends of a removed member stay, unseen, in case another server's add brings it back. */
  private void stayOut(Entry member, MemberChange change, List<StoredEnd> counting) throws Refusal {
    addWithoutMember(member.uuid(), member.id());
    if (change.isStored() || !change.wasStored()) {
      return;
    }
    for (StoredEnd end : counting) {
      if (!held.hasReceipt(end)) {
        remove(StoredEnd.noticeOfRemoval(end.end(), member.id()), true);
      }
    }
  }

  private void settleDeleted(UUID member) throws Refusal {
    addWithoutMember(member, EntryId.NONE);
    Set<MemberEnd> wanted = Objects.requireNonNull(requested.of(member));
    for (StoredEnd end : held.of(member)) {
      if (!wanted.contains(end.end()) && !held.hasCome(end, now)) {
        remove(end.value(), true);
      }
    }
  }

  /** A client may write back an end that it has read. A copy's member may have yet to return. */
  private void addWithoutMember(UUID member, long id) throws Refusal {
    Set<MemberEnd> fresh =
        new HashSet<>(Objects.requireNonNullElse(requested.of(member), Set.of()));
    if (!requested.adds(member) || reads.copiesValues()) {
      fresh.removeAll(endsIn(held.of(member)));
    }
    if (!fresh.isEmpty() && !reads.copiesValues()) {
      throw Refusal.of(
          ResultCode.CONSTRAINT_VIOLATION,
          "ratchetMemberEnd names no member of the group; add the member in the same request");
    }
    add(fresh, id, now);
  }

  private long lastBreak(Entry member) {
    return group != null
            && member.state().link(group.id(), MemberLink.BREAK) instanceof MemberLink last
        ? last.stamp().version()
        : 0;
  }

  private static Set<MemberEnd> endsIn(List<StoredEnd> stored) {
    return stored.stream().map(StoredEnd::end).collect(Collectors.toSet());
  }

  private void removeAll(Entry member, MemberChange change) {
    for (StoredEnd end : held.of(member.uuid())) {
      remove(end.value(), change.wasStored() && counts(end, member) && !held.hasReceipt(end));
    }
  }

  void remove(byte[] value, boolean shown) {
    removed.put(ByteBuffer.wrap(value), value);
    if (!shown) {
      idle.add(ByteBuffer.wrap(value));
    }
  }

  private void add(Set<MemberEnd> ends, long id, long basis) {
    ends.forEach(end -> added.add(StoredEnd.value(end, id, basis)));
  }

  /** Whether the group must have the class by which ends are found. */
  boolean needsClass() {
    return !added.isEmpty() || !held.isEmpty();
  }

  List<byte[]> storedValues() {
    return group != null && group.state().attribute(ATTR.name()) instanceof AttributeState stored
        ? stored.values()
        : List.of();
  }

  /** The edits of the {@link #storedValues}. */
  List<Mod> storedMods() {
    return Stream.of(
            new Mod(Mod.Kind.DELETE, ATTR, List.copyOf(removed.values())),
            new Mod(Mod.Kind.ADD, ATTR, added))
        .filter(mod -> !mod.values().isEmpty())
        .toList();
  }

  /** Adds its edits of members' records, and returns a version that the write must pass. */
  long finish(List<Edit> edits) {
    for (Edit edit : idle.isEmpty() ? List.<Edit>of() : edits) {
      if (edit instanceof Edit.Value value
          && value.attribute().equals(ATTR.name())
          && idle.contains(ByteBuffer.wrap(value.value()))) {
        reads.idleEdits().add(edit);
      }
    }
    edits.addAll(breaks);
    reads.idleEdits().addAll(breaks);
    return seenVersion;
  }
}
