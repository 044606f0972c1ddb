package dev.ratchet.ldap.changelog;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.ratchet.changelog.LogEdit;
import dev.ratchet.changelog.LogRecord;
import dev.ratchet.directory.Directory;
import dev.ratchet.directory.entry.Attribute;
import dev.ratchet.directory.entry.DerivedAttributes;
import dev.ratchet.directory.entry.Entry;
import dev.ratchet.directory.recycle.Tombstone;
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
import dev.ratchet.schema.Types;
import dev.ratchet.security.access.ReadAccess;
import dev.ratchet.state.change.EntryId;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.UUID;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Turns the log's records into entries, with what one caller may see of them. */
final class LogEntries {
  static final String NUMBER = "changeNumber";

  /** Of version 8, as other entries' are. */
  private static final long UUID_HIGH = 0x8000;

  private final Directory directory;
  private final Schema schema;
  private final ReadAccess access;
  private final boolean drawsChanges;

  /** Without {@code drawsChanges}, the entries lack the attribute {@code changes}. */
  LogEntries(Directory directory, ReadAccess access, boolean drawsChanges) {
    this.directory = directory;
    this.access = access;
    this.drawsChanges = drawsChanges;
    schema = directory.schema();
  }

  /**
   * An entry of the log, and what the audit of reads needs to know of it.
   *
   * @param target null if it is purged, or if the entry tells nothing of it
   * @param types those that {@code changes} has
   */
  record Shown(BuiltInEntry entry, @Nullable Entry target, List<AttributeType> types) {}

  BuiltInEntry container() {
    Map<Attr, List<byte[]>> attributes = new LinkedHashMap<>();
    put(attributes, "objectClass", "top", "container");
    put(attributes, "cn", "changelog");
    return new BuiltInEntry(BuiltInEntries.CHANGE_LOG, attributes);
  }

  /** A hidden change keeps its number, since connectors take a row of missing ones for the end. */
  Shown show(long number, LogRecord given) {
    Map<Attr, List<byte[]>> attributes = new LinkedHashMap<>();
    put(attributes, "objectClass", "top", "changeLogEntry");
    put(attributes, NUMBER, Long.toString(number));
    // Some connectors refuse any entry that has none.
    put(attributes, "entryUUID", new UUID(UUID_HIGH, number | Long.MIN_VALUE).toString());
    BuiltInEntry entry =
        new BuiltInEntry(
            BuiltInEntries.CHANGE_LOG.child(Rdn.of(NUMBER + "=" + number)), attributes);
    Entry target = access.isUnderRules() || access.trail().hasRules() ? find(given.entry()) : null;
    LogRecord record = access.isUnderRules() ? asSeen(given, target) : given;
    if (record == null || record.kind() == LogRecord.Kind.RULES) {
      return new Shown(entry, null, List.of());
    }
    put(attributes, "targetDN", record.name().dn());
    put(attributes, "targetEntryUUID", record.uuid().toString());
    put(attributes, "changeTime", Times.text(record.millis()));
    List<AttributeType> types = new ArrayList<>();
    switch (record.kind()) {
      case ADD, MODIFY -> {
        boolean adds = record.kind() == LogRecord.Kind.ADD;
        put(attributes, "changeType", adds ? "add" : "modify");
        if (drawsChanges) {
          attributes.put(schema.attr("changes"), List.of(changes(record, adds, target, types)));
        }
      }
      case DELETE -> put(attributes, "changeType", "delete");
      case RULES -> {}
      case RENAME, RENAME_KEEPING_VALUES -> {
        Dn newDn = Dn.of(Objects.requireNonNull(record.newName()).dn());
        put(attributes, "changeType", "modrdn");
        put(attributes, "newRDN", newDn.rdn().toString());
        put(attributes, "deleteOldRDN", record.kind() == LogRecord.Kind.RENAME ? "TRUE" : "FALSE");
        if (!newDn.parent().toString().equals(Dn.of(record.name().dn()).parent().toString())) {
          put(attributes, "newSuperior", newDn.parent().toString());
        }
      }
    }
    return new Shown(entry, target, types);
  }

  /** Whether the caller may since see more or less of entries that have no record. */
  boolean changesSight(LogRecord record) {
    if (record.kind() == LogRecord.Kind.RULES) {
      return !access.rights().administrator();
    }
    return access.isUnderRules()
        && record.edits().stream()
            .filter(edit ->
                edit.verb() != LogEdit.Verb.REPLACE
                    && DerivedAttributes.memberKind(schema.attr(edit.attribute())) != null)
            .flatMap(edit -> edit.values().stream())
            .anyMatch(member -> access.isAdmittedThrough(record.entry(), member.entry()));
  }

  private @Nullable Entry find(long id) {
    if (directory.getEvenIfHidden(id) instanceof Entry live) {
      return live;
    }
    return Tombstone.of(directory, id) instanceof Tombstone kept ? kept.asItWas() : null;
  }

  /**
   * Both the entry as it is now and the record's names must be open to the caller. An entry that
   * moves out of sight seems deleted, and one that moves into sight seems added.
   */
  private @Nullable LogRecord asSeen(LogRecord record, @Nullable Entry target) {
    boolean moves = record.newName() != null;
    boolean deletes = record.kind() == LogRecord.Kind.DELETE;
    LogRecord.Where name = Objects.requireNonNullElse(record.newName(), record.name());
    if (target == null || !access.follows(target)) {
      // The caller may have had it, and a deleted entry can come to be hidden.
      return moves || (deletes && !hides(name.dn())) ? gone(record) : null;
    } else if (hides(name, target)) {
      return moves || deletes ? gone(record) : null;
    } else if (moves && hides(record.name(), target)) {
      List<LogEdit> all =
          target.writtenAttributes().stream()
              .map(held ->
                  new LogEdit(
                      LogEdit.Verb.ADD,
                      held.attr().name(),
                      held.values().stream().map(LogEdit.Value::plain).toList()))
              .toList();
      return told(record, LogRecord.Kind.ADD, name, all);
    }
    return record;
  }

  private static LogRecord told(
      LogRecord real, LogRecord.Kind kind, LogRecord.Where name, List<LogEdit> edits) {
    return new LogRecord(kind, real.entry(), real.uuid(), real.millis(), name, null, edits);
  }

  /** A delete, under a name that gives nothing away and lies where a connector looks. */
  private LogRecord gone(LogRecord record) {
    Dn above = directory.matched(Dn.of(record.name().dn()).parent());
    while (above.size() > directory.base().size() && hides(above.toString())) {
      above = above.parent();
    }
    var standIn = new LogRecord.Where("entryUUID=" + record.uuid() + "," + above, EntryId.NONE);
    return told(record, LogRecord.Kind.DELETE, standIn, List.of());
  }

  private boolean hides(LogRecord.Where name, Entry target) {
    return hides(name.dn())
        || (name.parent() != target.parentId()
            && !(find(name.parent()) instanceof Entry parent && access.follows(parent)));
  }

  /** A value that was written out of sight stays so, although its entry has moved since. */
  private boolean hides(AttributeType type, LogRecord.Where name, Entry target) {
    return !access.attribute(target, type)
        || (name.parent() != target.parentId()
            && find(name.parent()) instanceof Entry former
            && !access.attribute(former, type)
            && find(target.parentId()) instanceof Entry present
            && access.attribute(present, type));
  }

  private boolean hides(String dn) {
    return access.asSeen(Attribute.of(Types.MEMBER.attr(), List.of(dn.getBytes(UTF_8)))) == null;
  }

  private byte[] changes(
      LogRecord record, boolean adds, @Nullable Entry target, List<AttributeType> types) {
    LdifWriter text = new LdifWriter(256);
    ByteWriter out = new ByteWriter();
    for (LogEdit edit : record.edits()) {
      Attr attr = schema.attr(edit.attribute());
      if (!LogEdit.covers(attr.type())
          || (target != null && hides(attr.type(), record.name(), target))) {
        continue;
      }
      List<byte[]> values =
          edit.values().stream().filter(it -> shows(attr, it)).map(LogEdit.Value::bytes).toList();
      if (values.isEmpty() && (adds || edit.verb() != LogEdit.Verb.REPLACE)) {
        continue;
      }
      types.add(attr.type());
      if (adds) {
        values.forEach(value -> text.field(edit.attribute(), value));
      } else {
        LdifWriter one = new LdifWriter(128);
        one.field(edit.verb().name().toLowerCase(Locale.ROOT), edit.attribute().getBytes(UTF_8));
        values.forEach(value -> one.field(edit.attribute(), value));
        out.raw(one.toArray()).unsignedByte('-').unsignedByte('\n');
      }
    }
    return adds ? text.toArray() : out.toArray();
  }

  private boolean shows(Attr attr, LogEdit.Value value) {
    return !access.hidesNamesIn(attr)
        || (access.asSeen(Attribute.of(attr, List.of(value.bytes()))) != null
            && (value.entry() == EntryId.NONE
                || (find(value.entry()) instanceof Entry named && access.follows(named))));
  }

  private void put(Map<Attr, List<byte[]>> attributes, String name, String... values) {
    attributes.put(schema.attr(name), Stream.of(values).map(it -> it.getBytes(UTF_8)).toList());
  }
}
