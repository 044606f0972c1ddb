package dev.ratchet.transfer.file;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import dev.ratchet.peer.Addresses;
import dev.ratchet.peer.FileLink;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A fetch from another site, through a relay that can hold up, break or refuse its lanes. */
class LanesTest implements Download.Recipient {
  private static final int BYTES = 16 << 20;

  /** More than a handshake, so a lane that has carried this has carried a piece. */
  private static final int USED_BYTES = 32 << 10;

  private final List<Socket> dialled = new CopyOnWriteArrayList<>();
  private final AtomicBoolean holdsALane = new AtomicBoolean();
  private volatile Socket held;
  private volatile boolean refusesLanes;
  private volatile boolean laneWasUsed;
  private @TempDir Path place;
  private Loopback loopback;
  private ServerSocket relay;
  private GrowingFile source;

  @BeforeEach
  void offerAFile() throws IOException {
    byte[] content = new byte[BYTES];
    new Random(1).nextBytes(content);
    source = GrowingFile.expected("file", Files.write(place.resolve("source"), content), BYTES);
    source.setGrowing(true);
    loopback = new Loopback();
    loopback.network.serveLayers(new Upload(_ -> Optional.of(source), (_, _) -> {}));
    relay = new ServerSocket(0, 64, InetAddress.getLoopbackAddress());
    Thread.ofPlatform().daemon().start(this::relay);
  }

  @AfterEach
  void close() throws IOException {
    relay.close();
    loopback.close();
  }

  @Test
  void aFileArrivesWholeThoughALaneIsHeldUp() throws Exception {
    holdsALane.set(true);
    FutureTask<Boolean> fetch = fetchOnLanes();
    await().until(() -> held != null);
    held = null;

    assertWhole(fetch);
    assertThat(dialled).hasSizeGreaterThan(4);
  }

  @Test
  void aLaneThatBreaksEndsTheFetchAndTheNextGoesOn() throws Exception {
    holdsALane.set(true);
    FutureTask<Boolean> fetch = fetchOnLanes();
    await().until(() -> held != null);
    held.close();
    held = null;

    assertThatThrownBy(fetch::get).hasCauseInstanceOf(IOException.class);
    assertWhole(fetch());
  }

  @Test
  void oneConnectionDoesIfNoOtherCanBeMade() throws Exception {
    refusesLanes = true;
    source.setWritten(BYTES);

    assertWhole(fetch());
  }

  /** The source doles out its first bytes until a lane carries them. */
  private FutureTask<Boolean> fetchOnLanes() {
    FutureTask<Boolean> fetch = fetch();
    await()
        .until(() -> {
          source.setWritten(source.written() + (64 << 10));
          return laneWasUsed;
        });
    source.setWritten(BYTES);
    return fetch;
  }

  private FutureTask<Boolean> fetch() {
    GrowingFile file = GrowingFile.expected("file", place.resolve("file"), BYTES);
    Download download = new Download(List.of(file), true, Loopback.PLENTY, this);
    FileLink link = loopback.network.openForLayers("127.0.0.1:" + relay.getLocalPort());
    FutureTask<Boolean> fetch =
        new FutureTask<>(() -> {
          download.use(link);
          return true;
        });
    Thread.ofPlatform().daemon().start(fetch);
    return fetch;
  }

  private void assertWhole(FutureTask<Boolean> fetch) throws Exception {
    assertThat(fetch.get()).isTrue();
    assertThat(Files.mismatch(place.resolve("file"), source.path)).isEqualTo(-1);
  }

  private void relay() {
    var target = Addresses.resolve(loopback.address);
    try {
      while (true) {
        Socket near = relay.accept();
        boolean isLane = !dialled.isEmpty();
        dialled.add(near);
        if (isLane && refusesLanes) {
          near.close();
          continue;
        }
        Socket far = new Socket(target.getAddress(), target.getPort());
        Thread.ofPlatform().daemon().start(() -> pass(near, far, false));
        Thread.ofPlatform().daemon().start(() -> pass(far, near, isLane));
      }
    } catch (IOException closed) {
      // The test is over.
    }
  }

  private void pass(Socket from, Socket to, boolean isLane) {
    byte[] bytes = new byte[USED_BYTES];
    try (from;
        to) {
      long passed = 0;
      for (int count; (count = from.getInputStream().read(bytes)) > 0; ) {
        passed += count;
        if (isLane && passed > USED_BYTES) {
          laneWasUsed = true;
          if (holdsALane.getAndSet(false)) {
            held = to;
            await().forever().until(() -> held == null);
          }
        }
        to.getOutputStream().write(bytes, 0, count);
      }
    } catch (IOException closed) {
      // Both sockets end together.
    }
  }

  @Override
  public FileLink.Sink checkOf(GrowingFile file) {
    return _ -> {};
  }

  @Override
  public void synced(GrowingFile file, long bytes) {}
}
