package dev.ratchet.peer;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.ratchet.model.ByteReader;
import dev.ratchet.model.ByteWriter;
import dev.ratchet.model.Change;
import dev.ratchet.model.RunId;
import dev.ratchet.model.Stamp;
import dev.ratchet.peer.TestPeer.Closed;
import dev.ratchet.peer.TestPeer.Opened;
import dev.ratchet.peer.TestPeer.Received;
import dev.ratchet.peer.trust.ClientAuthority;
import dev.ratchet.peer.trust.ClusterSecret;
import dev.ratchet.peer.trust.Keyring;
import dev.ratchet.peer.trust.KeyringSource;
import dev.ratchet.peer.trust.SecretLabel;
import dev.ratchet.peer.trust.ServerCertificate;
import dev.ratchet.replication.record.PlainChanges;
import dev.ratchet.replication.wire.Message;
import java.io.IOException;
import java.lang.ref.WeakReference;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.KeyStore;
import java.security.cert.Certificate;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import javax.net.ssl.KeyManagerFactory;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManagerFactory;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class PeerNetworkTest {
  @TempDir Path directory;
  private volatile Keyring keyring = Keyring.found(UUID.randomUUID());
  private final KeyringSource secret = () -> keyring;
  private TestPeer a;
  private TestPeer b;

  @BeforeEach
  void start() throws IOException {
    a = new TestPeer(secret, directory.resolve("a-blocked"));
    b = new TestPeer(secret, directory.resolve("b-blocked"));
  }

  @AfterEach
  void stop() {
    a.close();
    b.close();
  }

  @Test
  void carriesMessagesBothWaysInOrder() throws Exception {
    long out = a.network.connect(b.address);
    assertThat(a.next(Opened.class).link()).isEqualTo(out);
    long in = b.next(Opened.class).link();
    for (int i = 0; i < 100_000; i++) {
      a.network.send(out, new Message.Stop(i), false);
    }
    a.network.flush();
    for (int i = 0; i < 100_000; i++) {
      assertThat(b.next(Received.class)).isEqualTo(new Received(in, new Message.Stop(i)));
    }
    b.network.send(in, new Message.SeedAsk(true), false);
    b.network.flush();
    assertThat(a.next(Received.class).message()).isEqualTo(new Message.SeedAsk(true));
    a.network.close(out);
    assertThat(b.next(Closed.class).link()).isEqualTo(in);
    assertThat(a.events).isEmpty();
  }

  @Test
  void aClosedNetworkCanBeCollected() throws Exception {
    WeakReference<Object> ended = runThatLinkedAndEnded();
    for (int tries = 0; tries < 300 && !ended.refersTo(null); tries++) {
      System.gc();
      Thread.sleep(10);
    }
    assertThat(ended.refersTo(null)).isTrue();
  }

  /** Like a server's run, it gives the keyring and holds the network. */
  private WeakReference<Object> runThatLinkedAndEnded() throws Exception {
    var run =
        new KeyringSource() {
          TestPeer peer;

          @Override
          public Keyring current() {
            return keyring;
          }
        };
    try (TestPeer peer = new TestPeer(run, null)) {
      run.peer = peer;
      peer.network.connect(b.address);
      peer.next(Opened.class);
      a.network.connect(peer.address);
      peer.next(Opened.class);
      return new WeakReference<>(run.peer);
    }
  }

  @Test
  void compressesBetweenSites() throws Exception {
    long out = a.network.connect(b.address);
    a.next(Opened.class);
    b.next(Opened.class);
    byte[] payload = "description ".repeat(500_000).getBytes(UTF_8);
    Change change = new Change(new Stamp(1, 1, new RunId(1, 2), 1), 0, false, payload);
    a.network.send(
        out,
        new Message.Changes(1, new PlainChanges(List.of(change)), 1, 0, 0, false, List.of()),
        true);
    a.network.flush();
    var got = (Message.Changes) b.next(Received.class).message();
    assertThat(got.changes().getFirst().payload()).isEqualTo(payload);
    assertThat(b.network.traffic().get(a.address).receivedBytes())
        .isEqualTo(a.network.traffic().get(b.address).sentBytes())
        .isBetween(100L, 100_000L);
  }

  @Test
  void reportsFailedDials() throws Exception {
    for (String address : List.of(TestPeer.freeAddress(), "no port")) {
      long link = a.network.connect(address);
      assertThat(a.next(Closed.class).link()).isEqualTo(link);
    }
  }

  @Test
  void refusesAnotherCluster() throws Exception {
    Keyring other = Keyring.found(UUID.randomUUID());
    try (TestPeer stranger = new TestPeer(() -> other, null)) {
      stranger.network.connect(a.address);
      stranger.next(Closed.class);
      assertThatThrownBy(() -> a.network.fetchSeed(stranger.address, FileLink::receive).join())
          .hasMessageContaining("another cluster")
          .hasMessageContaining(other.clusterId().toString());
      assertThat(a.events).isEmpty();
    }
  }

  @Test
  void neighbouringStepsOfARotationMeet() throws Exception {
    for (int step = 0; step < 3; step++) {
      Keyring behind = keyring;
      keyring = keyring.step();
      try (TestPeer late = new TestPeer(() -> behind, null)) {
        late.network.connect(a.address);
        late.next(Opened.class);
        a.network.connect(late.address);
        late.next(Opened.class);
      }
    }
  }

  @Test
  void serversMeetAfterMoreRotationsThanACertificateTellsOf() throws Exception {
    keyring = Stream.iterate(keyring, Keyring::step).skip(3 * 520).findFirst().orElseThrow();
    assertThat(keyring.inUse().certificate().getEncoded()).hasSizeLessThan(30_000);
    b.network.connect(a.address);
    b.next(Opened.class);
  }

  @Test
  void aReplacedSecretLosesItsLinksAndIsToldWhy() throws Exception {
    Keyring old = keyring;
    var told = new CompletableFuture<SecretLabel>();
    var proved = new CompletableFuture<String>();
    KeyringSource leftOut =
        new KeyringSource() {
          @Override
          public Keyring current() {
            return old;
          }

          @Override
          public void outdatedBy(SecretLabel later) {
            told.complete(later);
          }

          @Override
          public void shutOutBy(String notice) {
            proved.complete(notice);
          }
        };
    try (TestPeer removed = new TestPeer(leftOut, null)) {
      removed.network.connect(a.address);
      removed.next(Opened.class);
      b.network.connect(a.address);
      b.next(Opened.class);
      keyring = old.step().step().step();
      removed.next(Closed.class);
      assertThat(b.events.poll(1, TimeUnit.SECONDS))
          .as("the link of a server that followed")
          .isNull();

      removed.network.connect(a.address);
      removed.next(Closed.class);
      assertThat(told).isCompletedWithValue(new SecretLabel(old.clusterId(), 2));
      assertThat(proved).isCompletedWithValueMatching(old::isShutOutBy);
      assertThatThrownBy(() -> a.network.fetchSeed(removed.address, FileLink::receive).join())
          .hasMessageContainingAll("replaced cluster secret 1", "needs secret 2");
    }
  }

  /** In a cluster that an earlier release founded, the secret itself signed for clients. */
  @Test
  void refusesTheHolderOfAnLdapsCertificate() throws Exception {
    ClusterSecret secret = keyring.inUse();
    ServerCertificate issued =
        new ClientAuthority(secret.certificate(), secret.key()).issue(List.of("127.0.0.1"));
    char[] password = {};
    KeyStore store = KeyStore.getInstance("PKCS12");
    store.load(null, password);
    store.setCertificateEntry("authority", keyring.inUse().certificate());
    store.setKeyEntry("own", issued.key(), password, new Certificate[] {issued.certificate()});
    KeyManagerFactory keys = KeyManagerFactory.getInstance("SunX509");
    keys.init(store, password);
    TrustManagerFactory trust = TrustManagerFactory.getInstance("PKIX");
    trust.init(store);
    SSLContext context = SSLContext.getInstance("TLSv1.3");
    context.init(keys.getKeyManagers(), trust.getTrustManagers(), null);
    var at = Addresses.resolve(a.address);
    try (Socket socket = context.getSocketFactory().createSocket(at.getAddress(), at.getPort())) {
      assertThatThrownBy(() -> socket.getInputStream().read())
          .hasMessageContaining("Received fatal alert");
    }
    assertThat(a.events).isEmpty();
  }

  @Test
  void refusesAPeerOfAFormatThatIsNoLongerSpoken() {
    ByteWriter greeting = new ByteWriter().varLong(1).text("ldap7:4389").unsignedByte(0).fixed64(7);
    assertThatThrownBy(() -> Greeting.read(new ByteReader(greeting.toArray())))
        .hasMessage(
            "ldap7:4389 speaks format 1, and this server needs format 6 or later: upgrade ldap7:4389");
    greeting.varLong(4).fixed64(8);
    assertThatThrownBy(() -> Greeting.read(new ByteReader(greeting.toArray())))
        .hasMessageStartingWith("ldap7:4389 speaks format 4,");
  }

  @Test
  void namesAGreetingOfALaterLayout() {
    byte[] greeting = new ByteWriter().varLong(2).text("ldap7:4389").toArray();
    assertThatThrownBy(() -> Greeting.read(new ByteReader(greeting)))
        .hasMessage("the greeting of ldap7:4389 needs a newer Ratchet");
  }

  @Test
  void blockingCutsAndRefusesLinksInBothDirections() throws Exception {
    a.network.connect(b.address);
    a.next(Opened.class);
    b.next(Opened.class);
    Files.writeString(directory.resolve("b-blocked"), "\uFEFF" + a.address + " # moved\r\n");
    a.next(Closed.class);
    b.next(Closed.class);
    a.network.connect(b.address);
    a.next(Closed.class);
    b.network.connect(a.address);
    b.next(Closed.class);
    assertThat(a.network.fetchSeed(b.address, FileLink::receive)).failsWithin(30, TimeUnit.SECONDS);
    Files.delete(directory.resolve("b-blocked"));
    do {
      a.network.connect(b.address);
    } while (a.next(Object.class) instanceof Closed);
    b.next(Opened.class);
  }

  @Test
  void knowsWhetherItsAddressLeadsToItself() throws Exception {
    a.network.checkOwnAddress();
    var listen = Addresses.resolve(TestPeer.freeAddress());
    try (var twin = PeerNetwork.open(new PeerSettings(secret, a.address, listen, null), b)) {
      assertThatThrownBy(twin::checkOwnAddress).hasMessageContaining("another server answers");
    }
  }

  @Test
  void aCloneUnderItsOriginalsNameGetsNoLinkAndIsToldWhy() throws Exception {
    a.network.connect(b.address);
    b.next(Opened.class);
    try (TestPeer clone = new TestPeer(a.address, secret)) {
      clone.network.connect(b.address);
      assertThat(clone.next(TestPeer.Displaced.class).peer()).isEqualTo(b.address);
      clone.next(Closed.class);
    }
    assertThat(b.events).isEmpty();
  }

  @Test
  void anOriginalThatComesSecondTakesItsNameBack() throws Exception {
    try (TestPeer clone = new TestPeer(a.address, secret)) {
      clone.network.connect(b.address);
      clone.next(Opened.class);
      a.network.connect(b.address);
      a.next(Opened.class);
      clone.next(Closed.class);
      clone.network.connect(b.address);
      clone.next(TestPeer.Displaced.class);
    }
  }

  @Test
  void aNewRunThatCannotBeDialledIsLinkedBesideTheOldOne() throws Exception {
    String unreachable = TestPeer.freeAddress();
    try (TestPeer old = new TestPeer(unreachable, secret);
        TestPeer next = new TestPeer(unreachable, secret)) {
      old.network.connect(b.address);
      b.next(Opened.class);
      next.network.connect(b.address);
      next.next(Opened.class);
    }
  }

  @Test
  void dialsItsAddressAgainAfterARelayHasDroppedTheConnection() throws Exception {
    var listen = Addresses.resolve(TestPeer.freeAddress());
    try (var threads = Executors.newCachedThreadPool();
        var relay = new ServerSocket(0, 1, InetAddress.getLoopbackAddress());
        var network =
            PeerNetwork.open(
                new PeerSettings(secret, "127.0.0.1:" + relay.getLocalPort(), listen, null), b)) {
      var _ =
          threads.submit(() -> {
            relay.accept().close();
            try (Socket near = relay.accept();
                Socket far = new Socket(listen.getAddress(), listen.getPort())) {
              var _ = threads.submit(() -> near.getInputStream().transferTo(far.getOutputStream()));
              return far.getInputStream().transferTo(near.getOutputStream());
            }
          });
      assertThatCode(network::checkOwnAddress).doesNotThrowAnyException();
    }
  }

  @Test
  void namesAPortInUseAndFreesItOnClose() throws Exception {
    var settings = new PeerSettings(secret, a.address, Addresses.resolve(a.address), null);
    assertThatThrownBy(() -> PeerNetwork.open(settings, b))
        .hasMessageContaining(a.address)
        .hasMessageContaining("in use");
    a.close();
    try (var next = PeerNetwork.open(settings, b)) {
      next.checkOwnAddress();
    }
  }
}
