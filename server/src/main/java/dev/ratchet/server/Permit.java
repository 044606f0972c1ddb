package dev.ratchet.server;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.nio.charset.StandardCharsets.UTF_8;

import dev.ratchet.directory.Directory;
import dev.ratchet.directory.entry.Entry;
import dev.ratchet.model.Format;
import dev.ratchet.schema.Types;
import dev.ratchet.security.policy.Configuration;
import dev.ratchet.state.change.EntryId;
import java.net.URLDecoder;
import java.net.URLEncoder;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * The cluster's record that one read-only server may answer clients until a certain time. It is a
 * value of the enrolment's entry. A server answers only while its own copy shows its permit, so the
 * full servers know of every one that may answer, whatever has restarted or is cut off.
 *
 * @param details as in a server entry, and the newest format that its holder reads
 * @param endMillis by the cluster's time
 */
public record Permit(String address, String site, String details, long endMillis) {
  /** How far the clock of a read-only server may fall behind the cluster's while it is cut off. */
  public static final Duration CLOCK_SLACK = Duration.ofMinutes(5);

  public static final Duration LONGEST_TERM = Duration.ofDays(100_000);

  private static final Pattern FORMAT = Pattern.compile(" format=([0-9]{1,9})$");

  public static String details(String ofServer, int newestFormat) {
    return ofServer + " format=" + newestFormat;
  }

  /** The entries that enrol read-only servers. */
  public static List<Entry> enrolments(Directory directory) {
    return LongStream.of(directory.children(EntryId.CONFIG, Integer.MAX_VALUE))
        .boxed()
        .flatMap(id -> Stream.ofNullable(directory.get(id)))
        .filter(entry -> entry.hasClass(Configuration.ENROLMENT_CLASS))
        .toList();
  }

  /** The addresses whose permits may be in use, and do not say that they read that format. */
  public static List<String> holdersBefore(int format, Directory directory, long nowMillis) {
    return enrolments(directory).stream()
        .flatMap(entry -> latestIn(entry).values().stream())
        .filter(permit -> permit.mayBeInUseAt(nowMillis) && permit.format() < format)
        .map(Permit::address)
        .sorted()
        .toList();
  }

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

  /** A source of 0.7.0 does not record it. */
  public int format() {
    Matcher said = FORMAT.matcher(details);
    return said.find() ? Integer.parseInt(said.group(1)) : Format.FIFTH;
  }

  /** The same, but it takes the place of that one. */
  public Permit outlasting(Permit held) {
    return new Permit(address, site, details, Math.max(endMillis, held.endMillis + 1));
  }

  private Permit orLater(Permit other) {
    return other.endMillis > endMillis ? other : this;
  }

  public boolean mayBeInUseAt(long nowMillis) {
    return nowMillis <= endMillis + CLOCK_SLACK.toMillis();
  }
}
