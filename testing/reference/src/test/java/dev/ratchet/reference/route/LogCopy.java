package dev.ratchet.reference.route;

import com.unboundid.ldap.sdk.Attribute;
import com.unboundid.ldap.sdk.ChangeLogEntry;
import com.unboundid.ldap.sdk.ChangeType;
import com.unboundid.ldap.sdk.DN;
import com.unboundid.ldap.sdk.Entry;
import com.unboundid.ldap.sdk.LDAPException;
import com.unboundid.ldap.sdk.Modification;
import com.unboundid.ldap.sdk.ModificationType;
import com.unboundid.ldap.sdk.RDN;
import com.unboundid.ldif.DuplicateValueBehavior;
import com.unboundid.ldif.LDIFException;
import com.unboundid.ldif.LDIFReader;
import dev.ratchet.reference.server.Mismatch;
import dev.ratchet.schema.AttributeType;
import dev.ratchet.schema.Schema;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.StringReader;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import javax.naming.InvalidNameException;
import javax.naming.ldap.LdapName;

/** A consumer of the change log as the manual describes it. It never reads an entry again. */
final class LogCopy {
  final Map<String, Entry> entries = new HashMap<>();
  final StringBuilder story = new StringBuilder();
  long number;

  /** If not, the entries are later than the number, and a record need not fit them. */
  private final boolean isInStep;

  LogCopy(long number, List<? extends Entry> all, boolean isInStep) {
    this.isInStep = isInStep;
    this.number = number;
    all.forEach(entry -> entries.put(entry.getAttributeValue("entryUUID"), entry.duplicate()));
  }

  /** The schema says which values are equal. */
  void take(Entry record, Schema schema) throws LDAPException {
    if (record.getAttributeValueAsLong("changeNumber") != ++number) {
      throw new Mismatch("change log", "lacks " + number);
    }
    story.append("\n  read");
    Stream.of("changeType", "targetDN", "newRDN", "newSuperior", "changes")
        .flatMap(name -> Stream.ofNullable(record.getAttributeValue(name)))
        .forEach(value -> story.append(' ').append(value.replace('\n', ' ')));
    String uuid = record.getAttributeValue("targetEntryUUID");
    ChangeLogEntry change = new ChangeLogEntry(record);
    Entry entry = entries.get(uuid);
    if (change.getTargetDN().equals(record.getDN())
        || (entry == null && !isInStep && change.getChangeType() != ChangeType.ADD)) {
      return;
    } else if (entry != null
        && isInStep
        && change.getChangeType() != ChangeType.ADD
        && !spelt(entry.getDN(), change).equals(change.getTargetDN())) {
      throw new Mismatch("change log", "has another name for " + entry.getDN() + ":" + story);
    }
    switch (change.getChangeType()) {
      case ADD -> {
        entries.put(uuid, added(record));
        entries.get(uuid).setAttribute("entryUUID", uuid);
      }
      case DELETE -> entries.remove(uuid);
      case MODIFY -> change.getModifications().forEach(it -> edit(known(entry), it, schema));
      case MODIFY_DN -> rename(known(entry), change, schema);
    }
  }

  /** A name that the record ends is spelt as JNDI does. */
  private static String spelt(String dn, ChangeLogEntry change) {
    try {
      return change.getChangeType() == ChangeType.MODIFY
          ? dn
          : new LdapName(new LdapName(dn).getRdns()).toString();
    } catch (InvalidNameException e) {
      throw new Mismatch("change log", e.toString());
    }
  }

  /** The SDK's own reader of records would drop a value that differs only in letter case. */
  private static Entry added(Entry record) {
    String ldif =
        "dn: " + record.getAttributeValue("targetDN") + "\n" + record.getAttributeValue("changes");
    try (LDIFReader reader = new LDIFReader(new BufferedReader(new StringReader(ldif)))) {
      reader.setDuplicateValueBehavior(DuplicateValueBehavior.RETAIN);
      return reader.readEntry();
    } catch (IOException | LDIFException e) {
      throw new Mismatch("change log", e.toString());
    }
  }

  private Entry known(Entry entry) {
    if (entry == null) {
      throw new Mismatch("change log", "changes an entry that it has not added:" + story);
    }
    return entry;
  }

  private static void rename(Entry entry, ChangeLogEntry change, Schema schema)
      throws LDAPException {
    DN old = new DN(change.getTargetDN());
    if (change.deleteOldRDN()) {
      name(entry, old.getRDN(), ModificationType.DELETE, schema);
    }
    // A mere move leaves the naming value in the spelling that it has.
    if (change.deleteOldRDN() || !old.getRDNString().equals(change.getNewRDN())) {
      name(entry, new RDN(change.getNewRDN()), ModificationType.ADD, schema);
    }
    String parent = Objects.requireNonNullElse(change.getNewSuperior(), old.getParentString());
    entry.setDN(change.getNewRDN() + "," + parent);
  }

  private static void name(Entry entry, RDN rdn, ModificationType type, Schema schema) {
    for (Attribute part : rdn.getAttributes()) {
      String name = schema.attr(part.getName()).name();
      edit(entry, new Modification(type, name, part.getValueByteArrays()), schema);
    }
  }

  private static void edit(Entry entry, Modification edit, Schema schema) {
    AttributeType type = schema.attr(edit.getAttributeName()).type();
    Map<ByteBuffer, byte[]> values = new LinkedHashMap<>();
    for (Attribute held : List.copyOf(entry.getAttributes())) {
      if (schema.attr(held.getName()).equals(schema.attr(edit.getAttributeName()))) {
        entry.removeAttribute(held.getName());
        Stream.of(held.getValueByteArrays())
            .forEach(value -> values.put(ByteBuffer.wrap(type.normalize(value)), value));
      }
    }
    if (edit.getModificationType().equals(ModificationType.REPLACE)) {
      values.clear();
    }
    for (byte[] value : edit.getValueByteArrays()) {
      boolean deletes = edit.getModificationType().equals(ModificationType.DELETE);
      values.compute(ByteBuffer.wrap(type.normalize(value)), (_, _) -> deletes ? null : value);
    }
    if (!values.isEmpty()) {
      entry.setAttribute(edit.getAttributeName(), values.values().toArray(byte[][]::new));
    }
  }
}
