package dev.ratchet.model;

/** What decides a conflict: the highest (version, origin time, origin run, origin USN) wins. */
public record Stamp(long version, long timeMillis, RunId origin, long originUsn)
    implements Comparable<Stamp> {

  public static Stamp read(ByteReader in) {
    return new Stamp(in.varLong(), in.varLong(), RunId.read(in), in.varLong());
  }

  public void write(ByteWriter out) {
    out.varLong(version).varLong(timeMillis);
    origin.write(out);
    out.varLong(originUsn);
  }

  public boolean beats(Stamp other) {
    return compareTo(other) > 0;
  }

  @Override
  public int compareTo(Stamp other) {
    if (version != other.version) {
      return Long.compare(version, other.version);
    }
    if (timeMillis != other.timeMillis) {
      return Long.compare(timeMillis, other.timeMillis);
    }
    int byRun = origin.compareTo(other.origin);
    return byRun != 0 ? byRun : Long.compare(originUsn, other.originUsn);
  }
}
