package dev.ratchet.write;

import dev.ratchet.directory.Directory;
import dev.ratchet.directory.entry.Entry;
import dev.ratchet.directory.entry.EntryFinder;
import dev.ratchet.directory.entry.Members;
import dev.ratchet.directory.entry.ShownEnds;
import dev.ratchet.directory.published.TimedGroups;
import dev.ratchet.model.ReplicaHandle;
import dev.ratchet.state.GroupEnds;
import dev.ratchet.state.StoredEnd;
import dev.ratchet.state.change.EntryId;
import dev.ratchet.state.change.MemberKind;
import dev.ratchet.write.request.WriteResult;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import org.jspecify.annotations.Nullable;

/**
 * Takes out what groups store and no longer show: members whose time is up, and the ends of
 * memberships that are over. Another server's edit could give either a meaning again, so it first
 * waits until every server has seen them and all earlier edits are here. For one thread.
 */
final class SpentEnds {
  /** An end, and its member's version, which tells whether that has come and gone again. */
  private record Spent(long group, ByteBuffer value, long memberVersion, EndChore.Step step) {}

  /** A group that had nothing spent when it had these ends. */
  private record Clean(GroupEnds ends, long untilMillis) {}

  private static final long CLEAN_FOR_MILLIS = Duration.ofHours(1).toMillis();

  final GroupFailures failures = new GroupFailures();

  private final Directory directory;
  private final Writer writer;
  private final ReplicaHandle replica;
  private final long periodMillis;
  private final Map<Long, Clean> clean = new HashMap<>();
  private long dueMillis;
  private Set<Spent> found = Set.of();
  private @Nullable CompletableFuture<Boolean> rollCall;
  private CompletableFuture<Boolean> writes = CompletableFuture.completedFuture(true);

  SpentEnds(Writer writer, ReplicaHandle replica, long periodMillis) {
    directory = writer.directory();
    this.writer = writer;
    this.replica = replica;
    this.periodMillis = periodMillis;
  }

  /**
   * One period finds them, the next calls the roll for those that no other server has taken out,
   * and the first after its answer writes. The result is complete once those writes are.
   */
  CompletableFuture<Boolean> run(TimedGroups groups) {
    long now = replica.timeMillis();
    if (now < dueMillis
        || !writes.isDone()
        || (rollCall != null && !rollCall.isDone())
        || !replica.isCurrent()) {
      return writes;
    }
    dueMillis = now + periodMillis;
    Map<Spent, StoredEnd> all = find(groups, now);
    Set<Spent> still = new HashSet<>(found);
    still.retainAll(all.keySet());
    if (rollCall == null && !still.isEmpty()) {
      found = still;
      rollCall = new CompletableFuture<>();
      replica.callRoll(false, rollCall::complete);
      return writes;
    }
    if (rollCall != null && rollCall.getNow(false)) {
      writes = discard(still, all);
    }
    rollCall = null;
    found = Set.copyOf(all.keySet());
    return writes;
  }

  private Map<Spent, StoredEnd> find(TimedGroups groups, long now) {
    Map<Spent, StoredEnd> all = new HashMap<>();
    clean.keySet().retainAll(groups.ids());
    for (long id : groups.ids()) {
      failures.attempt(id, () -> find(id, groups.endsOf(id), now, all));
    }
    return all;
  }

  private void find(long id, GroupEnds ends, long now, Map<Spent, StoredEnd> all) {
    if ((clean.get(id) instanceof Clean last && last.ends.equals(ends) && now < last.untilMillis)
        || !(directory.get(id) instanceof Entry group)) {
      return;
    }
    ShownEnds reader = new ShownEnds(new EntryFinder(directory.published()));
    int before = all.size();
    List<StoredEnd> ofPurged = new ArrayList<>(0);
    for (StoredEnd end : ends.all()) {
      Entry member = reader.memberOf(end);
      if (!reader.hasMembership(group, end)) {
        all.put(spent(group, end, member, EndChore.Step.DISCARD_ENDS), end);
      } else if (member == null && isPurged(end, reader, now)) {
        ofPurged.add(end);
      } else if (member != null && ends.hasReceipt(end)) {
        all.put(spent(group, end, member, EndChore.Step.DISCARD_MEMBERS), end);
      }
    }
    // A member that is kept as text has no link to remove, and so keeps its end.
    Set<Long> texts = new HashSet<>(Set.of(EntryId.NONE));
    for (MemberKind kind : ofPurged.isEmpty() ? List.<MemberKind>of() : MemberKind.OF_ENTRIES) {
      texts.addAll(Members.namedEvenIfDeleted(directory.published(), group, kind));
    }
    ofPurged.stream()
        .filter(end -> !texts.contains(end.memberId()))
        .forEach(end -> all.put(spent(group, end, null, EndChore.Step.DISCARD_BOTH), end));
    if (all.size() == before) {
      clean.put(id, new Clean(ends, now + CLEAN_FOR_MILLIS));
    }
  }

  /** Until then, the end may yet be taken back or extended. */
  private boolean isPurged(StoredEnd end, ShownEnds reader, long now) {
    return end.moment() + 2 * directory.tombstoneLifetime().toMillis() <= now
        && !reader.hasTombstone(end);
  }

  private static Spent spent(
      Entry group, StoredEnd end, @Nullable Entry member, EndChore.Step step) {
    long version =
        member == null
            ? 0
            : MemberKind.OF_ENTRIES.stream()
                .mapToLong(kind -> group.version(kind, member))
                .reduce(0, Math::max);
    return new Spent(group.id(), ByteBuffer.wrap(end.value()), version, step);
  }

  /** One write at a time. What one leaves undone is found again. */
  private CompletableFuture<Boolean> discard(Set<Spent> spent, Map<Spent, StoredEnd> ends) {
    CompletableFuture<Boolean> last = CompletableFuture.completedFuture(true);
    for (List<Spent> alike :
        spent.stream()
            .collect(Collectors.groupingBy(each -> Map.entry(each.group, each.step)))
            .values()) {
      Spent first = alike.getFirst();
      for (List<StoredEnd> some :
          alike.stream().map(ends::get).gather(Gatherers.windowFixed(EndChore.AT_ONCE)).toList()) {
        last =
            last.thenComposeAsync(_ ->
                directory.get(first.group) instanceof Entry group
                    ? new EndChore(first.step, some)
                        .start(group, writer)
                        .thenApply(WriteResult::saved)
                    : CompletableFuture.completedFuture(false));
      }
    }
    return last;
  }
}
