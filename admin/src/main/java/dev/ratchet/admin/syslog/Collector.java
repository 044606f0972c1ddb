package dev.ratchet.admin.syslog;

import static java.nio.charset.StandardCharsets.US_ASCII;

import dev.ratchet.admin.status.ClientCertificateFiles;
import dev.ratchet.platform.Json;
import dev.ratchet.server.config.Config;
import dev.ratchet.server.config.Setting;
import dev.ratchet.server.setup.Credentials;
import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.SocketTimeoutException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLParameters;
import javax.net.ssl.SSLSocket;

/** One connection to a syslog collector, which must show a trusted certificate for its name. */
final class Collector implements AutoCloseable {
  /** Linux doubles it. */
  static final int SEND_BUFFER_BYTES = 128 << 10;

  private static final int CONNECT_MILLIS = 10_000;

  /** Facility 13 (log audit), with the severities 6 (informational) and 4 (warning). */
  private static final int LINE = 13 * 8 + 6;

  private static final int NOTICE = 13 * 8 + 4;

  private static final Pattern TIME = Pattern.compile("\\{\"time\":\"(\\d{4}-[0-9T:.-]+Z)\"");

  private final Socket tcp = new Socket();
  private final Socket tls;
  private final OutputStream out;
  private final String ownHost;

  Collector(InetSocketAddress address, Config config) throws IOException {
    ownHost = config.host();
    String host = address.getHostString().replace("[", "").replace("]", "");
    try {
      tcp.setKeepAlive(true);
      tcp.setSendBufferSize(SEND_BUFFER_BYTES);
      tcp.connect(new InetSocketAddress(host, address.getPort()), CONNECT_MILLIS);
      tcp.setSoTimeout(CONNECT_MILLIS);
      SSLSocket socket =
          (SSLSocket)
              context(config).getSocketFactory().createSocket(tcp, host, address.getPort(), true);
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
  }

  private static SSLContext context(Config config) throws IOException {
    ClientCertificateFiles own = ClientCertificateFiles.of(config);
    Path trusted =
        config
            .path(Setting.AUDIT_SYSLOG_AUTHORITY)
            .orElse(config.credentials().resolve(Credentials.TRUSTED));
    return ((JdkSslContext)
            SslContextBuilder.forClient()
                .sslProvider(SslProvider.JDK)
                .trustManager(trusted.toFile())
                .keyManager(own.certificate().toFile(), own.key().toFile())
                .build())
        .context();
  }

  /** The first line has the number 1. The message has the event's time, however late it is sent. */
  void send(byte[] line, long number) throws IOException {
    Matcher time = TIME.matcher(new String(line, 0, Math.min(line.length, 48), US_ASCII));
    long sequenceId = Math.floorMod(number - 1, Integer.MAX_VALUE) + 1L;
    write(
        LINE,
        time.lookingAt() ? time.group(1) : now(),
        "audit [meta sequenceId=\"" + sequenceId + "\"]",
        line);
  }

  void sendGap(String detail) throws IOException {
    record Gap(String time, String operation, String detail) {}
    write(NOTICE, now(), "gap -", Json.write(new Gap(now(), "gap", detail)));
  }

  void flush() throws IOException {
    out.flush();
  }

  /**
   * Waits for the collector to close its end. False if it has not. Throws if the connection broke.
   */
  boolean awaitClose(Duration wait) throws IOException {
    tls.setSoTimeout((int) wait.toMillis());
    try {
      return tls.getInputStream().read() < 0;
    } catch (SocketTimeoutException e) {
      return false;
    }
  }

  private void write(int priority, String time, String idAndData, byte[] text) throws IOException {
    String header = "<" + priority + ">1 " + time + " " + ownHost + " ratchet - " + idAndData + " ";
    out.write((header.length() + text.length + " " + header).getBytes(US_ASCII));
    out.write(text);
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
