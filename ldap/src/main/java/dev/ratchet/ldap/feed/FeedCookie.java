package dev.ratchet.ldap.feed;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.ratchet.model.ByteReader;
import dev.ratchet.model.ByteWriter;
import dev.ratchet.model.MalformedException;
import dev.ratchet.model.RunId;
import dev.ratchet.model.SessionToken;
import java.time.Instant;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.time.format.DateTimeParseException;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.Locale;
import java.util.Map;
import java.util.StringJoiner;
import java.util.TreeMap;
import java.util.regex.Pattern;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * What a client of the {@link Feed} holds, in terms that any server can read.
 *
 * @param view a hash of the search and of the caller's rights
 * @param displaced a hash of the names that conflicts gave, or 0 if there were none
 * @param seen covers all that the client was sent
 * @param invocation a hash of the issuer's invocation ID
 * @param clientUsn the client has every change up to this uSNChanged of the issuer
 * @param seconds when it was made, by the cluster's time
 * @param positions by a {@link #hash} of their runs, how much the client has of other servers'
 *     journals
 */
public record FeedCookie(
    int view,
    int displaced,
    SessionToken seen,
    long invocation,
    long clientUsn,
    long seconds,
    Map<Long, Long> positions) {
  private static final int FORMAT = 1;
  private static final int PIECE_BYTES = 6;
  private static final String OWN_START = "rid=000,";
  private static final HexFormat HEX = HexFormat.of();
  private static final DateTimeFormatter TIME =
      DateTimeFormatter.ofPattern("uuuuMMddHHmmss.SSSSSS'Z'", Locale.ROOT).withZone(ZoneOffset.UTC);
  private static final Pattern CSN =
      Pattern.compile("(\\d{14}\\.\\d{6}Z)#(\\p{XDigit}{6})#(\\p{XDigit}{3})#(\\p{XDigit}{6})");

  /** 42 of a run's random bits, which take six bytes. */
  static long hash(RunId run) {
    return run.low() >>> 22;
  }

  /** The same, except that the search which brings it gets the whole result. */
  FeedCookie needingWholeResult() {
    return new FeedCookie(~view, displaced, seen, 0, 0, seconds, Map.of());
  }

  /**
   * OpenLDAP keeps only the change numbers of a cookie, the newest for each server ID. So the bytes
   * travel in the counters of several numbers, which have one time.
   */
  byte[] encode(Instant time) {
    ByteWriter out = new ByteWriter().unsignedByte(FORMAT);
    out.fixed64((long) view << 32 | Integer.toUnsignedLong(displaced)).bytes(seen.encode());
    out.fixed64(invocation).varLong(clientUsn).varLong(seconds).varLong(positions.size());
    positions.forEach((run, usn) -> out.varLong(run).varLong(usn));
    out.varLong(checksum(out.array(), out.size())).raw(new byte[PIECE_BYTES - 1]);
    StringJoiner text = new StringJoiner(";", OWN_START + "csn=", "");
    for (int piece = 0; piece < out.size() / PIECE_BYTES; piece++) {
      String hex = HEX.formatHex(out.array(), piece * PIECE_BYTES, (piece + 1) * PIECE_BYTES);
      text.add(
          "%s#%s#%03x#%s"
              .formatted(TIME.format(time), hex.substring(0, 6), piece + 1, hex.substring(6)));
    }
    return text.toString().getBytes(UTF_8);
  }

  /** A change number that rises with the count, and that every later cookie covers. */
  static byte[] entryCsn(Instant time, long count) {
    String hex = HEX.toHexDigits(count);
    return (TIME.format(time) + "#" + hex.substring(4, 10) + "#001#" + hex.substring(10))
        .getBytes(UTF_8);
  }

  /** Null for a cookie that no Ratchet server wrote. */
  static @Nullable FeedCookie decode(String cookie) {
    String time = TIME.format(timeOf(cookie));
    Map<Integer, byte[]> pieces = new TreeMap<>();
    CSN.matcher(cookie)
        .results()
        .filter(csn -> csn.group(1).equals(time))
        .forEach(csn ->
            pieces.put(
                Integer.parseInt(csn.group(3), 16), HEX.parseHex(csn.group(2) + csn.group(4))));
    ByteWriter joined = new ByteWriter();
    pieces.values().forEach(joined::raw);
    try {
      ByteReader in = new ByteReader(joined.toArray());
      if (in.unsignedByte() != FORMAT) {
        return null;
      }
      long hashes = in.fixed64();
      SessionToken seen = SessionToken.decode(in.bytes());
      FeedCookie read =
          new FeedCookie(
              (int) (hashes >>> 32),
              (int) hashes,
              seen,
              in.fixed64(),
              in.varLong(),
              in.varLong(),
              new HashMap<>());
      for (int left = in.count(); left > 0; left--) {
        read.positions.put(in.varLong(), in.varLong());
      }
      return checksum(joined.array(), in.position()) == in.varLong() ? read : null;
    } catch (MalformedException foreign) {
      return null;
    }
  }

  /** OpenLDAP begins every cookie with its own replica ID. Other clients return ours as it was. */
  static boolean isFromOpenLdap(String cookie) {
    return cookie.startsWith("rid=")
        && !cookie.startsWith(OWN_START)
        && (!cookie.contains("csn=") || timeOf(cookie).isAfter(Instant.EPOCH));
  }

  /** The newest time in any server's cookie. The next cookie must have a later one. */
  public static Instant timeOf(String cookie) {
    try {
      return CSN.matcher(cookie)
          .results()
          .map(csn -> csn.group(1))
          .max(Comparator.naturalOrder())
          .map(time -> TIME.parse(time, Instant::from))
          .orElse(Instant.EPOCH);
    } catch (DateTimeParseException foreign) {
      return Instant.EPOCH;
    }
  }

  private static long checksum(byte[] bytes, int length) {
    CRC32C sum = new CRC32C();
    sum.update(bytes, 0, length);
    return sum.getValue();
  }
}
