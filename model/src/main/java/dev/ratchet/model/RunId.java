package dev.ratchet.model;

import java.util.HexFormat;

/** One unbroken life of one server process: a hash of its invocation ID and a boot nonce. */
public record RunId(long high, long low) implements Comparable<RunId> {
  /** The origin of imported data. No server runs under it. */
  public static final RunId IMPORT = new RunId(0, 0);

  public static RunId read(ByteReader in) {
    return new RunId(in.fixed64(), in.fixed64());
  }

  public void write(ByteWriter out) {
    out.fixed64(high).fixed64(low);
  }

  // Spelled out because the generated methods cost tens of milliseconds to link at start-up.
  @Override
  public boolean equals(Object other) {
    return other instanceof RunId run && low == run.low && high == run.high;
  }

  @Override
  public int hashCode() {
    return Long.hashCode(low);
  }

  @Override
  public int compareTo(RunId other) {
    return high != other.high ? Long.compare(high, other.high) : Long.compare(low, other.low);
  }

  @Override
  public String toString() {
    return HexFormat.of().toHexDigits(high) + HexFormat.of().toHexDigits(low);
  }
}
