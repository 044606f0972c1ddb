package dev.ratchet.peer;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.ByteToMessageDecoder;
import java.io.DataOutputStream;
import java.io.IOException;
import java.net.Socket;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/**
 * Takes what comes to the peer port ahead of TLS, from those who lack the cluster secret: a {@link
 * SecretParcel}, a plea for one, or the knock of a read-only server. A connection that begins with
 * any other byte passes on untouched.
 */
public final class ParcelSlot extends ByteToMessageDecoder {
  /** No TLS record begins with this or the next. */
  private static final int MARK = 1;

  private static final int FOLLOWERS_MARK = 2;

  private static final int HEAD_BYTES = 1 + Short.BYTES;

  private final Consumer<byte[]> receiver;

  private final BiConsumer<Channel, byte[]> followers;

  /** {@code followers} gets a read-only server's connection, with no handlers and no event loop. */
  ParcelSlot(Consumer<byte[]> receiver, BiConsumer<Channel, byte[]> followers) {
    this.followers = followers;
    this.receiver = receiver;
  }

  /** A read-only server sends nothing more until it is answered. */
  public static ByteBuf followersKnock(byte[] label) {
    return Unpooled.buffer().writeByte(FOLLOWERS_MARK).writeShort(label.length).writeBytes(label);
  }

  /** Blocks, and gets no answer. */
  static void send(String address, byte[] parcel) throws IOException {
    try (Socket socket = new Socket()) {
      socket.connect(Addresses.resolve(address), Endpoint.CONNECT_TIMEOUT_MILLIS);
      DataOutputStream out = new DataOutputStream(socket.getOutputStream());
      out.writeByte(MARK);
      out.writeShort(parcel.length);
      out.write(parcel);
    }
  }

  @Override
  protected void decode(ChannelHandlerContext context, ByteBuf in, List<Object> out) {
    int mark = in.getByte(in.readerIndex());
    if (mark != MARK && mark != FOLLOWERS_MARK) {
      context.pipeline().remove(this);
    } else if (in.readableBytes() >= HEAD_BYTES) {
      int length = in.getUnsignedShort(in.readerIndex() + 1);
      if (in.readableBytes() >= HEAD_BYTES + length) {
        byte[] content = ByteBufUtil.getBytes(in, in.readerIndex() + HEAD_BYTES, length);
        in.skipBytes(in.readableBytes());
        if (mark == MARK) {
          receiver.accept(content);
          var _ = context.close();
        } else {
          handOver(context.channel(), content);
        }
      }
    }
  }

  private void handOver(Channel channel, byte[] label) {
    while (channel.pipeline().last() != null) {
      channel.pipeline().removeLast();
    }
    var _ = channel.deregister().addListener(_ -> followers.accept(channel, label));
  }
}
