package dev.ratchet.disk;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.function.Consumer;

/** Checks every frame of a copied segment as its bytes pass, so that it need not be read again. */
final class SegmentCheck implements Consumer<ByteBuffer> {
  private static final int WINDOW_BYTES = 128 << 10;

  private final Segment segment;
  private final long length;
  private byte[] window;
  private int filled;

  /** Where the window starts in the file. All frames before it are good. */
  private int checked;

  SegmentCheck(Segment segment, long length) {
    this.segment = segment;
    this.length = length;
    window = new byte[(int) Math.min(WINDOW_BYTES, length)];
  }

  @Override
  public void accept(ByteBuffer bytes) {
    while (bytes.hasRemaining()) {
      int count = Math.min(bytes.remaining(), window.length - filled);
      bytes.get(window, filled, count);
      filled += count;
      if (filled == window.length) {
        checkWindow();
      }
    }
  }

  /** Keeps the frame that the window cuts, and makes room if that is the first. */
  private void checkWindow() {
    Frames frames = new Frames(window, segment.offset() + checked);
    int at = 0;
    while (frames.isWhole(at)) {
      at = frames.end(at);
    }
    checked += at;
    filled -= at;
    if (filled > 0 && checked + filled == length) {
      throw segment.damaged(checked);
    }
    System.arraycopy(window, at, window, 0, filled);
    int size = (int) Math.min(at == 0 ? 2L * window.length : window.length, length - checked);
    window = size == window.length ? window : Arrays.copyOf(window, size);
  }
}
