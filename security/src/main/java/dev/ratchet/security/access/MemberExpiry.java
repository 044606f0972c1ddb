package dev.ratchet.security.access;

import com.unboundid.ldap.sdk.ResultCode;
import dev.ratchet.directory.Directory;
import dev.ratchet.directory.change.MemberKind;
import dev.ratchet.directory.dynamic.MemberEnd;
import dev.ratchet.directory.entry.Entry;
import dev.ratchet.directory.request.Mod;
import dev.ratchet.directory.request.ParsedWrite;
import dev.ratchet.directory.request.Refusal;
import dev.ratchet.directory.request.WriteGuard;
import dev.ratchet.directory.request.WriteOptions;
import dev.ratchet.directory.state.MemberLink;
import dev.ratchet.directory.storage.StoreClosedException;
import dev.ratchet.directory.write.Writer;
import dev.ratchet.model.ReplicaHandle;
import dev.ratchet.schema.Attr;
import dev.ratchet.schema.AttributeType;
import dev.ratchet.schema.Times;
import dev.ratchet.schema.Types;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Removes the members whose time is up. Reads leave them out already; the write tells feeds, polls
 * and the history. It has the least version that will do, so it loses to an extension that this
 * server has not seen.
 */
public final class MemberExpiry implements Runnable {
  public static final long PERIOD_MILLIS = 100;

  private static final System.Logger LOG = System.getLogger(MemberExpiry.class.getName());
  private static final long RETRY_MILLIS = 2000;
  private static final long DELETED_FOR_MILLIS = 10_000;
  private static final int AT_ONCE = 5000;
  private static final WriteOptions OPTIONS =
      new WriteOptions(null, false, false, true, false).backdated(Long.MAX_VALUE);
  private static final List<MemberKind> KINDS =
      List.of(MemberKind.MEMBER, MemberKind.UNIQUE_MEMBER);

  private final Directory directory;
  private final Writer writer;
  private final ReplicaHandle replica;

  /** By each group's ID, the time before which no write to it is begun. */
  private final Map<Long, Long> heldUntil = new ConcurrentHashMap<>();

  /** The members that were not found lately. */
  private final Set<UUID> deleted = new HashSet<>();

  private long deletedAsOf;

  /**
   * How long this server leaves a removal to the one that wrote the membership. Short draws are
   * rare, so that few of hundreds of servers come first together.
   */
  private final long patienceMillis =
      (long) (500 + 1000 * Math.log10(ThreadLocalRandom.current().nextDouble(1, 1000)));

  public MemberExpiry(Directory directory, Writer writer, ReplicaHandle replica) {
    this.directory = directory;
    this.writer = writer;
    this.replica = replica;
  }

  @Override
  public void run() {
    try {
      for (var ended : directory.published().endedMembers.get().entrySet()) {
        long id = ended.getKey();
        long now = replica.timeMillis();
        if (heldUntil.getOrDefault(id, 0L) <= now
            && anyLive(ended.getValue(), now)
            && replica.isCurrent()
            && directory.get(id) instanceof Entry group) {
          removeFrom(group, now);
        }
      }
    } catch (StoreClosedException runEnded) {
      // The next run goes on.
    } catch (RuntimeException e) {
      LOG.log(System.Logger.Level.ERROR, "could not remove members whose time is up", e);
    }
  }

  private boolean anyLive(Set<UUID> members, long now) {
    if (now - deletedAsOf > DELETED_FOR_MILLIS) {
      deleted.clear();
      deletedAsOf = now;
    }
    for (UUID member : members) {
      if (!deleted.contains(member) && directory.get(member) != null) {
        return true;
      }
      deleted.add(member);
    }
    return false;
  }

  /**
   * A deleted member keeps its end for as long as an undelete could bring it back into the group.
   */
  private boolean isDue(Entry group, MemberEnd end, long now) {
    return directory.get(end.member()) instanceof Entry member
        ? end.millis() + patienceMillis <= now || wasWrittenHere(group, member)
        : end.millis() + 2 * directory.tombstoneLifetime().toMillis() <= now;
  }

  private void removeFrom(Entry group, long now) {
    Map<UUID, List<byte[]>> values = new HashMap<>();
    Set<UUID> due = new HashSet<>();
    for (byte[] value : group.values(Types.MEMBER_END.attr())) {
      if (MemberEnd.parse(value, directory) instanceof MemberEnd end) {
        values.computeIfAbsent(end.member(), _ -> new ArrayList<>()).add(value);
        if (end.millis() <= now && due.size() < AT_ONCE && isDue(group, end, now)) {
          due.add(end.member());
        }
      }
    }
    if (due.isEmpty()) {
      return;
    }
    values.keySet().retainAll(due);
    List<Entry> members =
        due.stream().flatMap(uuid -> Stream.ofNullable(directory.get(uuid))).toList();
    List<Mod> mods =
        KINDS.stream()
            .filter(kind -> group.row().hasMembers(kind) && !members.isEmpty())
            .map(kind ->
                new Mod(
                    Mod.Kind.DELETE,
                    directory.schema().attr(kind.attribute()),
                    members.stream().map(Entry::dnBytes).toList()))
            .toList();
    heldUntil.put(group.id(), Times.NEVER);
    var _ =
        writer
            .write(
                new ParsedWrite.Modify(group.dn(), mods),
                OPTIONS.unlessRenamed(
                    members.stream().collect(Collectors.toMap(Entry::id, Entry::dn))),
                new WithEnds(values.values().stream().flatMap(List::stream).toList()))
            .thenAccept(result ->
                heldUntil.compute(
                    group.id(),
                    (_, _) -> result.saved() ? null : replica.timeMillis() + RETRY_MILLIS));
  }

  private boolean wasWrittenHere(Entry group, Entry member) {
    return KINDS.stream()
        .anyMatch(kind ->
            member.state().link(group.id(), kind) instanceof MemberLink link
                && link.stamp().origin().equals(replica.sessionToken(0).run()));
  }

  /** Removes the ends with their members, unless an earlier write has changed one of them. */
  private record WithEnds(List<byte[]> values) implements WriteGuard {
    @Override
    public void allow(Entry target) {}

    @Override
    public boolean readable(Entry entry, AttributeType type) {
      return true;
    }

    @Override
    public List<Mod> amend(Entry current, List<Mod> mods) throws Refusal {
      Attr attr = Types.MEMBER_END.attr();
      Set<ByteBuffer> held =
          current.values(attr).stream().map(ByteBuffer::wrap).collect(Collectors.toSet());
      if (!values.stream().map(ByteBuffer::wrap).allMatch(held::contains)) {
        throw Refusal.of(ResultCode.ASSERTION_FAILED, "an end has changed meanwhile");
      }
      return Stream.concat(mods.stream(), Stream.of(new Mod(Mod.Kind.DELETE, attr, values)))
          .toList();
    }
  }
}
