package dev.ratchet.directory.write;

import dev.ratchet.directory.Directory;
import dev.ratchet.directory.change.Edit;
import dev.ratchet.directory.change.Op;
import dev.ratchet.directory.entry.Entry;
import dev.ratchet.directory.entry.EntryFinder;
import dev.ratchet.directory.entry.Members;
import dev.ratchet.directory.entry.NameResolver;
import dev.ratchet.directory.index.StrayReferences;
import dev.ratchet.directory.request.ParsedWrite;
import dev.ratchet.directory.request.Refusal;
import dev.ratchet.directory.request.Requester;
import dev.ratchet.directory.state.AttributeState;
import dev.ratchet.directory.state.MemberLink;
import dev.ratchet.directory.state.StampedValues;
import dev.ratchet.directory.tree.FormerNames;
import dev.ratchet.model.ReplicaHandle;
import dev.ratchet.model.Stamp;
import dev.ratchet.schema.Dn;
import dev.ratchet.schema.Types;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.SequencedMap;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Judges writes that may have waited through a stall. Their clients may have saved something newer
 * elsewhere, and no clock here knows which was sent first. So the server catches up, and refuses
 * those that would overwrite what has been written since, unless this server had taken that first.
 * Confined to the replica's thread.
 */
final class LateWrites {
  /** A write that has dropped out is taken for another server's, which only costs a refusal. */
  private static final int MARKS_KEPT = 1 << 16;

  /** The subject of a version that may be that of any entry's name. */
  private static final long ANY_NAME = -1;

  /** The subject of a write that has left no stamp, and is not this server's. */
  private static final long UNKNOWN = -2;

  /** How a catch-up has ended. */
  enum CatchUp {
    /** This server shows what its site and the next held. */
    DONE,
    /** It is still applying changes, and another try may do. */
    UNFINISHED,
    FAILED
  }

  /**
   * A version on something that is written.
   *
   * <p>Two servers' writes can share a version, so only a stamp proves whose a write is.
   *
   * @param subject a write's stamp, an entry's ID, the hash of a DN that is given up, {@link
   *     #ANY_NAME} or {@link #UNKNOWN}
   */
  private record Mark(Object subject, long version) {
    Mark(Stamp stamp) {
      this(stamp, stamp.version());
    }

    /** A lockout and its lift keep an old version, so their time stands in for it. */
    static Mark of(long id, Stamp stamp, long sinceMillis) {
      return stamp.version() > sinceMillis ? new Mark(stamp) : new Mark(id, stamp.timeMillis());
    }
  }

  private final Pauses pauses;
  private final ReplicaHandle replica;
  private final Directory directory;

  /** This server's latest writes, and when it took each. */
  private final SequencedMap<Mark, Long> takenNanos = new LinkedHashMap<>();

  private CompletableFuture<CatchUp> catchUp = CompletableFuture.completedFuture(CatchUp.FAILED);
  private long catchUpNanos;

  LateWrites(Pauses pauses, ReplicaHandle replica, Directory directory) {
    this.directory = directory;
    this.pauses = pauses;
    this.replica = replica;
  }

  /** Whether the write can be judged only after {@link #catchUp}. */
  boolean mustCatchUp(WriteJob job) {
    return stalledAgoMillis(job).isPresent() && (!catchUp.isDone() || needsAnother());
  }

  /** Completes on any thread. */
  CompletableFuture<CatchUp> catchUp() {
    if (needsAnother()) {
      CompletableFuture<CatchUp> done = new CompletableFuture<>();
      catchUp = done;
      catchUpNanos = pauses.nanos();
      replica.refresh(refreshed -> {
        if (!refreshed) {
          done.complete(CatchUp.UNFINISHED);
        } else if (replica.isCurrent()) {
          done.complete(CatchUp.DONE);
        } else {
          replica.awaitCurrent(current -> done.complete(current ? CatchUp.DONE : CatchUp.FAILED));
        }
      });
    }
    return catchUp;
  }

  private boolean needsAnother() {
    return catchUp.getNow(CatchUp.DONE) != CatchUp.DONE || pauses.stalledSince(catchUpNanos);
  }

  /** Throws if anything that the write would overwrite or delete may be a newer write's. */
  void requireNotOvertaken(WriteJob job, Plan plan, List<Op> ops, long timeMillis) throws Refusal {
    OptionalLong ago = stalledAgoMillis(job);
    if (ago.isEmpty()) {
      return;
    }
    long beganMillis = timeMillis - ago.getAsLong();
    Stream<Mark> deleted =
        ops.stream()
            .filter(Op.Delete.class::isInstance)
            .map(op ->
                plan.before() instanceof Entry target && target.id() == op.id()
                    ? target
                    : directory.get(op.id()))
            .filter(Objects::nonNull)
            .flatMap(entry -> contents(job, entry, beganMillis));
    if (Stream.of(
            overwritten(job, plan, beganMillis),
            deleted,
            namesakes(job.update(), plan, beganMillis))
        .flatMap(marks -> marks)
        .anyMatch(mark -> mark.version > beganMillis && !cameBefore(mark, job))) {
      throw Requester.waitedThroughPause();
    }
  }

  /**
   * The target, its new parent, the entries that new values name, and those above them, where a
   * name has lately changed hands and may mean another.
   */
  private Stream<Mark> namesakes(ParsedWrite update, Plan plan, long sinceMillis) {
    FormerNames names = new FormerNames(directory.published().store());
    NameResolver resolver = new NameResolver(new EntryFinder(directory.published()));
    Set<Long> passed = new HashSet<>();
    Stream<Entry> named =
        plan.edits().stream()
            .flatMap(edit -> namedBy(edit, resolver))
            .filter(passed::add)
            .map(directory::get);
    Dn placed = update instanceof ParsedWrite.Rename rename ? rename.newDn() : update.dn();
    return Stream.concat(Stream.of(plan.before(), directory.get(placed.parent())), named)
        .flatMap(entry ->
            Stream.iterate(
                entry,
                Objects::nonNull,
                at -> passed.add(at.parentId()) ? directory.get(at.parentId()) : null))
        .filter(entry ->
            entry.nameStamp().version() > sinceMillis
                && names.lastVersion(entry.name()) > sinceMillis)
        .map(entry -> new Mark(entry.nameStamp()));
  }

  /** The IDs of the entries that an edit adds as values. */
  private static Stream<Long> namedBy(Edit edit, NameResolver resolver) {
    if (edit instanceof Edit.Member member && member.present()) {
      return Stream.of(member.target());
    }
    List<byte[]> values =
        switch (edit) {
          case Edit.Value value when value.present() -> List.of(value.value());
          case Edit.Replace replace -> replace.values();
          default -> List.of();
        };
    return values.stream()
        .filter(value -> StrayReferences.looksBound(value, 0, value.length))
        .map(resolver::idOf);
  }

  /** All that goes with an entry. A group's members are listed only if it was edited lately. */
  private Stream<Mark> contents(WriteJob job, Entry entry, long sinceMillis) {
    Stream<Mark> memberships =
        entry.state().links().stream()
            .filter(MemberLink::present)
            .map(link -> new Mark(link.stamp()));
    long second = entry.row().modifiedSeconds();
    if (second < sinceMillis / 1000) {
      return memberships;
    }
    Set<Stamp> stamps = new HashSet<>();
    entry.stamps(each -> {
      if (!each.attribute().equals(Types.MEMBER_OF.name())) {
        stamps.add(each.stamp());
      }
    });
    List<Mark> marks = new ArrayList<>(memberships.toList());
    stamps.forEach(stamp -> marks.add(Mark.of(entry.id(), stamp, sinceMillis)));
    // A member's removal leaves only its second in the group.
    long end = (second + 1) * 1000;
    if (entry.row().usn() > 0
        && stamps.stream().noneMatch(stamp -> stamp.timeMillis() / 1000 == second)
        && LongStream.range(end - 1000, end)
            .noneMatch(millis -> cameBefore(new Mark(entry.id(), millis), job))) {
      marks.add(new Mark(UNKNOWN, end));
    }
    return marks.stream();
  }

  /** The highest version alone will not do, since an earlier late write may have raised it. */
  private Stream<Mark> overwritten(WriteJob job, Plan plan, long sinceMillis) {
    Stream.Builder<Mark> marks = Stream.builder();
    Dn dn = job.update().dn();
    if (plan.before() instanceof Entry entry) {
      long id = entry.id();
      Mark highest = new Mark(id, plan.seenVersion());
      if (job.update() instanceof ParsedWrite.Modify) {
        marks.add(highest);
      } else {
        // The highest version may be that of a name above or below the entry.
        marks.add(takenNanos.containsKey(highest) ? highest : new Mark(ANY_NAME, highest.version));
        marks.add(new Mark(entry.nameStamp()));
      }
      job.update().mods().forEach(mod -> marks.add(new Mark(id, entry.version(mod.attr().name()))));
      plan.memberVersions().forEach(version -> marks.add(new Mark(id, version)));
      job.update().mods().stream()
          .flatMap(mod -> latestStamps(entry, mod.attr().name()))
          .forEach(stamp -> marks.add(Mark.of(id, stamp, sinceMillis)));
      for (Edit edit : plan.edits()) {
        if (memberStamp(id, edit) instanceof Stamp stamp
            && plan.memberVersions().contains(stamp.version())) {
          marks.add(new Mark(stamp));
        }
      }
    } else {
      marks.add(new Mark(ANY_NAME, plan.seenVersion()));
      if (directory.get(dn.parent()) instanceof Entry parent) {
        FormerNames names = new FormerNames(directory.published().store());
        marks.add(new Mark(dn.hashCode(), names.lastVersion(parent.id(), dn.rdn().normalized())));
      }
    }
    return marks.build();
  }

  private static Stream<Stamp> latestStamps(Entry entry, String attribute) {
    Stream<Stamp> stamps =
        switch (entry.state().attribute(attribute)) {
          case null -> Stream.empty();
          case AttributeState.Whole whole -> Stream.of(whole.stamp());
          case StampedValues values ->
              Stream.concat(
                  Stream.ofNullable(values.replaced()),
                  values.elements().stream().map(StampedValues.Element::stamp));
        };
    long highest = entry.version(attribute);
    return stamps.filter(stamp -> stamp.version() == highest);
  }

  private @Nullable Stamp memberStamp(long group, Edit edit) {
    if (edit instanceof Edit.MemberName text) {
      return Members.stampOf(
          new EntryFinder(directory.published()), group, text.kind(), text.key());
    }
    return edit instanceof Edit.Member member
            && directory.get(member.target()) instanceof Entry target
            && target.state().link(group, member.kind()) instanceof MemberLink link
        ? link.stamp()
        : null;
  }

  private boolean cameBefore(Mark mark, WriteJob job) {
    return takenNanos.get(mark) instanceof Long taken && taken - job.takenNanos() <= 0;
  }

  /** {@code op} is the first of the write's change. */
  void stamped(WriteJob job, Op op, Stamp stamp) {
    long version = stamp.version();
    takenNanos.put(new Mark(stamp), job.takenNanos());
    takenNanos.putIfAbsent(new Mark(op.id(), stamp.timeMillis()), job.takenNanos());
    takenNanos.put(new Mark(op.id(), version), job.takenNanos());
    if (!(op instanceof Op.Modify)) {
      takenNanos.put(new Mark(job.update().dn().hashCode(), version), job.takenNanos());
      takenNanos.putIfAbsent(new Mark(ANY_NAME, version), job.takenNanos());
    }
    while (takenNanos.size() > MARKS_KEPT) {
      takenNanos.pollFirstEntry();
    }
  }

  private OptionalLong stalledAgoMillis(WriteJob job) {
    OptionalLong earliest = job.options().requester().earliestNanos();
    return earliest.isPresent() ? pauses.stalledAgoMillis(earliest.getAsLong()) : earliest;
  }
}
