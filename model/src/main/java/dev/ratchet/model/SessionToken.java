package dev.ratchet.model;

import java.util.ArrayList;
import java.util.Base64;
import java.util.List;

/**
 * A point in one run's journal that a session has seen.
 *
 * @param serverHash the hash of that run's address, which says whom to fetch from
 * @param offSite points that together include this one and that another site knows of, so that the
 *     token outlasts the loss of its whole site
 */
public record SessionToken(RunId run, long usn, int serverHash, List<Point> offSite) {

  /** Keeps a token under 2 KB. */
  public static final int MOST_POINTS = 64;

  private static final int FORMAT = 1;

  /** A USN in some run's journal. */
  public record Point(RunId run, long usn) {}

  public SessionToken(RunId run, long usn, int serverHash) {
    this(run, usn, serverHash, List.of());
  }

  /** Throws {@link MalformedException} for bytes that no server wrote. */
  public static SessionToken decode(byte[] bytes) {
    ByteReader in = new ByteReader(bytes);
    if (in.unsignedByte() != FORMAT) {
      throw new MalformedException("unknown session token format");
    }
    RunId run = RunId.read(in);
    long usn = in.varLong();
    int serverHash = (int) in.varLong();
    List<Point> offSite = new ArrayList<>();
    while (in.hasMore() && offSite.size() < MOST_POINTS) {
      offSite.add(new Point(RunId.read(in), in.varLong()));
    }
    if (in.hasMore() || usn < 0 || offSite.stream().anyMatch(point -> point.usn < 0)) {
      throw new MalformedException("not a session token");
    }
    return new SessionToken(run, usn, serverHash, offSite);
  }

  /** Reads {@link #text}. Throws {@link IllegalArgumentException} if that is not base64. */
  public static SessionToken parse(String text) {
    return decode(Base64.getDecoder().decode(text));
  }

  public String text() {
    return Base64.getEncoder().encodeToString(encode());
  }

  /** A token that only this very point satisfies. */
  public SessionToken exact() {
    return new SessionToken(run, usn, serverHash);
  }

  public byte[] encode() {
    ByteWriter out = new ByteWriter().unsignedByte(FORMAT);
    run.write(out);
    out.varLong(usn).varLong(Integer.toUnsignedLong(serverHash));
    for (Point point : offSite) {
      point.run.write(out);
      out.varLong(point.usn);
    }
    return out.toArray();
  }
}
