package dev.ratchet.directory.published;

import dev.ratchet.directory.index.IdStream;
import dev.ratchet.state.change.MemberKind;
import dev.ratchet.store.Ids;
import dev.ratchet.store.Keys;
import java.lang.ref.WeakReference;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.ForkJoinPool;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The members of recently read groups, ready to send. Listing a group costs one read for each
 * member, so lists are kept, and a later read looks again only at the entries that the {@link
 * StoreHistory} names.
 */
public final class MemberLists {
  private static final long MAX_BYTES = Runtime.getRuntime().maxMemory() / 16;
  private static final int LIST_OVERHEAD_BYTES = 300;

  /** A longer list is worth several threads, and worth keeping after the history has moved on. */
  private static final int SHORT_LIST = 4096;

  /** Each may wait for the disk, which needs more reads in flight than a small server has cores. */
  private static final Executor READERS =
      new ForkJoinPool(Math.max(16, Runtime.getRuntime().availableProcessors()));

  private static final long[] NONE = {};

  private final PublishedState published;
  private final MemberReader reader;
  private final LinkedHashMap<Map.Entry<Long, MemberKind>, Kept> recent =
      new LinkedHashMap<>(16, 0.75f, true);

  /** The last list that was too large to keep. A read that is repeated need only patch it. */
  private WeakReference<Map<Map.Entry<Long, MemberKind>, Kept>> oversized =
      new WeakReference<>(Map.of());

  private long bytes;
  private long eventsAtKeepUp;

  /** Apart from the {@code changed} entries, the list shows every change up to {@code usn}. */
  private static final class Kept {
    final MemberList list;
    long usn;
    long[] changed = NONE;

    Kept(MemberList list, long usn) {
      this.list = list;
      this.usn = usn;
    }
  }

  MemberLists(PublishedState published) {
    this.published = published;
    reader = new MemberReader(published);
  }

  /** The entries that the group holds by reference. */
  public MemberList linked(long group, MemberKind kind) {
    long usn = published.appliedUsn();
    MemberList current =
        patched(recall(group, kind), group, kind) instanceof MemberList patched
            ? patched
            : readAll(group, kind);
    keep(group, kind, new Kept(current, usn));
    return current;
  }

  /** Null if there is no list, or the history no longer tells what has changed since. */
  private @Nullable MemberList patched(@Nullable Kept known, long group, MemberKind kind) {
    if (known == null || !(changed(known, group) instanceof long[] changed)) {
      return null;
    }
    return changed.length == 0
        ? known.list
        : known.list.patch(changed, reader.read(changed, group, kind), kind.attribute());
  }

  /** What {@link #linked} would give, encoded, if a new listing differs. Otherwise no bytes. */
  public byte[] wronglyKept(long group, MemberKind kind) {
    if (recall(group, kind) == null) {
      return new byte[0];
    }
    long usn = published.appliedUsn();
    Kept kept = new Kept(linked(group, kind), usn);
    Kept listed = new Kept(readAll(group, kind), usn);
    if (Arrays.equals(kept.list.ber(), listed.list.ber())) {
      return new byte[0];
    }
    return published.betweenBatches(() ->
        patched(kept, group, kind) instanceof MemberList shown
                && patched(listed, group, kind) instanceof MemberList right
                && !Arrays.equals(shown.ber(), right.ber())
            ? shown.ber()
            : new byte[0]);
  }

  /** The group's memberUid values, which are kept until the group may have changed. */
  public MemberList uids(long group, Supplier<List<byte[]>> read) {
    long usn = published.appliedUsn();
    if (keptUids(group) instanceof MemberList kept) {
      return kept;
    }
    MemberList list = listOfUids(read.get());
    keep(group, MemberKind.MEMBER_UID, new Kept(list, usn));
    return list;
  }

  /** What {@link #uids} would give, encoded, if the stored values differ. Otherwise no bytes. */
  public byte[] wronglyKeptUids(long group, Supplier<List<byte[]>> stored) {
    return keptUids(group) instanceof MemberList kept
            && !Arrays.equals(kept.ber(), listOfUids(stored.get()).ber())
            && kept.equals(keptUids(group))
        ? kept.ber()
        : new byte[0];
  }

  private static MemberList listOfUids(List<byte[]> uids) {
    return MemberList.EMPTY.and(uids, MemberKind.MEMBER_UID.attribute());
  }

  /** What {@link #uids} would give, if that takes no read. */
  public @Nullable MemberList keptUids(long group) {
    Kept known = recall(group, MemberKind.MEMBER_UID);
    return known != null && !published.history().mayHaveChanged(group, known.usn)
        ? known.list
        : null;
  }

  /** Copies what concerns each long list out of the history, before that forgets it. */
  public void keepUp() {
    long events = published.history().membershipEvents();
    if (events - eventsAtKeepUp < StoreHistory.CAPACITY / 4) {
      return;
    }
    eventsAtKeepUp = events;
    longLists()
        .forEach((kept, group) -> {
          long usn = published.appliedUsn();
          long[] changed = changed(kept, group);
          if (changed != null && changed.length < kept.list.size() / 4) {
            synchronized (kept) {
              kept.usn = usn;
              kept.changed = changed;
            }
          }
        });
  }

  private long @Nullable [] changed(Kept kept, long group) {
    synchronized (kept) {
      // One that joined and was then renamed or deleted is among the changed already.
      long[] later = published.history().membersChangedSince(kept.usn, group, kept.list.ids());
      return later == null ? null : new Ids().addAll(kept.changed).addAll(later).sorted();
    }
  }

  /** Other threads read the members' records while this one reads the index. */
  private MemberList readAll(long group, MemberKind kind) {
    IdStream candidates = new IdStream.Term(published.store(), Keys.membersTerm(group, kind));
    List<CompletableFuture<MemberList>> parts = new ArrayList<>();
    int count = 0;
    for (long from = 0; from != IdStream.END; ) {
      IdStream.Chunk chunk = candidates.read(from);
      reader.noteListing(count < SHORT_LIST ? chunk.ids().length : 0);
      count += chunk.ids().length;
      parts.add(
          count > SHORT_LIST
              ? CompletableFuture.supplyAsync(
                  () -> reader.readInPassing(chunk.ids(), group, kind), READERS)
              : CompletableFuture.completedFuture(reader.read(chunk.ids(), group, kind)));
      from = chunk.end();
    }
    List<MemberList> lists = parts.stream().map(PublishedState::await).toList();
    if (lists.size() == 1) {
      return lists.getFirst();
    }
    MemberList.Builder all =
        new MemberList.Builder(count, lists.stream().mapToInt(list -> list.ber().length).sum());
    lists.forEach(list -> all.add(list, 0, list.size()));
    return all.build(kind.attribute());
  }

  private synchronized Map<Kept, Long> longLists() {
    Map<Kept, Long> groups = new HashMap<>();
    recent.forEach((key, kept) -> {
      if (kept.list.size() > SHORT_LIST && key.getValue().namesEntries()) {
        groups.put(kept, key.getKey());
      }
    });
    return groups;
  }

  private synchronized @Nullable Kept recall(long group, MemberKind kind) {
    Map.Entry<Long, MemberKind> key = Map.entry(group, kind);
    Kept large = Objects.requireNonNullElse(oversized.get(), Map.<Object, Kept>of()).get(key);
    return large != null ? large : recent.get(key);
  }

  private synchronized void keep(long group, MemberKind kind, Kept kept) {
    if (weight(kept) > MAX_BYTES) {
      oversized = new WeakReference<>(Map.of(Map.entry(group, kind), kept));
      return;
    }
    bytes += weight(kept) - weight(recent.put(Map.entry(group, kind), kept));
    while (bytes > MAX_BYTES) {
      bytes -= weight(recent.pollFirstEntry().getValue());
    }
  }

  private static long weight(@Nullable Kept kept) {
    return kept == null ? 0 : LIST_OVERHEAD_BYTES + kept.list.weight();
  }
}
