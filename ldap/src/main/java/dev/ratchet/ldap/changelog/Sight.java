package dev.ratchet.ldap.changelog;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.ratchet.changelog.LogEdit;
import dev.ratchet.changelog.LogRecord;
import dev.ratchet.directory.Directory;
import dev.ratchet.directory.entry.Attribute;
import dev.ratchet.directory.entry.Entry;
import dev.ratchet.directory.entry.UidValue;
import dev.ratchet.directory.recycle.PastEntries;
import dev.ratchet.schema.Attr;
import dev.ratchet.schema.Dn;
import dev.ratchet.security.access.ReadAccess;
import dev.ratchet.security.policy.Caller;
import dev.ratchet.security.policy.ReadRules;
import dev.ratchet.state.change.EntryId;
import dev.ratchet.state.change.MemberKind;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What one caller may see of the log. The present rules judge each record by the names in it. A
 * change of what they show the caller has no record, so a copy cannot go on past one.
 */
final class Sight {
  private final Directory directory;
  private final ReadAccess access;
  private final PastEntries past;

  Sight(Directory directory, ReadAccess access) {
    this.directory = directory;
    this.access = access;
    past = new PastEntries(directory);
  }

  /** Whether the caller may see more or less after that record than before it. */
  boolean changesAt(LogRecord record) {
    if (record.kind() == LogRecord.Kind.RIGHTS) {
      Caller caller = access.rights().caller();
      return !caller.root() && record.concerns(caller.id());
    }
    return access.isUnderRules()
        && (record.scopes() != rules().scopesDigest() || crossesScope(record));
  }

  /** A move that is yet to come counts too, since it already withholds what the record has. */
  private boolean crossesScope(LogRecord record) {
    if (record.laterName() != null) {
      List<Entry> places = placesIn(record);
      if (!looksAlike(places.getFirst(), places.getLast())) {
        return true;
      }
    }
    return record.kind().edits()
        && (hasCrossed(record.entry(), record.name().getBytes(UTF_8))
            || record.edits().stream()
                .filter(edit -> edit.verb() != LogEdit.Verb.DELETE)
                .flatMap(edit -> edit.values().stream())
                .anyMatch(value -> hasCrossed(value.entry(), value.bytes())));
  }

  private boolean hasCrossed(long id, byte[] name) {
    return id != EntryId.NONE
        && directory.get(id) instanceof Entry now
        && !Arrays.equals(now.dnBytes(), name)
        && named(id, name) instanceof Entry then
        && !looksAlike(then, now);
  }

  /** Null unless the value is an entry's name within the base. */
  private @Nullable Entry named(long id, byte[] value) {
    return id != EntryId.NONE
            && Dn.parseOrNull(UidValue.nameIn(MemberKind.UNIQUE_MEMBER, value)) instanceof Dn name
            && name.isWithin(directory.base())
        ? past.named(id, name)
        : null;
  }

  private boolean looksAlike(Entry from, Entry to) {
    if (!access.entry(from) || !access.entry(to)) {
      return access.entry(from) == access.entry(to);
    }
    return rules().attributes().stream()
        .map(directory.schema()::type)
        .filter(LogEdit::covers)
        .allMatch(type -> access.attribute(from, type) == access.attribute(to, type));
  }

  /** The record without what is hidden, or null if all of it is. */
  @Nullable LogRecord of(LogRecord record) {
    if (record.kind() == LogRecord.Kind.RIGHTS) {
      return null;
    } else if (!access.isUnderRules()) {
      return record;
    } else if (record.scopes() != rules().scopesDigest()) {
      return null;
    }
    List<Entry> places = placesIn(record);
    // An entry that is hidden now shows no earlier value, but a copy must still hear of its delete.
    if (record.kind().edits()) {
      Entry present = past.liveOrDeleted(record.entry());
      if (present == null) {
        return null;
      }
      places.add(present);
    }
    return places.stream().allMatch(access::entry) ? record.with(editsOf(record, places)) : null;
  }

  /** Where its entry lay then, and lies now. None if that is unknown. */
  List<Entry> auditedPlaces(LogRecord record, @Nullable Entry now) {
    if (now == null) {
      return List.of();
    }
    List<Entry> places = placesIn(record);
    // A scope may have been renamed since.
    places.addAll(past.asOf(now, record.millis()));
    places.add(now);
    return places;
  }

  private List<Entry> placesIn(LogRecord record) {
    List<Entry> places = new ArrayList<>(3);
    places.add(past.named(record.entry(), Dn.of(record.name())));
    if (record.laterName() instanceof String later) {
      places.add(past.named(record.entry(), Dn.of(later)));
    }
    return places;
  }

  private List<LogEdit> editsOf(LogRecord record, List<Entry> places) {
    List<LogEdit> edits = new ArrayList<>();
    for (LogEdit edit : record.edits()) {
      Attr attr = directory.schema().attr(edit.attribute());
      if (LogEdit.covers(attr.type())
          && places.stream().allMatch(place -> access.attribute(place, attr.type()))) {
        edits.add(access.hidesNamesIn(attr) ? withoutHiddenNames(edit, attr) : edit);
      }
    }
    return edits;
  }

  private LogEdit withoutHiddenNames(LogEdit edit, Attr attr) {
    return new LogEdit(
        edit.verb(),
        edit.attribute(),
        edit.values().stream().filter(value -> shows(attr, edit.verb(), value)).toList());
  }

  /** A value that names an entry is judged like that entry's own add or delete. */
  private boolean shows(Attr attr, LogEdit.Verb verb, LogEdit.Value value) {
    if (!(named(value.entry(), value.bytes()) instanceof Entry then)) {
      return access.asSeen(Attribute.of(attr, List.of(value.bytes()))) != null;
    }
    return access.entry(then)
        && (verb == LogEdit.Verb.DELETE
            || (past.liveOrDeleted(value.entry()) instanceof Entry now && access.entry(now)));
  }

  private ReadRules rules() {
    return access.rights().readRules();
  }
}
