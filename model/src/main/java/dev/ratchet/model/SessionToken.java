package dev.ratchet.model;

/**
 * A point in one run's journal that a session has seen.
 *
 * @param serverHash the hash of that run's address, which says whom to fetch from
 */
public record SessionToken(RunId run, long usn, int serverHash) {
  private static final int FORMAT = 1;

  /** Throws {@link MalformedException} for bytes that no server wrote. */
  public static SessionToken decode(byte[] bytes) {
    ByteReader in = new ByteReader(bytes);
    if (in.unsignedByte() != FORMAT) {
      throw new MalformedException("unknown session token format");
    }
    SessionToken token = new SessionToken(RunId.read(in), in.varLong(), (int) in.varLong());
    if (in.hasMore() || token.usn < 0) {
      throw new MalformedException("not a session token");
    }
    return token;
  }

  public byte[] encode() {
    ByteWriter out = new ByteWriter().unsignedByte(FORMAT);
    run.write(out);
    return out.varLong(usn).varLong(Integer.toUnsignedLong(serverHash)).toArray();
  }
}
