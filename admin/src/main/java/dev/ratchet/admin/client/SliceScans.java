package dev.ratchet.admin.client;

import dev.ratchet.admin.api.Slice;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executor;
import java.util.function.BiFunction;

/**
 * Has servers scan one slice after another, each at its own pace. A server goes on to the next
 * while the slower ones finish and the hashes are compared. The first server's slices say where the
 * next ones begin.
 *
 * @param <S> a server
 */
final class SliceScans<S> {
  private static final Executor THREADS =
      task -> Thread.ofPlatform().name("ask").daemon().start(task);

  interface Scan<S> {
    Slice of(S server, long from) throws IOException;
  }

  private final List<S> servers;
  private final int slicesAhead;
  private final Scan<S> scan;

  /** The slices that were asked for and not yet taken, with a scan for each server. */
  private final Deque<List<CompletableFuture<Slice>>> asked = new ArrayDeque<>();

  private long next;

  SliceScans(List<S> servers, long from, int slicesAhead, Scan<S> scan) {
    this.servers = List.copyOf(servers);
    this.slicesAhead = slicesAhead;
    this.scan = scan;
    next = from;
    asked.add(
        servers.stream()
            .map(server -> CompletableFuture.supplyAsync(() -> scan(server, from), THREADS))
            .toList());
  }

  /** Whether {@link #take} would give these servers' slices from that ID. */
  boolean areAt(List<S> wanted, long from) {
    return !asked.isEmpty() && next == from && servers.equals(wanted);
  }

  /** Each server's next slice, in the servers' order. A failure ends the scans. */
  List<Slice> take() throws IOException {
    while (asked.size() <= slicesAhead) {
      asked.add(following(asked.getLast()));
    }
    try {
      List<Slice> slices = new ArrayList<>();
      for (CompletableFuture<Slice> slice : asked.element()) {
        slices.add(slice.get());
      }
      asked.remove();
      next = slices.getFirst().to() + 1;
      return slices;
    } catch (ExecutionException e) {
      end();
      throw AllAtOnce.failed(e);
    } catch (InterruptedException e) {
      end();
      throw AllAtOnce.interrupted();
    }
  }

  /** The scans that have begun are left to end by themselves. */
  void end() {
    asked.forEach(slice -> slice.forEach(each -> each.cancel(false)));
    asked.clear();
  }

  private List<CompletableFuture<Slice>> following(List<CompletableFuture<Slice>> before) {
    List<CompletableFuture<Slice>> scans = new ArrayList<>();
    for (int i = 0; i < servers.size(); i++) {
      S server = servers.get(i);
      BiFunction<Slice, Slice, Slice> afterBoth =
          (_, first) -> first.to() == Long.MAX_VALUE ? first : scan(server, first.to() + 1);
      scans.add(before.get(i).thenCombineAsync(before.getFirst(), afterBoth, THREADS));
    }
    return scans;
  }

  private Slice scan(S server, long from) {
    try {
      return scan.of(server, from);
    } catch (IOException e) {
      throw new CompletionException(e);
    }
  }
}
