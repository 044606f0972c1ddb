package dev.ratchet.admin.syslog;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import dev.ratchet.peer.trust.ClientAuthority;
import dev.ratchet.peer.trust.ServerCertificate;
import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.List;
import java.util.concurrent.FutureTask;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLSocket;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class CollectorTest {
  @AutoClose private ServerSocket listener;
  @AutoClose private Socket tcp;
  @AutoClose private Collector collector;
  private SSLSocket tls;

  @BeforeEach
  void connect() throws Exception {
    ClientAuthority authority = ClientAuthority.generate();
    InetAddress host = InetAddress.getLoopbackAddress();
    ServerCertificate own = authority.issue(List.of(host.getHostAddress()));
    SSLContext ofCollector = context(SslContextBuilder.forServer(own.key(), own.certificate()));
    SSLContext ofSender =
        context(SslContextBuilder.forClient().trustManager(authority.certificate()));
    listener = new ServerSocket(0, 1, host);
    var address =
        InetSocketAddress.createUnresolved(host.getHostAddress(), listener.getLocalPort());
    FutureTask<Collector> opening =
        new FutureTask<>(() -> new Collector(address, ofSender, "ldap1"));
    new Thread(opening).start();
    tcp = listener.accept();
    tls = (SSLSocket) ofCollector.getSocketFactory().createSocket(tcp, null, false);
    tls.startHandshake();
    collector = opening.get();
  }

  @Test
  void aLongLineGoesInPartsThatRsyslogTakesAndIsConfirmedOnceAllAreRead() throws Exception {
    FutureTask<String> received =
        new FutureTask<>(() -> {
          String all = new String(tls.getInputStream().readAllBytes(), US_ASCII);
          tcp.close();
          return all;
        });
    new Thread(received).start();
    String line = "abcdefg".repeat(70_000);
    collector.send(line.getBytes(US_ASCII), 7);
    collector.confirm();

    String rest = received.get();
    StringBuilder joined = new StringBuilder();
    for (int part = 1; !rest.isEmpty(); part++) {
      String[] frame = rest.split(" ", 2);
      int length = Integer.parseInt(frame[0]);
      assertThat(length).isLessThanOrEqualTo(200_000);
      String[] message = frame[1].substring(0, length).split("] ", 2);
      assertThat(message[0]).endsWith("audit-" + part + "/3 [meta sequenceId=\"7\"");
      joined.append(message[1]);
      rest = frame[1].substring(length);
    }
    assertThat(joined).hasToString(line);
  }

  @Test
  void aCollectorThatDiesWithUnreadLinesConfirmsNothing() throws Exception {
    collector.send("line".getBytes(US_ASCII), 1);
    collector.flush();
    assertThat(tcp.getInputStream().read()).isNotNegative();
    tcp.close();
    assertThatIOException()
        .isThrownBy(() -> {
          while (true) {
            collector.flush();
            Thread.sleep(10);
          }
        });
    assertThatIOException().isThrownBy(collector::confirm);
  }

  private static SSLContext context(SslContextBuilder builder) throws IOException {
    return ((JdkSslContext) builder.sslProvider(SslProvider.JDK).build()).context();
  }
}
