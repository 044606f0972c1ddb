package dev.ratchet.store;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;

/**
 * Takes out of samples whatever only a few of them have. A dictionary is made of pieces of its
 * samples and outlives them, so it must get no password hash, nor anything else of one entry's own.
 */
final class SharedText {
  private static final int RUN_BYTES = Long.BYTES;
  private static final int LEAST_SAMPLES = 8;

  private SharedText() {}

  /** The other bytes are shuffled among all samples, so a coder still learns how often each comes. */
  static List<byte[]> of(List<byte[]> samples) {
    long[] shared = sharedRuns(samples);
    List<byte[]> copies = new ArrayList<>();
    Ids places = new Ids();
    for (byte[] sample : samples) {
      BitSet kept = new BitSet();
      for (int at = 0; at + RUN_BYTES <= sample.length; at++) {
        if (Ids.contains(shared, Keys.numberAt(sample, at))) {
          kept.set(at, at + RUN_BYTES);
        }
      }
      for (int at = kept.nextClearBit(0); at < sample.length; at = kept.nextClearBit(at + 1)) {
        places.add((long) copies.size() << Integer.SIZE | at);
      }
      copies.add(sample.clone());
    }
    Random random = new Random(Arrays.deepHashCode(samples.toArray()));
    for (int i = places.size() - 1; i > 0; i--) {
      swap(copies, places.get(i), places.get(random.nextInt(i + 1)));
    }
    return copies;
  }

  /** In order. */
  private static long[] sharedRuns(List<byte[]> samples) {
    long[] runs =
        samples.stream()
            .flatMapToLong(sample ->
                Arrays.stream(runsOf(sample)))
            .sorted()
            .toArray();
    Ids shared = new Ids();
    for (int i = LEAST_SAMPLES - 1; i < runs.length; i++) {
      if (runs[i] == runs[i - LEAST_SAMPLES + 1] && (i + 1 == runs.length || runs[i + 1] != runs[i])) {
        shared.add(runs[i]);
      }
    }
    return shared.toArray();
  }

  /** Each once. */
  private static long[] runsOf(byte[] sample) {
    Ids runs = new Ids();
    IntStream.rangeClosed(0, sample.length - RUN_BYTES).forEach(at -> runs.add(Keys.numberAt(sample, at)));
    return runs.sorted();
  }

  private static void swap(List<byte[]> copies, long place, long otherPlace) {
    byte[] one = copies.get((int) (place >>> Integer.SIZE));
    byte[] other = copies.get((int) (otherPlace >>> Integer.SIZE));
    byte held = one[(int) place];
    one[(int) place] = other[(int) otherPlace];
    other[(int) otherPlace] = held;
  }
}
