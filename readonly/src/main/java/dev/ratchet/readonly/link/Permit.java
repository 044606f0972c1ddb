package dev.ratchet.readonly.link;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.nio.charset.StandardCharsets.UTF_8;

import dev.ratchet.directory.entry.Entry;
import dev.ratchet.schema.Types;
import java.net.URLDecoder;
import java.net.URLEncoder;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The cluster's record that one read-only server may answer clients until a certain time. It is a
 * value of the enrolment's entry. A server answers only while its own copy shows its permit, so the
 * full servers know of every one that may answer, whatever has restarted or is cut off.
 *
 * @param details as in a server entry
 * @param endMillis by the cluster's time
 */
public record Permit(String address, String site, String details, long endMillis) {
  /** How far the clock of a read-only server may fall behind the cluster's while it is cut off. */
  public static final Duration CLOCK_SLACK = Duration.ofMinutes(5);

  public static final Duration LONGEST_TERM = Duration.ofDays(100_000);

  /** An address can have several, if two sources have each given it one. */
  public static List<Permit> allIn(Entry enrolment) {
    return enrolment.values(Types.PERMIT.attr()).stream().map(Permit::decode).toList();
  }

  /** The one of each address that ends last. */
  public static Map<String, Permit> latestIn(Entry enrolment) {
    return allIn(enrolment).stream()
        .collect(Collectors.toMap(Permit::address, permit -> permit, Permit::orLater));
  }

  private static Permit decode(byte[] value) {
    String[] words = new String(value, US_ASCII).split(" ", -1);
    return new Permit(
        URLDecoder.decode(words[0], UTF_8),
        URLDecoder.decode(words[1], UTF_8),
        URLDecoder.decode(words[2], UTF_8),
        Instant.parse(words[3]).toEpochMilli());
  }

  public byte[] encode() {
    return Stream.of(address, site, details)
        .map(text -> URLEncoder.encode(text, UTF_8))
        .collect(Collectors.joining(" ", "", " " + Instant.ofEpochMilli(endMillis)))
        .getBytes(US_ASCII);
  }

  private Permit orLater(Permit other) {
    return other.endMillis > endMillis ? other : this;
  }

  public boolean mayBeInUseAt(long nowMillis) {
    return nowMillis <= endMillis + CLOCK_SLACK.toMillis();
  }
}
