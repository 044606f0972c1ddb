package dev.ratchet.bench.probe;

import com.unboundid.ldap.sdk.Entry;
import com.unboundid.ldap.sdk.Filter;
import com.unboundid.ldap.sdk.LDAPConnection;
import com.unboundid.ldap.sdk.LDAPException;
import com.unboundid.ldap.sdk.LDAPURL;
import com.unboundid.ldap.sdk.ResultCode;
import com.unboundid.ldap.sdk.SearchScope;
import dev.ratchet.bench.hospital.Entries;
import dev.ratchet.client.Dialer;
import dev.ratchet.client.Outcome;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.UUID;
import java.util.stream.IntStream;

/**
 * Waits for replication. It adds a marker entry on each server, and since a server's changes reach
 * the others in order, whoever shows all the markers shows all that came before them.
 */
public final class Settling {
  private static final int POLL_MILLIS = 20;

  private final Dialer dialer;
  private final List<LDAPURL> urls;
  private final Instant deadline;
  private final String round = UUID.randomUUID().toString();

  private Settling(Dialer dialer, List<LDAPURL> urls, Instant deadline) {
    this.dialer = dialer;
    this.urls = urls;
    this.deadline = deadline;
  }

  /** Seconds until every server shows every marker, or infinity if {@code limit} passes first. */
  public static double seconds(Dialer dialer, List<LDAPURL> urls, Duration limit) {
    Instant start = Instant.now();
    Settling settling = new Settling(dialer, urls, start.plus(limit));
    List<Integer> servers = IntStream.range(0, urls.size()).boxed().toList();
    boolean settled = !Parallel.map(servers, settling::settle).contains(false);
    return settled ? Clock.secondsSince(start) : Double.POSITIVE_INFINITY;
  }

  private boolean settle(int server) throws LDAPException {
    boolean marked = false;
    while (Instant.now().isBefore(deadline)) {
      try (LDAPConnection connection = dialer.connect(urls.get(server))) {
        if (!marked) {
          mark(connection, server);
          marked = true;
        }
        while (Instant.now().isBefore(deadline)) {
          if (markersShown(connection) == urls.size()) {
            return true;
          }
          Clock.sleepMillis(POLL_MILLIS);
        }
      } catch (LDAPException e) {
        if (Outcome.of(e.getResultCode().intValue()) == Outcome.DECIDED) {
          throw e;
        }
        Clock.sleepMillis(POLL_MILLIS);
      }
    }
    return false;
  }

  private void mark(LDAPConnection connection, int server) throws LDAPException {
    String name = "marker-" + round + "-" + server;
    Entry marker = new Entry("cn=" + name + "," + Entries.PROBES);
    marker.addAttribute("objectClass", "top", "device");
    marker.addAttribute("cn", name);
    marker.addAttribute("serialNumber", round);
    try {
      connection.add(marker);
    } catch (LDAPException e) {
      if (!e.getResultCode().equals(ResultCode.ENTRY_ALREADY_EXISTS)) {
        throw e;
      }
    }
  }

  private int markersShown(LDAPConnection connection) throws LDAPException {
    Filter ours = Filter.createEqualityFilter("serialNumber", round);
    return connection.search(Entries.PROBES, SearchScope.ONE, ours, "1.1").getEntryCount();
  }
}
