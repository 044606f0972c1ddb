package dev.ratchet.system;

import static org.awaitility.Awaitility.await;

import java.io.IOException;
import java.net.BindException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.IntStream;

/**
 * A lab's thousand ports, which no other test on this host uses meanwhile, in any checkout. A
 * listening socket marks the range as taken, so a test that dies gives it back.
 */
public record PortRange(int base, ServerSocket marker) implements AutoCloseable {
  private static final int SIZE = 1000;
  private static final int FIRST_MARKER = 10_900;

  /** The disks of the released formats have their addresses in them. */
  private static final int FIXTURES = 2100;

  private static final List<Socket> HELD = new CopyOnWriteArrayList<>();

  /**
   * One port for another program. A socket that is bound and does not listen keeps the kernel from
   * giving the port out again, and still lets that program listen on it.
   */
  public static int onePort() throws IOException {
    Socket holder = new Socket();
    HELD.add(holder);
    holder.setReuseAddress(true);
    holder.bind(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0));
    return holder.getLocalPort();
  }

  /** Waits for a range below the ephemeral ports. */
  public static PortRange any() {
    return reserve(IntStream.range(11, 32).map(i -> i * SIZE).toArray());
  }

  public static PortRange ofFixtures() {
    return reserve(FIXTURES);
  }

  private static PortRange reserve(int... bases) {
    return await()
        .pollInSameThread()
        .pollDelay(Duration.ZERO)
        .forever()
        .until(() -> firstFree(bases), Optional::isPresent)
        .orElseThrow();
  }

  private static Optional<PortRange> firstFree(int... bases) throws IOException {
    for (int base : bases) {
      try {
        int port = FIRST_MARKER + base / SIZE;
        return Optional.of(
            new PortRange(base, new ServerSocket(port, 1, InetAddress.getLoopbackAddress())));
      } catch (BindException _) {
        // Another test has this range.
      }
    }
    return Optional.empty();
  }

  @Override
  public void close() throws IOException {
    marker.close();
  }
}
