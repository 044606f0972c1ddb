package dev.ratchet.ldap.tls;

import dev.ratchet.ldap.wire.BerException;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.ByteToMessageCodec;
import java.util.List;
import javax.security.sasl.Sasl;
import javax.security.sasl.SaslException;
import javax.security.sasl.SaslServer;
import org.jspecify.annotations.Nullable;

/** Signs or encrypts all that follows a SASL bind (RFC 4422, section 3.7). */
public final class SaslLayer extends ByteToMessageCodec<ByteBuf> {
  /** Tiny frames would multiply the size of each answer. */
  private static final int LEAST_FRAME_BYTES = 512;

  private final SaslServer sasl;
  private final int mostSent;
  private final int mostReceived;

  private SaslLayer(SaslServer sasl) {
    this.sasl = sasl;
    mostReceived = Integer.parseInt((String) sasl.getNegotiatedProperty(Sasl.MAX_BUFFER));
    mostSent = Integer.parseInt((String) sasl.getNegotiatedProperty(Sasl.RAW_SEND_SIZE));
    if (mostSent < LEAST_FRAME_BYTES) {
      throw new BerException("the client's SASL buffer is too small");
    }
  }

  /** Null if the finished handshake has agreed on none. */
  public static @Nullable SaslLayer of(SaslServer sasl) {
    return sasl.getNegotiatedProperty(Sasl.QOP).equals("auth") ? null : new SaslLayer(sasl);
  }

  public boolean encrypts() {
    return sasl.getNegotiatedProperty(Sasl.QOP).equals("auth-conf");
  }

  @Override
  protected void encode(ChannelHandlerContext context, ByteBuf plain, ByteBuf out)
      throws SaslException {
    while (plain.isReadable()) {
      byte[] part =
          ByteBufUtil.getBytes(plain.readSlice(Math.min(mostSent, plain.readableBytes())));
      byte[] frame = sasl.wrap(part, 0, part.length);
      out.writeInt(frame.length).writeBytes(frame);
    }
  }

  @Override
  protected void decode(ChannelHandlerContext context, ByteBuf in, List<Object> out)
      throws SaslException {
    if (in.readableBytes() < Integer.BYTES) {
      return;
    }
    long length = in.getUnsignedInt(in.readerIndex());
    if (length > mostReceived) {
      in.skipBytes(in.readableBytes());
      throw new SaslException("a SASL frame is larger than agreed");
    } else if (in.readableBytes() >= Integer.BYTES + length) {
      byte[] frame = ByteBufUtil.getBytes(in.skipBytes(Integer.BYTES).readSlice((int) length));
      out.add(Unpooled.wrappedBuffer(sasl.unwrap(frame, 0, frame.length)));
    }
  }
}
