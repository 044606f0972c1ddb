package dev.ratchet.bench.probe;

import com.unboundid.ldap.sdk.LDAPException;
import com.unboundid.ldap.sdk.LDAPURL;
import dev.ratchet.bench.hospital.Hospital;
import dev.ratchet.bench.hospital.Shuffle;
import dev.ratchet.bench.hospital.Utf8Buffer;
import dev.ratchet.bench.wire.EventLoops;
import dev.ratchet.bench.wire.Line;
import dev.ratchet.bench.wire.RequestEncoder;
import dev.ratchet.bench.wire.ResponseView;
import dev.ratchet.client.Dialer;
import java.time.Duration;
import java.util.function.Consumer;
import java.util.zip.CRC32C;

/** Reads a whole replica over LDAP, and sums it up in a digest that ignores order. */
public final class Scan implements ResponseView.Values {
  static final String[] IDS = {"entryUUID", "objectSid"};

  private static final byte[] EVERYTHING = RequestEncoder.attributes("*", IDS[0], IDS[1]);
  private static final Duration LONGEST_SCAN = Duration.ofHours(2);

  private final CRC32C crc = new CRC32C();
  private long entries;
  private long sum;
  private long ofName;
  private long ofType;

  private Scan() {}

  public static String digest(Dialer dialer, LDAPURL url, Consumer<ResponseView> observer)
      throws LDAPException {
    Scan scan = new Scan();
    Utf8Buffer base = Utf8Buffer.of(Hospital.BASE);
    try (EventLoops network = new EventLoops(dialer, 1);
        Line line = Line.open(network, url)) {
      line.call(
          request -> request.search(base, RequestEncoder.SUBTREE).anyEntry().returning(EVERYTHING),
          observer.andThen(scan::add),
          LONGEST_SCAN);
    }
    return "%d entries with digest %016x".formatted(scan.entries, scan.sum);
  }

  @Override
  public void attribute(byte[] bytes, int offset, int length) {
    int type = 0;
    for (int i = offset; i < offset + length; i++) {
      type = 31 * type + Character.toLowerCase(bytes[i]);
    }
    ofType = Shuffle.mix(ofName + type);
  }

  @Override
  public void value(byte[] bytes, int offset, int length) {
    sum += hash(ofType, bytes, offset, length);
  }

  private void add(ResponseView entry) {
    entries++;
    byte[] dn = Utf8Buffer.utf8(entry.dn());
    ofName = hash(0, dn, 0, dn.length);
    entry.read(this);
  }

  private long hash(long seed, byte[] bytes, int offset, int length) {
    crc.reset();
    crc.update(bytes, offset, length);
    return Shuffle.mix(seed ^ (crc.getValue() | (long) length << 32));
  }
}
