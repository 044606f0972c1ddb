package dev.ratchet.changelog;

import dev.ratchet.model.ByteReader;
import dev.ratchet.model.ByteWriter;
import dev.ratchet.model.RunId;
import dev.ratchet.model.Stamp;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * How far the numbering has got, or what one {@link Cut} adds to that.
 *
 * @param heads for each run, the USN up to which its changes are numbered
 * @param exceptions the entries that a copy does not have where those changes put them, such as the
 *     losers of conflicts
 * @param ended the entries that were exceptions before
 */
record Frontier(Map<RunId, Long> heads, Map<Long, Standing> exceptions, Set<Long> ended) {
  static final Frontier EMPTY = new Frontier(Map.of(), Map.of(), Set.of());

  long head(RunId run) {
    return heads.getOrDefault(run, 0L);
  }

  boolean covers(Stamp stamp) {
    return stamp.originUsn() <= head(stamp.origin());
  }

  Frontier plus(Frontier step) {
    Map<RunId, Long> allHeads = new HashMap<>(heads);
    allHeads.putAll(step.heads);
    Map<Long, Standing> allExceptions = new HashMap<>(exceptions);
    allExceptions.keySet().removeAll(step.ended);
    allExceptions.putAll(step.exceptions);
    return new Frontier(allHeads, allExceptions, Set.of());
  }

  static Frontier read(ByteReader in) {
    return new Frontier(
        mapOf(in.list(from -> Map.entry(RunId.read(from), from.varLong()))),
        mapOf(in.list(from -> Map.entry(from.varLong(), Standing.read(from)))),
        Set.copyOf(in.list(ByteReader::varLong)));
  }

  private static <K, V> Map<K, V> mapOf(List<Map.Entry<K, V>> pairs) {
    return pairs.stream().collect(Collectors.toMap(Map.Entry::getKey, Map.Entry::getValue));
  }

  void write(ByteWriter out) {
    out.list(
            heads.entrySet(),
            (head, to) -> {
              head.getKey().write(to);
              to.varLong(head.getValue());
            })
        .list(exceptions.entrySet(), (each, to) -> each.getValue().write(to.varLong(each.getKey())))
        .list(ended, (id, to) -> to.varLong(id));
  }
}
