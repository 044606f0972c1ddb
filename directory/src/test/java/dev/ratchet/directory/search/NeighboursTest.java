package dev.ratchet.directory.search;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ratchet.directory.fixture.Fixture;
import dev.ratchet.state.change.Op;
import java.io.IOException;
import java.nio.file.Path;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class NeighboursTest {
  private static final int USERS = 6000;

  @Test
  void aListingSeesEveryChangeAndLeavesTheCacheToOthers(@TempDir Path temp) throws IOException {
    String[] staff =
        IntStream.range(0, USERS)
            .mapToObj(i -> dn(i) + "|sn=" + (i % 3 == 0 ? "other" : "common"))
            .toArray(String[]::new);
    try (Fixture store = Fixture.of(temp, staff)) {
      long first = store.id(dn(0));
      store.write(
          new Op.Delete(store.id(dn(1000))),
          Fixture.modify(store.id(dn(2000)), Fixture.set("sn", "other")),
          Fixture.modify(store.id(dn(3000)), Fixture.set("sn", "common")));

      assertThat(store.search("(sn=common)").stream().sorted().toList())
          .isEqualTo(
              IntStream.range(0, USERS)
                  .filter(i -> (i % 3 != 0 && i != 1000 && i != 2000) || i == 3000)
                  .mapToObj(NeighboursTest::dn)
                  .toList());
      var cache = store.directory.published().store();
      assertThat(
              LongStream.range(first, first + USERS).filter(id -> cache.cachedRecord(id) != null))
          .hasSizeLessThan(USERS / 4);
    }
  }

  private static String dn(int number) {
    return "cn=c%04d,dc=x".formatted(number);
  }
}
