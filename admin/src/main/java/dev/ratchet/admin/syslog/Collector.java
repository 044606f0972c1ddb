package dev.ratchet.admin.syslog;

import static java.nio.charset.StandardCharsets.US_ASCII;

import dev.ratchet.admin.status.ClientCertificateFiles;
import dev.ratchet.ldap.tls.CertifiedKey;
import dev.ratchet.platform.Json;
import dev.ratchet.server.ServerProcess;
import dev.ratchet.server.config.Config;
import dev.ratchet.server.config.Setting;
import dev.ratchet.server.setup.Credentials;
import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import java.io.BufferedOutputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.OutputStream;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.SocketTimeoutException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.Arrays;
import java.util.concurrent.CompletableFuture;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLParameters;
import javax.net.ssl.SSLSocket;

/** One connection to a syslog collector, which must show a trusted certificate for its name. */
final class Collector implements AutoCloseable {
  /** Linux doubles it. */
  private static final int SEND_BUFFER_BYTES = 128 << 10;

  private static final int CONNECT_MILLIS = 10_000;
  private static final Duration STALL = Duration.ofSeconds(60);

  /** At a frame of over 200,000 bytes, rsyslog loses track of where messages end. */
  private static final int PART_BYTES = 199_000;

  /** Facility 13 (log audit), with the severities 6 (informational) and 4 (warning). */
  private static final int LINE = 13 * 8 + 6;

  private static final int NOTICE = 13 * 8 + 4;

  private static final Pattern TIME = Pattern.compile("\\{\"time\":\"(\\d{4}-[0-9T:.-]+Z)\"");

  private final Socket tcp = new Socket();
  private final Socket tls;
  private final OutputStream out;
  private final String ownHost;
  private final CompletableFuture<IOException> ending = new CompletableFuture<>();
  private volatile long progressNanos;

  Collector(InetSocketAddress address, SSLContext context, String ownHost) throws IOException {
    this.ownHost = ownHost;
    String host = address.getHostString().replace("[", "").replace("]", "");
    try {
      tcp.setKeepAlive(true);
      tcp.setSendBufferSize(SEND_BUFFER_BYTES);
      tcp.connect(new InetSocketAddress(host, address.getPort()), CONNECT_MILLIS);
      tcp.setSoTimeout(CONNECT_MILLIS);
      SSLSocket socket =
          (SSLSocket) context.getSocketFactory().createSocket(tcp, host, address.getPort(), false);
      SSLParameters parameters = socket.getSSLParameters();
      parameters.setEndpointIdentificationAlgorithm("HTTPS");
      socket.setSSLParameters(parameters);
      socket.startHandshake();
      tls = socket;
      out = new BufferedOutputStream(socket.getOutputStream(), 16 << 10);
    } catch (IOException | RuntimeException e) {
      tcp.close();
      throw e;
    }
    progressNanos = System.nanoTime();
    Thread.ofPlatform().name("audit-syslog-watch").daemon().start(this::watch);
  }

  static SSLContext context(ServerProcess server) throws IOException {
    Config config = server.config();
    CertifiedKey own = ClientCertificateFiles.inUse(server);
    Path trusted =
        config
            .path(Setting.AUDIT_SYSLOG_AUTHORITY)
            .orElse(config.credentials().resolve(Credentials.TRUSTED));
    return ((JdkSslContext)
            SslContextBuilder.forClient()
                .sslProvider(SslProvider.JDK)
                .trustManager(trusted.toFile())
                .keyManager(own.key(), own.chain())
                .build())
        .context();
  }

  /** The first line has the number 1. The message has the event's time, however late it is sent. */
  void send(byte[] line, long number) throws IOException {
    Matcher time = TIME.matcher(new String(line, 0, Math.min(line.length, 48), US_ASCII));
    long sequenceId = Math.floorMod(number - 1, Integer.MAX_VALUE) + 1L;
    String stamp = time.lookingAt() ? time.group(1) : now();
    int parts = Math.ceilDiv(line.length, PART_BYTES);
    for (int part = 1; part <= parts; part++) {
      write(
          LINE,
          stamp,
          (parts == 1 ? "audit" : "audit-" + part + "/" + parts)
              + " [meta sequenceId=\""
              + sequenceId
              + "\"]",
          Arrays.copyOfRange(
              line, (part - 1) * PART_BYTES, Math.min(line.length, part * PART_BYTES)));
    }
  }

  void sendGap(String detail) throws IOException {
    record Gap(String time, String operation, String detail) {}
    write(NOTICE, now(), "gap -", Json.write(new Gap(now(), "gap", detail)));
  }

  /** Throws if the connection has ended, which a write would find late. */
  void flush() throws IOException {
    if (ending.isDone()) {
      throw ending.join();
    }
    try {
      out.flush();
    } catch (IOException e) {
      throw ending.getNow(e);
    }
    progressNanos = System.nanoTime();
  }

  /**
   * Ends the connection, and returns if the collector has read all of it. It closes its end when it
   * comes to TLS's closing message (RFC 5425, section 4.4), which is syslog's only acknowledgement.
   */
  void confirm() throws IOException {
    flush();
    tls.shutdownOutput();
    if (!(ending.join() instanceof EOFException)) {
      throw ending.join();
    }
  }

  /** A write would wait for ever for a frozen collector. */
  private void watch() {
    try (tcp) {
      ending.complete(awaitEnd());
    } catch (IOException e) {
      ending.complete(e);
    }
  }

  private IOException awaitEnd() {
    while (System.nanoTime() - progressNanos < STALL.toNanos()) {
      try {
        if (tls.getInputStream().read() < 0) {
          return new EOFException("the collector closed the connection");
        }
      } catch (SocketTimeoutException silent) {
        // As it should be.
      } catch (IOException e) {
        return e;
      }
    }
    return new IOException("the collector takes nothing");
  }

  private void write(int priority, String time, String idAndData, byte[] text) throws IOException {
    String header = "<" + priority + ">1 " + time + " " + ownHost + " ratchet - " + idAndData + " ";
    try {
      out.write((header.length() + text.length + " " + header).getBytes(US_ASCII));
      out.write(text);
    } catch (IOException e) {
      throw ending.getNow(e);
    }
  }

  private static String now() {
    return Instant.now().truncatedTo(ChronoUnit.MILLIS).toString();
  }

  /** Any thread. It also ends a write that waits. */
  @Override
  public void close() throws IOException {
    tcp.close();
  }
}
