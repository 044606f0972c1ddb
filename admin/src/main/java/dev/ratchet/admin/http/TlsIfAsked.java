package dev.ratchet.admin.http;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.ByteToMessageDecoder;
import io.netty.handler.ssl.SslHandler;
import java.util.List;
import java.util.function.Supplier;
import javax.net.ssl.SSLEngine;

/**
 * Speaks TLS to a client that begins with a handshake. On loopback, a person's command asks for it,
 * since any user of the machine can take the port of a server that is down.
 */
final class TlsIfAsked extends ByteToMessageDecoder {
  private static final byte HANDSHAKE_RECORD = 22;

  private final Supplier<SSLEngine> tls;

  TlsIfAsked(Supplier<SSLEngine> tls) {
    this.tls = tls;
  }

  @Override
  protected void decode(ChannelHandlerContext context, ByteBuf in, List<Object> out) {
    if (in.getByte(in.readerIndex()) == HANDSHAKE_RECORD) {
      context.pipeline().replace(this, null, new SslHandler(tls.get()));
    } else {
      context.pipeline().remove(this);
    }
  }
}
