package dev.ratchet.bench.backlog;

import com.unboundid.ldap.sdk.Entry;
import com.unboundid.ldap.sdk.Filter;
import com.unboundid.ldap.sdk.LDAPConnection;
import com.unboundid.ldap.sdk.LDAPException;
import com.unboundid.ldap.sdk.SearchScope;
import dev.ratchet.bench.history.Key;
import dev.ratchet.bench.history.Verdict;
import dev.ratchet.bench.hospital.Entries;
import dev.ratchet.bench.hospital.Hospital;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** Asks a server that has just caught up for a backlog's last writes, through its indexes. */
public final class BacklogSample {
  private static final int WRITES = 400;

  private final LDAPConnection connection;
  private final Entries entries;
  private final List<String> violations = new ArrayList<>();

  private BacklogSample(LDAPConnection connection, Hospital hospital) {
    this.connection = connection;
    entries = new Entries(hospital);
  }

  public static Verdict check(LDAPConnection connection, Hospital hospital, Backlog backlog)
      throws LDAPException {
    BacklogSample sample = new BacklogSample(connection, hospital);
    BacklogWrites writes = new BacklogWrites(hospital, backlog);
    Set<Key> later = new HashSet<>();
    long count = Math.min(WRITES, backlog.changes());
    for (long back = 1; back <= count; back++) {
      BacklogWrites.Write write = writes.at(backlog.changes() - back);
      if (!later.add(write.key())) {
        continue;
      }
      switch (write.key().kind()) {
        case PASSWORD -> sample.checkPassword(write, backlog);
        case DEVICE -> sample.checkDevice(write);
        // A shift change may have edited it since.
        case COVER -> {}
      }
    }
    String evidence = "the backlog's last %,d writes".formatted(count);
    return new Verdict("First answers", evidence, sample.violations);
  }

  private void checkPassword(BacklogWrites.Write write, Backlog backlog) throws LDAPException {
    Entry user = connection.getEntry(entries.userDn((int) write.owner()).toString());
    long found = user == null ? 0 : Entries.numberIn(user.getAttributeValue("description"));
    if (!backlog.allowsVersion(write.value(), found)) {
      violations.add("%s has version %d, not %d".formatted(write.key(), found, write.value()));
    }
  }

  private void checkDevice(BacklogWrites.Write write) throws LDAPException {
    Entry device = Entries.collect(out -> entries.device(write.key().number(), out));
    String name = device.getAttributeValue("cn");
    for (Filter filter :
        List.of(
            Filter.createEqualityFilter("cn", name),
            Filter.createSubAnyFilter("cn", name.substring(name.indexOf('-'))),
            Filter.createEqualityFilter(
                "serialNumber", device.getAttributeValue("serialNumber")))) {
      boolean found =
          connection
                  .search(Hospital.BASE, SearchScope.SUB, filter, "1.1")
                  .getSearchEntry(device.getDN())
              != null;
      if (found != (write.value() == Key.PRESENT)) {
        violations.add(
            "%s %s %s".formatted(filter, found ? "finds deleted" : "misses", write.key()));
      }
    }
  }
}
