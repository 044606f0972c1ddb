package dev.ratchet.ldap.tls;

import io.netty.channel.Channel;
import io.netty.channel.ChannelPipeline;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslHandler;
import java.security.cert.X509Certificate;
import java.util.List;
import java.util.stream.Stream;
import javax.net.ssl.SSLPeerUnverifiedException;

/** The TLS and SASL layers of one client's socket. The pipeline's last handler speaks LDAP. */
public record Protection(ChannelPipeline pipeline) {
  /**
   * Some clients prompt their user or fail when asked for a certificate, so only a rule makes it
   * ask.
   */
  public static SslHandler tlsHandler(
      SslContext context, Channel channel, boolean asksForCertificate) {
    SslHandler handler = context.newHandler(channel.alloc());
    handler.engine().setWantClientAuth(asksForCertificate);
    return handler;
  }

  /**
   * Empty if the client has shown none. It holds the first one's key, and nothing else is checked.
   */
  public List<X509Certificate> clientChain() {
    try {
      return pipeline.get(SslHandler.class) instanceof SslHandler tls
          ? Stream.of(tls.engine().getSession().getPeerCertificates())
              .map(X509Certificate.class::cast)
              .toList()
          : List.of();
    } catch (SSLPeerUnverifiedException none) {
      return List.of();
    }
  }

  public boolean saslEncrypts() {
    return pipeline.get(SaslLayer.class) instanceof SaslLayer layer && layer.encrypts();
  }

  /**
   * It replaces an earlier one, and lies above TLS whichever came first (RFC 4513, section 5.2.1).
   */
  public void install(SaslLayer layer) {
    if (pipeline.get(SaslLayer.class) instanceof SaslLayer earlier) {
      pipeline.replace(earlier, null, layer);
    } else {
      pipeline.addBefore(pipeline.lastContext().name(), null, layer);
    }
  }
}
