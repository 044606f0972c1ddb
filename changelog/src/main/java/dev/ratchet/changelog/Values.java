package dev.ratchet.changelog;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.ratchet.directory.Directory;
import dev.ratchet.directory.entry.BoundName;
import dev.ratchet.directory.entry.BoundUrls;
import dev.ratchet.directory.entry.DerivedAttributes;
import dev.ratchet.directory.entry.Entry;
import dev.ratchet.directory.entry.EntryFinder;
import dev.ratchet.directory.entry.SentAttributes;
import dev.ratchet.directory.entry.ShownEnds;
import dev.ratchet.directory.entry.UidValue;
import dev.ratchet.history.EventText;
import dev.ratchet.history.ValueChange;
import dev.ratchet.schema.Attr;
import dev.ratchet.schema.AttributeType;
import dev.ratchet.schema.Dn;
import dev.ratchet.schema.Types;
import dev.ratchet.schema.View;
import dev.ratchet.state.change.EntryId;
import dev.ratchet.state.change.MemberKind;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Shows values with the names that a consumer's copy has for their entries. */
record Values(Directory directory, Places places, EventText text) {
  /** Whether the history's form of these values is not the one that clients see. */
  static boolean needShowing(AttributeType type, ValueChange change) {
    return type.holdsNames()
        || type.equals(BoundUrls.ATTR.type())
        || change.after().stream().anyMatch(value -> BoundName.idIn(value) != EntryId.NONE)
        || change.before().stream().anyMatch(value -> BoundName.idIn(value) != EntryId.NONE);
  }

  LogEdit.Value ofStored(AttributeType type, byte[] stored) {
    long id = text.entryIn(type, stored);
    return id != EntryId.NONE && !hasUid(type, stored) && places.dnInValues(id) instanceof Dn dn
        ? of(dn, id)
        : new LogEdit.Value(text.shown(type, stored), id);
  }

  static LogEdit.Value of(Dn dn, long id) {
    return new LogEdit.Value(dn.toString().getBytes(UTF_8), id);
  }

  static boolean hasUid(AttributeType type, byte[] value) {
    return type.equals(Types.UNIQUE_MEMBER) && UidValue.of(MemberKind.UNIQUE_MEMBER, value) != null;
  }

  /** Those that a search for all attributes gives under that name. */
  List<LogEdit.Value> of(Entry entry, Attr attr) {
    if (attr.view() != null && !Views.shownBy(entry).contains(attr)) {
      return List.of();
    } else if (attr.view() == View.OWN_NAME && places.dnInValues(entry.id()) instanceof Dn dn) {
      return List.of(of(dn, entry.id()));
    }
    List<byte[]> held =
        attr.type().syntax().needsBinaryOption()
            ? SentAttributes.inBothEncodings(entry, attr)
            : entry.values(attr);
    return held.stream().map(value -> ofShown(attr.type(), value)).toList();
  }

  /** All of the entry that the log covers. */
  List<LogEdit> of(Entry entry) {
    return attributesOf(entry).stream()
        .map(attr -> new LogEdit(LogEdit.Verb.REPLACE, attr.name(), of(entry, attr)))
        .filter(edit -> !edit.values().isEmpty())
        .toList();
  }

  static List<Attr> attributesOf(Entry entry) {
    return Stream.of(
            entry.attributes().stream().map(held -> held.attr().asSent()),
            Views.shownBy(entry).stream(),
            entry.derived().stream().filter(attr -> DerivedAttributes.memberKind(attr) != null))
        .flatMap(attrs -> attrs)
        .distinct()
        .filter(attr -> LogEdit.covers(attr.type()))
        .toList();
  }

  /** The live members whose ends the change gives or takes. */
  Stream<Entry> membersIn(ValueChange ends) {
    ShownEnds shown = new ShownEnds(new EntryFinder(directory.published()));
    return Stream.concat(ends.before().stream(), ends.after().stream())
        .flatMap(end -> Stream.ofNullable(shown.whose(end)))
        .flatMap(uuid -> Stream.ofNullable(directory.get(uuid)));
  }

  /** The entry that a shown value names now. */
  @Nullable Entry named(AttributeType type, byte[] shown) {
    return type.holdsNames()
            && !type.operational()
            && Dn.parseOrNull(UidValue.nameIn(MemberKind.UNIQUE_MEMBER, shown)) instanceof Dn dn
            && !dn.isRoot()
        ? directory.get(dn)
        : null;
  }

  private LogEdit.Value ofShown(AttributeType type, byte[] shown) {
    if (!(named(type, shown) instanceof Entry entry)) {
      return LogEdit.Value.plain(shown);
    }
    return !hasUid(type, shown)
            && places.dnInValues(entry.id()) instanceof Dn dn
            && !dn.toString().equals(entry.dn().toString())
        ? of(dn, entry.id())
        : new LogEdit.Value(shown, entry.id());
  }
}
