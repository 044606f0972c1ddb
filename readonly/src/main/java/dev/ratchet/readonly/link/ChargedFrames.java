package dev.ratchet.readonly.link;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.LengthFieldBasedFrameDecoder;
import java.io.IOException;
import java.util.concurrent.Semaphore;
import org.jspecify.annotations.Nullable;

/**
 * Cuts a source's input into frames. It charges the link once TLS has proved whose it is, and each
 * frame while that arrives. A link that its allowance cannot pay for fails.
 */
final class ChargedFrames extends LengthFieldBasedFrameDecoder {
  private final Allowance allowance;
  private boolean admitted;
  private int arriving;

  ChargedFrames(Allowance allowance) {
    super(Allowance.MOST_BYTES, 0, Integer.BYTES, 0, Integer.BYTES);
    this.allowance = allowance;
  }

  @Override
  protected @Nullable Object decode(ChannelHandlerContext context, ByteBuf in) throws Exception {
    if (!admitted) {
      charge(allowance.links, 1, in);
      admitted = true;
    }
    if (arriving == 0 && in.readableBytes() >= Integer.BYTES) {
      int length = in.getInt(in.readerIndex());
      charge(allowance.bytes, length, in);
      arriving = length;
    }
    Object frame = super.decode(context, in);
    if (frame != null) {
      allowance.bytes.release(arriving);
      arriving = 0;
    }
    return frame;
  }

  private static void charge(Semaphore budget, int amount, ByteBuf in) throws IOException {
    if (amount < 0 || !budget.tryAcquire(amount)) {
      in.skipBytes(in.readableBytes());
      throw new IOException("its enrolment has too many links or calls");
    }
  }

  @Override
  protected void handlerRemoved0(ChannelHandlerContext context) {
    allowance.bytes.release(arriving);
    allowance.links.release(admitted ? 1 : 0);
  }
}
