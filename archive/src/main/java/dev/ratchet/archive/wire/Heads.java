package dev.ratchet.archive.wire;

import dev.ratchet.model.RunId;
import dev.ratchet.replication.record.PackedChanges;
import dev.ratchet.replication.record.Position;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Each origin's last change that is held. Changes are taken once, and without a gap. */
public final class Heads {
  private final Map<RunId, Long> usns = new HashMap<>();

  public Heads(List<Position> heads) {
    raise(heads);
  }

  public long of(RunId origin) {
    return usns.getOrDefault(origin, 0L);
  }

  public boolean hold(List<Position> changes) {
    return lacking(changes).isEmpty();
  }

  /** Those of the changes that are not held. */
  public List<Position> lacking(List<Position> changes) {
    return changes.stream().filter(last -> last.usn() > of(last.run())).toList();
  }

  /** Those heads, each as far as it is held. */
  public List<Position> limit(List<Position> heads) {
    return heads.stream()
        .map(head -> new Position(head.run(), Math.min(head.usn(), of(head.run()))))
        .toList();
  }

  public void raise(List<Position> heads) {
    heads.forEach(head -> usns.merge(head.run(), head.usn(), Math::max));
  }

  /** Takes and returns the block's new changes, or null if it has none. */
  public @Nullable PackedChanges take(PackedChanges block) throws IOException {
    PackedChanges fresh = block.beyond(this::of);
    if (fresh != null) {
      if (!fresh.spans().stream().allMatch(span -> span.previousUsn() == of(span.origin()))) {
        throw new IOException("some changes do not follow those before them");
      }
      raise(fresh.heads());
    }
    return fresh;
  }

  public List<Position> all() {
    return usns.entrySet().stream()
        .map(each -> new Position(each.getKey(), each.getValue()))
        .toList();
  }
}
