package dev.ratchet.bench.probe;

import com.unboundid.ldap.sdk.LDAPException;
import com.unboundid.ldap.sdk.LDAPURL;
import com.unboundid.ldap.sdk.ResultCode;
import dev.ratchet.bench.hospital.Entries;
import dev.ratchet.bench.hospital.EntrySink;
import dev.ratchet.bench.hospital.Field;
import dev.ratchet.bench.hospital.Utf8Buffer;
import dev.ratchet.bench.load.LoadTarget;
import dev.ratchet.bench.wire.EventLoops;
import dev.ratchet.bench.wire.Line;
import dev.ratchet.bench.wire.RequestEncoder;
import dev.ratchet.client.Dialer;
import dev.ratchet.client.Outcome;
import java.time.Duration;
import java.time.Instant;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/**
 * Waits for replication. It adds a marker entry on each server, and since a server's changes reach
 * the others in order, whoever shows all the markers shows all that came before them.
 *
 * <p>A server that lacks markers is polled for just one of them, chosen at random, and asked for
 * the list again only when that has come. So it sends the list about log N times.
 */
public final class Settling {
  private static final int SHORTEST_POLL_MILLIS = 10;
  private static final int POLLS_PER_MILLI = 2;
  private static final byte[] NOTHING = RequestEncoder.attributes("1.1");
  private static final Utf8Buffer PROBES = Utf8Buffer.of(Entries.PROBES);

  private final EventLoops network;
  private final List<LDAPURL> urls;
  private final Instant start;
  private final Instant deadline;
  private final int pollMillis;
  private final String tag = UUID.randomUUID().toString();

  private Settling(EventLoops network, List<LDAPURL> urls, Instant start, Duration limit) {
    this.network = network;
    this.urls = urls;
    this.start = start;
    deadline = start.plus(limit);
    pollMillis = Math.max(SHORTEST_POLL_MILLIS, urls.size() / POLLS_PER_MILLI);
  }

  /** Seconds until every server shows every marker, or infinity if {@code limit} passes first. */
  public static double seconds(Dialer dialer, List<LDAPURL> urls, Duration limit) {
    return Collections.max(secondsEach(dialer, urls, Instant.now(), limit));
  }

  /** The same for each server. It connects at once, and marks and counts from {@code start}. */
  public static List<Double> secondsEach(
      Dialer dialer, List<LDAPURL> urls, Instant start, Duration limit) {
    try (EventLoops network = new EventLoops(dialer, LoadTarget.defaultThreads())) {
      Settling settling = new Settling(network, urls, start, limit);
      return Parallel.map(IntStream.range(0, urls.size()).boxed().toList(), settling::settle);
    }
  }

  private double settle(int server) throws LDAPException {
    boolean marked = false;
    while (Instant.now().isBefore(deadline)) {
      try (Line line = Line.open(network, urls.get(server))) {
        if (!marked) {
          Clock.sleepUntil(start);
          call(
              line,
              request -> request.add(out -> marker(server, out)),
              ResultCode.ENTRY_ALREADY_EXISTS);
          marked = true;
        }
        return awaitMarkers(line);
      } catch (LDAPException e) {
        if (Outcome.of(e.getResultCode().intValue()) == Outcome.DECIDED) {
          throw e;
        }
        Clock.sleepMillis(pollMillis);
      }
    }
    return Double.POSITIVE_INFINITY;
  }

  private double awaitMarkers(Line line) throws LDAPException {
    for (int[] lacking = lacking(line); lacking.length > 0; lacking = lacking(line)) {
      Utf8Buffer dn =
          Utf8Buffer.of(dn(lacking[ThreadLocalRandom.current().nextInt(lacking.length)]));
      do {
        if (Instant.now().isAfter(deadline)) {
          return Double.POSITIVE_INFINITY;
        }
        Clock.sleepMillis(pollMillis);
      } while (!call(
          line,
          request -> request.search(dn, RequestEncoder.BASE).anyEntry().returning(NOTHING),
          ResultCode.NO_SUCH_OBJECT));
    }
    return Clock.secondsSince(start);
  }

  private int[] lacking(Line line) throws LDAPException {
    BitSet lacking = new BitSet();
    lacking.set(0, urls.size());
    line.call(
        request ->
            request
                .search(PROBES, RequestEncoder.ONE_LEVEL)
                .matching(Field.SERIAL_NUMBER, Utf8Buffer.of(tag))
                .returning(NOTHING),
        entry -> lacking.clear((int) Entries.numberIn(entry.dn())));
    return lacking.stream().toArray();
  }

  /** Says whether the result was success, and not the one other that is expected. */
  private static boolean call(Line line, Consumer<RequestEncoder> encode, ResultCode expected)
      throws LDAPException {
    try {
      line.call(encode, _ -> {});
      return true;
    } catch (LDAPException e) {
      if (!e.getResultCode().equals(expected)) {
        throw e;
      }
      return false;
    }
  }

  private void marker(int server, EntrySink out) {
    put(out, Field.DN, dn(server));
    put(out, Field.OBJECT_CLASS, "top");
    put(out, Field.OBJECT_CLASS, "device");
    put(out, Field.CN, name(server));
    put(out, Field.SERIAL_NUMBER, tag);
  }

  private static void put(EntrySink out, Field field, String value) {
    byte[] bytes = Utf8Buffer.utf8(value);
    out.value(field, bytes, bytes.length);
  }

  private String dn(int server) {
    return "cn=" + name(server) + "," + Entries.PROBES;
  }

  private String name(int server) {
    return "marker-" + tag + "-" + server;
  }
}
