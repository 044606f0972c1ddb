package dev.ratchet.directory.storage;

import dev.ratchet.model.ByteWriter;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Reads one family's writes in many sorted batches as one sequence, with each key once. A key has
 * only appends, which are joined, or only puts of one value, so their order does not matter.
 */
public final class SortedBatches {
  private final Family family;
  private final Batch[] batches;
  private final int[] positions;

  /** Each batch's next key; null at its end. */
  private final byte[] @Nullable [] keys;

  /** A tournament: each inner node holds the batch that lost there, and node 0 the winner. */
  private final int[] losers;

  private final ByteWriter joined = new ByteWriter();

  public SortedBatches(Family family, List<Batch> sorted) {
    this.family = family;
    batches = sorted.toArray(Batch[]::new);
    positions = new int[batches.length];
    keys = new byte[batches.length][];
    losers = new int[batches.length];
    for (int batch = 0; batch < batches.length; batch++) {
      moveTo(batch, batches[batch].seek(family, Database.NONE));
    }
    losers[0] = play(1);
  }

  /** Adds what a sorted batch appends to one key. */
  public static void copyAppended(Batch sorted, Family family, byte[] key, ByteWriter to) {
    int write = sorted.seek(family, key);
    if (write < sorted.size()
        && sorted.family(write) == family
        && Arrays.equals(sorted.key(write), key)) {
      sorted.copyValue(write, to);
    }
  }

  boolean hasNext() {
    return keys[losers[0]] != null;
  }

  void writeNext(TableWriter table) {
    byte[] key = Objects.requireNonNull(keys[losers[0]]);
    boolean append = batches[losers[0]].kind(positions[losers[0]]) == Batch.Kind.APPEND;
    do {
      int batch = losers[0];
      batches[batch].copyValue(positions[batch], append ? joined : joined.clear());
      moveTo(batch, positions[batch] + 1);
      replay(batch);
    } while (Arrays.equals(keys[losers[0]], key));
    if (append) {
      table.append(key, joined.toArray());
    } else {
      table.put(key, joined.toArray());
    }
    joined.clear();
  }

  private void moveTo(int batch, int write) {
    Batch writes = batches[batch];
    positions[batch] = write;
    keys[batch] =
        write < writes.size() && writes.family(write) == family ? writes.key(write) : null;
  }

  /** Plays all matches below a node, and returns their winner. */
  private int play(int node) {
    if (node >= batches.length) {
      return node - batches.length;
    }
    int left = play(2 * node);
    int right = play(2 * node + 1);
    boolean leftWins = precedes(left, right);
    losers[node] = leftWins ? right : left;
    return leftWins ? left : right;
  }

  /** Plays the last winner's matches again, with its next key. */
  private void replay(int batch) {
    int winner = batch;
    for (int node = (batch + batches.length) / 2; node > 0; node /= 2) {
      int rival = losers[node];
      if (precedes(rival, winner)) {
        losers[node] = winner;
        winner = rival;
      }
    }
    losers[0] = winner;
  }

  private boolean precedes(int a, int b) {
    return keys[a] != null && (keys[b] == null || Arrays.compareUnsigned(keys[a], keys[b]) < 0);
  }
}
