package dev.ratchet.ldap.changelog;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.ratchet.changelog.LogEdit;
import dev.ratchet.changelog.LogRecord;
import dev.ratchet.directory.Directory;
import dev.ratchet.directory.entry.Entry;
import dev.ratchet.directory.recycle.PastEntries;
import dev.ratchet.interop.ldif.LdifWriter;
import dev.ratchet.ldap.results.BuiltInEntries;
import dev.ratchet.ldap.results.BuiltInEntry;
import dev.ratchet.model.ByteWriter;
import dev.ratchet.schema.Attr;
import dev.ratchet.schema.AttributeType;
import dev.ratchet.schema.Dn;
import dev.ratchet.schema.Rdn;
import dev.ratchet.schema.Schema;
import dev.ratchet.schema.Times;
import dev.ratchet.security.access.ReadAccess;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.UUID;
import java.util.stream.Stream;
import javax.naming.InvalidNameException;
import javax.naming.ldap.LdapName;
import org.jspecify.annotations.Nullable;

/** Turns the log's records into entries, with what one caller may see of them. */
final class LogEntries {
  static final String NUMBER = "changeNumber";

  /** Of version 8, as other entries' are. */
  private static final long UUID_HIGH = 0x8000;

  /** LDIF has no modify without an edit. This one takes only what the write has outdated. */
  private static final byte[] NO_EDIT = "replace: modifyTimestamp\n-\n".getBytes(UTF_8);

  private final PastEntries past;
  private final Sight sight;
  private final Schema schema;
  private final ReadAccess access;
  private final boolean drawsChanges;

  /** Without {@code drawsChanges}, the entries lack the attribute {@code changes}. */
  LogEntries(Directory directory, ReadAccess access, Sight sight, boolean drawsChanges) {
    this.sight = sight;
    this.access = access;
    this.drawsChanges = drawsChanges;
    schema = directory.schema();
    past = new PastEntries(directory);
  }

  /**
   * An entry of the log, and what the audit of reads needs to know of it.
   *
   * @param target null if it is purged, if the entry tells nothing of it, or if nothing is audited
   * @param types those that {@code changes} has
   */
  record Shown(BuiltInEntry entry, @Nullable Entry target, List<AttributeType> types) {}

  BuiltInEntry container() {
    Map<Attr, List<byte[]>> attributes = new LinkedHashMap<>();
    put(attributes, "objectClass", "top", "container");
    put(attributes, "cn", "changelog");
    return new BuiltInEntry(BuiltInEntries.CHANGE_LOG, attributes);
  }

  /** With only what every record has. */
  static BuiltInEntry numbered(long number, Schema schema) {
    Map<Attr, List<byte[]>> attributes = new LinkedHashMap<>();
    attributes.put(schema.attr("objectClass"), bytes("top", "changeLogEntry"));
    attributes.put(schema.attr(NUMBER), bytes(Long.toString(number)));
    return new BuiltInEntry(
        BuiltInEntries.CHANGE_LOG.child(Rdn.of(NUMBER + "=" + number)), attributes);
  }

  /**
   * A hidden change keeps its number, since connectors take a row of missing ones for the end. It
   * reads as a modify of itself, since their parsers need a type and a target.
   */
  Shown show(long number, LogRecord given) {
    BuiltInEntry entry = numbered(number, schema);
    Map<Attr, List<byte[]>> attributes = entry.attributes();
    // Some connectors refuse any entry that has none.
    String uuid = new UUID(UUID_HIGH, number | Long.MIN_VALUE).toString();
    put(attributes, "entryUUID", uuid);
    if (!(sight.of(given) instanceof LogRecord record)) {
      put(attributes, "targetDN", entry.dn().toString());
      put(attributes, "targetEntryUUID", uuid);
      put(attributes, "changeType", "modify");
      attributes.put(schema.attr("changes"), List.of(NO_EDIT));
      return new Shown(entry, null, List.of());
    }
    String target = record.kind().edits() ? record.name() : asJndiSpells(record.name());
    put(attributes, "targetDN", target);
    put(attributes, "targetEntryUUID", record.uuid().toString());
    put(attributes, "changeTime", Times.text(record.millis()));
    List<AttributeType> types = new ArrayList<>();
    switch (record.kind()) {
      case ADD, MODIFY -> {
        boolean adds = record.kind() == LogRecord.Kind.ADD;
        put(attributes, "changeType", adds ? "add" : "modify");
        if (drawsChanges) {
          attributes.put(schema.attr("changes"), List.of(changes(record, adds, types)));
        }
      }
      case DELETE -> put(attributes, "changeType", "delete");
      case RIGHTS -> {}
      case RENAME, RENAME_KEEPING_VALUES -> {
        Dn newDn = Dn.of(Objects.requireNonNull(record.laterName()));
        put(attributes, "changeType", "modrdn");
        put(attributes, "newRDN", newDn.rdn().toString());
        put(attributes, "deleteOldRDN", record.kind() == LogRecord.Kind.RENAME ? "TRUE" : "FALSE");
        String oldParent = Dn.of(record.name()).parent().toString();
        if (!newDn.parent().toString().equals(oldParent) || !target.endsWith("," + oldParent)) {
          put(attributes, "newSuperior", newDn.parent().toString());
        }
      }
    }
    Entry audited = access.trail().hasRules() ? past.liveOrDeleted(record.entry()) : null;
    return new Shown(entry, audited, types);
  }

  /**
   * For a name that a record ends. A connector cannot look that up, so it compares the text with
   * the name that JNDI gave it earlier.
   */
  private static String asJndiSpells(String dn) {
    try {
      return new LdapName(new LdapName(dn).getRdns()).toString();
    } catch (InvalidNameException | IllegalArgumentException unknownToJndi) {
      return dn;
    }
  }

  private byte[] changes(LogRecord record, boolean adds, List<AttributeType> types) {
    LdifWriter text = new LdifWriter(256);
    ByteWriter out = new ByteWriter();
    for (LogEdit edit : LogEdit.asSent(record.edits(), schema)) {
      Attr attr = schema.attr(edit.attribute());
      List<byte[]> values = edit.values().stream().map(LogEdit.Value::bytes).toList();
      if (!LogEdit.covers(attr.type()) || (adds && values.isEmpty())) {
        continue;
      }
      types.add(attr.type());
      if (adds) {
        values.forEach(value -> text.field(attr.name(), value));
      } else {
        LdifWriter one = new LdifWriter(128);
        one.field(edit.verb().name().toLowerCase(Locale.ROOT), attr.name().getBytes(UTF_8));
        values.forEach(value -> one.field(attr.name(), value));
        out.raw(one.toArray()).unsignedByte('-').unsignedByte('\n');
      }
    }
    return adds ? text.toArray() : out.size() > 0 ? out.toArray() : NO_EDIT;
  }

  private void put(Map<Attr, List<byte[]>> attributes, String name, String... values) {
    attributes.put(schema.attr(name), bytes(values));
  }

  private static List<byte[]> bytes(String... values) {
    return Stream.of(values).map(it -> it.getBytes(UTF_8)).toList();
  }
}
