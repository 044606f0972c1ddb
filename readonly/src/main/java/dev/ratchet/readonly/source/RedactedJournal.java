package dev.ratchet.readonly.source;

import dev.ratchet.readonly.link.Waits;
import dev.ratchet.replication.Replica;
import dev.ratchet.replication.log.Stretch;
import dev.ratchet.replication.record.Position;
import dev.ratchet.schema.Schema;
import dev.ratchet.server.ServingParts;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.LockSupport;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The journal as followers read it. Its recent part is read and redacted once for all of them.
 * Older parts take turns, and leave the replica's thread most of its time. Any thread.
 */
final class RedactedJournal {
  private static final int RECENT_WEIGHT = 4 << 20;
  private static final int RECENT_CHANGES = 16_384;
  private static final int RESTS_A_TURN = 4;
  private static final Duration PATIENCE = Duration.ofSeconds(5);

  /** A {@link Stretch} without its secrets. */
  record Part(List<Redacted> changes, List<Position> absent, long lastUsn) {}

  private final ServingParts run;
  private final Lock turns = new ReentrantLock(true);

  /** By the USN that each follows. They do not overlap. */
  private final NavigableMap<Long, List<Redacted>> recent = new TreeMap<>();

  private @Nullable Schema recentSchema;
  private long recentWeight;
  private long restUntilNanos = System.nanoTime();

  RedactedJournal(ServingParts run) {
    this.run = run;
  }

  /** It has at least one USN, and no change past {@code untilUsn}. */
  Part after(long usn, long untilUsn) throws IOException {
    if (untilUsn - usn <= RECENT_CHANGES && recentAfter(usn, untilUsn) instanceof Part known) {
      return known;
    }
    return redact(askInTurn(replica -> step(replica, usn, untilUsn)), run.directory().schema());
  }

  private synchronized @Nullable Part recentAfter(long usn, long untilUsn) throws IOException {
    Schema schema = run.directory().schema();
    if (!schema.equals(recentSchema)) {
      recentSchema = schema;
      recent.clear();
      recentWeight = 0;
    }
    Map.Entry<Long, List<Redacted>> floor = recent.floorEntry(usn);
    if (floor != null && usn < floor.getKey() + floor.getValue().size()) {
      long start = floor.getKey();
      long end = Math.min(untilUsn, start + floor.getValue().size());
      return new Part(
          floor.getValue().subList((int) (usn - start), (int) (end - start)), List.of(), end);
    } else if (recent.higherKey(usn) != null) {
      return null;
    }
    Part read = redact(ask(replica -> step(replica, usn, untilUsn)), schema);
    recent.put(usn, read.changes);
    recentWeight += weight(read.changes);
    while (recent.size() > 1
        && (recentWeight > RECENT_WEIGHT || usn - recent.firstKey() > RECENT_CHANGES)) {
      recentWeight -= weight(recent.pollFirstEntry().getValue());
    }
    return read;
  }

  static long weight(List<Redacted> changes) {
    return changes.stream().mapToLong(each -> each.change().weight()).sum();
  }

  <T> T ask(Function<Replica, T> question) throws IOException {
    return Waits.on(run.ask(question), PATIENCE);
  }

  /** For a question that may read files. */
  <T> T askInTurn(Function<Replica, T> question) throws IOException {
    turns.lock();
    try {
      LockSupport.parkNanos(restUntilNanos - System.nanoTime());
      AtomicLong spent = new AtomicLong();
      T answer =
          ask(replica -> {
            long began = System.nanoTime();
            T result = question.apply(replica);
            spent.set(System.nanoTime() - began);
            return result;
          });
      restUntilNanos = System.nanoTime() + RESTS_A_TURN * spent.get();
      return answer;
    } finally {
      turns.unlock();
    }
  }

  private Stretch step(Replica replica, long usn, long untilUsn) {
    return Stretch.after(usn, untilUsn, replica.ledger(), run.journal());
  }

  private static Part redact(Stretch step, Schema schema) {
    Redaction redaction = new Redaction(schema);
    return new Part(
        step.block().changes().stream().map(change -> Redacted.of(change, redaction)).toList(),
        step.absent(),
        step.lastUsn());
  }
}
