package dev.ratchet.admin.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.ratchet.admin.api.Slice;
import java.io.IOException;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class SliceScansTest {
  private static final List<String> SERVERS = List.of("first", "other");
  private static final long END = Long.MAX_VALUE;

  private final Queue<String> scanned = new ConcurrentLinkedQueue<>();

  @Test
  void eachServerScansEachOfTheFirstOnesSlicesOnce() throws IOException {
    SliceScans<String> scans = new SliceScans<>(SERVERS, 0, 2, this::scan);
    assertThat(scans.take()).extracting(Slice::to).containsExactly(9L, 11L);
    assertThat(scans.areAt(SERVERS, 10)).isTrue();
    assertThat(scans.areAt(SERVERS, 0)).isFalse();
    assertThat(scans.areAt(List.of("other"), 10)).isFalse();
    assertThat(scans.take()).extracting(Slice::to).containsExactly(19L, 21L);
    assertThat(scans.take()).extracting(Slice::to).containsExactly(END, END);
    assertThat(scanned)
        .containsExactlyInAnyOrder(
            "first 0", "first 10", "first 20", "other 0", "other 10", "other 20");
  }

  @Test
  void aServerGoesOnWhileAnotherIsSlow() throws IOException {
    CompletableFuture<Boolean> twoAhead = new CompletableFuture<>();
    SliceScans.Scan<String> scan =
        (server, from) -> {
          if (server.equals("other")) {
            twoAhead.join();
          } else if (from == 20) {
            twoAhead.complete(true);
          }
          return scan(server, from);
        };
    assertThat(new SliceScans<>(SERVERS, 0, 2, scan).take())
        .extracting(Slice::to)
        .containsExactly(9L, 11L);
  }

  @Test
  void aFailureComesInItsTurnAndEndsTheScans() throws IOException {
    SliceScans.Scan<String> scan =
        (server, from) -> {
          if (server.equals("other") && from == 10) {
            throw new IOException("it has gone");
          }
          return scan(server, from);
        };
    SliceScans<String> scans = new SliceScans<>(SERVERS, 0, 2, scan);
    assertThat(scans.take()).hasSize(2);
    assertThatThrownBy(scans::take).isInstanceOf(IOException.class).hasMessage("it has gone");
    assertThat(scans.areAt(SERVERS, 10)).isFalse();
  }

  /** The other server lacks two entries of each slice. */
  private Slice scan(String server, long from) {
    scanned.add(server + " " + from);
    long to = from >= 20 ? END : from + (server.equals("first") ? 9 : 11);
    return new Slice(to, 10, new long[0]);
  }
}
