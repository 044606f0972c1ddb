package dev.ratchet.replication.record;

import dev.ratchet.model.RunId;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.ToLongFunction;

/**
 * Consecutive blocks of a backlog, which every server of a site journals and shows in one step. Its
 * heads name it, so two servers never take different changes for the same round.
 */
public final class BacklogRound {
  private final List<PackedChanges> blocks = new ArrayList<>();

  /** For each origin, the change before its first one here, and its last one. */
  private final Map<RunId, Long> before = new HashMap<>();

  private final Map<RunId, Long> heads = new LinkedHashMap<>();
  private long count;
  private long weight;

  /** Returns false, and adds nothing, if the block does not continue the round. */
  public boolean add(PackedChanges block) {
    for (PackedChanges.Span span : block.spans()) {
      if (heads.getOrDefault(span.origin(), span.previousUsn()) != span.previousUsn()) {
        return false;
      }
    }
    for (PackedChanges.Span span : block.spans()) {
      before.putIfAbsent(span.origin(), span.previousUsn());
      heads.put(span.origin(), span.lastUsn());
    }
    blocks.add(block);
    count += block.count();
    weight += block.weight();
    return true;
  }

  /** Whether a journal with these heads can take the round without a gap. */
  public boolean follows(ToLongFunction<RunId> held) {
    return before.entrySet().stream()
        .allMatch(first -> held.applyAsLong(first.getKey()) >= first.getValue());
  }

  /** Each origin's last change. */
  public List<Position> heads() {
    return heads.entrySet().stream()
        .map(head -> new Position(head.getKey(), head.getValue()))
        .toList();
  }

  public List<PackedChanges> blocks() {
    return blocks;
  }

  public long count() {
    return count;
  }

  public long weight() {
    return weight;
  }
}
