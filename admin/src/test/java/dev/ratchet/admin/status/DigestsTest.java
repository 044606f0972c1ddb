package dev.ratchet.admin.status;

import static dev.ratchet.write.fixture.WritableStore.ANN;
import static dev.ratchet.write.fixture.WritableStore.modify;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import dev.ratchet.admin.api.Messages.Ids;
import dev.ratchet.admin.api.Messages.RowsRequest;
import dev.ratchet.admin.api.Slice;
import dev.ratchet.platform.Json;
import dev.ratchet.write.fixture.WritableStore;
import java.nio.ByteBuffer;
import java.nio.LongBuffer;
import java.nio.file.Path;
import java.util.BitSet;
import java.util.List;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class DigestsTest {
  private static final long END = Long.MAX_VALUE;

  @AutoClose WritableStore server;
  private final Digests digests = Digests.ofWholeEntries();

  @BeforeEach
  void load(@TempDir Path folder) throws Exception {
    server = new WritableStore(folder);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 3, 5, 1000})
  void whatIsKeptAnswersAsAScanDoes(int limit) {
    for (long to : new long[] {slice(Digests.ofWholeEntries(), END, 3).to(), END}) {
      slice(digests, END, limit);
      assertThat(rows(digests, to)).isNotEmpty().isEqualTo(rows(Digests.ofWholeEntries(), to));
      slice(digests, END, limit);
      assertThat(slice(digests, to, -1).encode())
          .isEqualTo(slice(Digests.ofWholeEntries(), to, -1).encode());
    }
  }

  @Test
  void rowsAreThoseOfTheLastSlice() {
    Slice before = slice(digests, END, 1000);
    byte[] rows = rows(digests, END);
    server.save(modify(ANN, "replace: title|title: Sister"));
    assertThat(rows(digests, END)).isEqualTo(rows);

    BitSet differing = slice(digests, END, 1000).differingBuckets(before);
    assertThat(differing.stream()).containsExactly(Slice.bucket(server.entry(ANN).id()));
    assertThat(rows(digests, END)).isNotEqualTo(rows);
  }

  @Test
  void anEntrysHashIsThatOfItsRowWhicheverSampleIsNamed() {
    LongBuffer row = ByteBuffer.wrap(rows(digests, END)).asLongBuffer();
    byte[] body = Json.write(new Ids(new long[] {row.get(0)}));
    for (String uri : List.of("/api/hashes?keys=-1", "/api/hashes?keys=7")) {
      byte[] hash = digests.answer(server.directory, uri, body).orElseThrow();
      assertThat(ByteBuffer.wrap(hash).getLong()).isEqualTo(row.get(1));
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {-2, -1, 0, 1000})
  void noRequestHoldsMoreThanOneSlice(int limit) {
    Digests small = new Digests(_ -> UnaryOperator.identity(), 3);
    assertThat(slice(small, END, limit).entries()).isBetween(1L, 3L);
    assertThat(slice(small, END, -1).encode()).isEqualTo(slice(digests, END, 3).encode());
    assertThatIllegalArgumentException().isThrownBy(() -> rows(small, END));
  }

  private Slice slice(Digests asked, long to, int limit) {
    String uri = "/api/slice?from=0&keys=-1&to=" + to + "&limit=" + limit;
    return Slice.decode(asked.answer(server.directory, uri, new byte[0]).orElseThrow());
  }

  private byte[] rows(Digests asked, long to) {
    BitSet all = new BitSet();
    all.set(0, Slice.BUCKETS);
    byte[] body = Json.write(new RowsRequest(0, to, all.toLongArray()));
    return asked.answer(server.directory, "/api/rows?keys=-1", body).orElseThrow();
  }
}
