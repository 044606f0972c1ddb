package dev.ratchet.readonly;

import dev.ratchet.model.ByteWriter;
import dev.ratchet.model.Format;
import dev.ratchet.readonly.link.Call;
import dev.ratchet.readonly.link.Credential;
import dev.ratchet.readonly.link.Dialer;
import dev.ratchet.readonly.link.Link;
import dev.ratchet.readonly.link.Messages;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;

/**
 * Loads a source as many read-only servers would, without the cost of their stores. Its arguments
 * are a read-only server's credentials directory, the source's address, how many followers, and for
 * how many seconds.
 */
public final class FollowersBenchmark {
  private static final Duration PATIENCE = Duration.ofSeconds(30);
  private static final Duration REST = Duration.ofMillis(100);

  private FollowersBenchmark() {}

  public static void main(String[] arguments) throws Exception {
    long deadline = System.nanoTime() + TimeUnit.SECONDS.toNanos(Long.parseLong(arguments[3]));
    try (Dialer dialer =
            new Dialer(Credential.load(Path.of(arguments[0])), (_, _, _) -> new byte[0]);
        ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
      List<Future<Long>> counts = new ArrayList<>();
      while (counts.size() < Integer.parseInt(arguments[2])) {
        String address = "follower:" + counts.size();
        Link link = dialer.dial(arguments[1]);
        link.call(
            Call.HELLO, new Messages.Hello(Format.NEWEST, address, "", "").encode(), PATIENCE);
        counts.add(threads.submit(() -> follow(link, deadline)));
      }
      long fewest = Long.MAX_VALUE;
      for (Future<Long> count : counts) {
        fewest = Math.min(fewest, count.get());
      }
      System.out.printf("%d followers got at least %d changes each%n", counts.size(), fewest);
    }
  }

  private static long follow(Link link, long deadline) throws IOException {
    byte[] noHeads = new ByteWriter().varLong(0).toArray();
    long usn = Messages.Comparison.read(link.call(Call.COMPARE, noHeads, PATIENCE)).now().usn();
    long changes = 0;
    while (System.nanoTime() - deadline < 0) {
      byte[] poll = new Messages.Poll(usn, "serving", List.of()).encode();
      Messages.News news = Messages.News.read(link.call(Call.POLL, poll, PATIENCE));
      usn = news.end().usn();
      changes += news.changes().size();
      LockSupport.parkNanos(news.more() ? 0 : REST.toNanos());
    }
    return changes;
  }
}
