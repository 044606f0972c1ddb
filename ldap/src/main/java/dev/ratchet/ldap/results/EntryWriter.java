package dev.ratchet.ldap.results;

import dev.ratchet.directory.entry.Attribute;
import dev.ratchet.directory.entry.Entry;
import dev.ratchet.directory.entry.SentAttributes;
import dev.ratchet.ldap.wire.BerWriter;
import dev.ratchet.ldap.wire.Tag;
import dev.ratchet.schema.Attr;
import dev.ratchet.schema.AttributeType;
import dev.ratchet.schema.Types;
import dev.ratchet.security.access.ReadAccess;
import dev.ratchet.security.access.ReadTrail;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Writes what a caller asked for, and may read, of an entry as a SearchResultEntry. */
public record EntryWriter(
    Selection selection, boolean typesOnly, ReadAccess access, RangeMarks marks) {
  private static final int MAX_QUICK_MEMBERS = 40;

  /** For an answer whose ranges no later one goes on from. */
  public EntryWriter(Selection selection, boolean typesOnly, ReadAccess access) {
    this(selection, typesOnly, access, new RangeMarks());
  }

  public void write(Entry entry, BerWriter out) {
    int result = out.begin(Tag.SEARCH_ENTRY);
    out.octets(Tag.OCTETS, entry.dnBytes());
    int list = out.begin(Tag.SEQUENCE);
    writeAttributes(entry, out);
    out.end(list);
    out.end(result);
  }

  void writeAttributes(Entry entry, BerWriter out) {
    ReadTrail trail = access.trail();
    List<Attr> storedViews = new ArrayList<>(0);
    entry.anyAttribute(
        attr -> shows(entry, attr),
        (attr, ber, offset, length) -> {
          trail.shows(entry, attr.type());
          if (attr.view() != null) {
            storedViews.add(attr);
          } else if (attr.type().syntax().binary()
              || attr.type().id() < 0
              || access.hidesNamesIn(attr)) {
            if (access.asSeen(new Attribute(attr, ber, offset, length)) instanceof Attribute seen) {
              writeEncoded(entry, seen, out);
            }
          } else {
            write(attr, ber, offset, length, out);
          }
          return false;
        });
    List<Attr> derived = derived(entry);
    for (int i = 0; i < derived.size(); i++) {
      Attribute attribute =
          shows(entry, derived.get(i)) ? access.asSeen(entry, derived.get(i)) : null;
      if (attribute != null) {
        trail.shows(entry, attribute.attr().type());
        write(attribute, out);
      }
    }
    if (!storedViews.isEmpty() || !selection.views().isEmpty()) {
      for (Attribute view : views(entry, storedViews)) {
        trail.shows(entry, view.attr().type());
        writeEncoded(entry, view, out);
      }
    }
    if (!selection.ranges().isEmpty()) {
      selection.ranges().forEach((attr, ranges) -> writeRanges(entry, attr, ranges, out));
    }
  }

  /** The views that were named, and the selected ones among those that the entry shows unasked. */
  private List<Attribute> views(Entry entry, List<Attr> stored) {
    return Stream.concat(
            selection.views().stream(),
            Stream.concat(stored.stream(), SentAttributes.views(entry, stored)))
        .distinct()
        .filter(attr -> shows(entry, attr))
        .flatMap(attr -> Stream.ofNullable(access.asSeen(entry, attr)))
        .toList();
  }

  private void writeRanges(Entry entry, Attr attr, List<ValueRange> ranges, BerWriter out) {
    long usn = entry.appliedUsn();
    if (access.attribute(entry, attr.type())
        && access.asSeen(entry, attr) instanceof Attribute whole) {
      access.trail().shows(entry, attr.type());
      marks.cut(entry, usn, whole, ranges).forEach(part -> write(part, out));
    }
  }

  /** The attributes for a feed. */
  public List<Attribute> shown(Entry entry) {
    List<Attribute> shown = new ArrayList<>();
    List<Attr> storedViews = new ArrayList<>(0);
    entry.anyAttribute(
        attr -> shows(entry, attr),
        (attr, ber, offset, length) ->
            attr.view() != null
                ? !storedViews.add(attr)
                : access.asSeen(new Attribute(attr, ber, offset, length)) instanceof Attribute seen
                    && encoded(entry, seen) instanceof Attribute sent
                    && !shown.add(sent));
    views(entry, storedViews).stream()
        .flatMap(view -> Stream.ofNullable(encoded(entry, view)))
        .forEach(shown::add);
    for (Attr attr : derived(entry)) {
      if (shows(entry, attr) && access.asSeen(entry, attr) instanceof Attribute attribute) {
        shown.add(attribute);
      }
    }
    shown.forEach(attribute -> access.trail().shows(entry, attribute.attr().type()));
    access.trail().sends(entry);
    return shown;
  }

  /**
   * A feed says that an entry has left its result, which the audit counts like one that is sent.
   */
  public void tellsOfAbsence() {
    access.trail().sends(null);
  }

  /** Writes all of these attributes, whatever was asked for. */
  public void write(byte[] dn, List<Attribute> attributes, BerWriter out) {
    int result = out.begin(Tag.SEARCH_ENTRY);
    out.octets(Tag.OCTETS, dn);
    int list = out.begin(Tag.SEQUENCE);
    for (Attribute each : attributes) {
      write(each, out);
    }
    out.end(list);
    out.end(result);
  }

  public void write(BuiltInEntry entry, BerWriter out) {
    int result = out.begin(Tag.SEARCH_ENTRY);
    out.text(Tag.OCTETS, entry.dn().toString());
    int list = out.begin(Tag.SEQUENCE);
    entry
        .attributes()
        .forEach((attr, values) -> {
          if (selection.selects(attr)) {
            write(attr, typesOnly ? List.of() : values, out);
          }
        });
    out.end(list);
    out.end(result);
  }

  /** Whether writing the entry means listing many other entries, which may take milliseconds. */
  public boolean isSlow(Entry entry) {
    if (entry.hasManyNames(selection::selects, MAX_QUICK_MEMBERS)
        || !selection.ranges().isEmpty()
        || (selection.countsChildren() && entry.hasChildren())) {
      return true;
    }
    List<Attr> derived = access.derived(entry);
    for (int i = 0; i < derived.size(); i++) {
      if (isMembers(derived.get(i).type()) && selection.selects(derived.get(i))) {
        return !entry.fewMembers(MAX_QUICK_MEMBERS);
      }
    }
    return false;
  }

  private static boolean isMembers(AttributeType type) {
    return type.equals(Types.MEMBER)
        || type.equals(Types.UNIQUE_MEMBER)
        || type.equals(Types.MEMBER_UID);
  }

  /** Counting reads each child, so "+" does not ask for it. */
  private List<Attr> derived(Entry entry) {
    return selection.countsChildren()
        ? Stream.concat(access.derived(entry).stream(), Stream.of(Types.NUM_SUBORDINATES.attr()))
            .toList()
        : access.derived(entry);
  }

  boolean shows(Entry entry, Attr attr) {
    return selection.selects(attr) && access.attribute(entry, attr.type());
  }

  private void writeEncoded(Entry entry, Attribute stored, BerWriter out) {
    if (encoded(entry, stored) instanceof Attribute sent) {
      write(sent, out);
    }
  }

  /**
   * A value is sent under {@code ;binary} if its syntax or the request asks for that (RFC 4522),
   * however it is stored. Two servers may have stored one attribute in both encodings: one then
   * gives all the values, and the other null.
   */
  private @Nullable Attribute encoded(Entry entry, Attribute stored) {
    Attr attr = stored.attr();
    if (!attr.type().syntax().needsBinaryOption() && !selection.asksForBinary(attr)) {
      return stored;
    }
    if (attr.isBinary()) {
      return entry.storedAttribute(attr.inOtherEncoding()) == null ? stored : null;
    }
    Attr binary = attr.inOtherEncoding();
    return Attribute.of(binary, SentAttributes.inBothEncodings(entry, binary));
  }

  private void write(Attribute attribute, BerWriter out) {
    write(attribute.attr(), attribute.ber(), attribute.berOffset(), attribute.berLength(), out);
  }

  private void write(Attr attr, byte[] ber, int offset, int length, BerWriter out) {
    if (typesOnly) {
      write(attr, List.of(), out);
    } else {
      out.raw(ber, offset, length);
    }
  }

  private static void write(Attr attr, List<byte[]> values, BerWriter out) {
    int attribute = out.begin(Tag.SEQUENCE);
    out.text(Tag.OCTETS, attr.name());
    int set = out.begin(Tag.SET);
    for (byte[] value : values) {
      out.octets(Tag.OCTETS, value);
    }
    out.end(set);
    out.end(attribute);
  }
}
