package dev.ratchet.reconcile.plan;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.ratchet.directory.Directory;
import dev.ratchet.directory.entry.Entry;
import dev.ratchet.directory.recycle.RecycleBin;
import dev.ratchet.reconcile.write.Undeletes;
import dev.ratchet.schema.Dn;
import dev.ratchet.schema.Rdn;
import dev.ratchet.state.change.EntryId;
import dev.ratchet.state.change.Name;
import dev.ratchet.write.request.RdnRules;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.UUID;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * Orders deletes, renames and returns from the recycle bin, each of which may need another first: a
 * free name, a live parent, or no children. It only reads, and supposes each step that it gives
 * made.
 */
public final class MovePlanner {
  /**
   * An entry's way from one name to another. A null name stands for the recycle bin.
   *
   * @param spare whether it only gives up its name for now, to break a ring
   */
  public record Move(long id, @Nullable Name from, @Nullable Name to, boolean spare) {}

  /** Why a move cannot be made yet, and the entry whose own move could change that. */
  private record Block(long by, String reason) {}

  private record NameKey(long parent, String rdn) {}

  private static final String HAS_CHILDREN = "it has entries below it";

  private final Directory directory;
  private final Map<Long, Move> pending = new LinkedHashMap<>();

  /** By entry, the last of its moves that is supposed made. */
  private final Map<Long, Move> made = new HashMap<>();

  private final Map<NameKey, Long> claimed = new HashMap<>();

  /** For an entry that is to be deleted, those that are or have been below it. */
  private final Map<Long, Deque<Long>> children = new HashMap<>();

  private final Map<Long, Block> blocks = new HashMap<>();
  private final Map<Long, Set<Long>> waiters = new HashMap<>();
  private final Set<Long> woken = new LinkedHashSet<>();

  public MovePlanner(Directory directory) {
    this.directory = directory;
  }

  /** The name under which an entry waits while another takes its own. */
  public static Rdn spareName(Rdn own, UUID uuid) {
    Rdn.Ava first = own.avas().getFirst();
    return Rdn.of(first.type(), new String(first.value(), UTF_8) + "-" + uuid);
  }

  public void add(Move move) {
    pending.put(move.id, move);
    woken.add(move.id);
  }

  /** All that can be made of the moves so far, in waves. Those of one wave can be made at once. */
  public List<List<Move>> waves() {
    List<List<Move>> waves = new ArrayList<>();
    while (true) {
      List<Move> wave = takeReady();
      wave = wave.isEmpty() ? breakRings() : wave;
      if (wave.isEmpty()) {
        return waves;
      }
      for (Move move : wave) {
        made.put(move.id, move);
        woken.addAll(Objects.requireNonNullElse(waiters.remove(move.id), Set.of()));
      }
      waves.add(wave);
    }
  }

  /** The moves that the waves have left, each with the reason. */
  public Map<Move, String> obstacles() {
    Map<Move, String> left = new LinkedHashMap<>();
    pending.forEach((id, move) -> left.put(move, Objects.requireNonNull(blocks.get(id)).reason));
    return left;
  }

  /** Whether the entry's own move is in one of the waves. */
  public boolean moves(long id) {
    return made.get(id) instanceof Move move && !move.spare;
  }

  public boolean awaitsDelete(long id) {
    return pending.get(id) instanceof Move move && move.to == null;
  }

  /** After the waves. */
  public boolean isLive(long id) {
    return nameOf(id) != null;
  }

  /** Null in the recycle bin. */
  public @Nullable Name nameOf(long id) {
    if (made.get(id) instanceof Move move) {
      return move.to;
    }
    return directory.get(id) instanceof Entry live ? live.name() : null;
  }

  /** The name after the waves, or else the last that it had. Making them does not change it. */
  public Dn dnOf(long id) {
    Name name = made.get(id) instanceof Move move ? (move.to != null ? move.to : move.from) : null;
    if (name != null) {
      return dnOf(name);
    }
    if (directory.get(id) instanceof Entry live) {
      return made.isEmpty() || live.parentId() == EntryId.NONE
          ? live.dn()
          : dnOf(live.parentId()).child(live.dn().rdn());
    }
    return new RecycleBin(directory).nameOf(id);
  }

  public Dn dnOf(Name name) {
    return dnOf(name.parent()).child(Rdn.of(name.rdn()));
  }

  private List<Move> takeReady() {
    List<Move> ready = new ArrayList<>();
    Set<Long> inWave = new HashSet<>();
    for (long id : woken) {
      if (!(pending.get(id) instanceof Move move)) {
        continue;
      }
      if (blockOf(move, inWave) instanceof Block block) {
        blocks.put(id, block);
        waiters.computeIfAbsent(block.by, _ -> new LinkedHashSet<>()).add(id);
      } else {
        pending.remove(id);
        blocks.remove(id);
        inWave.add(id);
        ready.add(move);
        claim(move);
      }
    }
    woken.clear();
    return ready;
  }

  private void claim(Move move) {
    if (move.to instanceof Name to) {
      claimed.put(keyOf(to), move.id);
      if (awaitsDelete(to.parent())) {
        childrenOf(to.parent()).add(move.id);
      }
    }
  }

  private @Nullable Block blockOf(Move move, Set<Long> inWave) {
    if (!(move.to instanceof Name to)) {
      Deque<Long> below = childrenOf(move.id);
      while (below.peek() instanceof Long child) {
        if (inWave.contains(child)
            || (nameOf(child) instanceof Name name && name.parent() == move.id)) {
          return new Block(child, HAS_CHILDREN);
        }
        below.remove();
      }
      children.remove(move.id);
      return null;
    } else if (!isLive(to.parent())) {
      return new Block(to.parent(), "its parent is deleted");
    }
    long mayLeave = EntryId.NONE;
    Set<Long> met = new HashSet<>();
    for (long at = to.parent();
        met.add(at) && at != EntryId.BASE && nameOf(at) instanceof Name name;
        at = name.parent()) {
      if (at == move.id || inWave.contains(at)) {
        return new Block(at == move.id ? mayLeave : at, "its parent lies below it");
      }
      mayLeave = pending.containsKey(at) ? at : mayLeave;
    }
    long holder = holderOf(to);
    return holder == EntryId.NONE || holder == move.id
        ? null
        : new Block(holder, Undeletes.NAME_TAKEN);
  }

  private Deque<Long> childrenOf(long id) {
    return children.computeIfAbsent(
        id,
        _ ->
            LongStream.of(directory.children(id, Integer.MAX_VALUE))
                .boxed()
                .collect(Collectors.toCollection(ArrayDeque::new)));
  }

  private long holderOf(Name name) {
    return claimed.get(keyOf(name)) instanceof Long claimant
        ? claimant
        : directory.holders(name).stream()
            .map(Entry::id)
            .filter(id -> !made.containsKey(id))
            .findFirst()
            .orElse(EntryId.NONE);
  }

  private NameKey keyOf(Name name) {
    return new NameKey(name.parent(), RecycleBin.keyOf(Rdn.of(name.rdn()), directory));
  }

  /** In each ring of moves that wait for each other, the holder of one wanted name steps aside. */
  private List<Move> breakRings() {
    List<Move> aside = new ArrayList<>();
    Set<Long> met = new HashSet<>();
    for (long first : pending.keySet()) {
      List<Long> chain = new ArrayList<>();
      long at = first;
      while (met.add(at) && blocks.get(at) instanceof Block block) {
        chain.add(at);
        at = block.by;
      }
      for (long id :
          chain.contains(at) ? chain.subList(chain.indexOf(at), chain.size()) : List.<Long>of()) {
        if (blocks.get(id) instanceof Block block
            && block.reason.equals(Undeletes.NAME_TAKEN)
            && directory.get(block.by) instanceof Entry holder) {
          aside.add(
              new Move(
                  holder.id(),
                  holder.name(),
                  RdnRules.of(
                      holder.name().parent(),
                      spareName(Rdn.of(holder.name().rdn()), holder.uuid())),
                  true));
          break;
        }
      }
    }
    aside.forEach(step ->
        pending.computeIfPresent(step.id, (id, move) -> new Move(id, step.to, move.to, false)));
    return aside;
  }
}
