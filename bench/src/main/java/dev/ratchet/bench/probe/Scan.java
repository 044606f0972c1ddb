package dev.ratchet.bench.probe;

import com.unboundid.ldap.sdk.Attribute;
import com.unboundid.ldap.sdk.Entry;
import com.unboundid.ldap.sdk.Filter;
import com.unboundid.ldap.sdk.LDAPConnection;
import com.unboundid.ldap.sdk.LDAPException;
import com.unboundid.ldap.sdk.LDAPURL;
import com.unboundid.ldap.sdk.SearchRequest;
import com.unboundid.ldap.sdk.SearchResultEntry;
import com.unboundid.ldap.sdk.SearchResultListener;
import com.unboundid.ldap.sdk.SearchResultReference;
import com.unboundid.ldap.sdk.SearchScope;
import dev.ratchet.bench.hospital.Hospital;
import dev.ratchet.bench.hospital.Shuffle;
import dev.ratchet.bench.hospital.Text;
import dev.ratchet.client.Dialer;
import java.time.Duration;
import java.util.Locale;
import java.util.function.Consumer;
import java.util.zip.CRC32C;

/** Reads a whole replica over LDAP, and sums it up in a digest that ignores order. */
@SuppressWarnings("serial") // The listener interface is Serializable; no scan is serialized.
public final class Scan implements SearchResultListener {
  static final String[] IDS = {"entryUUID", "objectSid"};

  private static final Duration LONGEST_SILENCE = Duration.ofHours(1);

  private final Consumer<Entry> observer;
  private final CRC32C crc = new CRC32C();
  private long entries;
  private long sum;

  private Scan(Consumer<Entry> observer) {
    this.observer = observer;
  }

  public static String digest(Dialer dialer, LDAPURL url, Consumer<Entry> observer)
      throws LDAPException {
    Scan scan = new Scan(observer);
    Filter any = Filter.createPresenceFilter("objectClass");
    SearchRequest request =
        new SearchRequest(scan, Hospital.BASE, SearchScope.SUB, any, "*", IDS[0], IDS[1]);
    request.setResponseTimeoutMillis(LONGEST_SILENCE.toMillis());
    try (LDAPConnection connection = dialer.connect(url)) {
      connection.search(request);
    }
    return "%d entries with digest %016x".formatted(scan.entries, scan.sum);
  }

  @Override
  public void searchEntryReturned(SearchResultEntry entry) {
    entries++;
    long ofName = hash(0, Text.utf8(entry.getDN()));
    for (Attribute attribute : entry.getAttributes()) {
      long ofType = Shuffle.mix(ofName + attribute.getName().toLowerCase(Locale.ROOT).hashCode());
      for (byte[] value : attribute.getValueByteArrays()) {
        sum += hash(ofType, value);
      }
    }
    observer.accept(entry);
  }

  @Override
  public void searchReferenceReturned(SearchResultReference reference) {}

  private long hash(long seed, byte[] bytes) {
    crc.reset();
    crc.update(bytes);
    return Shuffle.mix(seed ^ (crc.getValue() | (long) bytes.length << 32));
  }
}
