package dev.ratchet.replication.record;

import dev.ratchet.model.ByteReader;
import dev.ratchet.model.ByteWriter;
import java.util.Collections;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * The times that an operator has opened servers which were all reverted. Each gave up the changes
 * that its server lacked.
 *
 * @param rounds by the invocation ID of the server that opened: the time, or more if it knew of a
 *     round as high. So two returns to the same disks have different rounds. Before format 7,
 *     rounds were counted from 1.
 */
public record Reopenings(SortedMap<String, Long> rounds) {
  public static final Reopenings NONE = new Reopenings(Collections.emptySortedMap());

  /** How the name of each one's mark begins. */
  public static final String MARK = "reopening ";

  /**
   * The mark with the time at which an operator last opened servers without the archive's word.
   * They may have lost nothing, so that begins no round.
   */
  public static final String UNHEARD = "reopened unheard";

  public long lastRound() {
    return rounds.values().stream().max(Long::compare).orElse(0L);
  }

  /** Whether a disk with those belongs to the history that the last round of these began. */
  public boolean areFollowedBy(Reopenings other) {
    long last = lastRound();
    return last == 0
        || other.rounds.keySet().stream().anyMatch(each -> rounds.getOrDefault(each, 0L) == last);
  }

  public Reopenings and(Reopenings other) {
    SortedMap<String, Long> both = new TreeMap<>(rounds);
    both.putAll(other.rounds);
    return new Reopenings(both);
  }

  public static Reopenings read(ByteReader in) {
    SortedMap<String, Long> rounds = new TreeMap<>();
    for (Map.Entry<String, Long> each : in.list(from -> Map.entry(from.text(), from.varLong()))) {
      rounds.put(each.getKey(), each.getValue());
    }
    return new Reopenings(rounds);
  }

  public ByteWriter write(ByteWriter out) {
    return out.list(
        rounds.entrySet(), (each, to) -> to.text(each.getKey()).varLong(each.getValue()));
  }
}
