package dev.ratchet.readonly.link;

import static java.nio.charset.StandardCharsets.US_ASCII;

import dev.ratchet.peer.trust.ServerCertificate;
import io.netty.handler.ssl.ClientAuth;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import java.io.ByteArrayInputStream;
import javax.net.ssl.SSLException;

/**
 * Mutual TLS 1.3, in which each end trusts one certificate of one enrolment. The caller releases
 * each context.
 */
public final class LinkTls {
  private LinkTls() {}

  public static SslContext ofSource(ServerCertificate own, String follower) throws SSLException {
    return build(
        SslContextBuilder.forServer(own.key(), own.certificate()).clientAuth(ClientAuth.REQUIRE),
        follower);
  }

  static SslContext ofFollower(Credential credential) throws SSLException {
    ServerCertificate own = credential.own();
    return build(
        SslContextBuilder.forClient().keyManager(own.key(), own.certificate()),
        credential.source());
  }

  private static SslContext build(SslContextBuilder builder, String trusted) throws SSLException {
    return builder
        .sslProvider(SslProvider.OPENSSL_REFCNT)
        .protocols("TLSv1.3")
        .trustManager(new ByteArrayInputStream(trusted.getBytes(US_ASCII)))
        .endpointIdentificationAlgorithm(null)
        .build();
  }
}
