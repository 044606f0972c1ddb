package dev.ratchet.bench.probe;

import com.unboundid.ldap.sdk.AsyncRequestID;
import com.unboundid.ldap.sdk.AsyncSearchResultListener;
import com.unboundid.ldap.sdk.Entry;
import com.unboundid.ldap.sdk.LDAPConnection;
import com.unboundid.ldap.sdk.LDAPException;
import com.unboundid.ldap.sdk.LDAPResult;
import com.unboundid.ldap.sdk.LDAPURL;
import com.unboundid.ldap.sdk.Modification;
import com.unboundid.ldap.sdk.ModificationType;
import com.unboundid.ldap.sdk.ModifyRequest;
import com.unboundid.ldap.sdk.RDN;
import com.unboundid.ldap.sdk.ResultCode;
import com.unboundid.ldap.sdk.SearchRequest;
import com.unboundid.ldap.sdk.SearchResult;
import com.unboundid.ldap.sdk.SearchResultEntry;
import com.unboundid.ldap.sdk.SearchResultReference;
import com.unboundid.ldap.sdk.SearchScope;
import dev.ratchet.bench.hospital.Entries;
import dev.ratchet.bench.load.LoadTarget;
import dev.ratchet.client.SessionClient;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * One client with a pool of connections and no session control. It counts an entry up, and after
 * each acknowledgement reads it on all its other connections at once.
 */
public final class ReadBack {
  private static final int CONNECTIONS = 9;
  private static final int RETRY_MILLIS = 20;

  /** What all clients have seen. */
  public static final class Counts {
    public final LongAdder saved = new LongAdder();
    public final LongAdder answers = new LongAdder();
    public final LongAdder stale = new LongAdder();
    public final LongAdder unanswered = new LongAdder();

    /** Writes whose new value was read, and then the old one, before the acknowledgement. */
    public final LongAdder flickered = new LongAdder();
  }

  private final LoadTarget target;
  private final Counts counts;
  private final String name;
  private final Deque<LDAPConnection> pool = new ArrayDeque<>();
  private long version = Clock.micros();

  public ReadBack(LoadTarget target, String name, Counts counts) {
    this.target = target;
    this.name = name;
    this.counts = counts;
  }

  /** With {@code inFlight} it also reads, one connection after another, while each write waits. */
  public void run(BooleanSupplier goesOn, boolean inFlight)
      throws LDAPException, InterruptedException {
    createEntry();
    while (goesOn.getAsBoolean()) {
      try {
        fill();
        LDAPConnection writer = pool.remove();
        pool.add(writer);
        write(writer, inFlight);
        counts.saved.increment();
        readEverywhere(writer);
      } catch (LDAPException e) {
        counts.unanswered.increment();
        Clock.sleepMillis(RETRY_MILLIS);
      }
    }
    Clock.sleepMillis(RETRY_MILLIS);
    pool.forEach(LDAPConnection::close);
  }

  private void createEntry() throws LDAPException {
    Entry entry = new Entry(dn());
    entry.addAttribute("objectClass", "top", "person");
    entry.addAttribute("cn", name);
    entry.addAttribute("sn", "0");
    try (SessionClient client = new SessionClient(target.servers(), target.dialer())) {
      if (client.read(dn(), "1.1") == null) {
        client.add(entry);
      }
    }
  }

  private void fill() throws LDAPException {
    pool.removeIf(connection -> !connection.isConnected());
    List<LDAPURL> urls = target.servers().all();
    while (pool.size() < CONNECTIONS) {
      pool.add(target.dialer().connect(urls.get(ThreadLocalRandom.current().nextInt(urls.size()))));
    }
  }

  private void write(LDAPConnection writer, boolean inFlight)
      throws LDAPException, InterruptedException {
    Modification next = new Modification(ModificationType.REPLACE, "sn", Long.toString(++version));
    AsyncRequestID write = writer.asyncModify(new ModifyRequest(dn(), next), null);
    List<LDAPConnection> readers = pool.stream().filter(other -> !other.equals(writer)).toList();
    boolean seen = false;
    boolean flickered = false;
    for (int i = 0; inFlight && !write.isDone(); i++) {
      Entry entry = readers.get(i % readers.size()).getEntry(dn(), "sn");
      boolean isNew = versionOf(entry) >= version;
      flickered |= seen && !isNew;
      seen |= isNew;
    }
    counts.flickered.add(flickered ? 1 : 0);
    LDAPResult result = write.get();
    if (!result.getResultCode().equals(ResultCode.SUCCESS)) {
      throw new LDAPException(result);
    }
  }

  /** It does not wait, so a frozen server answers its share after the thaw. */
  private void readEverywhere(LDAPConnection writer) throws LDAPException {
    for (LDAPConnection reader : pool) {
      if (!reader.equals(writer)) {
        var _ =
            reader.asyncSearch(
                new SearchRequest(
                    new Check(counts, version), dn(), SearchScope.BASE, "(objectClass=*)", "sn"));
      }
    }
  }

  private static long versionOf(@Nullable Entry entry) {
    return entry == null ? 0 : Long.parseLong(entry.getAttributeValue("sn"));
  }

  private String dn() {
    return new RDN("cn", name) + "," + Entries.PROBES;
  }

  @SuppressWarnings("serial") // The SDK's listeners are serializable, and never serialized here.
  private record Check(Counts counts, long saved) implements AsyncSearchResultListener {
    @Override
    public void searchEntryReturned(SearchResultEntry entry) {
      count(versionOf(entry));
    }

    @Override
    public void searchReferenceReturned(SearchResultReference reference) {}

    @Override
    public void searchResultReceived(AsyncRequestID request, SearchResult result) {
      if (result.getResultCode().equals(ResultCode.NO_SUCH_OBJECT)) {
        count(0);
      } else if (!result.getResultCode().equals(ResultCode.SUCCESS)) {
        counts.unanswered.increment();
      }
    }

    private void count(long shown) {
      counts.answers.increment();
      counts.stale.add(shown < saved ? 1 : 0);
    }
  }
}
