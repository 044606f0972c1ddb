package dev.ratchet.ldap;

import static dev.ratchet.ldap.Clinic.BASE;
import static org.assertj.core.api.Assertions.assertThat;

import com.unboundid.ldap.sdk.Attribute;
import com.unboundid.ldap.sdk.ChangeLogEntry;
import com.unboundid.ldap.sdk.ChangeType;
import com.unboundid.ldap.sdk.DN;
import com.unboundid.ldap.sdk.Entry;
import com.unboundid.ldap.sdk.LDAPConnection;
import com.unboundid.ldap.sdk.LDAPException;
import com.unboundid.ldap.sdk.Modification;
import com.unboundid.ldap.sdk.ModificationType;
import com.unboundid.ldap.sdk.RDN;
import com.unboundid.ldap.sdk.SearchScope;
import dev.ratchet.schema.Schema;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Follows the change log by the manual's steps, and compares its copy with a search. */
final class LogConsumer {
  private static final Set<String> NOT_LOGGED =
      Set.of(
          "entryUUID",
          "userPassword",
          "sambaNTPassword",
          "objectGUID",
          "whenCreated",
          "whenChanged");

  private final LDAPConnection client;
  private Map<String, Entry> copy;
  private long number;

  LogConsumer(LDAPConnection client) throws LDAPException {
    this.client = client;
    number = client.getEntry("", "lastChangeNumber").getAttributeValueAsLong("lastChangeNumber");
    readAll();
  }

  /** It keeps its number, as if this were its first full read. */
  void readAll() throws LDAPException {
    copy = search();
  }

  private Map<String, Entry> search() throws LDAPException {
    return client
        .search(BASE, SearchScope.SUB, "(objectClass=*)", "*", "entryUUID")
        .getSearchEntries()
        .stream()
        .collect(Collectors.toMap(it -> it.getAttributeValue("entryUUID"), Entry::duplicate));
  }

  /** Returns the new records. */
  List<ChangeLogEntry> assertFollows() throws LDAPException {
    List<ChangeLogEntry> records = new ArrayList<>();
    for (Entry found :
        client
            .search("cn=changelog", SearchScope.ONE, "(changeNumber>=" + (number + 1) + ")")
            .getSearchEntries()) {
      number++;
      records.add(new ChangeLogEntry(found));
      take(records.getLast());
    }
    Set<String> copied = lines(copy);
    Set<String> shown = lines(search());
    assertThat(copied.stream().filter(line -> !shown.contains(line))).as("only copied").isEmpty();
    assertThat(shown.stream().filter(line -> !copied.contains(line))).as("not copied").isEmpty();
    return records;
  }

  private void take(ChangeLogEntry record) throws LDAPException {
    String uuid = record.getAttributeValue("targetEntryUUID");
    Entry held = copy.get(uuid);
    if (record.getChangeType() == ChangeType.ADD) {
      copy.put(uuid, new Entry(record.getTargetDN(), record.getAddAttributes()));
    } else if (held == null || record.getChangeType() == ChangeType.DELETE) {
      copy.remove(uuid);
    } else if (record.getChangeType() == ChangeType.MODIFY) {
      record.getModifications().forEach(edit -> edit(held, edit));
    } else {
      DN old = new DN(record.getTargetDN());
      String parent = Objects.requireNonNullElse(record.getNewSuperior(), old.getParentString());
      held.setDN(record.getNewRDN() + "," + parent);
      if (record.deleteOldRDN()) {
        Stream.of(old.getRDN().getAttributes())
            .forEach(it -> held.removeAttributeValues(it.getName(), it.getValues()));
      }
      Stream.of(new RDN(record.getNewRDN()).getAttributes()).forEach(held::addAttribute);
    }
  }

  private static void edit(Entry entry, Modification edit) {
    if (edit.getModificationType().equals(ModificationType.DELETE)) {
      entry.removeAttributeValues(edit.getAttributeName(), edit.getValueByteArrays());
      return;
    } else if (edit.getModificationType().equals(ModificationType.REPLACE)) {
      entry.removeAttribute(edit.getAttributeName());
    }
    if (edit.hasValue()) {
      entry.addAttribute(edit.getAttribute());
    }
  }

  private static Set<String> lines(Map<String, Entry> entries) {
    Set<String> lines = new HashSet<>();
    for (Entry entry : entries.values()) {
      for (Attribute held : entry.getAttributes()) {
        if (!NOT_LOGGED.contains(held.getName())
            && !Schema.standard().type(held.getName()).operational()) {
          Stream.of(held.getValues())
              .forEach(value -> lines.add(entry.getDN() + " " + held.getName() + ": " + value));
        }
      }
    }
    return lines;
  }
}
