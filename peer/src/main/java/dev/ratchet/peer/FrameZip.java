package dev.ratchet.peer;

import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdCompressCtx;
import com.github.luben.zstd.ZstdDecompressCtx;
import dev.ratchet.model.MalformedException;
import io.netty.util.concurrent.FastThreadLocal;

/**
 * Compresses the frames of links, for an event loop. Making zstd's contexts costs as much as a
 * small frame does, so each loop keeps its own until it ends.
 */
final class FrameZip {
  private static final int LEVEL = 1;

  private static final FastThreadLocal<FrameZip> OF_LOOP =
      new FastThreadLocal<>() {
        @Override
        protected FrameZip initialValue() {
          return new FrameZip();
        }

        @Override
        protected void onRemoval(FrameZip ended) {
          ended.zipping.close();
          ended.unzipping.close();
        }
      };

  private final ZstdCompressCtx zipping = new ZstdCompressCtx().setLevel(LEVEL);
  private final ZstdDecompressCtx unzipping = new ZstdDecompressCtx();

  private FrameZip() {}

  static byte[] zip(byte[] bytes) {
    return OF_LOOP.get().zipping.compress(bytes);
  }

  static byte[] unzip(byte[] bytes) {
    long size = Zstd.getFrameContentSize(bytes);
    if (size < 0 || size > Connection.MAX_FRAME_BYTES) {
      throw new MalformedException("a compressed frame has an impossible size");
    }
    return OF_LOOP.get().unzipping.decompress(bytes, (int) size);
  }
}
