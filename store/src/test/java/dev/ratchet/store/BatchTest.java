package dev.ratchet.store;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class BatchTest {
  @Test
  void ordersLikeAStableComparisonSort() {
    Random random = new Random(1);
    KeyValueBatch batch = new KeyValueBatch();
    List<byte[]> keys = new ArrayList<>();
    for (int i = 0; i < 20_000; i++) {
      // Few distinct bytes, zeros among them, so that keys tie, nest and share long prefixes.
      byte[] key =
          new byte[random.nextInt(10) == 0 ? 120 + random.nextInt(20) : random.nextInt(14)];
      for (int at = Math.max(0, key.length - 6); at < key.length; at++) {
        key[at] = (byte) (random.nextInt(3) - 1);
      }
      Family family = Family.ofId(random.nextInt(4));
      keys.add(Keys.join(new byte[] {(byte) family.id}, key));
      batch.put(family, key, Database.NONE);
    }

    assertThat(batch.order())
        .isEqualTo(
            IntStream.range(0, keys.size())
                .boxed()
                .sorted(Comparator.comparing(keys::get, Arrays::compareUnsigned))
                .mapToInt(i -> i)
                .toArray());
  }

  @Test
  void joinsOnlyAppendsToOneKey() {
    KeyValueBatch batch = new KeyValueBatch();
    batch.append(Family.ENTRIES, new byte[] {2}, new byte[] {10});
    batch.delete(Family.ENTRIES, new byte[] {1});
    batch.append(Family.INDEX, new byte[] {2}, new byte[] {30});
    batch.append(Family.ENTRIES, new byte[] {2}, new byte[200]);

    KeyValueBatch sorted = batch.sorted();

    assertThat(sorted.size()).isEqualTo(3);
    assertThat(sorted.kind(0)).isEqualTo(KeyValueBatch.Kind.DELETE);
    assertThat(sorted.value(1)).hasSize(201).startsWith(10);
    assertThat(sorted.value(2)).containsExactly(30);
  }
}
