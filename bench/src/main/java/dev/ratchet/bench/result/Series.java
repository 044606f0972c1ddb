package dev.ratchet.bench.result;

import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.zip.DataFormatException;
import org.HdrHistogram.Histogram;

/** The latencies of one kind of work, by the second of the epoch in which it was due. */
public final class Series {
  public static final int WINDOW_SECONDS = 5;

  /** Some stretch of time. Failed work is in the latencies too, with the time until it failed. */
  public static final class Span {
    private final Histogram micros = new Histogram(2);
    private long failed;

    public long succeeded() {
      return micros.getTotalCount() - failed;
    }

    public long failed() {
      return failed;
    }

    public double millisAt(double percentile) {
      return micros.getValueAtPercentile(percentile) / 1e3;
    }

    public void record(long latencyMicros, boolean succeeded) {
      micros.recordValue(Math.max(0, latencyMicros));
      failed += succeeded ? 0 : 1;
    }

    private void add(Span other) {
      micros.add(other.micros);
      failed += other.failed;
    }
  }

  private final NavigableMap<Long, Span> seconds = new TreeMap<>();
  private long latestSecond = -1;
  private Span latest = new Span();

  public Span at(long second) {
    if (second != latestSecond) {
      latest = seconds.computeIfAbsent(second, _ -> new Span());
      latestSecond = second;
    }
    return latest;
  }

  /** From one second up to, but not including, another. */
  public Span between(long from, long to) {
    Span sum = new Span();
    seconds.subMap(from, Math.max(from, to)).values().forEach(sum::add);
    return sum;
  }

  /** The highest value of a percentile over all 5 s windows, sliding by 1 s. */
  public double worstMillisAt(double percentile, long from, long to) {
    double worst = 0;
    for (long start = from; start == from || start + WINDOW_SECONDS <= to; start++) {
      Span window = between(start, Math.min(to, start + WINDOW_SECONDS));
      worst = Math.max(worst, window.millisAt(percentile));
    }
    return worst;
  }

  /** Whole seconds from the first work to the last. */
  long length() {
    return seconds.isEmpty() ? 0 : seconds.lastKey() - seconds.firstKey() + 1;
  }

  void keepOnly(long from, long to) {
    seconds.keySet().removeIf(second -> second < from || second >= to);
    latestSecond = -1;
  }

  void addAll(Series other) {
    other.seconds.forEach((second, span) -> at(second).add(span));
  }

  void write(DataOutput out) throws IOException {
    out.writeInt(seconds.size());
    for (var entry : seconds.entrySet()) {
      Span span = entry.getValue();
      ByteBuffer packed = ByteBuffer.allocate(span.micros.getNeededByteBufferCapacity());
      int length = span.micros.encodeIntoCompressedByteBuffer(packed);
      out.writeLong(entry.getKey());
      out.writeLong(span.failed);
      out.writeInt(length);
      out.write(packed.array(), 0, length);
    }
  }

  void read(DataInput in) throws IOException {
    for (int left = in.readInt(); left > 0; left--) {
      Span span = at(in.readLong());
      span.failed += in.readLong();
      byte[] packed = new byte[in.readInt()];
      in.readFully(packed);
      try {
        span.micros.add(Histogram.decodeFromCompressedByteBuffer(ByteBuffer.wrap(packed), 0));
      } catch (DataFormatException e) {
        throw new IOException("a histogram is damaged", e);
      }
    }
  }
}
