package dev.ratchet.directory.search;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ratchet.directory.index.IdStream;
import dev.ratchet.directory.index.Intersection;
import dev.ratchet.store.Ids;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class IntersectionTest {
  private int reads;

  /** Gives short chunks, and insists on the order of reads that streams rely on. */
  private final class Strict implements IdStream {
    private final long[] ids;
    private long last;

    Strict(long[] ids) {
      this.ids = ids;
    }

    @Override
    public Chunk read(long from) {
      assertThat(from).isGreaterThanOrEqualTo(last);
      last = from;
      reads++;
      long[] rest = IdStream.between(ids, from, END);
      return rest.length > 1024
          ? new Chunk(Arrays.copyOf(rest, 1024), rest[1023] + 1)
          : new Chunk(rest, END);
    }
  }

  @Test
  void keepsEveryCommonIdWhenNested() {
    Random random = new Random(1);
    for (int round = 0; round < 200; round++) {
      long[] a = some(random);
      long[] b = some(random);
      long[] c = some(random);
      long[] d = some(random);
      IdStream either = new IdStream.Union(List.of(both(a, b), new Strict(c)));
      long[] expected = Ids.intersect(new Ids().addAll(Ids.intersect(a, b)).addAll(c).sorted(), d);

      long[] found = drain(new Intersection(List.of(either, new Strict(d))));

      assertThat(found).isSorted();
      assertThat(Ids.intersect(found, expected)).isEqualTo(expected);
    }
  }

  @Test
  void doesNotReadADensePartForAFewCandidates() {
    long[] sparse = LongStream.range(0, 100).map(i -> i * 5000).toArray();

    assertThat(drain(both(LongStream.range(0, 500_000).toArray(), sparse))).isEqualTo(sparse);
    assertThat(reads).isEqualTo(2);
  }

  private IdStream both(long[] a, long[] b) {
    return new Intersection(List.of(new Strict(a), new Strict(b)));
  }

  private static long[] some(Random random) {
    long low = random.nextInt(20_000);
    return new Ids()
        .addAll(random.longs(1L << random.nextInt(16), low, low + 40_000).toArray())
        .sorted();
  }

  private static long[] drain(IdStream stream) {
    Ids ids = new Ids();
    for (long from = 0; from != IdStream.END; ) {
      IdStream.Chunk chunk = stream.read(from);
      ids.addAll(chunk.ids());
      from = chunk.end();
    }
    return ids.toArray();
  }
}
