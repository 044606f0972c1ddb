package dev.ratchet.bench.probe;

import com.unboundid.ldap.sdk.LDAPException;
import com.unboundid.ldap.sdk.LDAPURL;
import dev.ratchet.bench.hospital.Hospital;
import dev.ratchet.bench.hospital.Shuffle;
import dev.ratchet.bench.hospital.Utf8Buffer;
import dev.ratchet.bench.load.LoadTarget;
import dev.ratchet.bench.wire.ResponseView;
import dev.ratchet.client.Dialer;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.zip.CRC32C;

/** Reads a whole replica over LDAP, and sums it up in a digest that ignores order. */
public final class Scan implements ResponseView.Values {
  static final String[] IDS = {"entryUUID", "objectSid"};

  /** How a replica is read. Only digests of one kind can be compared. */
  public enum Kind {
    /** One search, which any LDAP server can answer. */
    ONE_SEARCH,
    /**
     * Several units at a time, with memberships from memberOf. A server reads an entry for each
     * member that it lists, which takes an hour once the directory is far larger than its cache.
     */
    BY_UNIT
  }

  private final CRC32C crc = new CRC32C();
  private long entries;
  private long sum;
  private long ofName;
  private long ofType;

  private Scan() {}

  /**
   * The servers must be equal, and share the parts among them. {@code observer} may be called by
   * several threads at once.
   */
  public static String digest(
      LoadTarget target, List<LDAPURL> servers, Kind kind, Consumer<ResponseView> observer)
      throws LDAPException {
    Dialer dialer = target.dialer();
    List<ScanPart> parts =
        kind == Kind.BY_UNIT
            ? ScanPart.byUnit(dialer, servers.getFirst(), Hospital.BASE)
            : List.of(ScanPart.WHOLE);
    List<Scan> scans =
        Parallel.map(
            IntStream.range(0, parts.size()).boxed().toList(),
            target.threads(),
            i -> {
              Scan scan = new Scan();
              parts
                  .get(i)
                  .read(dialer, servers.get(i % servers.size()), observer.andThen(scan::add));
              return scan;
            });
    return "%d entries with digest %016x"
        .formatted(
            scans.stream().mapToLong(scan -> scan.entries).sum(),
            scans.stream().mapToLong(scan -> scan.sum).sum());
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
