package dev.ratchet.ldap.results;

import com.unboundid.ldap.sdk.LDAPException;
import com.unboundid.ldap.sdk.ResultCode;
import dev.ratchet.directory.Directory;
import dev.ratchet.directory.entry.Attribute;
import dev.ratchet.directory.entry.Entry;
import dev.ratchet.ldap.capacity.ClientMemory;
import dev.ratchet.ldap.message.LdapRequest;
import dev.ratchet.ldap.message.RequestControl;
import dev.ratchet.ldap.wire.BerException;
import dev.ratchet.ldap.wire.BerReader;
import dev.ratchet.ldap.wire.BerWriter;
import dev.ratchet.ldap.wire.Tag;
import dev.ratchet.schema.Attr;
import dev.ratchet.schema.Dn;
import dev.ratchet.schema.Schema;
import dev.ratchet.security.access.ReadAccess;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The dereference control (draft-masarati-ldap-deref), by which an entry brings attributes of the
 * entries that it names. The caller gets what a search for each of those would give.
 */
public final class Dereference {
  private static final int ATTRIBUTES = 0xA0;
  private static final int MAX_QUICK_NAMES = 16;

  /** An entry's control is made in one slice, and is held in memory. */
  private static final int MAX_NAMES = 50_000;

  private static final int MAX_BYTES = 32 << 20;

  private final Map<Attr, EntryWriter> wanted = new LinkedHashMap<>();
  private final EntryWriter sources;
  private final boolean critical;
  private final Directory directory;
  private final ReadAccess access;
  private final ClientMemory memory;

  /** The fields of the control's value are judged by the schema as it is now. */
  public Dereference(
      LdapRequest.Given control, Directory directory, ReadAccess access, ClientMemory memory)
      throws LDAPException {
    this.directory = directory;
    this.access = access;
    this.memory = memory;
    critical = control.critical();
    Schema schema = directory.schema();
    BerWriter followed = new BerWriter(64);
    try {
      for (BerReader list = new BerReader(control.value()).enter(Tag.SEQUENCE); list.hasMore(); ) {
        BerReader item = list.enter(Tag.SEQUENCE);
        Attr attr = schema.attr(item.text(Tag.OCTETS));
        EntryWriter writer =
            new EntryWriter(Selection.of(item.enter(Tag.SEQUENCE), schema), false, access);
        if (wanted.containsKey(attr)) {
          throw new BerException(attr + " is given twice");
        } else if (attr.type().holdsNames()) {
          wanted.put(attr, writer);
          followed.text(Tag.OCTETS, attr.name());
        } else if (critical) {
          throw new BerException(attr + " holds no DNs");
        }
      }
    } catch (BerException e) {
      throw RequestControl.DEREFERENCE.malformed(e);
    }
    sources =
        new EntryWriter(Selection.of(new BerReader(followed.toArray()), schema), false, access);
  }

  /** Whether following the entry's names may take milliseconds. */
  public boolean isSlow(Entry entry) {
    return sources.isSlow(entry)
        || namesIn(entry).entrySet().stream()
            .anyMatch(names -> isSlow(names.getKey(), names.getValue()));
  }

  private boolean isSlow(Attr attr, List<byte[]> names) {
    return names.size() > MAX_QUICK_NAMES
        || names.stream()
            .anyMatch(name -> named(name) instanceof Entry other && writerOf(attr).isSlow(other));
  }

  /** To be read at the same moment as the entry's attributes. */
  public Map<Attr, List<byte[]>> namesIn(Entry entry) {
    Map<Attr, List<byte[]>> names = new LinkedHashMap<>();
    for (Attr attr : wanted.keySet()) {
      if (access.attribute(entry, attr.type())
          && access.asSeen(entry, attr) instanceof Attribute seen) {
        access.trail().shows(entry, attr.type());
        names.put(attr, seen.values());
      }
    }
    return names;
  }

  /**
   * Writes the controls of an entry's message. One that would be too large is never cut short. SSSD
   * takes adminLimitExceeded for a whole answer, but falls back on unavailableCriticalExtension.
   */
  public void write(Map<Attr, List<byte[]>> names, BerWriter out) throws LDAPException {
    if (names.isEmpty()) {
      return;
    }
    int controls = out.begin(Tag.CONTROLS);
    int control = out.begin(Tag.SEQUENCE);
    out.text(Tag.OCTETS, RequestControl.DEREFERENCE.oid);
    int value = out.begin(Tag.OCTETS);
    if (names.values().stream().mapToInt(List::size).sum() <= MAX_NAMES
        && writeResults(names, out)) {
      out.end(value);
      out.end(control);
      out.end(controls);
      return;
    }
    out.remove(controls);
    if (critical) {
      throw new LDAPException(
          ResultCode.UNAVAILABLE_CRITICAL_EXTENSION,
          "the entry names too much to dereference; search for those entries");
    }
  }

  /** False if there is no room for them all. */
  private boolean writeResults(Map<Attr, List<byte[]>> names, BerWriter out) {
    int start = out.size();
    int results = out.begin(Tag.SEQUENCE);
    long charged = 0;
    try {
      for (var ofAttribute : names.entrySet()) {
        for (byte[] name : ofAttribute.getValue()) {
          writeResult(ofAttribute.getKey(), name, out);
          long more = out.size() - start - charged;
          if (more > ClientMemory.SMALL_BYTES) {
            memory.add(more);
            charged += more;
            if (charged > MAX_BYTES || memory.isShort()) {
              return false;
            }
          }
        }
      }
    } finally {
      memory.add(-charged);
    }
    out.end(results);
    return true;
  }

  private void writeResult(Attr attr, byte[] name, BerWriter out) {
    int result = out.begin(Tag.SEQUENCE);
    out.text(Tag.OCTETS, attr.name());
    out.octets(Tag.OCTETS, name);
    if (named(name) instanceof Entry other) {
      int list = out.begin(ATTRIBUTES);
      int empty = out.size();
      writerOf(attr).writeAttributes(other, out);
      if (out.size() == empty) {
        out.remove(list);
      } else {
        out.end(list);
      }
    }
    out.end(result);
  }

  private EntryWriter writerOf(Attr attr) {
    return Objects.requireNonNull(wanted.get(attr));
  }

  private @Nullable Entry named(byte[] name) {
    return Dn.parseOrNull(name) instanceof Dn dn
            && !dn.isRoot()
            && directory.get(dn) instanceof Entry entry
            && access.entry(entry)
        ? entry
        : null;
  }
}
