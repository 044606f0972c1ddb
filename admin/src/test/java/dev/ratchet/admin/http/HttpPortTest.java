package dev.ratchet.admin.http;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.ratchet.admin.api.ClusterAccess;
import dev.ratchet.admin.http.HttpPort.Lane;
import dev.ratchet.write.Pauses;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.time.Instant;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
final class HttpPortTest implements HttpPort.Handler {
  private static final int MEBIBYTE = 1 << 20;
  private static final int LARGEST = 32 * MEBIBYTE;

  private final HttpPort port = new HttpPort(this, new BodyRoom(LARGEST));
  private final List<Socket> clients = new ArrayList<>();
  private final CountDownLatch release = new CountDownLatch(1);
  private final CompletableFuture<Integer> streamedMebibytes = new CompletableFuture<>();
  private final AtomicInteger handled = new AtomicInteger();
  private final BlockingQueue<WaitingClient> senders = new LinkedBlockingQueue<>();
  private final AtomicInteger judged = new AtomicInteger();
  private volatile boolean allowed = true;
  private int number;

  @BeforeEach
  void listen() throws IOException {
    number = port.listen(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), null);
  }

  @AfterEach
  void close() throws IOException {
    release.countDown();
    for (Socket client : clients) {
      client.close();
    }
    port.close();
  }

  @Override
  public Lane lane(AdminRequest head) {
    if (!head.ticket().isEmpty()) {
      return Lane.of(head.ticket());
    }
    return head.path().equals("/ready")
        ? Lane.READINESS
        : head.bearerToken().isEmpty() ? Lane.PUBLIC : Lane.ADMINISTRATOR;
  }

  @Override
  public String administrator(AdminRequest head) {
    judged.incrementAndGet();
    if (head.bearerToken().equals("barred")) {
      throw new HttpRefusal(403, "barred");
    }
    return head.bearerToken();
  }

  @Override
  public void handle(AdminRequest request, AdminResponse response) {
    senders.add(request.client());
    handled.incrementAndGet();
    try {
      if (request.path().equals("/wait")) {
        release.await();
      }
      response.send(
          switch (request.path()) {
            case "/endless" -> new Reply(200, Reply.BINARY, this::endless).onlyWhile(() -> allowed);
            case "/broken" ->
                new Reply(
                    200,
                    Reply.BINARY,
                    sink -> {
                      sink.open(Reply.UNKNOWN_LENGTH).write(new byte[MEBIBYTE]);
                      throw new IOException("the disk failed");
                    });
            default -> Reply.text(200, request.content().length + " bytes");
          });
    } catch (IOException | InterruptedException e) {
      response.fail(503, e.toString());
    }
  }

  @Test
  void halfSentRequestsDisplaceOnlyEachOther() throws IOException {
    Socket administrator = send("GET /wait HTTP/1.0\r\nAuthorization: Bearer x\r\n\r\n");
    awaitHandled(1);
    Socket otherHost =
        new Socket(InetAddress.getLoopbackAddress(), number, InetAddress.ofLiteral("127.0.0.2"), 0);
    clients.add(otherHost);
    Socket first = send("");
    for (int i = 0; i < HttpPort.MAX_CONNECTIONS; i++) {
      send(i % 2 == 0 ? "GET /li" : "POST / HTTP/1.1\r\nContent-Length: 9\r\n\r\nhalf");
    }

    assertThat(ask("GET /ready HTTP/1.0\r\n\r\n")).startsWith("HTTP/1.1 200");
    assertThat(answer(first)).isEmpty();
    otherHost.getOutputStream().write("GET /ready HTTP/1.0\r\n\r\n".getBytes(US_ASCII));
    assertThat(answer(otherHost)).startsWith("HTTP/1.1 200");
    release.countDown();
    assertThat(answer(administrator)).startsWith("HTTP/1.1 200");
  }

  @Test
  void aFullLaneDelaysNoOther() throws IOException {
    for (int i = 0; i < 200; i++) {
      send("GET /wait HTTP/1.1\r\n\r\n");
    }
    assertThat(ask("GET /ready HTTP/1.0\r\n\r\n")).startsWith("HTTP/1.1 200");
    assertThat(ask("GET / HTTP/1.0\r\nAuthorization: Bearer x\r\n\r\n")).startsWith("HTTP/1.1 200");
  }

  @Test
  void anAccountsLongWaitsDelayNobodyElse() throws IOException {
    String ticket = "Authorization: " + ClusterAccess.TICKET;
    for (int i = 0; i < 200; i++) {
      send("GET /wait HTTP/1.1\r\n" + ticket + "monitor\r\n\r\n");
    }
    awaitHandled(Lane.of("monitor").threads());
    for (String header : List.of(ticket + "operator", "Authorization: Bearer x", "Accept: */*")) {
      assertThat(ask("GET / HTTP/1.0\r\n" + header + "\r\n\r\n")).startsWith("HTTP/1.1 200");
    }
  }

  @Test
  void requestsSentAheadAreNotQueued() throws IOException {
    Socket client = send("GET /wait HTTP/1.1\r\n\r\n".repeat(20));
    awaitHandled(1);
    ask("GET /ready HTTP/1.0\r\n\r\n");
    release.countDown();
    assertThat(answer(client)).containsOnlyOnce("HTTP/1.1 200");
  }

  @Test
  void aStreamWaitsForItsReader() throws Exception {
    Socket client = send("GET /endless HTTP/1.1\r\nAuthorization: Bearer x\r\n\r\n");
    client.getInputStream().skipNBytes(8 * MEBIBYTE);
    client.close();
    assertThat(streamedMebibytes.get()).isBetween(7, 64);
  }

  @Test
  void aStreamThatFailsDoesNotLookWhole() throws IOException {
    assertThat(ask("GET /broken HTTP/1.1\r\nAuthorization: Bearer x\r\n\r\n"))
        .contains("chunked")
        .doesNotEndWith("0\r\n\r\n");
  }

  @Test
  void onlyAdministratorsMaySendLargeBodies() throws IOException {
    int size = HttpConnection.MAX_STRANGER_BODY_BYTES + 1;
    String rest = "Content-Length: " + size + "\r\n\r\n" + "x".repeat(size);
    assertThat(ask("POST / HTTP/1.0\r\n" + rest)).startsWith("HTTP/1.1 413");
    assertThat(ask("POST / HTTP/1.0\r\nAuthorization: Bearer x\r\n" + rest))
        .endsWith(size + " bytes");
  }

  @Test
  void aLargeBodyIsKeptOnlyOnceItsSenderHasBeenJudged() throws Exception {
    assertThat(post("/", "barred", MEBIBYTE).get()).startsWith("HTTP/1.1 403");
    assertThat(handled).hasValue(0);
    assertThat(post("/", "ann", MEBIBYTE).get()).endsWith(MEBIBYTE + " bytes");
    assertThat(post("/", "ann", LARGEST + 1).get()).startsWith("HTTP/1.1 413");
  }

  @Test
  void oneSendersLargeBodiesWaitForEachOtherAndLeaveRoomForAnother() throws Exception {
    int size = LARGEST / 2 + 1;
    List<CompletableFuture<String>> own =
        Stream.generate(() -> post("/wait", "ann", size)).limit(3).toList();
    awaitHandled(1);
    while (judged.get() < own.size()) {
      LockSupport.parkNanos(1_000_000);
    }

    assertThat(post("/", "bob", size).get()).endsWith(size + " bytes");
    assertThat(handled).hasValue(2);
    release.countDown();
    assertThat(own).allSatisfy(each -> assertThat(each.get()).endsWith(size + " bytes"));
  }

  @Test
  void aSenderWhoHangsUpLeavesHerRoom() throws Exception {
    String head = "POST / HTTP/1.0\r\nAuthorization: Bearer ann\r\nContent-Length: ";
    send(head + LARGEST + "\r\n\r\n" + "x".repeat(16 * MEBIBYTE)).close();
    assertThat(post("/", "ann", MEBIBYTE).get()).endsWith(MEBIBYTE + " bytes");
  }

  @Test
  void aStreamEndsWithItsCallersRight() throws IOException {
    Socket client = send("GET /endless HTTP/1.1\r\nAuthorization: Bearer x\r\n\r\n");
    client.getInputStream().skipNBytes(MEBIBYTE);
    allowed = false;
    assertThat(answer(client)).hasSizeLessThan(64 * MEBIBYTE).doesNotEndWith("0\r\n\r\n");
  }

  private CompletableFuture<String> post(String path, String token, int bytes) {
    return CompletableFuture.supplyAsync(
        () -> {
          try (Socket client = new Socket(InetAddress.getLoopbackAddress(), number)) {
            String head =
                "POST %s HTTP/1.0\r\nAuthorization: Bearer %s\r\nContent-Length: %d\r\n\r\n"
                    .formatted(path, token, bytes);
            client.getOutputStream().write(head.getBytes(US_ASCII));
            byte[] zeros = new byte[MEBIBYTE];
            for (int left = bytes; left > 0; left -= MEBIBYTE) {
              client.getOutputStream().write(zeros, 0, Math.min(left, MEBIBYTE));
            }
            return answer(client);
          } catch (IOException e) {
            throw new UncheckedIOException(e);
          }
        },
        Thread::startVirtualThread);
  }

  @Test
  void malformedRequestsAreRefused() throws IOException {
    for (String line : List.of("hello there, port", "GET /%zz HTTP/1.1", "GET /?a=% HTTP/1.1")) {
      assertThat(ask(line + "\r\n\r\n")).as(line).startsWith("HTTP/1.1 400");
    }
    assertThat(handled).hasValue(0);
  }

  @Test
  void aProbeMayAskForHeadersOnlyAndStopSending() throws IOException {
    Socket client = send("HEAD /ready HTTP/1.1\r\n\r\n");
    client.shutdownOutput();
    assertThat(answer(client)).startsWith("HTTP/1.1 200").endsWith("\r\n\r\n");
  }

  @Test
  void aHandlerLearnsThatItsClientHasLeft() throws Exception {
    Socket client = send("GET /wait HTTP/1.1\r\n\r\n");
    WaitingClient sender = senders.take();
    assertThat(sender.hasLeft().getAsBoolean()).isFalse();
    client.close();
    while (!sender.hasLeft().getAsBoolean()) {
      LockSupport.parkNanos(1_000_000);
    }
    try (Pauses none = new Pauses(InstantSource.fixed(Instant.EPOCH), () -> 0)) {
      assertThatThrownBy(sender.asRequester(none)::requireWaiting)
          .hasMessageContaining("did not wait");
    }
  }

  private void endless(Reply.Sink sink) throws IOException {
    OutputStream out = sink.open(Reply.UNKNOWN_LENGTH);
    int written = 0;
    try {
      for (; written < 1000; written++) {
        out.write(new byte[MEBIBYTE]);
      }
    } finally {
      streamedMebibytes.complete(written);
    }
  }

  private void awaitHandled(int requests) {
    while (handled.get() < requests) {
      LockSupport.parkNanos(1_000_000);
    }
  }

  private Socket send(String text) throws IOException {
    Socket client = new Socket(InetAddress.getLoopbackAddress(), number);
    clients.add(client);
    client.setSoTimeout(30_000);
    client.getOutputStream().write(text.getBytes(US_ASCII));
    return client;
  }

  private String ask(String request) throws IOException {
    return answer(send(request));
  }

  private static String answer(Socket client) throws IOException {
    return new String(client.getInputStream().readAllBytes(), US_ASCII);
  }
}
